package host

import (
	"errors"
	"sync"
	"time"

	"drainless/internal/handoff"
	"drainless/internal/vmm"
)

// precopySelfPausing is precopy for a VMM that may pause the guest by itself. It
// starts only once the pause is permitted, and starts the pause deadline as soon
// as the VMM has paused, even while the stream is blocked.
func (t *transfer) precopySelfPausing(outgoing vmm.SelfPausingOutgoing) error {
	if err := t.waitForPausePermission(); err != nil {
		return err
	}
	requestPause := sync.OnceValue(func() error {
		if isPermitted, err := t.requestPause(time.Time{}, 0); isPermitted || err != nil {
			return err
		}
		return errors.New("the attempt has ended before the pause")
	})
	go func() {
		select {
		case <-outgoing.Paused():
			_ = requestPause() // The loop below gets the same result.
		case <-t.ctx.Done():
		}
	}()
	policy := newConvergence(t.source.vm.agent.machineConfig.GetMaxPause(t.command.Options))
	for {
		if err := t.sendRound(policy); err != nil {
			return err
		}
		if policy.shouldPause(outgoing.GetRemainingBytes(), false) {
			return requestPause()
		}
		if err := t.applyThrottle(policy.throttle); err != nil {
			return err
		}
	}
}

// waitForPausePermission keeps the stream alive until the destination is ready,
// earlier replays have completed, and the time of any barrier has come.
func (t *transfer) waitForPausePermission() error {
	for {
		if err := t.synchronize(); err != nil {
			return err
		}
		var notBefore time.Time
		var isPermitted bool
		t.source.vm.update(func(machine *handoff.Machine) { notBefore, isPermitted = machine.CheckPause(t.attemptID) })
		if isPermitted {
			return t.sleep(time.Until(notBefore), nil)
		}
		if err := t.sleep(waitRoundInterval, t.wake); err != nil {
			return err
		}
	}
}
