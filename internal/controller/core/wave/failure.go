package wave

import (
	"cmp"
	"slices"
	"time"

	"drainless/internal/controller/core/text"
	"drainless/internal/platform/sliceset"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

const (
	// MaxAttemptBackoff bounds the delay before the retry of a failed attempt.
	MaxAttemptBackoff = 5 * time.Second
	// avoidedDestinationCount is how many failed destinations a retry avoids.
	avoidedDestinationCount = 3
	// A destination that fails this many attempts in a row is chosen last for
	// penaltyDuration. Otherwise it would stay the emptiest and attract every retry.
	penaltyFailureCount = 3
	penaltyDuration     = 10 * time.Second
	// maxFaultyDestinationCount bounds the failures of one VM that count only against their destinations.
	maxFaultyDestinationCount = 16
	// After slowRetryFailureCount failures, a drain doubles the time between the rollbacks of a VM up to maxRollbackBackoff.
	slowRetryFailureCount = 10
	maxRollbackBackoff    = 10 * time.Minute
)

// destinationFailures describes the attempts to a host that have failed since its last success.
type destinationFailures struct {
	failureCount int
	penaltyEnd   time.Time
	// serialFailureCount omits attempts that overlapped a counted one, since one fault ends all that are open.
	serialFailureCount uint32
	lastFailureUnixNs  int64
	lastFailureReason  string
}

// getMoveFailures returns nil unless an attempt of the VM has failed in its owner's current drain or wave.
func (s *Scheduler) getMoveFailures(v *VM) *record.MoveFailures {
	if owner := v.GetOwnerHost(); owner != nil {
		for _, failures := range owner.Maintenance.GetMoveFailures() {
			if failures.OwnerAttemptId == v.Owner.AttemptId {
				return failures
			}
		}
	}
	return nil
}

// editMoveFailures returns the entry of an active VM, which the current group saves.
func (s *Scheduler) editMoveFailures(v *VM) *record.MoveFailures {
	maintenance, failures := v.GetOwnerHost().EditMaintenance(), s.getMoveFailures(v)
	if failures == nil {
		failures = &record.MoveFailures{OwnerAttemptId: v.Owner.AttemptId}
		maintenance.MoveFailures = append(maintenance.MoveFailures, failures)
	}
	return failures
}

// hasExhaustedAttempts reports whether the drain or wave of the VM's owner has given up on moving it.
func (s *Scheduler) hasExhaustedAttempts(v *VM) bool {
	owner, failures := v.GetOwnerHost(), s.getMoveFailures(v)
	return failures.GetIsPermanent() ||
		owner != nil && owner.member != nil && v.FailedAttemptCount >= owner.member.wave.patch.MaxAttemptCount+uint32(len(failures.GetFaultyDestinations()))
}

// attributeFailure counts a failed attempt of an active VM against the side that caused it, or against both if that is unknown.
func (s *Scheduler) attributeFailure(v *VM, a *Attempt) {
	if a.stored.IsCancelRequested || v.Stop != nil {
		v.SetRetryTime(s.clock.Now().Add(MaxAttemptBackoff))
		return
	}
	side, isPermanent := a.Result.GetFailureSide(), a.Result.GetIsFailurePermanent()
	if a.wave != nil && v.GetOwnerHost().WaveId == a.wave.Id {
		hasPaused := a.State == apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK
		switch {
		case isPermanent && side == apiv1.FailureSide_FAILURE_SIDE_SOURCE:
			s.editMoveFailures(v).IsPermanent = true
		case isPermanent && hasPaused:
			failures := s.editMoveFailures(v)
			failures.ExcludedDestinations = sliceset.Add(failures.ExcludedDestinations, a.Destination)
		case hasPaused && v.FailedAttemptCount > slowRetryFailureCount:
			v.SetRetryTime(s.clock.Now().Add(min(MaxAttemptBackoff<<min(v.FailedAttemptCount-slowRetryFailureCount, 10), maxRollbackBackoff)))
		}
		if a.wave.patch != nil {
			s.checkSourceStall(v, a)
		}
		if side == apiv1.FailureSide_FAILURE_SIDE_DESTINATION && a.wave.patch != nil {
			if failures := s.editMoveFailures(v); len(failures.FaultyDestinations) < maxFaultyDestinationCount {
				failures.FaultyDestinations = sliceset.Add(failures.FaultyDestinations, a.Destination)
			}
		}
	}
	if side != apiv1.FailureSide_FAILURE_SIDE_SOURCE && a.destination != nil {
		if isPermanent {
			s.recordRefusal(v, a.destination)
		}
		v.edit().FailedDestinations = append(sliceset.Remove(v.FailedDestinations, a.Destination), a.Destination)
		v.edit().FailedDestinations = slices.Delete(v.FailedDestinations, 0, max(0, len(v.FailedDestinations)-avoidedDestinationCount))
		s.countDestinationFailure(a)
	}
}

// checkSourceStall gives up on a VM whose source has sent no memory in any attempt for the stall timeout, as with a frozen VMM.
func (s *Scheduler) checkSourceStall(v *VM, a *Attempt) {
	if a.Result.GetFailureSide() == apiv1.FailureSide_FAILURE_SIDE_SOURCE && a.Result.GetMetrics().GetSentBytes() == 0 {
		failures := s.editMoveFailures(v)
		failures.StallStartUnixNs = cmp.Or(failures.StallStartUnixNs, a.StartUnixNs)
		failures.IsPermanent = failures.IsPermanent || s.clock.Now().UnixNano()-failures.StallStartUnixNs >= a.wave.patch.StallTimeoutNs
	} else if s.getMoveFailures(v).GetStallStartUnixNs() != 0 {
		s.editMoveFailures(v).StallStartUnixNs = 0
	}
}

func (s *Scheduler) countDestinationFailure(a *Attempt) {
	h := a.destination
	if h.failureCount++; h.failureCount >= penaltyFailureCount {
		h.penaltyEnd = s.clock.Now().Add(penaltyDuration)
		s.clock.Schedule(h.penaltyEnd, func() { s.UpdatePlacement(h) })
		s.UpdatePlacement(h)
	}
	if a.StartUnixNs >= h.lastFailureUnixNs {
		h.serialFailureCount++
		h.lastFailureUnixNs, h.lastFailureReason = s.clock.Now().UnixNano(), a.Reason
	}
	// Failures of unknown side may all be those of one source, unless the host has never taken a VM.
	for _, member := range h.listPatchedMembers() {
		member.edit().FailedArrivalCount, member.edit().FailedArrivalReason = h.serialFailureCount, text.TruncateReason(h.lastFailureReason)
		if h.serialFailureCount >= member.wave.patch.MaxAttemptCount &&
			(a.Result.GetFailureSide() == apiv1.FailureSide_FAILURE_SIDE_DESTINATION || a.source.isQueuedInWave()) {
			s.failDestination(member)
		}
	}
}

// recordArrival follows a completed attempt.
func (s *Scheduler) recordArrival(v *VM, a *Attempt) {
	h := a.destination
	v.refusals = nil
	if mover := s.getWave(v.Arrival.GetWaveId()); mover != nil && mover.uncheckedVMIDs.Contains(v.Spec.Id) {
		s.waveQueue.Push(mover) // It no longer waits for the check on the host that v has left.
	}
	if v.edit().Arrival = nil; h == nil {
		return
	}
	h.destinationFailures = destinationFailures{}
	s.UpdatePlacement(h)
	members := h.listPatchedMembers()
	if a.wave != nil {
		v.edit().Arrival = &record.WaveArrival{WaveId: a.wave.Id, AttemptId: a.Id, UnixNs: s.clock.Now().UnixNano()}
		if h.member != nil && h.member.wave == a.wave {
			members = append(members, h.member)
		}
	}
	for _, member := range members {
		if !member.stored.HasReceivedVm || member.stored.FailedArrivalCount > 0 {
			member.edit().HasReceivedVm, member.edit().FailedArrivalCount, member.edit().FailedArrivalReason = true, 0, ""
		}
	}
}
