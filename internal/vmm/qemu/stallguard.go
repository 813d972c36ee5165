package qemu

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// A pre-copy ends after maxSilentProbeCount consecutive probes of probeInterval without an answer.
	probeInterval       = 250 * time.Millisecond
	maxSilentProbeCount = 6
	// abortTimeout bounds the wait for QEMU to end a pre-copy.
	abortTimeout = 5 * time.Second
)

var (
	errPrecopyStalled = errors.New("the migration stream has stalled and blocked QEMU, so pre-copy was ended to keep the guest running")
	errAgentStopping  = errors.New("the source's agent is stopping")
	errGuardStopped   = errors.New("pre-copy has ended")
)

// PrecopySet has the pre-copies of one agent. A nil one has none.
//
// From 9.2 on, QEMU's main thread syncs the dirty bitmap every 5 s after the first round. With its
// global lock held, it waits for a mutex that the migration thread holds while it writes. So a
// stream that nobody reads freezes the guest.
type PrecopySet struct{ guards sync.Map }

// AbortAll ends each pre-copy that has not paused its guest. It precedes the agent's exit.
func (s *PrecopySet) AbortAll() {
	var group sync.WaitGroup
	for key := range s.guards.Range {
		group.Go(func() { _ = key.(*stallGuard).stop(errAgentStopping) }) // Migrate reports it.
	}
	group.Wait()
}

// stallGuard ends one pre-copy without the goroutine of Migrate, which may be blocked on the link.
type stallGuard struct {
	cancel context.CancelCauseFunc
	// ended is closed when abortErr is set.
	ended    chan struct{}
	abortErr error
}

// startGuard must follow the command `migrate`.
func (o *outgoing) startGuard() {
	ctx, cancel := context.WithCancelCause(context.Background())
	guard, precopies := &stallGuard{cancel: cancel, ended: make(chan struct{})}, o.instance.precopies
	o.guard = guard
	if precopies != nil {
		precopies.guards.Store(guard, nil)
	}
	go func() {
		defer close(guard.ended)
		if precopies != nil {
			defer precopies.guards.Delete(guard)
		}
		if cause := o.waitForStall(ctx); !errors.Is(cause, errGuardStopped) && !o.isPaused() {
			ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
			defer cancel()
			guard.abortErr = errors.Join(cause, o.end(ctx))
		}
	}()
}

// stop returns why the guard has ended the pre-copy, or nil. It may be called on nil.
func (g *stallGuard) stop(cause error) error {
	if g == nil {
		return nil
	}
	g.cancel(cause)
	<-g.ended
	return g.abortErr
}

// waitForStall returns errPrecopyStalled or the cause of ctx. It counts probes and not time,
// because a stall of the whole machine is no reason to end the attempt.
func (o *outgoing) waitForStall(ctx context.Context) error {
	for silentCount := 0; silentCount < maxSilentProbeCount; {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		probeCtx, cancel := context.WithTimeout(ctx, probeInterval)
		readCount, isSilent := o.readCount.Load(), false
		if _, pass, _ := o.instance.migration.getState(); pass > 1 && o.isStreamFull() {
			_, err := o.instance.getRunState(probeCtx)
			isSilent = errors.Is(err, context.DeadlineExceeded)
		}
		<-probeCtx.Done()
		cancel()
		if silentCount++; !isSilent || o.readCount.Load() != readCount || o.isPaused() {
			silentCount = 0
		}
	}
	return errPrecopyStalled
}

// isStreamFull allows for the partly filled pages of a pipe.
func (o *outgoing) isStreamFull() bool { return countPipeBytes(o.stream) > streamBufferBytes/2 }
