package core

import (
	"cmp"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

const (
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
func (c *Core) getMoveFailures(v *vm) *record.MoveFailures {
	if owner := c.getOwner(v); owner != nil {
		for _, failures := range owner.Maintenance.GetMoveFailures() {
			if failures.OwnerAttemptId == v.Owner.AttemptId {
				return failures
			}
		}
	}
	return nil
}

// editMoveFailures returns the entry of an active VM, which the current group saves.
func (c *Core) editMoveFailures(v *vm) *record.MoveFailures {
	maintenance, failures := c.getOwner(v).EditMaintenance(), c.getMoveFailures(v)
	if failures == nil {
		failures = &record.MoveFailures{OwnerAttemptId: v.Owner.AttemptId}
		maintenance.MoveFailures = append(maintenance.MoveFailures, failures)
	}
	return failures
}

// hasExhaustedAttempts reports whether the drain or wave of the VM's owner has given up on moving it.
func (c *Core) hasExhaustedAttempts(v *vm) bool {
	owner, failures := c.getOwner(v), c.getMoveFailures(v)
	return failures.GetIsPermanent() ||
		owner != nil && owner.waveHost != nil && v.FailedAttemptCount >= owner.waveHost.wave.patch.MaxAttemptCount+uint32(len(failures.GetFaultyDestinations()))
}

// attributeFailure counts a failed attempt of an active VM against the side that caused it, or against both if that is unknown.
func (c *Core) attributeFailure(v *vm, a *attempt) {
	if a.stored.IsCancelRequested {
		v.retryTime = c.clock.Now().Add(maxAttemptBackoff)
		return
	}
	side, isPermanent := a.Result.GetFailureSide(), a.Result.GetIsFailurePermanent()
	if a.wave != nil && c.getOwner(v).WaveId == a.wave.Id {
		hasPaused := a.State == apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK
		switch {
		case isPermanent && side == apiv1.FailureSide_FAILURE_SIDE_SOURCE:
			c.editMoveFailures(v).IsPermanent = true
		case isPermanent && hasPaused:
			failures := c.editMoveFailures(v)
			failures.ExcludedDestinations = addItem(failures.ExcludedDestinations, a.Destination)
		case hasPaused && v.FailedAttemptCount > slowRetryFailureCount:
			v.retryTime = c.clock.Now().Add(min(maxAttemptBackoff<<min(v.FailedAttemptCount-slowRetryFailureCount, 10), maxRollbackBackoff))
		}
		if a.wave.patch != nil {
			c.checkSourceStall(v, a)
		}
		if side == apiv1.FailureSide_FAILURE_SIDE_DESTINATION && a.wave.patch != nil {
			if failures := c.editMoveFailures(v); len(failures.FaultyDestinations) < maxFaultyDestinationCount {
				failures.FaultyDestinations = addItem(failures.FaultyDestinations, a.Destination)
			}
		}
	}
	if side != apiv1.FailureSide_FAILURE_SIDE_SOURCE && a.destination != nil {
		if isPermanent {
			c.recordRefusal(v, a.destination)
		}
		v.edit().FailedDestinations = append(removeItem(v.FailedDestinations, a.Destination), a.Destination)
		v.edit().FailedDestinations = slices.Delete(v.FailedDestinations, 0, max(0, len(v.FailedDestinations)-avoidedDestinationCount))
		c.countDestinationFailure(a)
	}
}

// checkSourceStall gives up on a VM whose source has sent no memory in any attempt for the stall timeout, as with a frozen VMM.
func (c *Core) checkSourceStall(v *vm, a *attempt) {
	if a.Result.GetFailureSide() == apiv1.FailureSide_FAILURE_SIDE_SOURCE && a.Result.GetMetrics().GetSentBytes() == 0 {
		failures := c.editMoveFailures(v)
		failures.StallStartUnixNs = cmp.Or(failures.StallStartUnixNs, a.StartUnixNs)
		failures.IsPermanent = failures.IsPermanent || c.clock.Now().UnixNano()-failures.StallStartUnixNs >= a.wave.patch.StallTimeoutNs
	} else if c.getMoveFailures(v).GetStallStartUnixNs() != 0 {
		c.editMoveFailures(v).StallStartUnixNs = 0
	}
}

func (c *Core) countDestinationFailure(a *attempt) {
	h := a.destination
	if h.failureCount++; h.failureCount >= penaltyFailureCount {
		h.penaltyEnd = c.clock.Now().Add(penaltyDuration)
		c.clock.Schedule(h.penaltyEnd, func() { c.updatePlacement(h) })
		c.updatePlacement(h)
	}
	if a.StartUnixNs >= h.lastFailureUnixNs {
		h.serialFailureCount++
		h.lastFailureUnixNs, h.lastFailureReason = c.clock.Now().UnixNano(), a.Reason
	}
	// Failures of unknown side may all be those of one source, unless the host has never taken a VM.
	member := c.getPatchedMember(h)
	if member == nil {
		return
	}
	member.stored.FailedArrivalCount, member.stored.FailedArrivalReason = h.serialFailureCount, truncateReason(h.lastFailureReason)
	c.save(member.stored)
	if h.serialFailureCount >= member.wave.patch.MaxAttemptCount &&
		(a.Result.GetFailureSide() == apiv1.FailureSide_FAILURE_SIDE_DESTINATION || a.source.isQueuedInWave()) {
		c.failDestination(member)
	}
}

// recordArrival follows a completed attempt.
func (c *Core) recordArrival(v *vm, a *attempt) {
	h := a.destination
	v.refusals = nil
	if v.edit().Arrival = nil; h == nil {
		return
	}
	h.destinationFailures = destinationFailures{}
	c.updatePlacement(h)
	member := c.getPatchedMember(h)
	if a.wave != nil {
		v.edit().Arrival = &record.WaveArrival{WaveId: a.wave.Id, AttemptId: a.Id, UnixNs: c.clock.Now().UnixNano()}
		if h.waveHost != nil && h.waveHost.wave == a.wave {
			member = h.waveHost
		}
	}
	if member != nil && (!member.stored.HasReceivedVm || member.stored.FailedArrivalCount > 0) {
		member.stored.HasReceivedVm, member.stored.FailedArrivalCount, member.stored.FailedArrivalReason = true, 0, ""
		c.save(member.stored)
	}
}
