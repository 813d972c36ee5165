//go:build testhooks

package simulation

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"drainless/internal/agent/task"
)

// coroutine is work of an agent. Only one runs at a time, until it waits, so the
// seed decides every interleaving.
type coroutine struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// waiter is a suspended coroutine. isReady is nil once its wake-up is scheduled.
type waiter struct {
	*coroutine
	isReady func() bool
}

// stopSignal is the panic that unwinds a coroutine of a dead agent.
type stopSignal struct{}

// Now implements handoff.Environment and task.Scheduler.
func (a *agent) Now() time.Time { return a.world.getWallTime() }

// Schedule implements handoff.Environment and task.Scheduler. Each callback also
// takes the time of a local wake-up.
func (a *agent) Schedule(delay time.Duration, callback func()) {
	a.world.Schedule(delay+a.world.drawStepDelay(), func() { a.runAfterThaw(callback) })
}

func (a *agent) scheduleStep(step func()) { a.Schedule(0, step) }

// StartWork implements task.Scheduler.
func (a *agent) StartWork(work func() error, done func(error)) {
	a.scheduleStep(func() {
		c := &coroutine{}
		c.next, c.stop = iter.Pull(func(yield func(struct{}) bool) {
			defer forwardPanic()
			c.yield = yield
			err := work()
			a.scheduleStep(func() { done(err) })
		})
		a.resumeCoroutine(c)
	})
}

// forwardPanic adds the coroutine's stack to an unexpected panic.
func forwardPanic() {
	switch cause := recover(); cause {
	case nil, stopSignal{}:
	case crashSignal{}:
		panic(cause)
	default:
		panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
	}
}

func (a *agent) resumeCoroutine(c *coroutine) {
	a.current = c
	c.next()
	a.current = nil
}

// ContinueWork implements task.Scheduler.
func (a *agent) ContinueWork(work func() error, done func(error)) { a.StartWork(work, done) }

// RunCallback implements task.Scheduler.
func (a *agent) RunCallback(callback func()) { callback() }

// WaitForSignal implements task.Scheduler.
func (a *agent) WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) (hasSignal bool) {
	isExpired := false
	if timeout != task.NoTimeout {
		a.world.Schedule(timeout, func() { a.run(func() { isExpired = true }) })
	}
	suspended := &waiter{coroutine: a.current, isReady: func() bool {
		hasSignal = task.PollSignal(signal)
		return hasSignal || isExpired || ctx.Err() != nil
	}}
	a.waiters = append(a.waiters, suspended)
	if !suspended.yield(struct{}{}) {
		panic(stopSignal{})
	}
	return hasSignal
}

// wakeWaiters follows every event that can end a wait.
func (a *agent) wakeWaiters() {
	for _, suspended := range a.waiters {
		if suspended.isReady != nil && suspended.isReady() {
			suspended.isReady = nil
			a.scheduleStep(func() {
				a.waiters = slices.DeleteFunc(a.waiters, func(other *waiter) bool { return other == suspended })
				a.resumeCoroutine(suspended.coroutine)
			})
		}
	}
}

func (a *agent) stopCoroutines() {
	for _, suspended := range a.waiters {
		suspended.stop()
	}
	a.waiters = nil
}
