package apiv1

import (
	"math"
	"time"
)

// DefaultMaxThrottle is also the highest throttle that takes effect.
const DefaultMaxThrottle = 0.99

const (
	defaultThrottleLimit = 0.5
	// A baseline explains baselineTolerance times its share of slow requests, and deviationCount standard deviations more.
	baselineTolerance = 2
	deviationCount    = 3
)

// GetThrottleLimitOrDefault also serves a policy that release e5a5bb6 has stored.
func (p *WavePolicy) GetThrottleLimitOrDefault() float64 {
	if p == nil || p.ThrottleLimit == nil {
		return defaultThrottleLimit
	}
	return *p.ThrottleLimit
}

// GetMaxThrottleOrDefault returns at most DefaultMaxThrottle.
func (o *HandoffOptions) GetMaxThrottleOrDefault() float64 {
	if o == nil || o.MaxThrottle == nil {
		return DefaultMaxThrottle
	}
	return min(*o.MaxThrottle, DefaultMaxThrottle)
}

// GetSlowShare returns the fraction of the requests that took over 200 ms.
func (b *DiskBaseline) GetSlowShare() float64 {
	return float64(b.GetSlowRequestCount()) / float64(max(1, b.GetRequestCount()))
}

// CountDelayedRequests returns how many of slowCount slow requests, out of requestCount, the baseline does not explain.
func (b *DiskBaseline) CountDelayedRequests(requestCount, slowCount uint64) uint64 {
	expectedCount := b.GetSlowShare() * float64(requestCount)
	return slowCount - min(slowCount, uint64(math.Ceil(baselineTolerance*expectedCount+deviationCount*math.Sqrt(expectedCount))))
}

// Add returns the sum of two impacts, either of which may be nil.
func (i *BystanderImpact) Add(other *BystanderImpact) *BystanderImpact {
	if other == nil {
		return i
	}
	return &BystanderImpact{DelayedRequestCount: i.GetDelayedRequestCount() + other.DelayedRequestCount, MaxLatencyNs: max(i.GetMaxLatencyNs(), other.MaxLatencyNs)}
}

// GetDelayedRequests counts the disk requests over 200 ms that the attempt has caused, as far as they are
// reported: those of its VM and of the other VMs on both hosts that their baselines do not explain.
func (m *Migration) GetDelayedRequests() (count uint64, maxLatency time.Duration) {
	impact := m.GetDiskImpact()
	total := impact.GetBystanderImpact().Add(m.GetResult().GetMetrics().GetBystanderImpact())
	if ownCount := impact.GetBaseline().CountDelayedRequests(impact.GetRequestCount(), impact.GetSlowRequestCount()); ownCount > 0 {
		total = total.Add(&BystanderImpact{DelayedRequestCount: ownCount, MaxLatencyNs: impact.MaxLatencyNs})
	}
	return total.GetDelayedRequestCount(), time.Duration(total.GetMaxLatencyNs())
}
