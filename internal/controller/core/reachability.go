package core

import "drainless/internal/controller/core/machine"

// watchReachability updates the VMs of hosts, which are disconnected as of now, once those count as unreachable.
func (c *Core) watchReachability(hosts ...*host) {
	c.clock.Schedule(c.clock.Now().Add(machine.UnreachableDelay), func() {
		for _, h := range hosts {
			if h.IsUnreachable() {
				h.schedule.QueueVMs()
			}
		}
	})
}

func (c *Core) isOnUnreachableHost(v *vm) bool {
	h := c.getShownHost(v)
	return h != nil && !c.startTime.IsZero() && h.IsUnreachable()
}
