package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"drainless/internal/handoff"
	"drainless/internal/vmm"
)

// precopy copies memory until the Machine has permitted the pause. It calls
// releaseSlot before it waits for that permission.
func (t *transfer) precopy(releaseSlot func()) error {
	if outgoing, isSelfPausing := t.outgoing.(vmm.SelfPausingOutgoing); isSelfPausing {
		releaseSlot()
		return t.precopySelfPausing(outgoing)
	}
	policy := t.newPolicy(pauseBudgetDivisor)
	t.yieldsToPauses = true
	if err := t.sendRound(policy); err != nil {
		return err
	}
	t.yieldsToPauses = false
	releaseSlot()
	notBefore, err := t.waitForPausePermission(func() (time.Duration, error) {
		return max(waitRoundInterval, 2*policy.getMaxIdleTime()), t.sendRound(policy)
	})
	if err != nil {
		return err
	}
	hasBarrier := !notBefore.IsZero()
	if hasBarrier {
		err = t.waitForBarrier(policy, notBefore)
	}
	if err == nil {
		err = t.converge(policy, hasBarrier)
	}
	if err == nil {
		err = t.announcePause()
	}
	if err == nil {
		err = t.converge(policy, hasBarrier) // A burst may have begun during the announcement.
	}
	if err != nil {
		return err
	}
	return t.requestPause()
}

func (t *transfer) newPolicy(budgetDivisor time.Duration) *convergence {
	maxPause := t.source.vm.agent.machineConfig.GetMaxPause(t.command.Options)
	return newConvergence(maxPause/budgetDivisor, t.command.Assignment.Spec.MemoryBytes)
}

// waitForPausePermission returns, with the time of any barrier, once the
// destination is ready and earlier replays have completed. Meanwhile it calls
// keepAlive, which returns the time until its next call.
func (t *transfer) waitForPausePermission(keepAlive func() (time.Duration, error)) (notBefore time.Time, err error) {
	for nextTime := time.Now().Add(waitRoundInterval); err == nil; {
		var isPermitted bool
		t.source.vm.update(func(machine *handoff.Machine) { notBefore, isPermitted = machine.CheckPause(t.attemptID) })
		if isPermitted {
			break
		}
		if wait := time.Until(nextTime); wait > 0 {
			err = t.sleep(wait, t.wake)
		} else {
			wait, err = keepAlive()
			nextTime = time.Now().Add(wait)
		}
	}
	return notBefore, err
}

// converge sends rounds, and throttles if it must, until policy accepts the rest.
func (t *transfer) converge(policy *convergence, isUrgent bool) error {
	for !policy.shouldPause(t.outgoing.GetRemainingBytes(), isUrgent) {
		if err := t.applyThrottle(policy.throttle); err != nil {
			return err
		}
		if err := t.sendRound(policy); err != nil {
			return err
		}
	}
	return nil
}

func (t *transfer) applyThrottle(throttle float64) error {
	if throttle == *t.maxThrottle.Load() {
		return nil
	}
	t.maxThrottle.Store(&throttle)
	return t.outgoing.SetThrottle(t.ctx, throttle)
}

// announcePause gives both agents priority for the pause.
// The answer also shows that the destination is responsive.
func (t *transfer) announcePause() error {
	// The guest keeps its own priority for as long as it runs.
	context.AfterFunc(t.ctx, t.source.vm.agent.priority.beginPause())
	if err := t.stream.writeFrame(framePauseNotice, false); err != nil {
		return err
	}
	return t.synchronize()
}

func (t *transfer) requestPause() (err error) {
	t.endPrecopy()
	// The announcement may have timed out, or a VMM that pauses itself made none.
	context.AfterFunc(t.ctx, t.source.vm.agent.priority.beginPause())
	t.source.raiseGuest(t.source.instance)
	t.source.vm.update(func(machine *handoff.Machine) {
		if !machine.RequestPause(t.attemptID) {
			err = errors.New("the attempt has ended before the pause")
		}
	})
	return err
}

// sendRound returns once the destination has applied the round, so that no
// pre-copy data is queued ahead of the pause.
func (t *transfer) sendRound(policy *convergence) error {
	startTime, startBytes := time.Now(), t.sentBytes.Load()
	if err := t.outgoing.SendRound(t.ctx); err != nil {
		return err
	}
	if err := t.synchronize(); err != nil {
		return err
	}
	policy.recordRound(t.sentBytes.Load()-startBytes, t.outgoing.GetRemainingBytes(), startTime, time.Since(startTime))
	if t.roundCount.Add(1) > 1 {
		return nil
	}
	t.source.vm.update(func(machine *handoff.Machine) { machine.ReportProgress(t.attemptID) })
	t.stream.reachPhase(PhasePrecopy)
	return t.synchronize() // With no data ahead of it, this measures the round trip.
}

func (t *transfer) synchronize() error {
	startTime := time.Now()
	if err := t.stream.writeFrame(frameSync, true); err != nil {
		return err
	}
	select {
	case <-t.stream.synced:
	case <-time.After(peerTimeout):
		return fmt.Errorf("%s is unreachable: no answer within %s", t.command.Destination, peerTimeout)
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
	if elapsedNs, shortestNs := int64(time.Since(startTime)), t.roundTripNs.Load(); shortestNs == 0 || elapsedNs < shortestNs {
		t.roundTripNs.Store(elapsedNs)
	}
	return nil
}

// sleep returns after duration, or earlier on a signal from wake.
func (t *transfer) sleep(duration time.Duration, wake <-chan struct{}) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-wake:
		case <-t.ctx.Done():
		}
	}
	return t.ctx.Err()
}
