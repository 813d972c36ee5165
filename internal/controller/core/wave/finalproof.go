package wave

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
)

// A wave can empty all of its hosts before the first one returns, so that no VM tests its patch.
// It then moves one VM back to its former host, and stays open until that one is proven.

// waitForFinalProof reports whether w, which has no host left, must stay open for a proof or for one of its attempts.
func (s *Scheduler) waitForFinalProof(w *Wave) bool {
	patch := w.patch
	needsProof := w.stored.StageNumber != 0 && patch.unproven.Len() > 0 && w.countVMProofs() == 0
	if patch.finalProofBlocker = nil; w.attempts.Len() == 0 {
		patch.finalProofVM = nil
	}
	if !w.isRunning() {
		patch.finalProofStart = time.Time{}
		return needsProof
	}
	patch.finalProofStart = cmp.Or(patch.finalProofStart, s.clock.Now())
	timeout := sumDurations(patch.StallTimeoutNs, patch.NoticeTimeoutNs)
	hasTimedOut := s.clock.Now().Sub(patch.finalProofStart) >= timeout
	if w.attempts.Len() > 0 && !hasTimedOut && (needsProof || patch.phases[hostDone].Len() == int(w.HostCount)) {
		return true
	}
	if !needsProof {
		return false
	}
	members := patch.unproven.Values()
	for _, member := range members {
		if !member.proofStart.IsZero() {
			patch.finalProofStart = s.clock.Now() // If this VM leaves, the next one has the whole timeout.
			return true
		}
		if member.host.incomingSlotCount > 0 {
			return true
		}
	}
	member, v := s.findReturningVM(members)
	switch {
	case !hasTimedOut && v != nil:
		s.returnVM(member, v)
		return true
	case !hasTimedOut && slices.ContainsFunc(members, s.hasBusySampleVM):
		return true
	case v != nil:
		patch.finalProofBlocker = &apiv1.DrainBlocker{Host: member.Name, Reason: fmt.Sprintf("no VM has proven its patch, since VM %s has not returned to it within %s", v.Spec.Name, timeout)}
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

// hasBusySampleVM reports whether one of the host's sample or fallback VMs has an open attempt or proves another host, after which it may be able to return.
func (s *Scheduler) hasBusySampleVM(member *Member) bool {
	return slices.ContainsFunc(slices.Concat(member.stored.SampleVmIds, member.stored.FallbackVmIds), func(id uint64) bool {
		v := s.environment.GetVM(id)
		return v != nil && (v.GetAttempt() != nil || v.isProvingItsHost())
	})
}

// isProvingItsHost reports whether a move of the VM could restart the proof of a running wave.
func (v *VM) isProvingItsHost() bool {
	return v.IsActive && slices.ContainsFunc(v.GetOwnerHost().listPatchedMembers(), func(member *Member) bool {
		return member.Proof == proofPending && member.stored.HasReceivedVm && member.wave.isRunning()
	})
}

// findReturningVM returns one of members and a VM that it ran before and can take again, or nil twice. Sample VMs
// come first. A host that has failed MaxAttemptCount attempts gets no fallback VM.
func (s *Scheduler) findReturningVM(members []*Member) (*Member, *VM) {
	for _, usesFallback := range []bool{false, true} {
		for _, member := range members {
			vmIDs := member.stored.SampleVmIds
			if usesFallback && member.host.serialFailureCount < member.wave.patch.MaxAttemptCount {
				vmIDs = member.stored.FallbackVmIds
			}
			for _, id := range vmIDs {
				if v := s.environment.GetVM(id); v != nil && s.canReturn(v, member) {
					return member, v
				}
			}
		}
	}
	return nil, nil
}

func (s *Scheduler) canReturn(v *VM, member *Member) bool {
	destination := &member.host.load
	return v.IsActive && v.GetShownState() == apiv1.VmState_VM_STATE_RUNNING && v.FailedAttemptCount < member.wave.patch.MaxAttemptCount && !v.isMovedExternally() &&
		s.fleet.CanReserve(v.getPlacement(), destination) && !v.placement.ReducesDomainCount(destination) && v.GetOwnerHost().WaveId == 0 && member.host.WaveId == 0 &&
		!v.isProvingItsHost()
}

// returnVM starts the move of v to the host of member, unless it must wait.
func (s *Scheduler) returnVM(member *Member, v *VM) {
	w := member.wave
	w.patch.finalProofVM = v
	isIdle := v.GetAttempt() == nil && s.canBeCanary(v) && v.GetOwnerReport().OutgoingAttemptId == 0 && (v.notice == nil || v.notice.wave == w)
	if isIdle && s.environment.IsSchedulingEnabled() && !s.waitForFleetSlot(w) && !v.WaitForGrant() && !s.waitForGroupBudget(v, w) && !s.waitForNotice(v, w) {
		v.StartAttempt(member.host, &apiv1.Migration{DrainId: w.Id, Options: w.attemptOptions})
	}
}
