package core

import (
	"cmp"
	"time"

	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

const (
	loanInterval = 500 * time.Millisecond
	// A loan expires, so it needs no record, and a source that is cut off returns to its share.
	loanDuration = 4 * loanInterval
	// The loans leave room for one more attempt per loanReserveDivisor, so that few starts change them.
	loanReserveDivisor = 16
)

// bandwidthLoans is the state of lendBandwidth.
type bandwidthLoans struct {
	// shareCount is the number of attempts that the current loans leave room for.
	shareCount  int
	renewalTime time.Time
}

// getAttemptBandwidth returns the limit of one attempt, if the wave's total is split into shareCount parts.
func (w *wave) getAttemptBandwidth(shareCount int) uint64 {
	limit, share := w.Options.GetBandwidthBytesPerSecond(), w.stored.Policy.GetBandwidthBytesPerSecond()/uint64(max(1, shareCount))
	return min(cmp.Or(limit, share), cmp.Or(share, limit))
}

// lendBandwidth gives the shares of the wave's idle slots to its open attempts.
func (c *Core) lendBandwidth(w *wave) {
	isDue, openCount, slotCount := c.isDeadlineReached(w.loans.renewalTime), w.getOpenCount(), int(w.Concurrency)
	if w.stored.Policy.GetBandwidthBytesPerSecond() == 0 || openCount == 0 || !isDue && min(openCount, slotCount) <= w.loans.shareCount {
		return
	}
	if isDue {
		w.loans.renewalTime = c.now.Add(loanInterval)
		c.schedule(w.loans.renewalTime, func() { c.waveQueue.push(w) })
	}
	previousCount := w.loans.shareCount
	if w.loans.shareCount = min(openCount+openCount/loanReserveDivisor, slotCount); min(previousCount, w.loans.shareCount) == slotCount {
		return
	}
	for _, a := range w.attempts.Values() {
		if a.slot == slotPreparing && a.source.supports(feature.BandwidthLoans) {
			c.sendToHost(a.source, &nodepb.HostCommand{Body: &nodepb.HostCommand_LendBandwidth{LendBandwidth: &nodepb.LendBandwidth{
				AttemptId: a.Id, BytesPerSecond: w.getAttemptBandwidth(w.loans.shareCount), DurationNs: int64(loanDuration),
			}}})
		}
	}
}
