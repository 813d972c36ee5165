package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/telemetry"
)

// impactObserver counts what attempts have cost their guests, beyond the pause.
type impactObserver struct {
	stall                                                   prometheus.Histogram
	slowRequests, forwardedFrames, droppedFrames, throttled prometheus.Counter
}

func newImpactObserver() impactObserver {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Namespace: telemetry.Namespace, Name: name, Help: help})
	}
	return impactObserver{
		stall: prometheus.NewHistogram(prometheus.HistogramOpts{
			Namespace: telemetry.Namespace, Name: "io_stall_seconds", Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .2, .5, 1, 2.5, 10},
			Help: "Longest time of an attempt in which a disk had a request pending and completed none.",
		}),
		slowRequests:    newCounter("slow_requests_total", "Disk requests that took over 200 ms during an attempt."),
		forwardedFrames: newCounter("forwarded_frames_total", "Network frames that sources delivered to destinations."),
		droppedFrames:   newCounter("dropped_frames_total", "Network frames that attempts lost, or could not confirm."),
		throttled:       newCounter("throttled_migrations_total", "Attempts that throttled their guest's vCPUs."),
	}
}

func (o *impactObserver) collectImpact(metrics chan<- prometheus.Metric) {
	for _, collector := range []prometheus.Collector{o.stall, o.slowRequests, o.forwardedFrames, o.droppedFrames, o.throttled} {
		collector.Collect(metrics)
	}
}

func (o *impactObserver) observeSourceMetrics(measured *apiv1.AttemptMetrics) {
	o.forwardedFrames.Add(float64(measured.GetForwardedFrameCount()))
	o.droppedFrames.Add(float64(measured.GetDroppedFrameCount()))
	o.throttled.Add(telemetry.ConvertBool(measured.GetMaxThrottle() > 0))
}

// ObserveDiskImpact is the core.Config.OnDiskImpact of every term.
func (o *impactObserver) ObserveDiskImpact(impact *apiv1.DiskImpact) {
	o.stall.Observe(time.Duration(impact.StallNs).Seconds())
	o.slowRequests.Add(float64(impact.SlowRequestCount))
}
