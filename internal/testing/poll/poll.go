// Package poll waits for a condition in tests that run in real time.
package poll

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Until evaluates condition at each interval, and fails the test when ctx ends.
// condition runs on the test's goroutine, so it may fail the test too.
func Until(ctx context.Context, t testing.TB, interval time.Duration, description string, condition func() bool) {
	t.Helper()
	for ; !condition(); time.Sleep(interval) {
		require.NoError(t, ctx.Err(), "waiting until %s", description)
	}
}

// UntilTimeout is Until with a timeout.
func UntilTimeout(t testing.TB, timeout, interval time.Duration, description string, condition func() bool) {
	t.Helper()
	// A cleanup function may wait too, after the test's context has ended.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), timeout)
	defer cancel()
	Until(ctx, t, interval, description, condition)
}
