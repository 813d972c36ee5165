package agent

import (
	"fmt"
	"sync"
	"time"

	"drainless/internal/vmm"
)

// The last pages may take this share of the pause deadline. It is larger than the
// usual one, because QEMU's rounds include a bitmap sync and so understate the link's
// rate, and each of its throttling steps takes seconds.
const selfPauseBudgetDivisor = 2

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
	requestPause := sync.OnceValue(func() error {
		if err := t.requestPause(); err != nil {
			return err
		}
		return t.stream.writeFrame(framePauseNotice, true)
	})
	go func() {
		select {
		case <-outgoing.Paused():
			_ = requestPause() // The call below gets the same result.
		case <-t.ctx.Done():
		}
	}()
	policy := t.newPolicy(selfPauseBudgetDivisor)
	if err := t.sendRound(policy); err != nil {
		return err
	}
	if err := t.converge(policy, false); err != nil {
		return err
	}
	for !isClosed(outgoing.Paused()) {
		if err := outgoing.RaisePauseThreshold(t.ctx); err != nil {
			return err
		}
		if err := t.sendRound(policy); err != nil {
			return err
		}
	}
	return requestPause()
}

// isSelfPausing is valid once t.outgoing is set.
func (t *transfer) isSelfPausing() bool {
	_, isSelfPausing := t.outgoing.(vmm.SelfPausingOutgoing)
	return isSelfPausing
}

// checkDevicesStopped refuses a self-pausing VMM that has left a device running.
// It may have read its last pages already, and would miss the device's writes.
func (t *transfer) checkDevicesStopped() error {
	for _, disk := range t.source.disks {
		if disk.idle != nil && !disk.idle.isDeviceStopped() {
			return fmt.Errorf("the VMM has paused the guest without stopping disk %s", disk.spec.Name)
		}
	}
	return nil
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
