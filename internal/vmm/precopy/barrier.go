package precopy

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// lastRoundLead is the earliest start, before a barrier's time, of the round that leaves nothing dirty.
	lastRoundLead = 300 * time.Millisecond
	// The dirty set is checked at multiples of minCheckInterval before that time.
	minCheckInterval = 10 * time.Millisecond
)

// waitForBarrier returns at pauseTime. Until then it keeps the dirty set small.
func (c *Copier) waitForBarrier(ctx context.Context, pauseTime time.Time) error {
	if err := c.Converge(ctx, true); err != nil {
		return err
	}
	// The pages that an interrupted round has not sent stay dirty.
	roundCtx, cancel := context.WithDeadline(ctx, pauseTime)
	defer cancel()
	if err := c.sendRoundsUntil(roundCtx, pauseTime); roundCtx.Err() == nil || !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return ctx.Err()
}

func (c *Copier) sendRoundsUntil(ctx context.Context, pauseTime time.Time) error {
	// The time is random, or all attempts would send at once.
	lastRoundTime := pauseTime.Add(rand.N(lastRoundLead*2/3) - lastRoundLead)
	for hasSentLastRound := false; time.Until(pauseTime) > minCheckInterval/2; {
		var err error
		isLastRoundDue := !time.Now().Before(lastRoundTime)
		if dirtyBytes := c.memory.GetRemainingBytes(); dirtyBytes > negligibleBytes || dirtyBytes > 0 && isLastRoundDue && !hasSentLastRound {
			hasSentLastRound, err = isLastRoundDue, c.SendRound(ctx)
		} else {
			// The checks get denser, so that a burst is sent while it lasts. Rounding
			// gives all attempts of a host the same wake-ups.
			remainingTime := time.Until(pauseTime)
			interval := max(minCheckInterval/2, min(remainingTime/3, c.policy.getMaxIdleTime()))
			err = sleep(ctx, remainingTime-(remainingTime-interval).Truncate(minCheckInterval))
		}
		if err != nil {
			return err
		}
	}
	return sleep(ctx, time.Until(pauseTime))
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
