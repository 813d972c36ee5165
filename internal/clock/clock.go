// Package clock reads the machine's monotonic clock.
package clock

import (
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
