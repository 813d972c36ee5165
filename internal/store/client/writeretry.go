package client

import (
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/store/wire"
)

// A refused write costs its link a payload, and holds its segment's watermark. So a member gets refused writes again
// oldest first, and only a few until it accepts them. See journal/decisions/write-retries.md.
const (
	// probeWriteCount is the number of a segment's refused writes that one retry sends to a member.
	probeWriteCount = wire.ExemptWriteCount
	// releasesPerAcceptedRetry is the number of deferred writes that follow an accepted one.
	releasesPerAcceptedRetry = 2
	// acceptancesPerGrowth accepted writes release one more withheld write than their own number.
	// That bounds the share of refused payloads on a node that stays at its backlog limit.
	acceptancesPerGrowth = 16
	// maxFullRetryDelay bounds the backoff of the writes that a full node has refused.
	maxFullRetryDelay = 500 * time.Millisecond
)

// writeRetry is the state of one member of a segment in one session.
type writeRetry struct {
	// mayWithhold is false only if the member has no withheld write.
	mayWithhold   bool
	acceptedCount uint8
	// retryTime is that of the latest probe writes.
	retryTime time.Duration
}

// iterate yields the operations from the front. yield must not unlink them.
func (l *operationList) iterate(yield func(*operation) bool) {
	for node := l.head.next; node != &l.head && yield(node.operation); {
		node = node.next
	}
}

// withholdNewWrite keeps op from the members that withhold an older write. It would take the space that the older one needs.
func (state *segmentSession) withholdNewWrite(op *operation) {
	for slot := range op.segment.dataSlots.iterate {
		if retry := &state.writeRetries[slot]; retry.mayWithhold {
			if retry.mayWithhold = state.hasWithheldWrite(slot); retry.mayWithhold {
				op.withheld.add(slot)
			}
		}
	}
}

func (state *segmentSession) hasWithheldWrite(slot int) bool {
	for op := range state.unfinishedWrites.iterate {
		if op.withheld.has(slot) {
			return true
		}
	}
	return false
}

// withholdRefusedWrite follows a refusal with wire.FlagBacklog.
func (s *session) withholdRefusedWrite(op *operation, slot int) {
	testhook.MarkBranch("client.write-withheld")
	if !op.answered.has(slot) {
		op.withheld.add(slot)
		op.refused.add(slot)
		op.deferred &^= 1 << slot
		s.segments[op.segment.index].writeRetries[slot].mayWithhold = true
	}
}

// releaseEarnedWrites follows a member's acceptance of a write. wasRefused is true if it has refused that write before.
func (s *session) releaseEarnedWrites(seg *segment, slot int, wasRefused bool) {
	state := &s.segments[seg.index]
	if retry := &state.writeRetries[slot]; retry.mayWithhold {
		retry.acceptedCount = (retry.acceptedCount + 1) % acceptancesPerGrowth
		releaseCount := 1
		if retry.acceptedCount == 0 {
			releaseCount++
		}
		retry.mayWithhold = state.releaseWrites(slot, releaseCount, getWithheldSlots) > 0
	}
	if wasRefused {
		state.releaseWrites(slot, releasesPerAcceptedRetry, getDeferredSlots)
	}
}

func getWithheldSlots(op *operation) *slotSet { return &op.withheld }
func getDeferredSlots(op *operation) *slotSet { return &op.deferred }

// releaseWrites sends a member up to maxCount of the oldest writes that have its slot in getSlots, and returns their number.
func (state *segmentSession) releaseWrites(slot, maxCount int, getSlots func(*operation) *slotSet) (count int) {
	for op := range state.unfinishedWrites.iterate {
		if count >= maxCount {
			break
		}
		if slots := getSlots(op); op.kind == wire.KindWrite && slots.has(slot) {
			*slots &^= 1 << slot
			op.segment.members[slot].lane.enqueue(&op.sends[slot])
			count++
		}
	}
	return count
}

// retryWrites sends a member its probe writes. A full node gets them less often, the longer the watermark has not risen.
func (s *session) retryWrites(seg *segment, slot int, now time.Duration) {
	state := &s.segments[seg.index]
	waitingCount, sentCount := 0, 0
	for op := range state.unfinishedWrites.iterate {
		switch {
		case op.kind != wire.KindWrite || op.answered.has(slot):
		case (op.withheld | op.deferred).has(slot):
			waitingCount++
		default:
			sentCount++
		}
	}
	if waitingCount == 0 {
		return
	}
	s.attachment.armDeadline(&s.attachment.retryDeadline, retryDelay)
	retry := &state.writeRetries[slot]
	progressTime := max(state.watermarkTime, state.unfinishedWrites.getFront().operation.startTime)
	if seg.members[slot].refusal.reason == StallNoSpace && now-retry.retryTime < min(retry.retryTime-progressTime, maxFullRetryDelay) {
		return
	}
	retry.retryTime = now
	state.releaseWrites(slot, probeWriteCount, getDeferredSlots)
	state.releaseWrites(slot, probeWriteCount-sentCount, getWithheldSlots)
}
