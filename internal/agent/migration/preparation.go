package migration

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// See journal/decisions/handoff-cpu-time.md for the measurements behind these values.
const (
	// idleTimePerPreparation must pass on the mean CPU between the starts of two attempts.
	idleTimePerPreparation = 10 * time.Millisecond
	// maxPreparationInterval keeps a host without idle time from delaying its attempts indefinitely.
	maxPreparationInterval = 250 * time.Millisecond
	// preparationBurstCount bounds the turns that a host saves while it starts no attempt.
	preparationBurstCount = 4
)

// preparationGate starts a host's attempts at a rate that is proportional to the idle share of its CPUs.
// Their handshakes, launches and first rounds would otherwise take the CPUs from the guests' requests.
type preparationGate struct {
	// readIdleTime is processors.ReadIdleTime.
	readIdleTime func() (time.Duration, error)
	// turn orders the waiting attempts, and guards the fields below.
	turn *semaphore.Weighted
	// lastStartTime is that of the latest attempt, and lastIdleTime the result of readIdleTime then.
	lastStartTime time.Time
	lastIdleTime  time.Duration
	// savedTurnCount is the number of attempts that may start without a wait.
	savedTurnCount int64
}

func newPreparationGate(readIdleTime func() (time.Duration, error)) *preparationGate {
	return &preparationGate{readIdleTime: readIdleTime, turn: semaphore.NewWeighted(1)}
}

// waitForTurn fails only if ctx ends. It does not wait while the idle time cannot be read.
func (g *preparationGate) waitForTurn(ctx context.Context) error {
	if err := g.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.turn.Release(1)
	for {
		idleTime, err := g.readIdleTime()
		elapsed, gainedIdleTime := time.Since(g.lastStartTime), idleTime-g.lastIdleTime
		turnCount := g.savedTurnCount + int64(max(gainedIdleTime/idleTimePerPreparation, elapsed/maxPreparationInterval))
		if err != nil || turnCount > 0 {
			g.lastStartTime, g.lastIdleTime = time.Now(), idleTime
			g.savedTurnCount = max(0, min(turnCount, preparationBurstCount)-1)
			return nil
		}
		// Idle CPUs need the missing time. The samples of busy ones become rarer, since each costs CPU time.
		delay := max(idleTimePerPreparation-max(0, gainedIdleTime), elapsed/2)
		select {
		case <-time.After(min(delay, maxPreparationInterval-elapsed)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
