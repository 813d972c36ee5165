package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/telemetry"
)

var (
	durationBuckets = []float64{.00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10, 60}
	requestBuckets  = []float64{0, 1, 4, 16, 64, 256, 1024, 4096, 16384}
	pausePhases     = []string{"stop", "transfer", "load", "commit"}
	outcomeLabels   = map[apiv1.MigrationState]string{
		apiv1.MigrationState_MIGRATION_STATE_COMPLETED:   "completed",
		apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK: "rolled_back",
		apiv1.MigrationState_MIGRATION_STATE_REFUSED:     "refused",
		apiv1.MigrationState_MIGRATION_STATE_CANCELLED:   "cancelled",
		apiv1.MigrationState_MIGRATION_STATE_ABANDONED:   "abandoned",
	}
)

// AttemptObserver counts the attempts that end while this controller leads.
type AttemptObserver struct {
	impactObserver
	outcomes             *prometheus.CounterVec
	phases               *prometheus.HistogramVec
	pause, hold, carried prometheus.Histogram
}

// NewAttemptObserver returns an observer whose series are all zero.
func NewAttemptObserver() *AttemptObserver {
	newOptions := func(name, help string, buckets []float64) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Namespace: telemetry.Namespace, Name: name, Help: help, Buckets: buckets}
	}
	o := &AttemptObserver{
		impactObserver: newImpactObserver(),
		outcomes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Namespace: telemetry.Namespace, Name: "migrations_total", Help: "Attempts that have ended.",
		}, []string{"outcome"}),
		phases:  prometheus.NewHistogramVec(newOptions("pause_phase_seconds", "Consecutive parts of a completed attempt's pause.", durationBuckets), []string{"phase"}),
		pause:   prometheus.NewHistogram(newOptions("pause_seconds", "Guest pause as the source measured it, rollbacks included.", durationBuckets)),
		hold:    prometheus.NewHistogram(newOptions("hold_seconds", "Time from the guest's resume until the destination held its disks.", durationBuckets)),
		carried: prometheus.NewHistogram(newOptions("carried_requests", "Pending disk requests that moved with a VM.", requestBuckets)),
	}
	// rate() misses the first increment of a series that does not start at zero.
	for _, label := range outcomeLabels {
		o.outcomes.WithLabelValues(label)
	}
	for _, phase := range pausePhases {
		o.phases.WithLabelValues(phase)
	}
	return o
}

func (o *AttemptObserver) collect(metrics chan<- prometheus.Metric) {
	o.collectImpact(metrics)
	for _, collector := range []prometheus.Collector{o.outcomes, o.phases, o.pause, o.hold, o.carried} {
		collector.Collect(metrics)
	}
}

// ObserveFinalAttempt is the core.Config.OnAttemptEnded of every term.
func (o *AttemptObserver) ObserveFinalAttempt(migration *apiv1.Migration) {
	o.outcomes.WithLabelValues(outcomeLabels[migration.State]).Inc()
	measured := migration.GetResult().GetMetrics()
	o.observeSourceMetrics(measured)
	if measured.GetPauseNs() > 0 {
		o.pause.Observe(time.Duration(measured.PauseNs).Seconds())
	}
	if migration.State != apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
		return
	}
	o.hold.Observe(time.Duration(migration.HoldNs).Seconds())
	if measured.GetPauseNs() > 0 {
		o.carried.Observe(float64(measured.CarriedRequestCount))
		for index, nanoseconds := range []int64{measured.StopNs, measured.TransferNs, measured.LoadNs, measured.CommitNs} {
			o.phases.WithLabelValues(pausePhases[index]).Observe(time.Duration(nanoseconds).Seconds())
		}
	}
}
