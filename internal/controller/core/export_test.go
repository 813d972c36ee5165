package core

import "slices"

func (c *Core) GetTimerCount() int { return c.timers.Len() }

func (c *Core) FindControllerOutageCause(name string, downNames ...string) string {
	return c.findControllerOutageCause(name, func(other string) bool { return slices.Contains(downNames, other) })
}
