// Package task separates the agent's logic from goroutines and the clock, so that
// the simulation runs it deterministically.
package task

import (
	"context"
	"time"
)

// NoTimeout disables the timeout of a wait.
const NoTimeout time.Duration = -1

// Scheduler runs the code of one VM. A callback never blocks, and is serialized
// with all others and with the VM's handoff.Machine. Work may block, and is
// concurrent with everything else.
type Scheduler interface {
	Now() time.Time
	// Schedule runs callback after delay. It may be called from any goroutine.
	Schedule(delay time.Duration, callback func())
	// StartWork runs work and then the callback done. It is called from a callback.
	StartWork(work func() error, done func(error))
	// ContinueWork is StartWork for a step of the pause. It saves a wake-up by using
	// the goroutine of the current callback, if that may block.
	ContinueWork(work func() error, done func(error))
	// RunCallback runs callback and waits for it. It is called from work.
	RunCallback(callback func())
	// WaitForSignal reports whether it has received from signal before the timeout
	// and the end of ctx. It is called from work.
	WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool
}

// SendSignal leaves a signal in a channel of capacity 1.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// PollSignal receives from signal if that does not block.
func PollSignal(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
