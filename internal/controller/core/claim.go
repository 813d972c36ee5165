package core

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// Any host can report a copy of a VM. Unless the records bind that host to the VM, the report
// may come from outdated records or be false, so it causes one survey and one delay in each session.

// claim is the first such report of a host's session.
type claim struct {
	session    Session
	reportTime time.Time
}

func (v *vm) isBoundTo(h *host) bool {
	return h.Name == v.Owner.GetHost() || slices.Contains(v.boundHosts, h)
}

// applyReportedGrant follows each message of h that names a grant of v.
func (c *Core) applyReportedGrant(v *vm, h *host, grantNumber uint32) {
	if v.isBoundTo(h) {
		v.grants.ApplyReportedNumber(grantNumber)
	} else if grantNumber > v.LastGrantNumber && v.surveyedSessions[h] != h.link.GetSession() {
		if v.surveyedSessions == nil {
			v.surveyedSessions = map[*host]Session{}
		}
		v.surveyedSessions[h] = h.link.GetSession()
		v.grants.Invalidate()
	}
}

// applyClaim follows each report of h about v.
func (c *Core) applyClaim(v *vm, h *host, report *nodepb.CopyReport) {
	switch {
	case v.isBoundTo(h):
		delete(v.claims, h)
	case hasRightToRun(report) && v.claims[h].session != h.link.GetSession():
		if v.claims == nil {
			v.claims = map[*host]claim{}
		}
		v.claims[h] = claim{session: h.link.GetSession(), reportTime: c.clock.Now()}
	}
}

// isClaimOverdue reports whether h has had arrivalDelay to prove its copy of v, or to end it.
func (c *Core) isClaimOverdue(v *vm, h *host) bool {
	first, exists := v.claims[h]
	return exists && first.session == h.link.GetSession() && c.clock.IsDeadlineReached(first.reportTime.Add(arrivalDelay))
}

// findClaimant returns a host that reports the right to run v and whose claim is not overdue, or nil.
func (c *Core) findClaimant(v *vm) *host {
	for _, h := range v.reporters {
		if hasRightToRun(h.reports[v.Spec.Id]) && !c.isClaimOverdue(v, h) {
			return h
		}
	}
	return nil
}

// checkNoClaimant is for a VM that the records show as ended. Clients repeat a call that fails with its error.
func (c *Core) checkNoClaimant(v *vm) error {
	if h := c.findClaimant(v); h != nil {
		return status.Errorf(codes.Unavailable, "%s reports a copy of VM %q that has neither ended nor shown its grant", h.Name, v.Spec.Name)
	}
	return nil
}

// recordFailedGrant keeps the destination of a closed attempt from claiming the VM with its grant. Only a source
// that runs on under a lower grant proves the failure: outdated records may repeat an attempt that has completed.
func (c *Core) recordFailedGrant(v *vm, a *attempt) {
	hasRival := a.Result.GetHighestGrantNumber() >= a.GrantNumber
	// An attempt without metrics has not begun. Its source may still begin it for a repeated command.
	if !ownership.IsRetained(a.stored) || a.Result.Metrics == nil || hasRival || c.getOwner(v) != a.source || c.getOwnerReport(v).GetState() != copyRunning || v.Owner.GrantNumber >= a.GrantNumber {
		return
	}
	if v.FailedGrants == nil || v.FailedGrants.LastNumber+1 != a.GrantNumber {
		v.edit().FailedGrants = &record.GrantRange{FirstNumber: a.GrantNumber}
	}
	v.edit().FailedGrants.LastNumber = a.GrantNumber
}
