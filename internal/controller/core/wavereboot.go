package core

import (
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
)

// This file decides which reboot is the one that a patch has ordered. A host that
// reboots during its patch may have crashed, and then has the patch's reboot ahead.

// isRebootOutstanding reports whether a patch has ended, and a reboot that it may have ordered has not happened.
func (h *host) isRebootOutstanding() bool {
	return h.isRebootPending() && h.Maintenance.MayHaveOrderedReboot
}

// findEarlierPatch returns why no other patch of the host may start, or "".
func (c *Core) findEarlierPatch(h *host) string {
	switch {
	case c.describeMachineHook(h) != "":
		return c.describeMachineHook(h)
	case h.isRebootOutstanding():
		return fmt.Sprintf("it may have ordered a reboot that has not happened; reboot the host or, if certainly none is ordered, run `wave acknowledge %s --failed REASON`", h.Name)
	}
	return ""
}

// updatePendingReboot precedes applyAcknowledgement.
func (c *Core) updatePendingReboot(h *host, request *apiv1.AcknowledgePatchRequest) {
	member := c.scheduler.GetReleasingMember(&h.schedule)
	if member != nil && member.GetWave().GetPolicy().SkipsReboot {
		return
	}
	// An operator who reports the success of an abandoned hook states only that it has ended.
	isAbandoned := request.ClaimId == 0 && c.isHookAbandoned(h)
	mayHaveOrderedReboot := request.MayHaveOrderedReboot || isAbandoned && request.Failure == ""
	// A failure that ends a health check says nothing about the reboot that the patch has ordered.
	if !mayHaveOrderedReboot && request.Failure != "" && member != nil && member.Phase == hostChecking {
		return
	}
	for _, affected := range append(c.listSuccessors(h), h) {
		c.recordPatchEnd(affected, mayHaveOrderedReboot, request.Failure != "")
	}
}

func (c *Core) recordPatchEnd(h *host, mayHaveOrderedReboot, hasFailed bool) {
	switch maintenance := c.editMaintenance(h); {
	case mayHaveOrderedReboot:
		if !h.isRebootPending() {
			c.requireSecondReboot(h)
		}
		maintenance.MayHaveOrderedReboot, maintenance.HookEndUnixNs, maintenance.IsPendingBootConfirmed = true, c.clock.Now().UnixNano(), h.isConnected()
	case !hasFailed:
		if h.isSecondRebootPending() {
			c.setPendingBoot(h, maintenance.HookBootId)
		}
		maintenance.MayHaveOrderedReboot, maintenance.HookEndUnixNs, maintenance.HookBootId = true, 0, 0
	default:
		maintenance.MayHaveOrderedReboot, maintenance.HookEndUnixNs = false, 0
	}
}

// noteBoot follows each connection of a host. uptime is that of its kernel, or zero if it is unknown.
func (c *Core) noteBoot(h *host, uptime time.Duration) {
	// A host that awaits its patch stays safe in its next boot, so that boot is released too.
	if h.schedule.GetMember().AwaitsPatch() && h.BootId != h.Maintenance.GetReleasedBootId() {
		c.editMaintenance(h).ReleasedBootId = h.BootId
	}
	c.checkRebootAfterHook(h, uptime)
}

// checkRebootAfterHook counts a new boot only if it has begun after the end of a hook that may have ordered a reboot.
func (c *Core) checkRebootAfterHook(h *host, uptime time.Duration) {
	if h.Maintenance.GetHookEndUnixNs() == 0 || h.isRebootPending() && h.Maintenance.IsPendingBootConfirmed {
		return
	}
	maintenance := c.editMaintenance(h)
	// A kernel that is older than the patch does not date the boot: only the runtime directory is new.
	beganAfterHook := maintenance.IsPendingBootConfirmed
	if startUnixNs := c.clock.Now().Add(-uptime).UnixNano(); uptime > 0 && startUnixNs >= maintenance.ReleaseUnixNs {
		beganAfterHook = startUnixNs >= maintenance.HookEndUnixNs
	}
	switch {
	case h.isRebootPending():
	case beganAfterHook:
		maintenance.HookEndUnixNs = 0
	default:
		c.requireSecondReboot(h)
	}
	maintenance.IsPendingBootConfirmed = true
}

// requireSecondReboot makes the host wait for the end of its current boot, which has begun during its patch.
func (c *Core) requireSecondReboot(h *host) {
	maintenance := c.editMaintenance(h)
	maintenance.HookBootId, maintenance.ReleasedBootId = maintenance.PendingBootId, h.BootId
	c.setPendingBoot(h, h.BootId)
}

func (c *Core) setPendingBoot(h *host, bootID uint64) {
	c.editMaintenance(h).PendingBootId = bootID
	if member := c.scheduler.GetReleasingMember(&h.schedule); member != nil {
		member.SetSafeBoot(bootID)
	}
}
