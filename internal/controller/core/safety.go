package core

import (
	"fmt"
	"maps"
	"slices"
)

// reconcileHost releases a host of a drain or a wave once nothing depends on its machine.
func (c *Core) reconcileHost(h *host) {
	c.updatePlacement(h)
	c.updateReleaseMark(h)
	if !h.IsCordoned || len(h.vms) > 0 || !h.isConnected() && !h.IsConfirmedDown || h.IsRemoved {
		return
	}
	if h.WaveId == 0 && c.needsRelease(h) && !h.isReleased() {
		return
	}
	if c.findGuestCause(h) != nil || c.findReleaseCause(h) != "" {
		// Store nodes and other hosts queue no host when they change.
		if c.clock.IsDeadlineReached(h.machineCheckTime) {
			h.machineCheckTime = c.clock.Now().Add(machineCheckInterval)
			c.clock.Schedule(h.machineCheckTime, func() { c.hostQueue.Push(h) })
		}
		return
	}
	c.config.Sink.Notify(Topic{host: h.Name})
	if h.waveHost != nil {
		c.noteHostSafe(h.waveHost)
	} else if w := c.getWave(h.WaveId); w != nil && w.isRunning() {
		w.EmptiedHostCount++
		c.releaseMachine(h)
		c.setWave(h, nil)
	}
}

// findUnsafeCause returns nil if the host is safe to reboot, and otherwise a function that describes why not.
// Every answer about a host's safety comes from it. A machine that shares a quorum is safe only
// under a stored release, for which every later decision counts it as down.
func (c *Core) findUnsafeCause(h *host) func() string {
	if describe := c.findGuestCause(h); describe != nil {
		return describe
	}
	cause := c.findReleaseCause(h)
	switch member := h.waveHost; {
	case cause != "":
	case member != nil && member.isReturning():
		cause = fmt.Sprintf("it is patched, and wave %s is about to return it to service", formatID(h.WaveId))
	case h.isReleased() && h.BootId == h.Maintenance.ReleasedBootId:
		return nil
	case h.hasOpenHook():
		cause = "it has rebooted, and " + c.describeOpenHook(h)
	case h.WaveId != 0:
		cause = fmt.Sprintf("wave or drain %s has not released it yet", formatID(h.WaveId))
	case c.needsRelease(h):
		cause = fmt.Sprintf("its machine also runs a store node or a controller, so only a wave or `host drain %s` releases it", h.Name)
	default:
		return nil
	}
	return func() string { return cause }
}

// needsRelease reports whether other decisions must know that the host's machine may go down.
func (c *Core) needsRelease(h *host) bool {
	stores, controllers := c.listMachineNodes(h)
	return len(stores)+len(controllers) > 0
}

// isReturning reports whether the wave may uncordon the host without waiting for another reboot or acknowledgement.
func (m *waveHost) isReturning() bool {
	isPatched := m.Phase == hostChecking || m.Phase == hostSafe && !m.wave.patch.NeedsAcknowledgement
	return isPatched && !m.host.isRebootPending()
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
		case c.findEarlierPatch(h) != "":
			return "an earlier patch has not ended: " + c.findEarlierPatch(h)
		}
	}
	if agent := c.findJoinedAgent(h); agent != nil {
		return fmt.Sprintf("its machine now also runs host %s; a wave over %[1]s covers both", agent.Name)
	}
	if h.IsConfirmedDown {
		if successor := c.findSuccessor(h); successor != nil {
			return fmt.Sprintf("its machine now runs host %s; `host uncordon %s` and `host remove %[2]s` retire this name", successor.Name, h.Name)
		}
		if c.isWarm && !c.hasConnectedNode(h) {
			return ""
		}
	}
	return c.findMachineCause(h, c.isMachineReleased)
}

// findGuestCause is findUnsafeCause for the VMs that depend on the host.
func (c *Core) findGuestCause(h *host) func() string {
	switch {
	case !h.IsCordoned:
		return func() string { return "the host is not cordoned" }
	case len(h.vms) > 0:
		return func() string { return c.describeBoundVMs(h) }
	case len(h.unfencedVMs) > 0:
		return func() string {
			return fmt.Sprintf("VM %s has left the host, but no other host holds its disks yet", h.unfencedVMs[0].Spec.Name)
		}
	case !h.isConnected() && !h.IsConfirmedDown:
		return func() string { return "the host is disconnected, so its state is unknown" }
	case !h.isConnected() && !h.isConfirmedInTerm:
		// Outdated records keep the confirmation of a host that has returned and taken VMs since.
		return func() string {
			return "the host was confirmed down under an earlier leader, and may have returned since; " + describeReturnOrConfirmation(h.Name)
		}
	}
	for _, vmID := range slices.Sorted(maps.Keys(h.reports)) {
		report := h.reports[vmID]
		if hasCopy(report) {
			return func() string { return "the host still has a copy of " + c.describeVM(vmID) }
		}
		if report.HasExitingVmm {
			return func() string { return "the host is waiting for the exit of the former VMM of " + c.describeVM(vmID) }
		}
		for _, name := range report.UnacknowledgedPeers {
			if peer := c.hosts[name]; peer == nil || peer.mayAwaitOutcome(vmID) {
				return func() string {
					return fmt.Sprintf("%s has not acknowledged the outcome of its handoff of %s", name, c.describeVM(vmID))
				}
			}
		}
	}
	return nil
}

// mayAwaitOutcome reports whether the host, which has not acknowledged the outcome of a handoff of the VM, may need it.
// An outcome that goes to a former address is never acknowledged, so then the host's own report decides.
func (h *host) mayAwaitOutcome(vmID uint64) bool {
	if !h.isConnected() || !h.HasFormerAddress {
		return !h.IsConfirmedDown
	}
	report := h.reports[vmID]
	return report.GetState() == copyReleased || report.GetOutgoingAttemptId() != 0
}

func (c *Core) describeBoundVMs(h *host) string {
	first := h.vms[0]
	description := fmt.Sprintf("%d VMs are on the host or in a handoff with it, such as %s", len(h.vms), first.Spec.Name)
	if reason, _ := c.explainVM(first); reason != "" {
		description += ": " + reason
	}
	return description
}
