package core

import (
	"cmp"
	"time"

	"github.com/tidwall/btree"
)

// timerState is the part of Core that has the time and what waits for it.
type timerState struct {
	// startTime is when the nodes could first report.
	now, startTime  time.Time
	timers          *btree.BTreeG[timer]
	lastTimerNumber uint64
}

type timer struct {
	deadline time.Time
	number   uint64
	callback func()
}

func isTimerEarlier(a, b timer) bool {
	return cmp.Or(a.deadline.Compare(b.deadline), cmp.Compare(a.number, b.number)) < 0
}

// SetTime advances the clock and fires the timers that are due.
func (c *Core) SetTime(now time.Time) {
	c.now = now
	for {
		next, ok := c.timers.Min()
		if !ok || next.deadline.After(now) {
			return
		}
		c.timers.PopMin()
		next.callback()
	}
}

func (c *Core) schedule(deadline time.Time, callback func()) {
	c.lastTimerNumber++
	c.timers.Set(timer{deadline: deadline, number: c.lastTimerNumber, callback: callback})
}

func (c *Core) isDeadlineReached(deadline time.Time) bool { return !deadline.After(c.now) }

// scheduleReconcile queues the VM no later than deadline, unless that has passed. A VM has one
// timer, for its earliest deadline, so each reconciliation sets all that it still needs.
func (c *Core) scheduleReconcile(v *vm, deadline time.Time) {
	if c.isDeadlineReached(deadline) || !c.isDeadlineReached(v.wakeTime) && !deadline.Before(v.wakeTime) {
		return
	}
	c.timers.Delete(timer{deadline: v.wakeTime, number: v.wakeTimerNumber})
	c.schedule(deadline, func() { c.vmQueue.push(v) })
	v.wakeTime, v.wakeTimerNumber = deadline, c.lastTimerNumber
}

// getBackoff returns a jittered delay that doubles with failureCount up to limit.
func (c *Core) getBackoff(failureCount uint32, limit time.Duration) time.Duration {
	delay := min(50*time.Millisecond<<min(failureCount, 10), limit)
	return delay/2 + time.Duration(c.config.Random.Int64N(int64(delay/2)))
}
