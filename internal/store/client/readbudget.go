package client

import (
	"sync/atomic"
	"time"

	"drainless/internal/rpc/vdisk"
)

// An extra payload is one that a read requests from a second replica only because the first is late.
// Lateness may come from a full link, which extra payloads would keep full. So completions earn them,
// and latency never does. See journal/decisions/read-budget.md.
const (
	// creditPerExtraBlock completed blocks earn one extra block.
	creditPerExtraBlock = 10
	maxExtraBlocks      = 2048
	// A hedge that the first payload overtakes costs uselessHedgeFactor times as much again: both may share one full link.
	uselessHedgeFactor = 9
	// extraBlockInterval earns one block without a completion. It is long, because it adds up over a store node's hosts.
	extraBlockInterval = 16 * time.Millisecond
	// hedgeReserveBlocks is the part of the budget that only overdue reads may spend.
	hedgeReserveBlocks = maxExtraBlocks / 2
)

// payloadBudget is a token bucket for extra payloads. The zero value is full. It is safe for
// concurrent use, and concurrent calls may each overdraw it by one read.
type payloadBudget struct {
	spentCredit atomic.Int64
	// intervalCount is the number of extraBlockInterval that have earned their block.
	intervalCount atomic.Int64
}

func (b *payloadBudget) addCredit(credit int64) {
	for spent := b.spentCredit.Load(); spent > 0 && !b.spentCredit.CompareAndSwap(spent, max(0, spent-credit)); {
		spent = b.spentCredit.Load()
	}
}

func (b *payloadBudget) recordCompletion(blockCount uint32) { b.addCredit(int64(blockCount)) }

func (b *payloadBudget) recordUselessHedge(blockCount uint32) {
	b.spentCredit.Add(min(uselessHedgeFactor*int64(blockCount), maxExtraBlocks) * creditPerExtraBlock)
}

// spendBlocks succeeds while more than reserveBlocks are left, so that a read of any size can pass.
func (b *payloadBudget) spendBlocks(blockCount, reserveBlocks int64, now time.Duration) bool {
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

// permitRedundantRead reports whether op may start by asking every member for the payload, so that the fastest quorum decides.
// That is for storage that is slow, or whose latency is unknown. Slow storage may be a backlog, so its completions earn nothing here.
func (s *session) permitRedundantRead(op *operation) bool {
	budget := &s.attachment.client.slowReadBudget
	if s.latency.readMean == 0 {
		budget = &s.attachment.client.readBudget
	} else if s.latency.readMean < slowReadLatency {
		return false
	}
	return op.blockCount <= maxRedundantReadBlocks && s.redundantBlocks+op.blockCount <= s.latency.getRedundancyLimit() &&
		budget.spendBlocks((vdisk.ReplicaCount-1)*int64(op.blockCount), hedgeReserveBlocks, s.now)
}

// permitHedge reports whether op, which is overdue, may request the payload of the member in slot too. That is free
// if every member that owes the payload is disconnected or silent, since such a member fills no link.
func (s *session) permitHedge(op *operation, slot int, now time.Duration) bool {
	if op.dataRequested&^op.dataAnswered&^s.findSilentSlots(op.segment, now) == 0 {
		return true
	}
	isPermitted := s.attachment.client.readBudget.spendBlocks(int64(op.blockCount), 0, now)
	if isPermitted {
		op.hedged.add(slot)
	}
	return isPermitted
}

// findSilentSlots returns the members that are disconnected, or have answered no session of the host for longer than a read takes.
func (s *session) findSilentSlots(seg *segment, now time.Duration) slotSet {
	silence := min(max(s.latency.getHedgeDelay(), s.latency.readMean), maxHedgeCheckInterval)
	return seg.selectSlots(func(m *member) bool {
		return m.lane.state != linkUp || now-time.Duration(m.lane.peer.replyTime.Load()) >= silence
	})
}
