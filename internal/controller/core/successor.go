package core

import (
	"slices"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
)

// A patch reboots a machine, and its guards are in the record of one host. This file extends them to
// a successor: an agent that joins on that machine under another name, or on a machine that had none.

func (h *host) hasConnectedAgent() bool { return h.isConnected() && !h.isHostless }

// awaitsAcknowledgement reports whether an operator's tool may be patching h without a claim.
func (h *host) awaitsAcknowledgement() bool {
	return h.Maintenance.GetAwaitsAcknowledgement() || h.Maintenance != nil && h.waveHost.awaitsPatch() && !h.waveHost.wave.patch.SkipsReboot
}

// isJoining reports whether hello adds h to the inventory, or gives its unused name to another machine.
func (h *host) isJoining(hello *nodepb.HostHello) bool {
	isUnused := h.IsConfirmedDown && h.WaveId == 0 && !h.hasOpenHook()
	return h.BootId == 0 || h.BootId != hello.BootId && (h.IsRemoved || isUnused && !origin.IsSameMachine(h.Origin, hello.Origin))
}

// findPatchedPredecessor returns the host whose patch may reboot the machine on which h joins, or nil.
func (c *Core) findPatchedPredecessor(h *host, hello *nodepb.HostHello) *host {
	// Several connected agents are the processes of a test cluster.
	if c.findOnMachine(hello.Origin, (*host).hasConnectedAgent) != nil {
		return nil
	}
	patched := c.findOnMachine(hello.Origin, func(former *host) bool {
		// A machine that was powered off has no reboot ahead.
		return former != h && (former.hasOpenHook() || former.awaitsAcknowledgement() || former.isRebootPending() && !former.IsConfirmedDown && !c.hasBootedAfterPatch(former, hello))
	})
	if patched != nil {
		return patched
	}
	for _, former := range c.hostsByMachine[hello.Origin.GetMachineId()] {
		if former != h && former.IsRemoved && former.awaitsAcknowledgement() && origin.IsSameMachine(former.Origin, hello.Origin) {
			return former
		}
	}
	return nil
}

// hasBootedAfterPatch reports whether the kernel that has sent hello is known to be newer than the patch of former.
func (c *Core) hasBootedAfterPatch(former *host, hello *nodepb.HostHello) bool {
	return hello.UptimeNs > 0 && c.clock.Now().Add(-time.Duration(hello.UptimeNs)).UnixNano() >= max(former.Maintenance.ReleaseUnixNs, former.Maintenance.HookEndUnixNs)
}

// inheritMaintenance returns the maintenance record of h, the successor of former that has sent hello.
func (c *Core) inheritMaintenance(h, former *host, hello *nodepb.HostHello) *record.HostMaintenance {
	source := former.Maintenance
	inherited := &record.HostMaintenance{FormerHost: former.Name, WaveId: source.WaveId, ReleaseUnixNs: source.ReleaseUnixNs}
	inherited.AwaitsAcknowledgement = former.awaitsAcknowledgement() || h.awaitsAcknowledgement()
	inherited.SuspectReason = h.Maintenance.GetSuspectReason()
	if former.IsRemoved {
		// Nobody can acknowledge a removed host, so it would pass its wait to every later name.
		c.editMaintenance(former).AwaitsAcknowledgement = false
	}
	if former.isRebootPending() && !c.hasBootedAfterPatch(former, hello) {
		inherited.ReleasedBootId, inherited.PendingBootId, inherited.MayHaveOrderedReboot = hello.BootId, hello.BootId, source.MayHaveOrderedReboot
	}
	return inherited
}

// listSuccessors returns the hosts that have inherited their maintenance record from h.
func (c *Core) listSuccessors(h *host) []*host {
	return slices.DeleteFunc(slices.Clone(c.hostsByMachine[h.getMachineID()]), func(other *host) bool { return other.Maintenance.GetFormerHost() != h.Name })
}

// findJoinedAgent returns a host that has joined on the machine of a hostless h, or nil.
func (c *Core) findJoinedAgent(h *host) *host {
	if !h.isHostless {
		return nil
	}
	return c.findOnMachine(h.Origin, func(other *host) bool { return !other.isHostless })
}
