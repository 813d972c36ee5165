// Package timers is the clock of the controller's core. It advances only when told to, so the core stays deterministic.
package timers

import (
	"cmp"
	"time"

	"github.com/tidwall/btree"
)

// Clock has the current time and the callbacks that wait for a later one.
type Clock struct {
	// AfterCallback, if not nil, follows each callback.
	AfterCallback func()

	now        time.Time
	timers     *btree.BTreeG[timer]
	lastNumber uint64
}

// Alarm is the one timer of an object, for the earliest of its deadlines. The zero value is not set.
type Alarm struct {
	deadline time.Time
	number   uint64
}

type timer struct {
	Alarm
	callback func()
}

func isTimerEarlier(a, b timer) bool {
	return cmp.Or(a.deadline.Compare(b.deadline), cmp.Compare(a.number, b.number)) < 0
}

// NewClock returns a clock at now, without timers.
func NewClock(now time.Time) *Clock {
	return &Clock{now: now, timers: btree.NewBTreeGOptions(isTimerEarlier, btree.Options{NoLocks: true})}
}

// Now returns the argument of the last SetTime.
func (c *Clock) Now() time.Time { return c.now }

// Restart sets the time without running the callbacks that are due.
func (c *Clock) Restart(now time.Time) { c.now = now }

// SetTime runs the callbacks that are due at now, ordered by deadline and then by Schedule call.
func (c *Clock) SetTime(now time.Time) {
	c.now = now
	for {
		next, ok := c.timers.Min()
		if !ok || next.deadline.After(now) {
			return
		}
		c.timers.PopMin()
		if next.callback(); c.AfterCallback != nil {
			c.AfterCallback()
		}
	}
}

// IsDeadlineReached reports whether deadline is not in the future.
func (c *Clock) IsDeadlineReached(deadline time.Time) bool { return !deadline.After(c.now) }

// Schedule runs callback in the first SetTime that reaches deadline.
func (c *Clock) Schedule(deadline time.Time, callback func()) {
	c.lastNumber++
	c.timers.Set(timer{Alarm: Alarm{deadline: deadline, number: c.lastNumber}, callback: callback})
}

// SetAlarm moves alarm to deadline, unless that has passed or alarm fires no later. Every call for one
// alarm must pass an equivalent callback, after which the caller sets again each deadline that it still needs.
func (c *Clock) SetAlarm(alarm *Alarm, deadline time.Time, callback func()) {
	if c.IsDeadlineReached(deadline) || !c.IsDeadlineReached(alarm.deadline) && !deadline.Before(alarm.deadline) {
		return
	}
	c.timers.Delete(timer{Alarm: *alarm})
	c.Schedule(deadline, callback)
	*alarm = Alarm{deadline: deadline, number: c.lastNumber}
}

// GetTimerCount returns the number of callbacks that have not run.
func (c *Clock) GetTimerCount() int { return c.timers.Len() }
