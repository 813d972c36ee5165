package lifecycle

import (
	"cmp"
	"context"
	"slices"
	"time"

	"drainless/internal/handoff"
)

// call is one use of an instance's guest or volumes that may have to wait.
type call struct {
	// ctx defaults to the instance's. A call whose ctx ends in the queue fails without work.
	ctx context.Context
	// timeout, if not zero, covers the wait and the work, and ends them with handoff.ErrVMMTimeout.
	timeout time.Duration
	// onTimeout runs at the timeout, even if the call has ended. It may be nil.
	onTimeout func()
	// needsGuest waits for the launch or adoption, and fails if that has failed.
	needsGuest bool
	// isReady is a further condition for the start. It may be nil.
	isReady func() bool
	// isInPause selects task.Scheduler.ContinueWork.
	isInPause bool
	// begin runs just before work, in the callback that saw isReady. Both may be nil.
	begin func()
	work  func(ctx context.Context) error
	// done always runs, in a later callback.
	done func(error)
}

func (i *Instance) addCall(c *call) {
	c.ctx = cmp.Or(c.ctx, i.ctx)
	if c.timeout != 0 {
		var cancel context.CancelCauseFunc
		c.ctx, cancel = context.WithCancelCause(c.ctx)
		i.host.Scheduler.Schedule(c.timeout, func() {
			if cancel(handoff.ErrVMMTimeout); c.onTimeout != nil {
				c.onTimeout()
			}
			i.startCalls()
		})
	}
	i.queuedCalls = append(i.queuedCalls, c)
	i.startCalls()
}

// startCalls starts the calls that need not wait any longer, in the order of their arrival.
func (i *Instance) startCalls() {
	i.queuedCalls = slices.DeleteFunc(i.queuedCalls, func(c *call) bool {
		err := context.Cause(c.ctx)
		if c.needsGuest {
			err = cmp.Or(err, i.openErr)
		}
		if err == nil && (c.needsGuest && i.state < stateOpen || c.isReady != nil && !c.isReady()) {
			return false
		}
		i.startCall(c, err)
		return true
	})
}

// startCall runs c, or fails it if startErr is not nil.
func (i *Instance) startCall(c *call, startErr error) {
	if startErr == nil && c.begin != nil {
		c.begin()
	}
	start := i.host.Scheduler.StartWork
	if c.isInPause {
		start = i.host.Scheduler.ContinueWork
	}
	i.runningCallCount++
	start(func() error {
		if startErr != nil || c.work == nil {
			return startErr
		}
		if err := c.work(c.ctx); err != nil {
			return cmp.Or(context.Cause(c.ctx), err)
		}
		return nil
	}, func(err error) {
		c.done(err)
		i.finishCall()
	})
}

func (i *Instance) finishCall() {
	i.runningCallCount--
	i.startCalls()
}

// useVolumes runs the callback use once the volumes are open, unless the instance is destroyed first.
func (i *Instance) useVolumes(use func()) {
	i.addCall(&call{isReady: func() bool { return i.volumes != nil }, done: func(error) {
		if i.state < stateKilling {
			use()
		}
	}})
}
