package precopy

import (
	"context"
	"math"
)

// SelfPause is a VMM that stops its guest by itself, once the dirty memory is below a threshold.
type SelfPause interface {
	IsPaused() bool
	// RaisePauseThreshold raises that threshold by one step, to about maxBytes at most.
	RaisePauseThreshold(ctx context.Context, maxBytes uint64) error
}

// CopyUntilPaused sends all rounds. The threshold rises only while they fit the budget: the dirty set
// that Converge has accepted may be a lull of the guest, or lack pages that the VMM has counted as sent.
func (c *Copier) CopyUntilPaused(ctx context.Context, selfPause SelfPause) error {
	if err := c.SendRound(ctx); err != nil {
		return err
	}
	if err := c.Converge(ctx, false); err != nil {
		return err
	}
	dirtyBytes := c.memory.GetRemainingBytes()
	getDirtyBytes := func() uint64 {
		if selfPause.IsPaused() {
			return 0
		}
		// Unlike the VMM's estimate of the next round, the size of the last one is exact.
		return max(c.memory.GetRemainingBytes(), uint64(c.policy.roundBytes))
	}
	for !selfPause.IsPaused() {
		maxBytes := c.policy.getBudgetBytes()
		if dirtyBytes > maxBytes { // No further throttle is permitted, so the pause deadline decides.
			maxBytes = math.MaxUint64
		}
		if err := selfPause.RaisePauseThreshold(ctx, maxBytes); err != nil {
			return err
		}
		if err := c.SendRound(ctx); err != nil {
			return err
		}
		if getDirtyBytes() > c.policy.getBudgetBytes() {
			if err := c.convergeWith(ctx, getDirtyBytes, false); err != nil {
				return err
			}
		}
		dirtyBytes = getDirtyBytes()
	}
	return nil
}
