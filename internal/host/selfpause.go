package host

import (
	"sync"
	"time"

	"drainless/internal/vmm"
)

// precopySelfPausing is precopy for a VMM that may pause the guest by itself. It
// starts only once the pause is permitted, and starts the pause deadline as soon
// as the VMM has paused, even while the stream is blocked.
func (t *transfer) precopySelfPausing(outgoing vmm.SelfPausingOutgoing) error {
	notBefore, err := t.waitForPausePermission(func() (time.Duration, error) { return waitRoundInterval, t.synchronize() })
	if err == nil {
		err = t.sleep(time.Until(notBefore), nil)
	}
	if err != nil {
		return err
	}
	requestPause := sync.OnceValue(t.requestPause)
	go func() {
		select {
		case <-outgoing.Paused():
			_ = requestPause() // The call below gets the same result.
		case <-t.ctx.Done():
		}
	}()
	policy := newConvergence(t.source.vm.agent.machineConfig.GetMaxPause(t.command.Options))
	if err := t.sendRound(policy); err != nil {
		return err
	}
	if err := t.converge(policy, false); err != nil {
		return err
	}
	return requestPause()
}
