package clock_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
)

func TestNowReadsClockMonotonic(t *testing.T) {
	var before, after unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_MONOTONIC, &before))
	now := clock.Now().Nanoseconds()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_MONOTONIC, &after))
	require.LessOrEqual(t, before.Nano(), now)
	require.LessOrEqual(t, now, after.Nano())
}
