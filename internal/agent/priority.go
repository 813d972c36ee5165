package agent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"drainless/internal/platform/realtime"
	"drainless/internal/vmm"
)

const (
	// maxDeferral bounds the time for which other work waits for the pauses.
	maxDeferral = 300 * time.Millisecond
	// maxPauseNotice bounds how long before its start a pause has priority.
	maxPauseNotice = 900 * time.Millisecond
	// maxUndeferredReplay is the number of requests up to which a replay costs
	// less than a pause, and so starts at once.
	maxUndeferredReplay = 128
	// maxUndeferredPauses is the number of pauses above which every device start
	// waits, since their sum would delay the last pause.
	maxUndeferredPauses = 4
)

// pausePriority puts the host's pauses, outgoing and incoming, ahead of work that
// no paused guest waits for: reports, the teardown of old copies and large
// replays. Goroutines have no priorities, so that work waits here. Against other
// processes, the agent and the paused guests take real-time priority.
type pausePriority struct {
	// isRealtime is true if the agent may and should raise itself and the guests.
	isRealtime bool

	mutex  sync.Mutex
	pauses []*announcedPause
	// idle is closed when no pause is past its start, and nil while nothing waits for that.
	idle chan struct{}
}

type announcedPause struct{ startTime time.Time }

// limitPriority returns a function that calls release once. A timer calls it when
// a pause that begins after delay has lasted maxDeferral: a stuck pause must not
// slow the host's other work.
func limitPriority(delay time.Duration, release func()) func() {
	release = sync.OnceFunc(release)
	timeout := time.AfterFunc(clampLeadTime(delay)+maxDeferral, release)
	return func() {
		timeout.Stop()
		release()
	}
}

func clampLeadTime(delay time.Duration) time.Duration { return min(max(delay, 0), maxPauseNotice) }

// beginPause counts a pause, which begins after delay, until end is called.
// end may be called more than once.
func (p *pausePriority) beginPause(delay time.Duration) (end func()) {
	if delay > 0 {
		go suspendCollector(clampLeadTime(delay) + maxDeferral)
	}
	pause := &announcedPause{startTime: time.Now().Add(clampLeadTime(delay))}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pauses = append(p.pauses, pause)
	if p.isRealtime && len(p.pauses) == 1 {
		_ = realtime.SetProcessRaised(true) // It succeeded in enableRealtime.
	}
	return limitPriority(delay, func() { p.endPause(pause) })
}

func (p *pausePriority) endPause(pause *announcedPause) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pauses = slices.DeleteFunc(p.pauses, func(other *announcedPause) bool { return other == pause })
	if p.idle != nil && p.countStartedPauses() == 0 {
		close(p.idle)
		p.idle = nil
	}
	if p.isRealtime && len(p.pauses) == 0 {
		_ = realtime.SetProcessRaised(false) // It succeeded in enableRealtime.
	}
}

func (p *pausePriority) getPauseCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.countStartedPauses()
}

func (p *pausePriority) countStartedPauses() (count int) {
	now := time.Now()
	for _, pause := range p.pauses {
		if !pause.startTime.After(now) {
			count++
		}
	}
	return count
}

// raiseGuest gives a guest priority for a pause that begins after delay. lower
// may be called more than once.
func (p *pausePriority) raiseGuest(guest vmm.Instance, delay time.Duration) (lower func()) {
	if prioritizable, ok := guest.(vmm.Prioritizable); ok && p.isRealtime {
		return limitPriority(delay, prioritizable.RaisePriority())
	}
	return func() {}
}

// enableRealtime returns an error if the agent lacks the permission.
func (p *pausePriority) enableRealtime() error {
	err := cmp.Or(realtime.SetProcessRaised(true), realtime.SetProcessRaised(false))
	p.isRealtime = err == nil
	return err
}

// waitForPauses returns when no pause is past its start, or after maxDeferral.
func (p *pausePriority) waitForPauses(ctx context.Context) { p.waitIfPausesExceed(ctx, 0) }

// waitToReplay is waitForPauses for a device that starts with requestCount
// requests in its log, unless that start is cheap.
func (p *pausePriority) waitToReplay(ctx context.Context, requestCount int) {
	if requestCount > maxUndeferredReplay {
		p.waitForPauses(ctx)
	} else {
		p.waitIfPausesExceed(ctx, maxUndeferredPauses)
	}
}

func (p *pausePriority) waitIfPausesExceed(ctx context.Context, maxCount int) {
	p.mutex.Lock()
	if p.countStartedPauses() <= maxCount {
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
	case <-time.After(maxDeferral):
	case <-ctx.Done():
	}
}
