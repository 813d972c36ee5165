package guest

import (
	"math"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/testing/guest/workload"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

const (
	// stepDuration is the vCPU time of one step. A step's work is its share of
	// the dirty rate. Steps with no work are counted without a wake-up.
	stepDuration = 100 * time.Microsecond
	// tickDuration is the least time between wake-ups for page writes, and the
	// length of a throttling slice.
	tickDuration = time.Millisecond
	// maxWriteDelay is how long a page write waits for others to share its
	// wake-up, unless half a batch is due earlier.
	maxWriteDelay = 4 * time.Millisecond
	// maxLag is how late a step may still be executed. A guest that is starved of
	// CPU for longer loses steps, which the progress ratio then shows.
	maxLag = 10 * time.Millisecond
	// maxBatchPages bounds each kind of work between two polls of the control
	// socket, and so the time until the guest sees an order to pause.
	maxBatchPages = 16
)

// throttle stops the vCPU for the last fraction of each slice.
type throttle struct {
	fraction       float64
	sliceStartTime time.Duration
}

// permitsBatch reports whether the vCPU may run at the monotonic time now. A
// slice starts when the guest wakes, so each one has at least one batch.
func (t *throttle) permitsBatch(now time.Duration) bool {
	if now >= t.getSliceEndTime() {
		t.sliceStartTime = now
	}
	return float64(now-t.sliceStartTime) < (1-t.fraction)*float64(tickDuration)
}

func (t *throttle) getSliceEndTime() time.Duration { return t.sliceStartTime + tickDuration }

func (m *machine) getPagesPerStep() float64 {
	if m.state.phase != control.PhaseRunning {
		return 0
	}
	return float64(m.config.Machine.Workload.DirtyBytesPerSecond) / spec.PageBytes * stepDuration.Seconds()
}

func (m *machine) countSteps(stepCount uint64, monotonicTime time.Duration) {
	m.state.stepCount += stepCount
	m.state.dirtyCredit += float64(stepCount) * m.getPagesPerStep()
	m.history.RecordStep(monotonicTime, m.state.stepCount)
}

// executeSteps runs the steps that are due, with at most pageBudget page writes.
// It returns the guest time at which it should be called again.
func (m *machine) executeSteps(pageBudget int) time.Duration {
	monotonicTime, state := clock.Now(), m.state
	now := monotonicTime + state.clockOffset
	stepInterval := time.Duration(float64(stepDuration) / (1 - m.throttle.fraction))
	pagesPerStep := m.getPagesPerStep()
	for {
		// idleStepCount is the number of steps up to the one with the next write.
		idleStepCount := workload.Never / 2 / stepInterval
		if state.dirtyCredit >= 1 {
			idleStepCount = 0
		} else if pagesPerStep > 0 {
			idleStepCount = time.Duration(min(math.Ceil((1-state.dirtyCredit)/pagesPerStep), float64(idleStepCount)))
		}
		writeTime := m.stepTime + idleStepCount*stepInterval
		m.stepTime += max(now-writeTime-maxLag, 0)
		switch dueStepCount := (now - m.stepTime) / stepInterval; {
		case idleStepCount == 0 && pageBudget == 0:
			return now
		case idleStepCount == 0:
			m.overwritePage()
			pageBudget--
		case dueStepCount > 0:
			stepCount := min(dueStepCount, idleStepCount)
			m.stepTime += stepCount * stepInterval
			m.countSteps(uint64(stepCount), monotonicTime)
		case pagesPerStep == 0:
			return workload.Never
		default:
			halfBatchDuration := maxBatchPages / 2 / pagesPerStep * float64(stepInterval)
			delay := time.Duration(min(halfBatchDuration, float64(maxWriteDelay)))
			return writeTime.Truncate(tickDuration) + max(delay, tickDuration)
		}
	}
}

func (m *machine) overwritePage() {
	index, isIntact := m.data.Overwrite(m.state.pageWriteCount)
	address := m.layout.Data.Address + index*spec.PageBytes
	m.memory.MarkDirty(address, spec.PageBytes)
	m.state.pageWriteCount++
	m.state.dirtyCredit--
	if !isIntact {
		m.reportMismatch(address)
	}
}

// verifyMemoryBatch continues the final verification of the data pages.
func (m *machine) verifyMemoryBatch() {
	state := m.state
	end := min(state.verifiedPageCount+maxBatchPages, uint64(len(m.data.Pages)))
	for ; state.verifiedPageCount < end; state.verifiedPageCount++ {
		if index, isIntact := m.data.Verify(state.pageWriteCount, state.verifiedPageCount); !isIntact {
			m.reportMismatch(m.layout.Data.Address + index*spec.PageBytes)
		}
	}
}

// verifyTables checks the bitmaps of an idle guest against its counters. Stale
// rings or request slots show in the history instead, as wrong completions.
func (m *machine) verifyTables() {
	if m.bufferBitmap.countBits() != 0 {
		m.reportMismatch(m.bufferBitmap.address)
	}
	for _, d := range m.disks {
		if d.writtenBitmap.countBits() != d.state.writtenGranuleCount {
			m.reportMismatch(d.writtenBitmap.address)
		}
	}
}
