package core

import (
	"cmp"
	"fmt"
	"time"

	"drainless/internal/controller/core/text"
	"drainless/internal/controller/record"
)

// hookReportTimeout is how long a hook counts as certainly running after its runner has reported it.
const hookReportTimeout = 10 * time.Second

// editMaintenance returns the host's maintenance record, which the current group saves.
func (c *Core) editMaintenance(h *host) *record.HostMaintenance {
	h.Maintenance = cmp.Or(h.Maintenance, &record.HostMaintenance{})
	c.saveHost(h)
	return h.Maintenance
}

// releaseMachine records that the host's current boot may end at any time.
func (c *Core) releaseMachine(h *host) {
	maintenance := c.editMaintenance(h)
	maintenance.ReleasedBootId, maintenance.ReleaseUnixNs = h.BootId, c.clock.Now().UnixNano()
	if member := h.schedule.GetMember(); member != nil {
		maintenance.WaveId, maintenance.IsProven = member.GetWave().Id, false
		member.SetSafeBoot(h.BootId)
		maintenance.HookBootId, maintenance.MayHaveOrderedReboot, maintenance.HookEndUnixNs = 0, false, 0
		maintenance.AwaitsAcknowledgement = false
		if !member.GetWave().GetPolicy().SkipsReboot {
			maintenance.PendingBootId = h.BootId
		}
	}
}

func (h *host) isRebootPending() bool {
	return h.BootId != 0 && h.BootId == h.Maintenance.GetPendingBootId()
}

func (h *host) isSecondRebootPending() bool {
	return h.isRebootPending() && h.Maintenance.HookBootId != 0
}

func describeSecondReboot(name string) string {
	return fmt.Sprintf("it rebooted before its hook ended, or at an unknown time, and the hook may have ordered another reboot; "+
		"if it has not, run `wave acknowledge %s`; for a hook that waits for its own reboot, pass --hook-awaits-reboot", name)
}

// hasOpenHook reports whether the host was claimed for a hook that is not known to have ended.
func (h *host) hasOpenHook() bool { return h.Maintenance.GetHookClaimId() != 0 }

// isHookReported reports whether the host's open hook has a runner that still reports it.
func (c *Core) isHookReported(h *host) bool {
	return h.hasOpenHook() && h.Maintenance.HookRunner != "" && c.clock.Now().Sub(cmp.Or(h.hookReportTime, c.startTime)) < hookReportTimeout
}

// isHookAbandoned reports whether only an operator can say that the host's open hook has ended.
func (c *Core) isHookAbandoned(h *host) bool {
	return h.hasOpenHook() && h.Maintenance.HookRunner != "" && !c.isHookReported(h)
}

func (c *Core) describeOpenHook(h *host) string {
	if c.isHookReported(h) {
		return "its hook is running in " + h.Maintenance.HookRunner
	}
	return fmt.Sprintf("its hook may still run in %s, which does not report; once it has certainly ended, run `wave acknowledge %s`, with --failed if it did not patch the host",
		cmp.Or(h.Maintenance.HookRunner, "the program that claimed the host"), h.Name)
}

// findRebootCause returns why the host may be rebooted at any time, or "". Such a host is cordoned,
// and stays so until this cause has ended or an operator forces it.
func (c *Core) findRebootCause(h *host) string {
	switch member := h.schedule.GetMember(); {
	case c.describeMachineHook(h) != "":
		return c.describeMachineHook(h)
	case member.AwaitsPatch():
		return fmt.Sprintf("wave %s has reported it safe, and its patch is not acknowledged", text.FormatID(member.GetWave().Id))
	case h.isSecondRebootPending():
		return describeSecondReboot(h.Name)
	case h.isRebootPending():
		return fmt.Sprintf("wave %s has released it for a reboot, and it has not rebooted since", text.FormatID(h.Maintenance.WaveId))
	case h.Maintenance.GetAwaitsAcknowledgement():
		return fmt.Sprintf("wave %s has reported it safe, and its reboot may have been a crash during the patch; once no patch runs, run `wave acknowledge %s`",
			text.FormatID(h.Maintenance.WaveId), h.Name)
	}
	return ""
}

// describeMaintenance says why a wave keeps the host cordoned, or returns "".
func (c *Core) describeMaintenance(h *host) string {
	if reason := h.Maintenance.GetSuspectReason(); reason != "" {
		return "suspect: " + reason
	}
	return c.findRebootCause(h)
}
