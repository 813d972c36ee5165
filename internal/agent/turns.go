package agent

import (
	"context"
	"sync"
	"time"
)

const urgencyCheckInterval = 20 * time.Millisecond

// pauseTurns makes the pauses of one barrier consecutive on this host. A guest
// runs while it waits, whereas pauses that share the CPUs all last as long as their sum.
type pauseTurns struct {
	// turn is held by the outgoing pause whose turn it is.
	turn chan struct{}

	mutex sync.Mutex
	// announcedCount pauses wait for the barrier's time, and queuedCount for the turn.
	announcedCount, queuedCount int
}

func newPauseTurns() *pauseTurns { return &pauseTurns{turn: make(chan struct{}, 1)} }

// announcePause counts a pause that will call waitForTurn.
func (p *pauseTurns) announcePause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.announcedCount++
}

// joinQueue returns an announced pause's share of window. If the turns are too
// slow to fit into window, as over a network, the pauses then start evenly spaced
// and not all at its end.
func (p *pauseTurns) joinQueue(window time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.announcedCount--
	p.queuedCount++
	return window * time.Duration(p.queuedCount) / time.Duration(p.queuedCount+p.announcedCount)
}

// waitForTurn waits for at most maxWait, at most the pause's share of window, and only
// until isUrgent returns true. A pause that gets the turn holds it until ctx ends.
func (p *pauseTurns) waitForTurn(ctx context.Context, window, maxWait time.Duration, isUrgent func() bool) {
	endTime := time.Now().Add(min(maxWait, p.joinQueue(window)))
	defer p.leaveQueue()
	for !isUrgent() {
		select {
		case <-time.After(min(urgencyCheckInterval, time.Until(endTime))):
			if time.Until(endTime) > 0 {
				continue
			}
		case p.turn <- struct{}{}:
			context.AfterFunc(ctx, func() { <-p.turn })
		case <-ctx.Done():
		}
		return
	}
}

func (p *pauseTurns) leaveQueue() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queuedCount--
}
