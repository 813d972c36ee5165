package core

import (
	"time"

	"drainless/internal/controller/core/machine"
)

// machineCheckInterval is how often an empty host asks again whether its machine may stop.
const machineCheckInterval = 500 * time.Millisecond

// reconcileHost issues the permit of a host of a drain or a wave once nothing depends on its machine.
func (c *Core) reconcileHost(h *host) {
	c.updatePlacement(h)
	if !h.IsCordoned || len(h.vms) > 0 || !h.IsConnected() && !h.IsConfirmedDown || h.IsRemoved {
		return
	}
	switch blocker, w := h.FindBlocker(), c.getWave(h.WaveId); {
	case !blocker.AllowsPermit():
		// Store nodes and other hosts queue no host when they change.
		if c.clock.IsDeadlineReached(h.machineCheckTime) && (w != nil || blocker.ConcernsGuests() || h.GetPermit().IsOpen()) {
			h.machineCheckTime = c.clock.Now().Add(machineCheckInterval)
			c.clock.Schedule(h.machineCheckTime, func() { c.hostQueue.Push(h) })
		}
		return
	case h.waveHost != nil:
		c.markMemberSafe(h.waveHost)
	case w != nil && w.isRunning():
		w.EmptiedHostCount++
		h.Apply(machine.Issued{BootID: h.BootId, UnixNs: c.clock.Now().UnixNano()})
		c.setWave(h, nil)
	}
	c.config.Sink.Notify(Topic{host: h.Name})
}

// markMemberSafe is called whenever a host of the wave may get a permit.
func (c *Core) markMemberSafe(member *waveHost) {
	h, w := member.host, member.wave
	if member.Phase != hostDraining || w.stored.State == waveAborted {
		return
	}
	member.SafeUnixNs, member.stored.SafeBootId, member.timeoutStart = c.clock.Now().UnixNano(), h.BootId, c.clock.Now()
	w.EmptiedHostCount++
	c.save(w.stored)
	h.EditMaintenance().WaveId, h.EditMaintenance().IsProven = w.Id, false
	h.Apply(machine.Issued{BootID: h.BootId, UnixNs: member.SafeUnixNs, IsForWave: true, SkipsReboot: w.patch.SkipsReboot, NeedsAcknowledgement: w.patch.NeedsAcknowledgement})
	c.setPhase(member, hostSafe)
}

// getWaveFacts returns the zero value unless the host remains in a wave with a policy.
func (h *host) getWaveFacts() machine.WaveFacts {
	member := h.waveHost
	if member == nil {
		return machine.WaveFacts{}
	}
	w := member.wave
	return machine.WaveFacts{
		AwaitsPatch: member.Phase == hostDraining || member.Phase == hostSafe, IsChecking: member.Phase == hostChecking,
		IsWithheld: w.stored.State == waveHalted || w.patch.silentHost != nil || member.Stage == w.stored.StageNumber && len(w.patch.gatingHosts) > 0,
	}
}

// describeWithholding explains machine.WaveFacts.IsWithheld.
func (h *host) describeWithholding() string {
	switch w := h.waveHost.wave; {
	case w.stored.State == waveHalted:
		return "its wave has halted"
	case w.patch.silentHost != nil:
		return "its wave is " + w.patch.describeSilentHost()
	default:
		return "its stage is " + w.patch.describeMissingProofs(w.patch.gatingHosts)
	}
}

// getPatchTimeout returns the default for a host that is in no wave with a policy.
func (h *host) getPatchTimeout() time.Duration {
	if h.waveHost == nil {
		return defaultPatchTimeout
	}
	return time.Duration(h.waveHost.wave.patch.PatchTimeoutNs)
}
