package priority

import (
	"math/rand/v2"
	"time"
)

// A host's work is ordered: pauses, then replays, then idle segments' fences, then teardown. See journal/decisions/work-order.md.
const (
	// maxReplayDeferral outlasts the default pause deadline, so that a late Commit does not
	// queue behind replays, and leaves a carried request the rest of its client's 200 ms.
	maxReplayDeferral = 120 * time.Millisecond
	// After minStormPauseCount pauses at a barrier, their replays get stormTeardownDelay without teardowns, which then
	// begin teardownInterval apart. The pauses of an ordinary drain also coincide, since the pacer ends their copies together.
	minStormPauseCount = 4
	stormTeardownDelay = time.Second
	teardownInterval   = 100 * time.Millisecond
	maxTeardownDelay   = 3 * time.Second
	// Their explicit fences wait for minFenceDelay and a random part of fenceDelayRange.
	minFenceDelay, fenceDelayRange = 200 * time.Millisecond, 600 * time.Millisecond
)

// IsStormOpen reports whether many pauses are open or announced.
func (p *Pauses) IsStormOpen() bool { return p.GetPauseCount() >= minStormPauseCount }

// ScheduleReplay runs replay on another goroutine, when no pause is open or after maxReplayDeferral.
// It would otherwise run at the pauses' priority, and ahead of their messages.
func (p *Pauses) ScheduleReplay(replay func()) {
	go func() {
		p.waitUntilIdle(maxReplayDeferral, nil)
		replay()
	}()
}

// GetFenceDelay returns how long a disk that starts now postpones its explicit fences, which is zero outside a storm.
// A host's disks get one time, so that they share a packet and a commit per store node. It is random, so
// that a store node never has the fences of all hosts ahead of a request.
func (p *Pauses) GetFenceDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.peakCount >= minStormPauseCount && time.Until(p.fenceTime) <= 0 {
		p.fenceTime = time.Now().Add(minFenceDelay + rand.N(fenceDelayRange))
	}
	return max(0, time.Until(p.fenceTime))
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
