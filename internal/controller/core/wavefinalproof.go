package core

import (
	"cmp"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
)

// A wave of one stage can empty all of its hosts before the first one returns, so that no VM tests its patch.
// It then moves one VM back to its former host, and keeps its last host in hostChecking until that one is proven.

// waitForFinalProof reports whether last, which has passed its health check, must keep its wave open.
func (c *Core) waitForFinalProof(last *waveHost) bool {
	w, patch := last.wave, last.wave.patch
	if w.hosts.Len() > 1 || w.stored.StageNumber != 1 || patch.unproven.Len() == 0 && w.isRunning() || w.countProvenHosts() > 0 {
		return false
	}
	if !w.isRunning() {
		patch.finalProofStart = time.Time{}
		return patch.unproven.Len() > 0 || w.stored.IsPatchSuspect
	}
	last.timeoutStart, patch.finalProofStart = c.clock.Now(), cmp.Or(patch.finalProofStart, c.clock.Now())
	members := patch.unproven.Values()
	for _, member := range members {
		if c.checkProof(member); !member.proofStart.IsZero() || member.host.incomingSlotCount > 0 {
			return true
		}
	}
	if c.clock.Now().Sub(patch.finalProofStart) < time.Duration(patch.StallTimeoutNs) {
		for _, member := range members {
			if w.attempts.Len() > 0 || c.returnSampleVM(member, member.stored.SampleVmIds) {
				return true
			}
		}
		if slices.ContainsFunc(members, c.returnFallbackVM) || slices.ContainsFunc(members, c.hasMigratingSampleVM) {
			return true
		}
	}
	for _, member := range members {
		if member.host.failureCount > 0 {
			c.failDestination(member)
		} else {
			c.failRegressedHost(member)
		}
		c.endGroup()
	}
	return false
}

// hasMigratingSampleVM reports whether one of the host's sample or fallback VMs has an open attempt, after which it may be able to return.
func (c *Core) hasMigratingSampleVM(member *waveHost) bool {
	return slices.ContainsFunc(slices.Concat(member.stored.SampleVmIds, member.stored.FallbackVmIds), func(id uint64) bool {
		return c.vms[id] != nil && c.vms[id].attempt != nil
	})
}

// returnFallbackVM is returnSampleVM for FallbackVmIds. A host that has failed MaxAttemptCount attempts gets no further one.
func (c *Core) returnFallbackVM(member *waveHost) bool {
	return member.host.serialFailureCount < member.wave.patch.MaxAttemptCount && c.returnSampleVM(member, member.stored.FallbackVmIds)
}

// returnSampleVM reports whether one of vmIDs, which the host ran before, can return to it, and starts that move unless it must wait.
func (c *Core) returnSampleVM(member *waveHost, vmIDs []uint64) bool {
	w, h := member.wave, member.host
	for _, id := range vmIDs {
		v := c.vms[id]
		if v == nil || v.shownState != apiv1.VmState_VM_STATE_RUNNING || v.FailedAttemptCount >= w.patch.MaxAttemptCount ||
			!c.fleet.CanReserve(v.getPlacement(), &h.load) || v.placement.ReducesDomainCount(&h.load) || c.getOwner(v).WaveId != 0 {
			continue
		}
		isIdle := v.attempt == nil && c.canBeCanary(v) && c.getOwnerReport(v).OutgoingAttemptId == 0
		if isIdle && c.isSchedulingEnabled && !c.waitForFleetSlot(w) && !c.waitForMigrationGrant(v) && !c.waitForGroupBudget(v, w) {
			c.startAttempt(v, h, &apiv1.Migration{DrainId: w.Id, Options: w.attemptOptions})
		}
		return true
	}
	return false
}
