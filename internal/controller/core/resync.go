package core

import "drainless/internal/controller/record"

// QueueAllObjects makes the next Settle reconcile every VM, disk, host and open wave.
// That changes no record unless an input has failed to queue an object that depends on it.
func (c *Core) QueueAllObjects() {
	for _, v := range c.vmsByName.Values() {
		c.vmQueue.Push(v)
	}
	for _, d := range c.disksByName.Values() {
		d.ledger.QueueEarlySurvey()
	}
	for _, h := range c.hostsByName.Values() {
		h.schedule.Queue()
	}
	c.scheduler.QueueOpenWaves()
}

// QueuePollingVMs makes the next Settle reconcile each VM that a scheduled poll or retry would queue later.
func (c *Core) QueuePollingVMs() {
	for _, v := range c.vmsByName.Values() {
		if c.vmPolls.IsScheduled(&v.poll) {
			c.vmQueue.Push(v)
		}
	}
	c.scheduler.QueueRetryingVMs()
}

// ObserveWrites passes each record to observe just before it is written.
func (c *Core) ObserveWrites(observe func(record.Record)) { c.writes.Observe = observe }

// GetReconcileCount returns the number of times that Settle has reconciled an object.
func (c *Core) GetReconcileCount() int { return c.reconcileCount }
