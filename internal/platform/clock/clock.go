// Package clock reads the machine's monotonic clock, and waits for time to pass.
package clock

import (
	"context"
	"time"
	_ "unsafe" // Required by go:linkname.
)

// The runtime keeps this symbol for outside use. It reads CLOCK_MONOTONIC
// through the vDSO. An offset added to time.Since would cost the same, but its
// calibration error could reorder the events of two processes.
//
//go:linkname readNanoseconds runtime.nanotime
func readNanoseconds() int64

// Now returns CLOCK_MONOTONIC. Values are comparable between the processes of
// one machine.
func Now() time.Duration { return time.Duration(readNanoseconds()) }

// Sleep returns nil after duration, or the cause of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
