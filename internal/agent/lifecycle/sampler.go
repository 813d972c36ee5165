package lifecycle

import (
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/volume"
)

const (
	// SampleInterval is the expected time between two calls of SampleDisks.
	SampleInterval      = 500 * time.Millisecond
	baselineSampleCount = 20
)

// diskSampler separates the slow requests that migrations cause from those of slow storage.
// See journal/decisions/wave-delays.md.
type diskSampler struct {
	// samples are from intervals with requests and with no migration on the host, oldest first.
	// The first one of an incoming instance is its source's baseline.
	samples []*apiv1.DiskBaseline
	// requestCount and slowCount are the disks' totals at the last sample.
	requestCount, slowCount uint64
	isHostMigrating         bool
	// bystanderImpact waits for the instance's next apiv1.DiskImpact.
	bystanderImpact *apiv1.BystanderImpact
	// unreportedImpact is complete, and waits for the VM's first sample.
	unreportedImpact *apiv1.DiskImpact
}

// getBaseline returns the sum of the latest samples. Their number is the one with the
// largest share of slow requests, so that earlier samples do not dilute a new brownout.
func (s *diskSampler) getBaseline() *apiv1.DiskBaseline {
	var sum apiv1.DiskBaseline
	baseline := &apiv1.DiskBaseline{}
	for _, sample := range slices.Backward(s.samples) {
		sum.RequestCount += sample.RequestCount
		sum.SlowRequestCount += sample.SlowRequestCount
		if baseline.StallNs = max(baseline.StallNs, sample.StallNs); sum.GetSlowShare() >= baseline.GetSlowShare() {
			baseline.RequestCount, baseline.SlowRequestCount = sum.RequestCount, sum.SlowRequestCount
		}
	}
	return baseline
}

func (s *diskSampler) addSample(sample *apiv1.DiskBaseline) {
	if sample.GetRequestCount() > 0 || sample.GetStallNs() > 0 {
		s.samples = append(s.samples[max(0, len(s.samples)+1-baselineSampleCount):], sample)
	}
}

// takeCounts returns the requests that have completed since its last call.
func (s *diskSampler) takeCounts(volumes *volume.Set) (requestCount, slowCount uint64) {
	previousRequestCount, previousSlowCount := s.requestCount, s.slowCount
	s.requestCount, s.slowCount = volumes.CountRequests()
	// The totals fall when a disk is detached.
	return s.requestCount - min(s.requestCount, previousRequestCount), s.slowCount - min(s.slowCount, previousSlowCount)
}

// IsMigrating reports whether the instance is being copied, or measures an attempt.
func (i *Instance) IsMigrating() bool {
	return i.state < stateKilling && (i.measuredAttemptID != 0 || i.outgoing != nil || i.isIncoming && !i.hasReceivedState)
}

// SampleDisks ends an interval. That extends the baseline unless isHostMigrating. Otherwise it
// returns the delayed requests of an instance that measures no attempt of its own, or nil.
func (i *Instance) SampleDisks(isHostMigrating bool) *apiv1.BystanderImpact {
	s := &i.sampler
	if s.isHostMigrating = isHostMigrating; i.state != stateOpen || i.volumes == nil || i.IsMigrating() {
		return nil
	}
	impact := i.volumes.TakeImpact()
	requestCount, slowCount := s.takeCounts(i.volumes)
	if !isHostMigrating {
		s.addSample(&apiv1.DiskBaseline{StallNs: impact.StallNs, RequestCount: requestCount, SlowRequestCount: slowCount})
	} else if slowCount > 0 && len(s.samples) > 0 {
		if delayedCount := s.getBaseline().CountDelayedRequests(requestCount, slowCount); delayedCount > 0 {
			return &apiv1.BystanderImpact{DelayedRequestCount: delayedCount, MaxLatencyNs: impact.MaxLatencyNs}
		}
	}
	return nil
}

// AddBystanderImpact attributes impact to the attempt of an instance that IsMigrating.
func (i *Instance) AddBystanderImpact(impact *apiv1.BystanderImpact) {
	if i.outgoing != nil && !i.outgoing.isStopped {
		i.outgoing.AddBystanderImpact(impact)
	} else {
		i.sampler.bystanderImpact = i.sampler.bystanderImpact.Add(impact)
	}
}
