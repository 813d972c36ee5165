// Package priority puts a host's pauses ahead of its other work.
package priority

import (
	"cmp"
	"sync"
	"time"

	"drainless/internal/platform/realtime"
	"drainless/internal/vmm"
)

// maxDeferral bounds the time for which other work waits for the pauses.
const maxDeferral = 300 * time.Millisecond

// Pauses puts the host's pauses, outgoing and incoming, ahead of work that
// no paused guest waits for: reports, the teardown of old copies and bulk
// copies. Goroutines have no priorities, so that work waits here. Against other
// processes, the agent and the paused guests take real-time priority.
type Pauses struct {
	// isRealtime is true if the agent may and should raise itself and the guests.
	isRealtime bool

	mutex      sync.Mutex
	pauseCount int
	// idle is closed when pauseCount reaches zero, and nil while nothing waits for that.
	idle chan struct{}
	// peakCount is the highest pauseCount since that was last zero.
	peakCount int
	// hasLead is true if one of those pauses was announced ahead of its time, as at a barrier.
	hasLead bool
	// teardownTime is the earliest time of the next teardown.
	teardownTime time.Time
	// fenceTime is that of the latest storm's explicit fences.
	fenceTime time.Time
}

// limitPriority returns a function that calls release once. A timer calls it after
// limit: a stuck pause must not slow the host's other work.
func limitPriority(release func(), limit time.Duration) func() {
	release = sync.OnceFunc(release)
	timeout := time.AfterFunc(limit, release)
	return func() {
		timeout.Stop()
		release()
	}
}

// BeginPause counts a pause until end is called. end may be called more than once.
func (p *Pauses) BeginPause() (end func()) { return p.AnnouncePause(0) }

// AnnouncePause is BeginPause for a pause that begins after lead.
func (p *Pauses) AnnouncePause(lead time.Duration) (end func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pauseCount++; p.isRealtime && p.pauseCount == 1 {
		_ = realtime.SetProcessRaised(true) // It succeeded in EnableRealtime.
	}
	p.peakCount, p.hasLead = max(p.peakCount, p.pauseCount), p.hasLead || lead > 0
	return limitPriority(p.endPause, lead+maxDeferral)
}

func (p *Pauses) endPause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.peakCount >= minStormPauseCount && p.hasLead {
		p.teardownTime = time.Now().Add(stormTeardownDelay)
	}
	if p.pauseCount--; p.pauseCount > 0 {
		return
	}
	p.peakCount, p.hasLead = 0, false
	if p.idle != nil {
		close(p.idle)
		p.idle = nil
	}
	if p.isRealtime {
		_ = realtime.SetProcessRaised(false) // It succeeded in EnableRealtime.
	}
}

// GetPauseCount returns the number of open pauses.
func (p *Pauses) GetPauseCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pauseCount
}

// RaiseGuest gives a guest priority for its pause. lower may be called more than once.
func (p *Pauses) RaiseGuest(guest vmm.Instance) (lower func()) {
	if p.isRealtime {
		return limitPriority(guest.RaisePriority(), maxDeferral)
	}
	return func() {}
}

// EnableRealtime returns an error if the agent lacks the permission.
func (p *Pauses) EnableRealtime() error {
	err := cmp.Or(realtime.SetProcessRaised(true), realtime.SetProcessRaised(false))
	p.isRealtime = err == nil
	return err
}

// WaitForPauses returns when no pause is open, or after maxDeferral.
func (p *Pauses) WaitForPauses() { p.WaitForPausesUntil(nil) }

// WaitForPausesUntil also returns when done is closed.
func (p *Pauses) WaitForPausesUntil(done <-chan struct{}) { p.waitUntilIdle(maxDeferral, done) }

func (p *Pauses) waitUntilIdle(timeout time.Duration, done <-chan struct{}) {
	p.mutex.Lock()
	if p.pauseCount == 0 {
		p.mutex.Unlock()
		return
	}
	if p.idle == nil {
		p.idle = make(chan struct{})
	}
	idle := p.idle
	p.mutex.Unlock()
	select {
	case <-idle:
	case <-done:
	case <-time.After(timeout):
	}
}
