package core

func (c *Core) GetTimerCount() int { return c.clock.GetTimerCount() }

// RequestStart orders a cold start without the checks of StartVM.
func (c *Core) RequestStart(name, host string) {
	v, _ := c.vmsByName.Get(name)
	c.requestStart(v, host)
}
