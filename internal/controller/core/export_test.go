package core

import (
	"slices"

	"drainless/internal/rpc/nodepb"
)

func (c *Core) GetTimerCount() int { return c.clock.GetTimerCount() }

func (c *Core) FindControllerOutageCause(name string, downNames ...string) string {
	return c.findControllerOutageCause(name, func(other string) bool { return slices.Contains(downNames, other) })
}

// RequestStart orders a cold start without the checks of StartVM.
func (c *Core) RequestStart(name, host string) {
	v, _ := c.vmsByName.Get(name)
	c.requestStart(v, host)
}

func (c *Core) ListControllersOnMachine(machine *nodepb.Origin) []string {
	return c.listControllersOnMachine(machine)
}
