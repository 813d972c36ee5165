package core

import "time"

func (c *Core) GetTimerCount() int { return c.clock.GetTimerCount() }

// SetAttemptTimeout replaces Config.AttemptTimeout.
func (c *Core) SetAttemptTimeout(timeout time.Duration) { c.config.AttemptTimeout = timeout }

// RequestStart orders a cold start without the checks of StartVM.
func (c *Core) RequestStart(name, host string) {
	v, _ := c.vmsByName.Get(name)
	c.requestStart(v, host)
}
