package core

import (
	"slices"
	"time"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// A signed grant shows that its holder was offered the VM, not that the previous copy has given it up: the attempt or the
// start may have failed. So a claim that the records do not expect needs that copy's host to agree, or the claimant's fence.

// claimSurveyInterval is how often the replicas are asked for the fence of a contested claim.
const claimSurveyInterval = time.Second

// claimSurvey is what a term knows about the fence of the disk that contested claims of one VM name first.
type claimSurvey struct {
	diskID      vdisk.ID
	fenceNumber uint32
	nextTime    time.Time
}

// ensureProofOfRelease takes the verified assignment of the copy on h. It reports whether that may become the owner, and otherwise queues v later.
func (c *Core) ensureProofOfRelease(v *vm, h *host, assignment *nodepb.Assignment) bool {
	if len(assignment.Disks) == 0 {
		return true // A record of an earlier release can have a VM without disks, and so without grants.
	}
	grant, err := vdisk.VerifyToken[vdisk.Grant](c.config.Verifier, assignment.Disks[0].Grant)
	if err != nil || !c.isClaimContested(v, h, grant) {
		return err == nil
	}
	if v.claimSurvey == nil || v.claimSurvey.diskID != grant.Disk {
		v.claimSurvey = &claimSurvey{diskID: grant.Disk}
	}
	surveyed := v.claimSurvey
	// Before the warmup ends, most of these hosts are about to connect, and a survey for each VM would delay them.
	if surveyed.fenceNumber < grant.Number && c.isWarm && c.clock.IsDeadlineReached(surveyed.nextTime) {
		surveyed.nextTime = c.clock.Now().Add(claimSurveyInterval)
		c.storage.StartSurvey(uint64(grant.Disk), func(survey *segments.Survey, _ error) { // One replica's fence is enough.
			if number := survey.Fence.GrantNumber(); number > surveyed.fenceNumber {
				surveyed.fenceNumber = number
				c.vmQueue.Push(v)
			}
		})
	}
	if surveyed.fenceNumber < grant.Number {
		c.protectGrantedDisks(v, h, assignment)
		c.schedulePoll(v, claimSurveyInterval) // The return of a host that is not bound to v does not queue it.
	}
	return surveyed.fenceNumber >= grant.Number
}

// isClaimContested reports whether a host other than h runs v under a grant below that of h, or may and has not reported.
func (c *Core) isClaimContested(v *vm, h *host, grant vdisk.Grant) bool {
	if grant.Number <= v.Owner.GetGrantNumber() {
		return false // The records have seen a copy run under that grant or a later one.
	}
	isAbsent := func(other *host) bool { return other == nil || !other.IsConnected() && !other.IsConfirmedDown }
	if grant.Scope.Source != "" && isAbsent(c.hosts[grant.Scope.Source]) || v.IsActive && isAbsent(c.getOwner(v)) {
		return true
	}
	return slices.ContainsFunc(v.reporters, func(other *host) bool {
		facts := other.getFacts(v)
		return other != h && facts.Report.GetState() == copyRunning && facts.Report.GrantNumber < grant.Number && !ownership.IsStopped(v.Vm, facts.GetHolder())
	})
}
