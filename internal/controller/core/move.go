package core

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/wave"
)

const (
	// placementTimeout is how long an operator's move waits for a destination. It covers an agent's restart.
	placementTimeout       = 30 * time.Second
	placementRetryInterval = 200 * time.Millisecond
)

// advanceMove starts the next attempt of an operator's request to move the VM.
func (c *Core) advanceMove(v *vm) {
	if !c.isSchedulingEnabled {
		c.scheduler.ParkUnplacedVM(&v.schedule, "the leader is waiting for the hosts to report")
		return
	}
	if !c.clock.IsDeadlineReached(v.retryTime) {
		c.scheduleReconcile(v, v.retryTime)
		return
	}
	move := v.Move
	destination, err := c.scheduler.ChooseHost(&v.schedule, move.Destination, v.FailedDestinations)
	if err == nil && c.waitForMigrationGrant(v) {
		err = errors.New(v.wait.Message)
	}
	v.placementDeadline = cmp.Or(v.placementDeadline, c.clock.Now().Add(placementTimeout))
	switch {
	case err == nil:
		v.placementDeadline = time.Time{}
		c.startAttempt(v, unwrapHost(destination), &apiv1.Migration{RequestId: move.RequestId, Options: move.Options})
	case c.clock.IsDeadlineReached(v.placementDeadline):
		v.edit().Move = nil
		v.edit().Reason = fmt.Sprintf("a migration was given up at %s, after %s without a destination: %v", c.clock.Now().UTC().Format(time.RFC3339), placementTimeout, err)
		c.vmQueue.Push(v)
	default:
		v.wait.Message = fmt.Sprintf("waiting for a destination: %v", err)
		c.schedulePoll(v, placementRetryInterval)
	}
}

func (c *Core) recordMoveFailure(v *vm, failed *attempt) {
	v.edit().Reason = fmt.Sprintf("the attempt to move to %s failed: %s", failed.Destination, failed.Reason)
	if owner := c.getOwner(v); owner != nil && c.listShownDisks(v, owner) != nil {
		c.vmQueue.Push(v) // verifyGrants replaces the reason with the remedy for a copy that cannot be adopted.
	}
	v.retryTime = c.clock.Now().Add(c.getBackoff(v.FailedAttemptCount, wave.MaxAttemptBackoff))
	v.edit().FailedAttemptCount++
	if move := v.Move; move != nil {
		willRepeat := failed.Result.GetIsFailurePermanent() && (move.Destination != "" || failed.Result.FailureSide == apiv1.FailureSide_FAILURE_SIDE_SOURCE)
		if v.edit().Move.RemainingAttemptCount--; move.RemainingAttemptCount == 0 || willRepeat {
			v.edit().Move = nil
		}
	}
}
