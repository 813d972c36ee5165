package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/stats"
)

const slowRequestsLabel = "Requests over 200 ms"

// impactReport is what a set of attempts has cost its guests, beyond the pauses.
type impactReport struct {
	// IOStall has one sample for each attempt whose disks were measured.
	IOStall stats.Distribution `json:"io_stall_ms"`
	// UnmeasuredCount counts the attempts that paused a guest and have no such sample.
	UnmeasuredCount  int    `json:"unmeasured_attempt_count"`
	RequestCount     uint64 `json:"request_count"`
	SlowRequestCount uint64 `json:"slow_request_count"`
	// DelayedRequestCount is as in apiv1.Migration.GetDelayedRequests.
	DelayedRequestCount uint64 `json:"delayed_request_count"`
	ThrottledNs         int64  `json:"throttled_ns"`
	MaxLatencyNs        int64  `json:"max_request_latency_ns"`
	ForwardedFrameCount uint64 `json:"forwarded_frame_count"`
	DroppedFrameCount   uint64 `json:"dropped_frame_count"`
	// UnforwardedAttemptCount counts the attempts that could not forward frames, whose losses are in neither count.
	UnforwardedAttemptCount uint64  `json:"unforwarded_attempt_count"`
	ThrottledCount          int     `json:"throttled_attempt_count"`
	MaxThrottle             float64 `json:"max_throttle"`
}

func buildImpactReport(migrations ...*apiv1.Migration) (report impactReport) {
	var stalls []float64
	for _, migration := range migrations {
		measured := migration.Result.GetMetrics()
		if impact := migration.DiskImpact; impact != nil {
			stalls = append(stalls, stats.ToMilliseconds(time.Duration(impact.StallNs)))
			report.RequestCount += impact.RequestCount
			report.SlowRequestCount += impact.SlowRequestCount
			report.MaxLatencyNs = max(report.MaxLatencyNs, impact.MaxLatencyNs)
		} else if measured.GetPauseNs() > 0 {
			report.UnmeasuredCount++
		}
		delayedCount, _ := migration.GetDelayedRequests()
		report.DelayedRequestCount += delayedCount
		report.ThrottledNs += measured.GetThrottledNs()
		report.ForwardedFrameCount += measured.GetForwardedFrameCount()
		report.DroppedFrameCount += measured.GetDroppedFrameCount()
		if measured.GetLacksFrameForwarding() {
			report.UnforwardedAttemptCount++
		}
		if report.MaxThrottle = max(report.MaxThrottle, measured.GetMaxThrottle()); measured.GetMaxThrottle() > 0 {
			report.ThrottledCount++
		}
	}
	report.IOStall = stats.NewDistribution(stalls)
	return report
}

func (r *impactReport) addCountFields(fields *table) {
	if r.IOStall.Count > 0 {
		fields.addField(slowRequestsLabel, fmt.Sprintf("%d of %d; the longest took %s", r.SlowRequestCount, r.RequestCount, formatNanoseconds(r.MaxLatencyNs)))
	}
	frames := fmt.Sprintf("%d forwarded, %d dropped", r.ForwardedFrameCount, r.DroppedFrameCount)
	if r.UnforwardedAttemptCount > 0 {
		frames += "; not forwarded in " + english.Plural(int(r.UnforwardedAttemptCount), "attempt", "")
	}
	fields.addField("Network frames", frames)
	if r.IOStall.Count > 0 || r.DelayedRequestCount > 0 {
		fields.addField("Delayed requests", fmt.Sprint(r.DelayedRequestCount, " over 200 ms that the storage's earlier latency does not explain, other VMs' included"))
	}
	if r.ThrottledNs > 0 {
		fields.addField("Stopped by throttling", formatNanoseconds(r.ThrottledNs))
	}
}

func (r *impactReport) addWaveFields(fields *table) {
	r.addCountFields(fields)
	fields.addField("Throttled attempts", fmt.Sprintf("%d, by up to %.0f%%", r.ThrottledCount, 100*r.MaxThrottle))
	if r.UnmeasuredCount > 0 {
		fields.addField("I/O not reported", fmt.Sprint(r.UnmeasuredCount, " of the attempts that paused a guest"))
	}
}

func addMigrationImpactFields(fields *table, migration *apiv1.Migration) {
	if state := migration.Result.GetMetrics().GetNetworkState(); state != apiv1.NetworkState_NETWORK_STATE_UNSPECIFIED {
		fields.addField("Guest network", formatEnum(state))
	}
	report := buildImpactReport(migration)
	switch {
	case migration.DiskImpact != nil:
		fields.addField("I/O stall", formatNanoseconds(migration.DiskImpact.StallNs))
	case report.UnmeasuredCount > 0:
		fields.addField("I/O stall", "not reported; it is measured until 2s after the pause")
	default:
		return
	}
	report.addCountFields(fields)
}
