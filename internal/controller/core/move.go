package core

import apiv1 "drainless/api/v1"

// advanceMove starts the next attempt of an operator's request to move the VM.
func (c *Core) advanceMove(v *vm) {
	if !c.isSchedulingEnabled {
		c.parkUnplacedVM(v, "the leader is waiting for the hosts to report")
		return
	}
	if !c.isDeadlineReached(v.retryTime) {
		c.scheduleReconcile(v, v.retryTime)
		return
	}
	move := v.Move
	destination, err := c.chooseHost(v, move.Destination, v.FailedDestinations, 0)
	if err != nil {
		c.noteMoveFailure(v, err.Error())
		c.vmQueue.push(v)
		return
	}
	c.startAttempt(v, destination, &apiv1.Migration{RequestId: move.RequestId, Options: move.Options})
}

func (c *Core) noteMoveFailure(v *vm, reason string) {
	v.Reason = reason
	v.retryTime = c.now.Add(c.getBackoff(v.FailedAttemptCount, maxAttemptBackoff))
	v.FailedAttemptCount++
	if move := v.Move; move != nil {
		if move.RemainingAttemptCount--; move.RemainingAttemptCount == 0 {
			v.Move = nil
		}
	}
	c.save(v.Vm)
}
