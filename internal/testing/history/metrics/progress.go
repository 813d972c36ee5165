package metrics

import "time"

// baselineTime is how long before a boot's first attempt its step rate is measured.
const baselineTime = 2 * time.Second

// progressTracker interpolates the step counter at the bounds of the baseline
// and of each migration.
type progressTracker struct {
	// times is sorted: the baseline's start and end, then those of each migration.
	times    []time.Duration
	steps    []float64
	lastTime time.Duration
	lastStep uint64
}

func newProgressTracker(t *timeline) *progressTracker {
	tracker := &progressTracker{}
	for _, migration := range t.migrations {
		if migration.start <= t.workload.start || migration.start >= t.workload.end {
			continue
		}
		if tracker.times == nil {
			tracker.times = []time.Duration{max(t.workload.start, migration.start-baselineTime), migration.start}
		}
		tracker.times = append(tracker.times, migration.start, min(migration.end, t.workload.end))
	}
	return tracker
}

func (p *progressTracker) addStep(now time.Duration, step uint64) {
	for len(p.steps) < len(p.times) && p.times[len(p.steps)] <= now {
		interpolated := float64(step)
		if now > p.lastTime {
			interpolated -= (float64(step) - float64(p.lastStep)) * float64(now-p.times[len(p.steps)]) / float64(now-p.lastTime)
		}
		p.steps = append(p.steps, interpolated)
	}
	p.lastTime, p.lastStep = now, step
}

func (p *progressTracker) addTotals(totals *accumulator) {
	if len(p.steps) < 2 || p.steps[1] <= p.steps[0] {
		return
	}
	baselineRate := (p.steps[1] - p.steps[0]) / (p.times[1] - p.times[0]).Seconds()
	for index := 3; index < len(p.steps); index += 2 {
		totals.progressSeconds += (p.steps[index] - p.steps[index-1]) / baselineRate
		totals.migratingSeconds += (p.times[index] - p.times[index-1]).Seconds()
	}
}
