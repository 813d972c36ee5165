package wave

import (
	"slices"
	"time"
)

const (
	// A barrier's pause time leaves this long for its commands to reach the hosts, and for those to announce their pauses.
	barrierBaseLead       = 600 * time.Millisecond
	barrierLeadPerAttempt = 500 * time.Microsecond
	// barrierTimeout releases the prepared attempts if no other has joined them for this long.
	barrierTimeout = 90 * time.Second
	// maxBarrierRetryCount is how many failures of one VM the barrier waits for.
	maxBarrierRetryCount = 3
)

// isBarrierComplete reports whether no further attempt is about to join the prepared ones.
func (s *Scheduler) isBarrierComplete(w *Wave) bool {
	preparedCount := w.slotCounts[slotPrepared]
	if preparedCount == 0 {
		return false
	}
	isWaitingForRetry := (w.retryingCount > 0 || slices.Contains(s.surveyLimitedWaves, w)) && preparedCount < int(w.Concurrency)
	return preparedCount == w.getOpenCount() && !isWaitingForRetry || !w.barrierDeadline.After(s.clock.Now())
}

// releaseBarrier gives all prepared attempts one pause time.
func (s *Scheduler) releaseBarrier(w *Wave) {
	pauseUnixNs := s.clock.Now().Add(barrierBaseLead + barrierLeadPerAttempt*time.Duration(w.slotCounts[slotPrepared])).UnixNano()
	var prepared []*Attempt
	for _, a := range w.attempts.Values() {
		if a.slot == slotPrepared {
			s.setSlot(a, slotPastBarrier)
			prepared = append(prepared, a)
		}
	}
	s.environment.ReleaseBarrier(prepared, pauseUnixNs)
}
