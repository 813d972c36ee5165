package qemu

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"drainless/internal/vmm/process/trace"
)

// vcpuThrottle is the throttle of one migration. It is safe for concurrent use.
type vcpuThrottle struct {
	mutex     sync.Mutex
	running   *trace.Throttle
	isStopped bool
}

// SetThrottle implements precopy.Memory. QEMU's auto-converge would stop the vCPUs for up to a second at a time.
func (o *outgoing) SetThrottle(_ context.Context, fraction float64) error {
	threads, t := o.instance.threads, &o.throttle
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case len(threads.vcpus) == 0:
		return errors.New("the guest needs a throttle, and /proc does not show QEMU's vCPU threads")
	case t.running != nil:
		t.running.SetFraction(fraction)
	case !t.isStopped:
		t.running = trace.StartThrottle(threads.pid, threads.vcpus, fraction)
	}
	return nil
}

func (t *vcpuThrottle) getError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.running.GetError(); err != nil {
		return fmt.Errorf("throttle the guest, for which the agent must be permitted to trace QEMU: %w", err)
	}
	return nil
}

// stop returns once the vCPUs run freely, for good.
func (t *vcpuThrottle) stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopped = true
	t.running.Stop()
}
