package core

import (
	"fmt"
	"maps"
	"slices"
)

func (c *Core) reconcileHost(h *host) {
	c.updatePlacement(h)
	if !h.IsCordoned || c.findGuestCause(h) != nil {
		return
	}
	if c.findReleaseCause(h) != "" {
		// Store nodes and other hosts queue no host when they change.
		if c.isDeadlineReached(h.machineCheckTime) {
			h.machineCheckTime = c.now.Add(machineCheckInterval)
			c.schedule(h.machineCheckTime, func() { c.hostQueue.push(h) })
		}
		return
	}
	c.config.Sink.Notify(Topic{host: h.Name})
	if h.waveHost != nil {
		c.noteHostSafe(h.waveHost)
	} else if w := c.getWave(h.WaveId); w != nil {
		w.EmptiedHostCount++
		c.releaseMachine(h)
		c.setWave(h, nil)
	}
}

// findUnsafeCause returns nil if the host is safe to reboot, and otherwise a
// function that describes why not.
func (c *Core) findUnsafeCause(h *host) func() string {
	if describe := c.findGuestCause(h); describe != nil {
		return describe
	}
	if cause := c.findReleaseCause(h); cause != "" {
		return func() string { return cause }
	}
	return nil
}

// findReleaseCause returns why an empty host may not be patched or rebooted yet, or "".
func (c *Core) findReleaseCause(h *host) string {
	if member := h.waveHost; member != nil && (member.Phase == hostDraining || member.Phase == hostSafe) {
		switch w := member.wave; {
		case w.stored.State == waveHalted:
			return "its wave has halted"
		case w.patch.silentHost != nil:
			return "its wave is " + w.patch.describeSilentHost()
		case member.Stage == w.stored.StageNumber && len(w.patch.gatingHosts) > 0:
			return "its stage is " + w.patch.describeMissingProofs(w.patch.gatingHosts)
		case h.hasOpenHook():
			return "an earlier patch has not ended: " + c.describeOpenHook(h)
		}
	}
	if h.IsConfirmedDown {
		return ""
	}
	if cause := c.findMachineCause(h, (*host).isReleased); cause != "" || h.WaveId != 0 || h.isReleased() {
		return cause
	}
	// Only a drain or a wave decides which of two cordoned hosts goes first.
	if c.findMachineCause(h, func(other *host) bool { return other != nil && other.IsCordoned }) != "" {
		return fmt.Sprintf("its machine and that of another cordoned host are in one quorum; `host drain %s` selects this one", h.Name)
	}
	return ""
}

// findGuestCause is findUnsafeCause for the VMs that depend on the host.
func (c *Core) findGuestCause(h *host) func() string {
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
