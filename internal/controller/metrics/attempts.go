package metrics

import (
	"slices"
	"time"
	"weak"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/leader"
	"drainless/internal/telemetry"
)

// pageSize bounds the attempts that one hold of the leader's mutex copies.
const pageSize = 500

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

// attemptObserver counts each attempt once, at the first scrape after it became final.
type attemptObserver struct {
	outcomes             *prometheus.CounterVec
	phases               *prometheus.HistogramVec
	pause, hold, carried prometheus.Histogram

	// term is weak so that a deposed leader's core can be freed.
	term weak.Pointer[leader.Leader]
	// Attempts up to lastSequence are counted or in openIDs.
	lastSequence uint64
	openIDs      []uint64
}

func newAttemptObserver() *attemptObserver {
	newOptions := func(name, help string, buckets []float64) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Namespace: telemetry.Namespace, Name: name, Help: help, Buckets: buckets}
	}
	o := &attemptObserver{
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

func (o *attemptObserver) collect(metrics chan<- prometheus.Metric) {
	for _, collector := range []prometheus.Collector{o.outcomes, o.phases, o.pause, o.hold, o.carried} {
		collector.Collect(metrics)
	}
}

// observeTerm counts the attempts that have ended under current since the previous call.
func (o *attemptObserver) observeTerm(current *leader.Leader) {
	if term := weak.Make(current); term != o.term {
		o.term, o.lastSequence, o.openIDs = term, 0, nil
	}
	var startTime time.Time
	current.Inspect(func(c *core.Core) { startTime = c.GetStartTime() })
	previousIDs := o.openIDs
	o.openIDs = nil
	observe := func(migration *apiv1.Migration) {
		if migration.EndUnixNs == 0 {
			o.openIDs = append(o.openIDs, migration.Id)
		} else if migration.EndUnixNs >= startTime.UnixNano() {
			o.observeFinalAttempt(migration)
		}
	}
	for ids := range slices.Chunk(previousIDs, pageSize) {
		current.Inspect(func(c *core.Core) {
			for _, id := range ids {
				// The attempt may have left the history.
				if migration, err := c.GetMigration(&apiv1.GetMigrationRequest{Id: id}); err == nil {
					observe(migration)
				}
			}
		})
	}
	for hasMore := true; hasMore; {
		var page *apiv1.ListMigrationsResponse
		current.Inspect(func(c *core.Core) {
			page, _ = c.ListMigrations(&apiv1.ListMigrationsRequest{Page: &apiv1.Page{Size: pageSize}, AfterSequence: o.lastSequence})
		})
		for _, migration := range page.GetMigrations() {
			o.lastSequence = migration.Sequence
			observe(migration)
		}
		hasMore = page.GetNextPageToken() != ""
	}
}

func (o *attemptObserver) observeFinalAttempt(migration *apiv1.Migration) {
	o.outcomes.WithLabelValues(outcomeLabels[migration.State]).Inc()
	measured := migration.GetResult().GetMetrics()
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
