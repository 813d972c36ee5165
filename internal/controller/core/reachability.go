package core

import (
	"slices"

	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/timers"
)

// reachabilityBatchSize spreads the hosts of a fleet that has no power over many steps.
const reachabilityBatchSize = 32

// watchReachability updates the VMs of hosts, which are disconnected as of now, once those count as unreachable.
func (c *Core) watchReachability(hosts ...*host) {
	deadline := c.clock.Now().Add(machine.UnreachableDelay)
	for batch := range slices.Chunk(hosts, reachabilityBatchSize) {
		c.clock.Schedule(deadline, func() {
			for _, h := range batch {
				if h.IsUnreachable() {
					h.schedule.QueueVMs()
				}
			}
		})
		deadline = deadline.Add(timers.PollPeriod)
	}
}

func (c *Core) isOnUnreachableHost(v *vm) bool {
	h := c.getShownHost(v)
	return h != nil && !c.startTime.IsZero() && h.IsUnreachable()
}
