package core

func (c *Core) GetTimerCount() int { return c.timers.Len() }
