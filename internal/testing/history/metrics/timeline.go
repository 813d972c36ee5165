package metrics

import (
	"cmp"
	"slices"
	"time"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
)

// maxMatchDistance is how far a pause outside every attempt may be from an
// attempt's PauseStart and still match it.
const maxMatchDistance = time.Second

// interval is a span of a timeline.
type interval struct{ start, end time.Duration }

// timedPause is a pause and its span on the timeline.
type timedPause struct {
	Pause
	interval
	// prepareTime is the start of its attempt or, without one, of the pause.
	prepareTime time.Duration
}

// timeline is the first pass over a boot. It maps the clocks of all its
// incarnations to one continuous clock, which starts as the Unix time of the
// first, so that a skew between machines does not appear as latency.
type timeline struct {
	boot catalog.Boot
	// offsets has, for each incarnation, what to add to the times of its records.
	offsets []time.Duration
	pauses  []*timedPause
	// migrations has the spans of the attempts, sorted and disjoint.
	migrations []interval
	// workload is from the start of the workload until the last record.
	workload interval
}

// buildTimeline reads boot. attemptIndexes has the attempts that it was the source of.
func buildTimeline(boot catalog.Boot, attempts []Attempt, attemptIndexes []int) (*timeline, error) {
	t := &timeline{boot: boot}
	offset := boot[0].Clock.WallOffset
	t.workload.start = boot[0].StartTime + offset
	for index, incarnation := range boot {
		t.offsets = append(t.offsets, offset)
		firstPauseIndex := len(t.pauses)
		if err := t.readPauses(incarnation, offset); err != nil {
			return nil, err
		}
		var child *catalog.Incarnation
		if index+1 < len(boot) {
			child = boot[index+1]
		}
		var ownIndexes []int
		for _, attemptIndex := range attemptIndexes {
			if grantNumber := attempts[attemptIndex].GrantNumber; grantNumber > incarnation.GrantNumber && (child == nil || grantNumber <= child.GrantNumber) {
				ownIndexes = append(ownIndexes, attemptIndex)
			}
		}
		pauses := t.pauses[firstPauseIndex:]
		skew := offset - incarnation.Clock.WallOffset
		matchAttempts(pauses, child, attempts, ownIndexes)
		if child != nil {
			offset = linkChild(pauses, incarnation, child, attempts, offset)
		}
		for _, pause := range pauses {
			pause.setExemption(attempts)
		}
		t.addMigrations(pauses, attempts, ownIndexes, skew)
	}
	t.mergeMigrations()
	return t, nil
}

func (t *timeline) readPauses(incarnation *catalog.Incarnation, offset time.Duration) error {
	var open *timedPause
	return catalog.ReadGuestFile(incarnation.Path, func(_ *history.GuestHeader, record *history.GuestRecord) error {
		now := record.Time + offset
		t.workload.end = now
		switch {
		case record.Kind == history.KindPause && open == nil:
			open = &timedPause{interval: interval{now, now}, prepareTime: now, Pause: Pause{VMID: incarnation.VMID, VMName: incarnation.VMName,
				AttemptIndex: -1, SourceHost: incarnation.Host,
				Start: toWallTime(record.Time + incarnation.Clock.WallOffset)}}
			t.pauses = append(t.pauses, open)
		case record.Kind == history.KindSuspend && open != nil:
			open.CarriedCount = record.CarriedCount
		case record.Kind == history.KindResume && open != nil:
			open.setResume(incarnation, now)
			open = nil
		case record.Kind == history.KindPhase && record.Phase == history.PhaseWorkload:
			t.workload.start = now
		}
		return nil
	})
}

func (p *timedPause) setResume(incarnation *catalog.Incarnation, now time.Duration) {
	p.end = max(now, p.start)
	p.HasResumed, p.Duration = true, p.end-p.start
	p.ResumeHost = incarnation.Host
}

// getHandoffPause returns the last of an incarnation's pauses, unless it resumed.
func getHandoffPause(pauses []*timedPause) *timedPause {
	if len(pauses) == 0 || pauses[len(pauses)-1].HasResumed {
		return nil
	}
	return pauses[len(pauses)-1]
}

// matchAttempts assigns the attempts that one incarnation was the source of to
// its pauses. The guest knows an attempt's grant only if the attempt succeeded.
func matchAttempts(pauses []*timedPause, child *catalog.Incarnation, attempts []Attempt, attemptIndexes []int) {
	unmatched := slices.Clone(attemptIndexes)
	assign := func(pause *timedPause, index int) {
		pause.AttemptIndex = unmatched[index]
		unmatched = slices.Delete(unmatched, index, index+1)
	}
	if last := getHandoffPause(pauses); last != nil && child != nil {
		pauses = pauses[:len(pauses)-1]
		if index := slices.IndexFunc(unmatched, func(index int) bool { return attempts[index].GrantNumber == child.GrantNumber }); index >= 0 {
			assign(last, index)
		}
	}
	for _, pause := range pauses {
		bestIndex, bestCost := -1, 3*maxMatchDistance
		for index, attemptIndex := range unmatched {
			attempt := &attempts[attemptIndex]
			cost := min(pause.Start.Sub(attempt.PauseStart).Abs(), maxMatchDistance)
			if attempt.Start.IsZero() || pause.Start.Before(attempt.Start) || (!attempt.End.IsZero() && pause.Start.After(attempt.End)) {
				cost += 2 * maxMatchDistance
			}
			if cost < bestCost {
				bestIndex, bestCost = index, cost
			}
		}
		if bestIndex >= 0 {
			assign(pause, bestIndex)
		}
	}
}

// linkChild ends the parent's last pause and returns the child's offset.
func linkChild(pauses []*timedPause, parent, child *catalog.Incarnation, attempts []Attempt, parentOffset time.Duration) time.Duration {
	offset, pause := parentOffset, getHandoffPause(pauses)
	isCrossMachine := child.Clock.Domain != parent.Clock.Domain
	if isCrossMachine {
		offset += child.Clock.WallOffset - parent.Clock.WallOffset
	}
	if pause == nil {
		return offset
	}
	if isCrossMachine && pause.AttemptIndex >= 0 && attempts[pause.AttemptIndex].SourcePause > 0 {
		offset = pause.start + attempts[pause.AttemptIndex].SourcePause - child.StartTime
	}
	offset = max(offset, pause.start-child.StartTime)
	pause.setResume(child, child.StartTime+offset)
	return offset
}

// addMigrations adds the attempts of one incarnation, whose wall clock is
// behind the timeline by skew.
func (t *timeline) addMigrations(pauses []*timedPause, attempts []Attempt, attemptIndexes []int, skew time.Duration) {
	for _, pause := range pauses {
		if pause.AttemptIndex >= 0 && !attempts[pause.AttemptIndex].Start.IsZero() {
			pause.prepareTime = min(pause.start, toUnixTime(attempts[pause.AttemptIndex].Start)+skew)
		}
		t.migrations = append(t.migrations, interval{pause.prepareTime, pause.end})
	}
	for _, index := range attemptIndexes {
		if attempt := &attempts[index]; !attempt.Start.IsZero() && attempt.End.After(attempt.Start) {
			t.migrations = append(t.migrations, interval{toUnixTime(attempt.Start) + skew, toUnixTime(attempt.End) + skew})
		}
	}
}

func (t *timeline) mergeMigrations() {
	slices.SortFunc(t.migrations, func(left, right interval) int { return cmp.Compare(left.start, right.start) })
	var merged []interval
	for _, next := range t.migrations {
		if lastIndex := len(merged) - 1; lastIndex >= 0 && next.start <= merged[lastIndex].end {
			merged[lastIndex].end = max(merged[lastIndex].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	t.migrations = merged
}
