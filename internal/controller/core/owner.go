package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/text"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

func hasCopy(report *nodepb.CopyReport) bool { return ownership.HasCopy(report) }

func hasRightToRun(report *nodepb.CopyReport) bool { return ownership.HasRightToRun(report) }

// getFacts returns what package ownership needs to know about h for v.
func (h *host) getFacts(v *vm) ownership.Host {
	return ownership.Host{Host: h.GetRecord(), IsConnected: h.IsConnected(), Report: h.reports[v.Spec.Id]}
}

// reconcileOwnership applies ownership.Decide to the VM's record and to its copies.
func (c *Core) reconcileOwnership(v *vm) {
	hosts, owner := v.reporters, c.getOwner(v)
	if owner != nil {
		hosts = sliceset.Add(slices.Clip(hosts), owner)
	}
	facts := make([]ownership.Host, 0, 4)
	for _, h := range hosts {
		facts = append(facts, h.getFacts(v))
	}
	decision := ownership.Decide(v.Vm, v.attempt.GetRecord(), facts)
	for index, h := range hosts {
		if decision.Copies[index].Claim == ownership.UnprovenClaim {
			reply := c.ensureDescription(v, h)
			facts[index].HasSignedGrants = c.verifyGrants(v, h, reply) && c.ensureProofOfRelease(v, h, reply.Assignment)
			facts[index].HasFencedDisk = !facts[index].HasSignedGrants && c.ensureLaterFence(v, h)
			decision = ownership.Decide(v.Vm, v.attempt.GetRecord(), facts)
		}
	}

	hasSuccessor := slices.ContainsFunc(decision.Copies, func(d ownership.CopyDecision) bool { return d.Claim == ownership.AcceptedClaim })
	if decision.OwnerEndReason != "" {
		v.edit().HasUnconfirmedCopy = v.HasUnconfirmedCopy || owner.IsConfirmedDown
		if !hasSuccessor {
			if v.attempt == nil && !owner.hasLostBoot(v.Owner.BootId) {
				// The copy did not end there, or the owner would have said so.
				v.grants.MarkUnrecordedMigration()
			}
			c.endOwner(v, decision.OwnerEndReason, true)
		}
	}
	for index, h := range hosts {
		if decision.Copies[index].Claim == ownership.AcceptedClaim {
			if facts[index].HasSignedGrants {
				c.adoptHardware(v, h, c.ensureDescription(v, h).Assignment)
			}
			c.setOwner(v, h, facts[index].Report)
		}
	}
	for index, h := range hosts {
		c.applyCopyAction(v, h, decision.Copies[index].Action)
	}
}

func (c *Core) applyCopyAction(v *vm, h *host, action ownership.Action) {
	if action != ownership.Stop && v.Stop.GetForce() && c.listShownDisks(v, h) != nil {
		// A stop of the owner has the recorded grant, which a copy that cannot be adopted would refuse.
		v.calls.EnsureStop(&h.link, h.reports[v.Spec.Id].GrantNumber, v.Stop)
	}
	switch report := h.reports[v.Spec.Id]; action {
	case ownership.Keep:
		c.ensureSegmentUpdatesSent(v, h)
		advanceDiskChange(c, v, h)
		ensureDiskSettingsSent(c, v, h)
		v.ensureSettingsSaved(h)
		v.grants.MarkImportsComplete()
		if h == c.getOwner(v) && v.attempt == nil && report.OutgoingAttemptId != 0 {
			c.handleUnexpectedAttempt(v, h, report)
		}
	case ownership.Stop:
		testhook.MarkBranch("controller.stop_superseded")
		v.calls.EnsureStop(&h.link, report.GrantNumber, &record.StopRequest{Force: true})
	case ownership.Discard, ownership.Revoke:
		v.calls.EnsureRevocation(&h.link, report.GrantNumber+1, action == ownership.Discard, orphanCleanupDelay)
	}
}

// getOwner returns the host of the active copy, or nil.
func (c *Core) getOwner(v *vm) *host {
	if !v.IsActive {
		return nil
	}
	return c.hosts[v.Owner.Host]
}

// getOwnerReport returns nil if the VM is not active or its owner is disconnected.
func (c *Core) getOwnerReport(v *vm) *nodepb.CopyReport {
	if owner := c.getOwner(v); owner != nil {
		return owner.reports[v.Spec.Id]
	}
	return nil
}

func (c *Core) setOwner(v *vm, h *host, report *nodepb.CopyReport) {
	v.grants.ApplyReportedNumber(report.GrantNumber)
	delete(v.claims, h)
	edited := v.edit()
	edited.Owner = ownership.Host{Host: h.GetRecord(), Report: report}.GetHolder()
	edited.IsActive, edited.IsLost, edited.Reason, edited.FailedAttemptCount, v.retryTime = true, false, "", 0, time.Time{}
	v.schedule.ClearFailedDestinations()
	switch a := v.attempt; {
	case a != nil && a.Id == report.AttemptId:
		a.edit().HasArrived = true
	case v.Start.GetTarget().GetAttemptId() == report.AttemptId:
		v.edit().Start, v.edit().StopFailure, v.edit().RebootDeadlineUnixNs = nil, "", 0
	default:
		testhook.MarkBranch("controller.corrected_owner")
		c.config.Logger.Warn("a host runs a VM that the record placed elsewhere; correcting the record",
			"vm", v.Spec.Name, "host", h.Name, "grant", report.GrantNumber)
		v.edit().Move, v.edit().RebootDeadlineUnixNs = nil, 0
	}
	c.saveUEFIVariables(v, h, report)
}

// endOwner records that the owner's copy is gone.
func (c *Core) endOwner(v *vm, reason string, isLost bool) {
	stored := v.edit()
	stored.IsActive, stored.IsLost, stored.Reason = false, isLost, reason
	v.grants.QueueEarlySurveys()
	if v.attempt == nil {
		c.reportIfLost(v, nil)
	}
}

// reportIfLost is called once when a VM has neither a copy nor an open attempt left. closed is the attempt that has just ended, or nil.
func (c *Core) reportIfLost(v *vm, closed *attempt) {
	// A pending stop or reboot must not hide the crash of the VM's host.
	if v.IsLost && (v.Stop == nil || v.Owner != nil && c.getOrAddHost(v.Owner.Host).hasLostBoot(v.Owner.BootId)) {
		c.config.Logger.Warn("a VM is lost", "vm", v.Spec.Name, "reason", v.Reason)
		c.scheduler.OnVMLost(&v.schedule, closed.getSchedule())
	}
}

const powerOffReason = "the guest has powered itself off"

// describeEnd is for a report with HasEndedHere.
func describeEnd(h *host, report *nodepb.CopyReport) string {
	switch report.GuestState {
	case apiv1.GuestState_GUEST_STATE_POWERED_OFF:
		return powerOffReason
	case apiv1.GuestState_GUEST_STATE_CRASHED:
		return fmt.Sprintf("the guest crashed on %s: %s", h.Name, text.TruncateReason(cmp.Or(report.GuestStateDetail, report.Reason)))
	}
	return fmt.Sprintf("the VM ended on %s: %s", h.Name, text.TruncateReason(report.Reason))
}
