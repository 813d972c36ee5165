package host

import (
	"context"
	"sync"
	"time"
)

const (
	// maxDeferral bounds the time for which other work waits for the pauses.
	maxDeferral = 250 * time.Millisecond
	// maxUndeferredReplay is the number of requests up to which a replay costs
	// less than a pause, and so starts at once.
	maxUndeferredReplay = 128
)

// pausePriority puts the host's pauses, outgoing and incoming, ahead of work that
// no paused guest waits for: reports, the teardown of old copies and large
// replays. Goroutines have no priorities, so that work waits for its turn here.
type pausePriority struct {
	mutex      sync.Mutex
	pauseCount int
	// idle is closed when pauseCount returns to zero, and nil while it is zero.
	idle chan struct{}
}

// beginPause counts a pause, or one that is about to begin, until end is called
// or maxDeferral has passed: a stuck pause must not slow the host's other work.
// end may be called more than once.
func (p *pausePriority) beginPause() (end func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pauseCount++; p.pauseCount == 1 {
		p.idle = make(chan struct{})
	}
	release := sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.pauseCount--; p.pauseCount == 0 {
			close(p.idle)
			p.idle = nil
		}
	})
	timeout := time.AfterFunc(maxDeferral, release)
	return func() {
		timeout.Stop()
		release()
	}
}

// waitForPauses returns when the host has no pause, or after maxDeferral.
func (p *pausePriority) waitForPauses(ctx context.Context) {
	p.mutex.Lock()
	idle := p.idle
	p.mutex.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(maxDeferral):
		case <-ctx.Done():
		}
	}
}
