package qemu

import (
	"context"
	"math"
	"time"

	"drainless/internal/vmm/process"
)

// autoConvergeTimeout bounds the wait for auto-converge, which acts every two seconds.
const autoConvergeTimeout = 3 * time.Second

// SetThrottle implements precopy.Memory. The agent stops the vCPU threads itself, because
// auto-converge takes seconds for each step, and stops them for up to a second at a time.
func (o *outgoing) SetThrottle(ctx context.Context, fraction float64) error {
	if !o.canTrace {
		return o.autoConverge(ctx, min(max(int(math.Round(100*fraction)), 1), 99))
	}
	if o.throttle.Swap(&fraction) == nil {
		o.startWorker(func() error {
			return process.ThrottleThreads(o.precopyCtx, o.instance.threads.vcpus, func() float64 { return *o.throttle.Load() })
		})
	}
	return nil
}

// getAutoConvergeParameters make auto-converge throttle by exactly percentage, which must not be zero, once it acts.
func getAutoConvergeParameters(percentage int) object {
	return object{"cpu-throttle-initial": percentage, "cpu-throttle-increment": 99, "max-cpu-throttle": percentage}
}

// autoConverge continues pre-copy until QEMU has applied the throttle. It applies
// none to a guest that dirties less than half of what it sends.
func (o *outgoing) autoConverge(ctx context.Context, percentage int) error {
	if err := o.instance.setParameters(ctx, getAutoConvergeParameters(percentage)); err != nil {
		return err
	}
	for deadline := time.Now().Add(autoConvergeTimeout); !o.isThrottleIdle; o.isThrottleIdle = time.Now().After(deadline) {
		if info, err := o.sendRound(ctx); err != nil || info.ThrottlePercentage >= percentage || o.isPaused() {
			return err
		}
	}
	return nil
}
