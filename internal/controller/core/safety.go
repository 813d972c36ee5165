package core

import (
	"fmt"
	"maps"
	"slices"
)

func (c *Core) reconcileHost(h *host) {
	c.updatePlacement(h)
	if !h.IsCordoned || c.findUnsafeCause(h) != nil {
		return
	}
	c.config.Sink.Notify(Topic{host: h.Name})
	if h.waveHost != nil {
		c.noteHostSafe(h.waveHost)
	} else if w := c.getWave(h.WaveId); w != nil {
		w.EmptiedHostCount++
		c.setWave(h, nil)
	}
}

// findUnsafeCause returns nil if the host is safe to reboot, and otherwise a
// function that describes why not.
func (c *Core) findUnsafeCause(h *host) func() string {
	switch {
	case !h.IsCordoned:
		return func() string { return "the host is not cordoned" }
	case len(h.vms) > 0:
		return func() string { return c.describeBoundVMs(h) }
	case !h.isConnected() && !h.IsConfirmedDown:
		return func() string { return "the host is disconnected, so its state is unknown" }
	}
	for _, vmID := range slices.Sorted(maps.Keys(h.reports)) {
		report := h.reports[vmID]
		if hasCopy(report) {
			return func() string { return "the host still has a copy of " + c.describeVM(vmID) }
		}
		for _, name := range report.UnacknowledgedPeers {
			if peer := c.hosts[name]; peer == nil || !peer.IsConfirmedDown {
				return func() string {
					return fmt.Sprintf("%s has not acknowledged the outcome of its handoff of %s", name, c.describeVM(vmID))
				}
			}
		}
	}
	return nil
}

func (c *Core) describeBoundVMs(h *host) string {
	first := h.vms[0]
	description := fmt.Sprintf("%d VMs are on the host or in a handoff with it, such as %s", len(h.vms), first.Spec.Name)
	if reason, _ := c.explainVM(first); reason != "" {
		description += ": " + reason
	}
	return description
}
