package precopy

import (
	"context"
	"math"
	"math/bits"
	"time"
)

// thresholdDoublingInterval applies to the limit of the threshold while all rounds fit the budget and the VMM does not pause.
// It then compares pages with the threshold that a round does not send, such as zero ones.
const thresholdDoublingInterval = 500 * time.Millisecond

// SelfPause is a VMM that stops its guest by itself, once the dirty memory is below a threshold.
type SelfPause interface {
	IsPaused() bool
	// GetZeroBytes returns the size of the pages that all rounds so far have covered without sending them.
	GetZeroBytes() uint64
	// RaisePauseThreshold raises that threshold by one step, to about maxBytes at most.
	RaisePauseThreshold(ctx context.Context, maxBytes uint64) error
}

// CopyUntilPaused sends all rounds. The threshold rises only while they fit the budget: the dirty set
// that Converge has accepted may be a lull of the guest, or lack pages that the VMM has counted as sent.
func (c *Copier) CopyUntilPaused(ctx context.Context, selfPause SelfPause) error {
	c.getZeroBytes = selfPause.GetZeroBytes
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
		return max(c.memory.GetRemainingBytes(), uint64(c.policy.roundBytes+c.policy.roundZeroBytes))
	}
	for fitStartTime := time.Now(); !selfPause.IsPaused(); {
		maxBytes := c.policy.getBudgetBytes()
		if dirtyBytes > maxBytes { // No further throttle is permitted, so the pause deadline decides.
			maxBytes = math.MaxUint64
		} else {
			maxBytes <<= min(int(time.Since(fitStartTime)/thresholdDoublingInterval), bits.LeadingZeros64(maxBytes))
		}
		if err := selfPause.RaisePauseThreshold(ctx, maxBytes); err != nil {
			return err
		}
		if err := c.SendRound(ctx); err != nil {
			return err
		}
		// The estimate includes zero pages, so it is no reason to throttle a guest that Converge has accepted.
		// The zero pages that the last round has covered are a reason, since they would take as long in the pause.
		if uint64(c.policy.roundBytes) <= c.policy.getLinkBudgetBytes() && uint64(c.policy.roundZeroBytes) <= c.policy.getBudgetBytes() {
			dirtyBytes = min(dirtyBytes, getDirtyBytes())
			continue
		}
		if err := c.convergeWith(ctx, getDirtyBytes, false); err != nil {
			return err
		}
		dirtyBytes, fitStartTime = getDirtyBytes(), time.Now()
	}
	return nil
}
