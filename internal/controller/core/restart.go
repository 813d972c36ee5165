package core

import (
	"time"

	"drainless/internal/controller/core/grants"
)

const (
	// The time between the automatic restarts of a VM doubles from minRestartInterval
	// to maxRestartInterval, and starts over once the VM has gone twice that without one.
	minRestartInterval = 2 * time.Second
	maxRestartInterval = 5 * time.Minute
)

// restartBackoff keeps a VM that ends at once, or takes its host down, from restarting in a tight loop.
type restartBackoff struct {
	interval time.Duration
	nextTime time.Time
}

// restartLostVM requests an ordinary cold start, which waits for the hosts' binding answers.
func (c *Core) restartLostVM(v *vm) {
	// The survey may show that the VM has booted or stopped under records that are lost.
	if _, err := v.grants.Authorize(grants.ForGrant); v.grants.NeedsManualStart() || c.waitForGrants(v, err) {
		return
	}
	backoff := &v.restarts
	if !c.clock.IsDeadlineReached(backoff.nextTime) {
		c.scheduleReconcile(v, backoff.nextTime)
		return
	}
	if c.clock.IsDeadlineReached(backoff.nextTime.Add(2 * maxRestartInterval)) {
		backoff.interval = 0
	}
	backoff.interval = min(max(2*backoff.interval, minRestartInterval), maxRestartInterval)
	backoff.nextTime = c.clock.Now().Add(backoff.interval)
	c.config.Logger.Info("restarting a lost VM", "vm", v.Spec.Name)
	c.queueStart(v, "")
}
