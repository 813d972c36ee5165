package client

import (
	"sync/atomic"
	"time"
)

// An extra payload is one that a read requests from a second replica only because the first is late.
// Lateness may come from a full link, which extra payloads would keep full. So completions earn them,
// and latency never does. See journal/decisions/read-budget.md.
const (
	// creditPerExtraBlock completed blocks earn one extra block.
	creditPerExtraBlock = 10
	maxExtraBlocks      = 2048
	// extraBlockInterval earns one block without a completion. It is long, because it adds up over a store node's hosts.
	extraBlockInterval = 16 * time.Millisecond
	// hedgeReserveBlocks is the part of the budget that only overdue reads may spend.
	hedgeReserveBlocks = maxExtraBlocks / 2
)

// readBudget is a token bucket for the extra payloads of one Client. The zero value is full. It is safe for
// concurrent use, and concurrent calls may each overdraw it by one read.
type readBudget struct {
	spentCredit atomic.Int64
	// intervalCount is the number of extraBlockInterval that have earned their block.
	intervalCount atomic.Int64
}

func (b *readBudget) addCredit(credit int64) {
	for spent := b.spentCredit.Load(); spent > 0 && !b.spentCredit.CompareAndSwap(spent, max(0, spent-credit)); {
		spent = b.spentCredit.Load()
	}
}

func (b *readBudget) recordCompletion(blockCount uint32) { b.addCredit(int64(blockCount)) }

// spendBlocks succeeds while more than reserveBlocks are left, so that a read of any size can pass.
func (b *readBudget) spendBlocks(blockCount, reserveBlocks int64, now time.Duration) bool {
	current := int64(now / extraBlockInterval)
	if previous := b.intervalCount.Load(); previous < current && b.intervalCount.CompareAndSwap(previous, current) {
		b.addCredit((current - previous) * creditPerExtraBlock)
	}
	if b.spentCredit.Load() >= (maxExtraBlocks-reserveBlocks)*creditPerExtraBlock {
		return false
	}
	b.spentCredit.Add(blockCount * creditPerExtraBlock)
	return true
}

// permitHedge reports whether op, which is overdue, may request payloadCount more payloads. That is free
// if every member that owes the payload is disconnected or silent, since such a member fills no link.
func (s *session) permitHedge(op *operation, payloadCount int, now time.Duration) bool {
	silence := max(s.latency.getHedgeDelay(), s.latency.readMean)
	for slot := range (op.dataRequested &^ op.dataAnswered).iterate {
		if l := op.segment.members[slot].lane; l.state == linkUp && now-time.Duration(l.peer.replyTime.Load()) < silence {
			return s.attachment.client.readBudget.spendBlocks(int64(payloadCount)*int64(op.blockCount), 0, now)
		}
	}
	return true
}
