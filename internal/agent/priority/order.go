package priority

import "time"

// A host's work is ordered: pauses, then fences and replays, then teardown. See journal/decisions/work-order.md.
const (
	// maxReplayDeferral leaves a carried request most of its client's timeout.
	maxReplayDeferral = 60 * time.Millisecond
	// After minStormPauseCount pauses at once, their replays get stormTeardownDelay
	// without teardowns, which then begin teardownInterval apart.
	minStormPauseCount = 4
	stormTeardownDelay = time.Second
	teardownInterval   = 100 * time.Millisecond
	maxTeardownDelay   = 3 * time.Second
)

// ScheduleReplay runs replay on another goroutine, when no pause is open or after maxReplayDeferral.
// It would otherwise run at the pauses' priority, and ahead of their messages.
func (p *Pauses) ScheduleReplay(replay func()) {
	go func() {
		p.waitUntilIdle(maxReplayDeferral, nil)
		replay()
	}()
}

// WaitForTeardownTurn precedes the destruction of a copy that has left.
func (p *Pauses) WaitForTeardownTurn() {
	p.WaitForPauses()
	p.mutex.Lock()
	delay := min(time.Until(p.teardownTime), maxTeardownDelay)
	if delay > 0 {
		p.teardownTime = p.teardownTime.Add(teardownInterval)
	}
	p.mutex.Unlock()
	time.Sleep(delay)
}
