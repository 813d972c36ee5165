package precopy

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"
)

// The last two rounds of a quiet guest start at most this long before a barrier's time.
const (
	earlyRoundLead = 600 * time.Millisecond
	lastRoundLead  = 160 * time.Millisecond
	// A guest that would take many pages into its pause sends them twice more.
	busyRoundLead = 32 * time.Millisecond
	flushLead     = 4 * time.Millisecond
	// minBusyRoundBytes is below negligibleBytes, because all pauses of a host share its link at a barrier.
	minBusyRoundBytes = 32 << 10
)

// waitForBarrier returns at pauseTime. Until then it keeps the dirty set small.
func (c *Copier) waitForBarrier(ctx context.Context, pauseTime time.Time) error {
	if err := c.Converge(ctx, true); err != nil {
		return err
	}
	// The first rounds take what the wait has accumulated, so that the last is short.
	if lead := time.Until(pauseTime); lead > 2*earlyRoundLead {
		if err := c.sendRoundAhead(ctx, pauseTime, lead, negligibleBytes); err != nil {
			return err
		}
	}
	if err := c.sendRoundAhead(ctx, pauseTime, earlyRoundLead, negligibleBytes); err != nil {
		return err
	}
	// At pauseTime, an announcement would wait behind the pauses that have begun.
	if err := c.stream.AnnouncePause(); err != nil {
		return err
	}
	if err := c.sendRoundAhead(ctx, pauseTime, lastRoundLead, 0); err != nil {
		return err
	}
	if err := c.sendRoundAhead(ctx, pauseTime, busyRoundLead, minBusyRoundBytes); err != nil {
		return err
	}
	if err := c.idleUntil(ctx, pauseTime.Add(-flushLead)); err != nil {
		return err
	}
	// An acknowledgement could wait behind the pauses that begin meanwhile.
	if time.Until(pauseTime) > 0 && c.memory.GetRemainingBytes() > negligibleBytes {
		if err := cmp.Or(c.memory.SendRound(ctx), c.stream.Flush()); err != nil {
			return err
		}
	}
	return c.idleUntil(ctx, pauseTime)
}

// sendRoundAhead sends a round, if more than minBytes are dirty, between lead and
// half of lead before pauseTime. The time is random, or all attempts would send at once.
func (c *Copier) sendRoundAhead(ctx context.Context, pauseTime time.Time, lead time.Duration, minBytes uint64) error {
	if err := c.idleUntil(ctx, pauseTime.Add(rand.N(lead/2)-lead)); err != nil {
		return err
	}
	if time.Until(pauseTime) < lead/8 || c.memory.GetRemainingBytes() <= minBytes {
		return nil
	}
	return c.SendRound(ctx)
}

// idleUntil waits for endTime, with a round whenever much memory may be dirty.
func (c *Copier) idleUntil(ctx context.Context, endTime time.Time) error {
	for time.Until(endTime) > c.policy.getMaxIdleTime() {
		if err := sleep(ctx, c.policy.getMaxIdleTime()); err != nil {
			return err
		}
		if c.memory.GetRemainingBytes() <= negligibleBytes {
			continue
		}
		if err := c.SendRound(ctx); err != nil {
			return err
		}
	}
	return sleep(ctx, time.Until(endTime))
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
