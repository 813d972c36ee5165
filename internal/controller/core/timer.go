package core

import (
	"time"
)

// SetTime advances the clock and fires the timers that are due.
func (c *Core) SetTime(now time.Time) { c.clock.SetTime(now) }

// scheduleReconcile queues the VM no later than deadline, unless that has passed.
func (c *Core) scheduleReconcile(v *vm, deadline time.Time) {
	c.clock.SetAlarm(&v.alarm, deadline, func() { c.vmQueue.Push(v) })
}

// schedulePoll queues the VM after interval, or later if many VMs poll.
func (c *Core) schedulePoll(v *vm, interval time.Duration) {
	c.vmPolls.Schedule(&v.poll, interval, func() { c.vmQueue.Push(v) })
}

// queueVMSoon is for a change that concerns the VMs of a whole fleet at once. It queues the VM now, or later if many are queued.
func (c *Core) queueVMSoon(v *vm) {
	if c.vmQueue.GetLength() < maxQueuedVMCount {
		c.vmQueue.Push(v)
	} else if !v.isPostponed {
		v.isPostponed = true
		c.postponedVMs.Append(func() {
			v.isPostponed = false
			c.vmQueue.Push(v)
		})
	}
}

// getBackoff returns a jittered delay that doubles with failureCount up to limit.
func (c *Core) getBackoff(failureCount uint32, limit time.Duration) time.Duration {
	delay := min(50*time.Millisecond<<min(failureCount, 10), limit)
	return delay/2 + time.Duration(c.config.Random.Int64N(int64(delay/2)))
}
