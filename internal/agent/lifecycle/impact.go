package lifecycle

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/volume"
)

// An attempt's apiv1.DiskImpact ends minImpactDelay after the guest has resumed, or as
// much later as its carried requests need, up to maxImpactDelay.
const (
	minImpactDelay = 2 * time.Second
	maxImpactDelay = 10 * time.Second
)

// lateBaselineDuration follows the measurement of an attempt whose VM had completed no request before it.
const lateBaselineDuration = time.Second

// beginImpact starts the measurement of an attempt on its source, and ends that of the previous one.
func (i *Instance) beginImpact(attemptID uint64) {
	i.endImpact()
	i.measuredAttemptID = attemptID
}

func (i *Instance) endImpact() {
	impact := i.volumes.TakeImpact()
	if measured := i.sampler.unreportedImpact; measured != nil {
		i.sampler.addSample(&apiv1.DiskBaseline{StallNs: impact.StallNs, RequestCount: impact.RequestCount, SlowRequestCount: impact.SlowRequestCount})
		impact, i.sampler.unreportedImpact = measured, nil
	}
	impact.Baseline, impact.BystanderImpact, i.sampler.bystanderImpact = i.sampler.getBaseline(), i.sampler.bystanderImpact, nil
	i.sampler.takeCounts(i.volumes)
	if impact.AttemptId, i.measuredAttemptID = i.measuredAttemptID, 0; impact.AttemptId != 0 && i.host.OnDiskImpact != nil {
		i.host.OnDiskImpact(impact)
	}
}

// scheduleImpactEnd is called on the host where the guest runs after the attempt.
func (i *Instance) scheduleImpactEnd(remainingDelay time.Duration) {
	i.scheduleInMeasurement(minImpactDelay, func() {
		switch {
		case i.sampler.unreportedImpact != nil:
		case remainingDelay > minImpactDelay && i.volumes.IsReplaying():
			i.scheduleImpactEnd(remainingDelay - minImpactDelay)
		case i.sampler.getBaseline().RequestCount == 0:
			i.sampler.unreportedImpact = i.volumes.TakeImpact()
			i.scheduleInMeasurement(lateBaselineDuration, i.endImpact)
		default:
			i.endImpact()
		}
	})
}

// scheduleInMeasurement runs callback after delay, if the current attempt is still being measured.
func (i *Instance) scheduleInMeasurement(delay time.Duration, callback func()) {
	attemptID := i.measuredAttemptID
	if attemptID == 0 || i.host.OnDiskImpact == nil {
		return
	}
	i.host.Scheduler.Schedule(delay, func() {
		if i.state == stateOpen && i.measuredAttemptID == attemptID {
			callback()
		}
	})
}

// ListLatencies returns one element for each open disk.
func (i *Instance) ListLatencies() []volume.Latencies {
	if i.volumes == nil {
		return nil
	}
	return i.volumes.ListLatencies()
}
