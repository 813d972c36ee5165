package wave

import (
	"cmp"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
)

// A wave of one stage can empty all of its hosts before the first one returns, so that no VM tests its patch.
// It then moves one VM back to its former host, and keeps its last host in hostChecking until that one is proven.

// waitForFinalProof reports whether last, which has passed its health check, must keep its wave open.
func (s *Scheduler) waitForFinalProof(last *Member) bool {
	w, patch := last.wave, last.wave.patch
	if w.hosts.Len() > 1 || w.stored.StageNumber != 1 || patch.unproven.Len() == 0 && w.isRunning() || w.countProvenHosts() > 0 {
		return false
	}
	if !w.isRunning() {
		patch.finalProofStart = time.Time{}
		return patch.unproven.Len() > 0 || w.stored.IsPatchSuspect
	}
	last.timeoutStart, patch.finalProofStart = s.clock.Now(), cmp.Or(patch.finalProofStart, s.clock.Now())
	members := patch.unproven.Values()
	for _, member := range members {
		if s.checkProof(member); !member.proofStart.IsZero() || member.host.incomingSlotCount > 0 {
			return true
		}
	}
	if s.clock.Now().Sub(patch.finalProofStart) < time.Duration(patch.StallTimeoutNs) {
		for _, member := range members {
			if w.attempts.Len() > 0 || s.returnSampleVM(member, member.stored.SampleVmIds) {
				return true
			}
		}
		if slices.ContainsFunc(members, s.returnFallbackVM) || slices.ContainsFunc(members, s.hasMigratingSampleVM) {
			return true
		}
	}
	for _, member := range members {
		if member.host.failureCount > 0 {
			s.failDestination(member)
		} else {
			s.failRegressedHost(member)
		}
		s.writes.Flush()
	}
	return false
}

// hasMigratingSampleVM reports whether one of the host's sample or fallback VMs has an open attempt, after which it may be able to return.
func (s *Scheduler) hasMigratingSampleVM(member *Member) bool {
	return slices.ContainsFunc(slices.Concat(member.stored.SampleVmIds, member.stored.FallbackVmIds), func(id uint64) bool {
		return s.environment.GetVM(id) != nil && s.environment.GetVM(id).GetAttempt() != nil
	})
}

// returnFallbackVM is returnSampleVM for FallbackVmIds. A host that has failed MaxAttemptCount attempts gets no further one.
func (s *Scheduler) returnFallbackVM(member *Member) bool {
	return member.host.serialFailureCount < member.wave.patch.MaxAttemptCount && s.returnSampleVM(member, member.stored.FallbackVmIds)
}

// returnSampleVM reports whether one of vmIDs, which the host ran before, can return to it, and starts that move unless it must wait.
func (s *Scheduler) returnSampleVM(member *Member, vmIDs []uint64) bool {
	w, h := member.wave, member.host
	for _, id := range vmIDs {
		v := s.environment.GetVM(id)
		if v == nil || v.GetShownState() != apiv1.VmState_VM_STATE_RUNNING || v.FailedAttemptCount >= w.patch.MaxAttemptCount ||
			!s.fleet.CanReserve(v.getPlacement(), &h.load) || v.placement.ReducesDomainCount(&h.load) || v.GetOwnerHost().WaveId != 0 {
			continue
		}
		isIdle := v.GetAttempt() == nil && s.canBeCanary(v) && v.GetOwnerReport().OutgoingAttemptId == 0
		if isIdle && s.environment.IsSchedulingEnabled() && !s.waitForFleetSlot(w) && !v.WaitForGrant() && !s.waitForGroupBudget(v, w) && !s.waitForNotice(v, w) {
			v.StartAttempt(h, &apiv1.Migration{DrainId: w.Id, Options: w.attemptOptions})
		}
		return true
	}
	return false
}
