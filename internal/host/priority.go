package host

import (
	"context"
	"os"
	"sync"
	"time"

	"drainless/internal/realtime"
	"drainless/internal/vmm"
)

const (
	// maxDeferral bounds the time for which other work waits for the pauses.
	maxDeferral = 300 * time.Millisecond
	// maxPauseNotice bounds how long before its start a pause has priority.
	maxPauseNotice = 600 * time.Millisecond
	// maxUndeferredReplay is the number of requests up to which a replay costs
	// less than a pause, and so starts at once.
	maxUndeferredReplay = 128
)

// pausePriority puts the host's pauses, outgoing and incoming, ahead of work that
// no paused guest waits for: reports, the teardown of old copies and large
// replays. Goroutines have no priorities, so that work waits here. Against other
// processes, the agent and the paused guests take real-time priority.
type pausePriority struct {
	mutex      sync.Mutex
	pauseCount int
	// idle is closed when pauseCount returns to zero, and nil while it is zero.
	idle chan struct{}
	// isRealtime is true if the agent may and should raise itself and the guests.
	isRealtime   bool
	agentThreads realtime.Threads
	// startTime is when the first of the counted pauses begins.
	startTime time.Time
}

// beginPause counts a pause, which begins after delay, until end is called
// or it has lasted maxDeferral: a stuck pause must not slow the host's other work.
// end may be called more than once.
func (p *pausePriority) beginPause(guest vmm.Instance, delay time.Duration) (end func()) {
	lowerGuest := p.raiseGuest(guest)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay = min(max(delay, 0), maxPauseNotice)
	if startTime := time.Now().Add(delay); p.pauseCount == 0 || startTime.Before(p.startTime) {
		p.startTime = startTime
	}
	if p.pauseCount++; p.pauseCount == 1 {
		p.idle = make(chan struct{})
		if p.isRealtime {
			_ = p.raiseAgent() // It succeeded in enableRealtime.
		}
	}
	release := sync.OnceFunc(func() {
		lowerGuest()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.pauseCount--; p.pauseCount == 0 {
			p.agentThreads.Lower()
			close(p.idle)
			p.idle = nil
		}
	})
	timeout := time.AfterFunc(delay+maxDeferral, release)
	return func() {
		timeout.Stop()
		release()
	}
}

func (p *pausePriority) raiseAgent() (err error) {
	if p.agentThreads, err = realtime.ListThreads(os.Getpid()); err != nil {
		return err
	}
	return p.agentThreads.Raise(realtime.AgentPriority)
}

// raiseGuest accepts a nil guest.
func (p *pausePriority) raiseGuest(guest vmm.Instance) (lower func()) {
	if prioritizable, ok := guest.(vmm.Prioritizable); ok && p.isRealtime {
		return prioritizable.RaisePriority()
	}
	return func() {}
}

// enableRealtime returns an error if the agent lacks the permission.
func (p *pausePriority) enableRealtime() error {
	err := p.raiseAgent()
	p.agentThreads.Lower()
	p.isRealtime = err == nil
	return err
}

// waitForPauses returns when the host has no pause, or after maxDeferral.
func (p *pausePriority) waitForPauses(ctx context.Context) {
	p.mutex.Lock()
	idle, startTime := p.idle, p.startTime
	p.mutex.Unlock()
	if idle != nil && time.Until(startTime) <= 0 {
		select {
		case <-idle:
		case <-time.After(maxDeferral):
		case <-ctx.Done():
		}
	}
}
