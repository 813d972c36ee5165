package metrics

import "time"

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
		allPauses = append(allPauses, ToMilliseconds(pause.Duration))
		allStalls = append(allStalls, ToMilliseconds(pause.IOStall))
		brownouts = append(brownouts, ToMilliseconds(pause.BrownoutStall))
		carriedCounts = append(carriedCounts, float64(pause.CarriedCount))
		if !pause.IsExempt {
			pauses = append(pauses, ToMilliseconds(pause.Duration))
			stalls = append(stalls, ToMilliseconds(pause.IOStall))
		}
	}
	for _, stall := range a.controlStalls {
		stalls, allStalls = append(stalls, ToMilliseconds(stall)), append(allStalls, ToMilliseconds(stall))
	}
	figures := Figures{
		Pause:            NewDistribution(pauses),
		PauseAll:         NewDistribution(allPauses),
		IOStall:          NewDistribution(allStalls),
		IOStallNonExempt: NewDistribution(stalls),
		BrownoutStall:    NewDistribution(brownouts),
		CarriedRequests:  NewDistribution(carriedCounts),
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
