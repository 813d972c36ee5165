package host

import (
	"context"
	"fmt"
	"time"

	"drainless/internal/fault"
	"drainless/internal/handoff"
	"drainless/internal/vmm"
)

// precopy copies memory until the Machine has permitted the pause.
func (t *transfer) precopy() error {
	if outgoing, isSelfPausing := t.outgoing.(vmm.SelfPausingOutgoing); isSelfPausing {
		return t.precopySelfPausing(outgoing)
	}
	v := t.source.vm
	policy := newConvergence(v.agent.machineConfig.GetMaxPause(t.command.Options))
	for {
		if err := t.sendRound(policy); err != nil {
			return err
		}
		var notBefore time.Time
		var isPermitted bool
		v.update(func(machine *handoff.Machine) { notBefore, isPermitted = machine.CheckPause(t.attemptID) })
		wait := waitRoundInterval
		if isPermitted {
			wait = min(wait, time.Until(notBefore.Add(-barrierLead)))
		}
		if !isPermitted || wait > 0 {
			policy.restart()
			if err := t.sleep(wait, t.wake); err != nil {
				return err
			}
			continue
		}
		dirtyBytes, isOverdue := t.outgoing.GetRemainingBytes(), !notBefore.IsZero() && time.Until(notBefore) <= 0
		if isOverdue && policy.fitsOverdueBudget(dirtyBytes) || policy.shouldPause(dirtyBytes, t.command.Options.GetWaitForBarrier()) {
			if isPermitted, err := t.requestPause(notBefore, policy.getMaxIdleTime()); isPermitted || err != nil {
				return err
			}
		} else if err := t.applyThrottle(policy.throttle); err != nil {
			return err
		}
	}
}

func (t *transfer) applyThrottle(throttle float64) error {
	if throttle == *t.maxThrottle.Load() {
		return nil
	}
	t.maxThrottle.Store(&throttle)
	return t.outgoing.SetThrottle(t.ctx, throttle)
}

// requestPause waits for the barrier, if there is one, and asks the Machine. It
// returns false if another round is needed first.
func (t *transfer) requestPause(notBefore time.Time, maxIdleTime time.Duration) (isPermitted bool, err error) {
	a := t.source.vm.agent
	if notBefore.After(time.Now().Add(maxIdleTime)) {
		return false, t.sleep(maxIdleTime, nil)
	}
	context.AfterFunc(t.ctx, a.priority.beginPause())
	if !notBefore.IsZero() {
		if err := t.stream.writeFrame(framePauseNotice, true); err != nil {
			return false, err
		}
		a.turns.announcePause()
		err := t.sleep(time.Until(notBefore), nil)
		a.turns.waitForTurn(t.ctx, time.Until(notBefore.Add(maxTurnDelay)), maxIdleTime)
		if err != nil {
			return false, err
		}
	}
	t.source.vm.update(func(machine *handoff.Machine) { isPermitted = machine.RequestPause(t.attemptID) })
	return isPermitted, nil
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
	policy.recordRound(t.sentBytes.Load()-startBytes, startTime, time.Since(startTime))
	if t.roundCount.Add(1) > 1 {
		return nil
	}
	t.source.vm.update(func(machine *handoff.Machine) { machine.ReportProgress(t.attemptID) })
	t.stream.reachPhase(fault.PhasePrecopy)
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
