package metrics

import (
	"time"

	"drainless/internal/platform/stats"
)

// accumulator collects the measurements of a set of VMs.
type accumulator struct {
	pauses        []Pause
	controlStalls []time.Duration

	requestLatency   histogram
	bystanderLatency histogram
	carriedLatency   histogram
	slowCount        uint64
	completedCount   uint64
	// samples counts completions by the start of their SampleInterval.
	samples map[time.Duration]uint64

	// progressSeconds is how long the steps taken during migratingSeconds would
	// have taken at the earlier rate.
	progressSeconds  float64
	migratingSeconds float64
}

func newAccumulator() *accumulator {
	return &accumulator{requestLatency: newHistogram(), bystanderLatency: newHistogram(), carriedLatency: newHistogram(),
		samples: map[time.Duration]uint64{}}
}

func getAccumulator(groups map[string]*accumulator, name string) *accumulator {
	if groups[name] == nil {
		groups[name] = newAccumulator()
	}
	return groups[name]
}

func (a *accumulator) merge(other *accumulator) {
	a.pauses = append(a.pauses, other.pauses...)
	a.controlStalls = append(a.controlStalls, other.controlStalls...)
	a.requestLatency.merge(&other.requestLatency)
	a.bystanderLatency.merge(&other.bystanderLatency)
	a.carriedLatency.merge(&other.carriedLatency)
	a.slowCount += other.slowCount
	a.completedCount += other.completedCount
	for start, count := range other.samples {
		a.samples[start] += count
	}
	a.progressSeconds += other.progressSeconds
	a.migratingSeconds += other.migratingSeconds
}

func (a *accumulator) getFigures(duration time.Duration) Figures {
	var pauses, allPauses, stalls, allStalls, brownouts, carriedCounts []float64
	for _, pause := range a.pauses {
		if !pause.HasResumed {
			continue
		}
		allPauses = append(allPauses, stats.ToMilliseconds(pause.Duration))
		carriedCounts = append(carriedCounts, float64(pause.CarriedCount))
		if !pause.IsExempt {
			pauses = append(pauses, stats.ToMilliseconds(pause.Duration))
		}
		if pause.isReported {
			continue
		}
		allStalls = append(allStalls, stats.ToMilliseconds(pause.IOStall))
		brownouts = append(brownouts, stats.ToMilliseconds(pause.BrownoutStall))
		if !pause.IsExempt {
			stalls = append(stalls, stats.ToMilliseconds(pause.IOStall))
		}
	}
	for _, stall := range a.controlStalls {
		stalls, allStalls = append(stalls, stats.ToMilliseconds(stall)), append(allStalls, stats.ToMilliseconds(stall))
	}
	figures := Figures{
		Pause:            stats.NewDistribution(pauses),
		PauseAll:         stats.NewDistribution(allPauses),
		IOStall:          stats.NewDistribution(allStalls),
		IOStallNonExempt: stats.NewDistribution(stalls),
		BrownoutStall:    stats.NewDistribution(brownouts),
		CarriedRequests:  stats.NewDistribution(carriedCounts),
		CarriedLatency:   a.carriedLatency.getDistribution(),
		RequestLatency:   a.requestLatency.getDistribution(),
		BystanderLatency: a.bystanderLatency.getDistribution(),
		SlowRequestCount: a.slowCount,
		IOPS:             float64(a.completedCount) / duration.Seconds(),
	}
	if a.migratingSeconds > 0 {
		figures.ProgressRatio = a.progressSeconds / a.migratingSeconds
	}
	return figures
}
