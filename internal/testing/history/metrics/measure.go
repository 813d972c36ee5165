package metrics

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
)

const slowRequestLatency = 200 * time.Millisecond

// request is a pending workload request.
type request struct {
	scheduledTime time.Duration
	// stalls is nil for a flush.
	stalls *stallTracker
	// pauseCount is the number of the boot's pauses before the submission.
	pauseCount int
}

// bootMeter is the second pass over a boot.
type bootMeter struct {
	totals      *accumulator
	measurement interval
	migrations  []interval
	// startedCount is the number of migrations that have started.
	startedCount int
	pauseCount   int
	phase        history.Phase
	pending      map[history.RequestID]request
	stalls       []stallTracker
	progress     *progressTracker
}

func measureVM(vm *catalog.VM, options *Options, attemptIndexes []int, totals *accumulator) error {
	for index, boot := range vm.Boots {
		ownIndexes := slices.DeleteFunc(slices.Clone(attemptIndexes), func(attemptIndex int) bool {
			return index+1 < len(vm.Boots) && options.Attempts[attemptIndex].GrantNumber >= vm.Boots[index+1][0].GrantNumber
		})
		bootTimeline, err := buildTimeline(boot, options.Attempts, ownIndexes)
		if err != nil {
			return err
		}
		if err := measureBoot(bootTimeline, options, totals); err != nil {
			return err
		}
	}
	return nil
}

func measureBoot(t *timeline, options *Options, totals *accumulator) error {
	meter := &bootMeter{totals: totals, measurement: interval{toUnixTime(options.Start), toUnixTime(options.End)},
		migrations: t.migrations, phase: history.PhaseWorkload, pending: map[history.RequestID]request{}, progress: newProgressTracker(t)}
	windows := listAttemptWindows(t.pauses)
	var controlWindows []stallWindow
	if options.IsControl {
		controlWindows = listControlWindows(meter.measurement, t.workload)
	}
	windows = append(windows, controlWindows...)
	slices.SortFunc(windows, func(left, right stallWindow) int { return cmp.Compare(left.start, right.start) })
	meter.stalls = slices.Repeat([]stallTracker{{windows: windows}}, len(t.boot[0].Disks))
	for index, incarnation := range t.boot {
		if len(incarnation.Disks) != len(meter.stalls) {
			return fmt.Errorf("%s: it has %d disks, expected %d", incarnation.Path, len(incarnation.Disks), len(meter.stalls))
		}
		err := catalog.ReadGuestFile(incarnation.Path, func(_ *history.GuestHeader, record *history.GuestRecord) error {
			meter.applyRecord(record, t.offsets[index])
			return nil
		})
		if err != nil {
			return err
		}
	}
	for index := range meter.stalls {
		meter.stalls[index].endStall(t.workload.end)
	}
	meter.progress.addTotals(totals)
	for _, pause := range t.pauses {
		totals.pauses = append(totals.pauses, pause.Pause)
	}
	for _, window := range controlWindows {
		totals.controlStalls = append(totals.controlStalls, *window.longest)
	}
	return nil
}

func listAttemptWindows(pauses []*timedPause) (windows []stallWindow) {
	for _, pause := range pauses {
		if pause.HasResumed {
			start := pause.start - stallLeadTime
			windows = append(windows,
				stallWindow{interval{start, pause.end + stallTrailingTime}, pause.end, &pause.IOStall},
				stallWindow{interval{min(pause.prepareTime, start), start}, timeNever, &pause.BrownoutStall})
		}
	}
	return windows
}

// listControlWindows returns the whole windows of measurement that overlap workload.
func listControlWindows(measurement, workload interval) (windows []stallWindow) {
	for start := measurement.start; start+controlWindow <= measurement.end && start < workload.end; start += controlWindow {
		if start+controlWindow > workload.start {
			windows = append(windows, stallWindow{interval{start, start + controlWindow}, timeNever, new(time.Duration)})
		}
	}
	return windows
}

func (m *bootMeter) applyRecord(record *history.GuestRecord, offset time.Duration) {
	now := record.Time + offset
	m.progress.addStep(now, record.Step)
	switch record.Kind {
	case history.KindPause:
		m.pauseCount++
	case history.KindPhase:
		m.phase = record.Phase
	case history.KindSubmission:
		if m.phase != history.PhaseWorkload && m.phase != history.PhaseDrain {
			return
		}
		pending := request{scheduledTime: record.Submission.ScheduledTime + offset, pauseCount: m.pauseCount}
		if record.Submission.Operation != history.OperationFlush {
			pending.stalls = &m.stalls[record.Submission.DiskIndex]
			pending.stalls.addSubmission(pending.scheduledTime)
		}
		m.pending[record.Submission.ID] = pending
	case history.KindCompletion:
		if pending, isPending := m.pending[record.Completion.ID]; isPending {
			delete(m.pending, record.Completion.ID)
			m.completeRequest(pending, now)
		}
	}
}

func (m *bootMeter) completeRequest(pending request, now time.Duration) {
	totals, latency := m.totals, now-pending.scheduledTime
	if pending.stalls != nil {
		pending.stalls.addCompletion(now)
	}
	totals.samples[now.Truncate(SampleInterval)]++
	if m.measurement.contains(now) {
		totals.completedCount++
	}
	if pending.pauseCount < m.pauseCount {
		totals.carriedLatency.addLatency(latency)
	}
	if !m.measurement.contains(pending.scheduledTime) {
		return
	}
	totals.requestLatency.addLatency(latency)
	if latency > slowRequestLatency {
		totals.slowCount++
	}
	for m.startedCount < len(m.migrations) && m.migrations[m.startedCount].start <= now {
		m.startedCount++
	}
	if m.startedCount == 0 || m.migrations[m.startedCount-1].end < pending.scheduledTime {
		totals.bystanderLatency.addLatency(latency)
	}
}

func (i interval) contains(instant time.Duration) bool { return i.start <= instant && instant < i.end }
