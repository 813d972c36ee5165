package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// ErrDataLoss reports a block whose current version is corrupt on every replica
// that has it.
var ErrDataLoss = errors.New("no intact copy of the block exists")

// payloadStripeBlocks is the run of blocks that prefers one replica's payload.
const payloadStripeBlocks = 64

var zeroBlock [vdisk.BlockBytes]byte

func isZeroBlock(data []byte) bool { return bytes.Equal(data, zeroBlock[:]) }

// startRead asks one replica for the payload and another for its versions. One
// replica would not do: it may have missed the fence. See journal/decisions/read-quorum.md.
// In a joint configuration it asks all for their versions, as it does while the latency is unknown.
func (s *session) startRead(op *operation) {
	op.kind = wire.KindRead
	slots, preferredCount := s.rankMembers(op)
	op.dataRequested.add(slots[0])
	farSlowerSlots := s.findFarSlowerSlots(op.segment)
	if farSlowerSlots.has(slots[0]) && !op.segment.isQuorum(op.segment.dataSlots&^farSlowerSlots) {
		// This payload shows whether the member has recovered. A single slow one is left to avoidMembers.
		op.segment.members[slots[0]].lane.avoidUntil = s.now + avoidDuration
	}
	switch {
	case farSlowerSlots == 0 && s.permitRedundantRead(op):
		op.isRedundant, op.dataRequested = true, op.segment.dataSlots
		s.redundantBlocks += op.blockCount
	case s.latency.readMean > 0:
		if preferredCount >= vdisk.Quorum && op.segment.sharedSlots == 0 {
			op.omitted.add(slots[vdisk.Quorum])
		}
		s.scheduleHedge(op)
	}
	sendOperation(op)
}

// rankMembers orders the voters for a read, and counts those that are
// connected and not avoided.
func (s *session) rankMembers(op *operation) (slots [vdisk.ReplicaCount]int, preferredCount int) {
	first := (uint64(s.attachment.grant.Disk) + op.firstBlock/payloadStripeBlocks) % vdisk.ReplicaCount
	var usableTimes [vdisk.ReplicaCount]time.Duration
	for rank := range slots {
		slot := (int(first) + rank) % vdisk.ReplicaCount
		slots[rank], usableTimes[slot] = slot, noDeadline
		switch l := op.segment.members[slot].lane; {
		case !op.segment.dataSlots.has(slot):
		case l.state == linkUp:
			usableTimes[slot] = max(l.avoidUntil, s.now)
		default:
			usableTimes[slot]--
		}
		if usableTimes[slot] == s.now {
			preferredCount++
		}
	}
	if preferredCount < vdisk.ReplicaCount {
		slices.SortStableFunc(slots[:], func(a, b int) int { return cmp.Compare(usableTimes[a], usableTimes[b]) })
	}
	return slots, preferredCount
}

// avoidMembers steers the next reads away from slots. A member that still answers is not avoided soon after another:
// it may be late only from that one's reads, and the overload would go round for good.
func (s *session) avoidMembers(seg *segment, slots slotSet, now time.Duration) {
	recentSlots := seg.selectSlots(func(m *member) bool { return m.lane.avoidUntil > max(0, now-avoidExclusionDuration) })
	if recentSlots&^slots != 0 {
		slots &= recentSlots | s.findSilentSlots(seg, now)
	}
	for slot := range slots.iterate {
		seg.members[slot].lane.avoidUntil = now + avoidDuration
	}
}

func (s *session) scheduleHedge(op *operation) {
	op.hedgeTime = s.now + s.latency.getHedgeDelay()
	s.hedges.pushBack(&op.order)
	s.attachment.client.scheduleTick(op.hedgeTime)
}

// restartRead discards the replies, and asks every replica for the payload.
func restartRead(op *operation) {
	op.order.unlink()
	op.answered, op.omitted, op.dataAnswered, op.repeated, op.dataRequested = 0, 0, 0, 0, op.segment.dataSlots
	for slot := range op.copies {
		op.copies[slot].release()
	}
}

func (s *session) handleReadReply(op *operation, slot int, reply *wire.Message) {
	if reply.Blocks.Len() != int(op.blockCount) {
		s.deferRequest(op.segment, slot, op)
		return
	}
	if !storeReadReply(op, slot, reply) {
		return
	}
	if reply.Flags&wire.FlagData != 0 {
		op.segment.members[slot].lane.recordPayloadLatency(s.now - op.sendTime)
	}
	if reply.Flags&wire.FlagData != 0 && reply.Body != nil && reply.Body.Reason != "" {
		s.handleInconclusiveRead(op, slot, reply)
		return
	}
	if !op.segment.isQuorum(op.answered) {
		return
	}

	data, missingIndex := assembleRead(op)
	isLost := data == nil && lacksOnlyLostRanges(op)
	awaitsThirdVoter := data == nil && !isLost && op.segment.sharedSlots == 0 && op.dataAnswered != op.segment.dataSlots && op.segment.isQuorum(op.dataAnswered)
	switch {
	case data != nil:
		s.finishOperation(op, data, nil)
	case op.dataAnswered == op.segment.dataSlots || isLost:
		s.reportDataLoss(op, missingIndex)
	case op.dataRequested&^op.dataAnswered == 0:
		testhook.MarkBranch("client.payload-stale")
		s.hedgeRead(op, s.now)
	case op.dataRequested != op.segment.dataSlots && !op.order.isLinked():
		if s.latency.readMean == 0 || s.now-op.sendTime < s.latency.getHedgeDelay() {
			s.scheduleHedge(op)
		} else {
			s.checkLateRead(op, s.now)
		}
	}
	if awaitsThirdVoter {
		s.awaitThirdVoter(op, reply, missingIndex)
	}
}

// awaitThirdVoter follows a reply after which two voters have sent their payloads, and neither
// is a source of the block at missingIndex. The block is lost if the third voter is unreachable or
// refuses requests, and is abandoned. Only a voter with a corrupt copy reports an abandonment, so the read keeps asking one.
func (s *session) awaitThirdVoter(op *operation, reply *wire.Message, missingIndex int) {
	third := &op.segment.members[(op.segment.dataSlots &^ op.dataAnswered).getFirst()]
	if (third.lane.state != linkUp || s.now < third.refusal.expiryTime) && reply.Body.HasAbandonedIncarnation(third.incarnation) {
		s.reportDataLoss(op, missingIndex)
		return
	}
	for other := range op.dataAnswered.iterate {
		if op.copies[other].blocks.Get(missingIndex).State == wire.BlockCorrupt {
			op.repeated.add(other)
			op.deferred.add(other)
			s.attachment.armDeadline(&s.attachment.retryDeadline, retryDelay)
			return
		}
	}
}

// storeReadReply takes over the blocks of a reply, unless it adds nothing to an earlier one.
func storeReadReply(op *operation, slot int, reply *wire.Message) (isStored bool) {
	if reply.Flags&wire.FlagData != 0 {
		op.dataAnswered.add(slot)
		op.repeated &^= 1 << slot
	} else if op.answered.has(slot) {
		return false
	}
	op.answered.add(slot)
	op.copies[slot].release()
	op.copies[slot] = blockCopy{blocks: reply.Blocks, data: reply.Data}
	reply.Blocks, reply.Data = wire.BlockTable{}, nil
	return true
}

// findSources returns the replies whose copy of a block the read may return.
// A copy qualifies if it is intact and at least as new as those of a quorum,
// because it is then the highest version of that quorum. A corrupt copy still
// counts with its version, so it never lets an older copy win against it.
func findSources(op *operation, index int) slotSet {
	var blocks [maxMemberCount]wire.Block
	for slot := range blocks {
		if op.answered.has(slot) {
			blocks[slot] = op.copies[slot].blocks.Get(index)
		}
	}
	var sources slotSet
	for slot, block := range blocks {
		isIntact := block.State == wire.BlockZero && block.Version != vdisk.LostVersion || block.State == wire.BlockData && op.copies[slot].data != nil
		if !op.answered.has(slot) || !isIntact {
			continue
		}
		var notNewer slotSet
		for other := range blocks {
			if op.answered.has(other) && !block.Version.Less(blocks[other].Version) {
				notNewer.add(other)
			}
		}
		if op.segment.isQuorum(notNewer) {
			sources.add(slot)
		}
	}
	return sources
}

// assembleRead returns a reference to the result, or nil and the index of the
// first block that has no source yet.
func assembleRead(op *operation) (data *buffer.Buffer, missingIndex int) {
	common := op.answered
	for index := range int(op.blockCount) {
		sources := findSources(op, index)
		if sources == 0 {
			return nil, index
		}
		common &= sources
	}
	for slot := range op.copies {
		if common.has(slot) && op.copies[slot].data != nil {
			return op.copies[slot].data.Retain(), 0
		}
	}
	data = buffer.Get(int(op.blockCount) * vdisk.BlockBytes)
	for index := range int(op.blockCount) {
		block := wire.GetBlockBytes(data.Bytes, index)
		if source := op.copies[findSources(op, index).getFirst()].data; source != nil {
			copy(block, wire.GetBlockBytes(source.Bytes, index))
		} else {
			clear(block)
		}
	}
	return data, 0
}

// handleInconclusiveRead follows a stored reply with a corrupt block that may still be found intact.
// Its versions and its other blocks count, but unless the read is complete, the member is asked again.
func (s *session) handleInconclusiveRead(op *operation, slot int, reply *wire.Message) {
	if data, _ := assembleRead(op); data != nil {
		s.finishOperation(op, data, nil)
		return
	}
	testhook.MarkBranch("client.inconclusive-read")
	op.dataAnswered &^= 1 << slot
	s.attachment.recordRefusal(&op.segment.members[slot], reply)
	s.deferRequest(op.segment, slot, op)
}

func (s *session) reportDataLoss(op *operation, index int) {
	testhook.MarkBranch("client.data-loss")
	a := s.attachment
	if op.request == nil {
		s.rewriteLostBlocks(op)
		return
	}
	block := a.layout.GetDiskBlock(op.segment.index, op.firstBlock+uint64(index))
	s.finishOperation(op, nil, fmt.Errorf("read block %d of disk %s: %w", block, a.grant.Disk, classifyDataLoss(op)))
}

// hedgeRead asks the remaining replicas for the payload, and steers later reads
// away from one that owes it.
func (s *session) hedgeRead(op *operation, now time.Duration) {
	op.order.unlink()
	if op.dataRequested == op.segment.dataSlots {
		return
	}
	for slot := range op.segment.dataSlots.iterate {
		l := op.segment.members[slot].lane
		switch {
		case op.dataAnswered.has(slot):
		case op.dataRequested.has(slot):
			l.avoidUntil = now + avoidDuration
		default:
			l.enqueue(&op.sends[slot])
		}
	}
	op.dataRequested, op.omitted, op.sendTime = op.segment.dataSlots, 0, now
}

// askOmittedMember adds the third replica to a read, and steers later reads away
// from a replica that is later than the other.
func (s *session) askOmittedMember(op *operation, now time.Duration) {
	testhook.MarkBranch("client.third-replica-asked")
	op.order.unlink()
	if op.answered != 0 {
		s.avoidMembers(op.segment, op.segment.dataSlots&^(op.omitted|op.answered), now)
		if op.dataAnswered == 0 && s.permitHedge(op, op.omitted.getFirst(), now) {
			op.dataRequested |= op.omitted
		}
	}
	slot := op.omitted.getFirst()
	op.omitted, op.sendTime = 0, now
	op.segment.members[slot].lane.enqueue(&op.sends[slot])
}

func (s *session) sendHedges(now time.Duration) {
	for _, queue := range [...]*operationList{&s.hedges, &s.lateReads} {
		for node := queue.getFront(); node != nil; node = queue.getFront() {
			checkTime := node.operation.hedgeTime
			if queue == &s.lateReads {
				checkTime = min(checkTime, s.getOverdueTime(node.operation))
			}
			if now < checkTime {
				s.attachment.client.scheduleTick(checkTime)
				break
			}
			s.now = now
			s.checkLateRead(node.operation, now)
		}
	}
}

// checkLateRead asks another replica if op is overdue or waits for a silent one. Otherwise it schedules the next check.
func (s *session) checkLateRead(op *operation, now time.Duration) {
	lateSlots, needsQuorum := op.dataRequested&^op.dataAnswered, !op.segment.isQuorum(op.answered)
	if needsQuorum {
		lateSlots = op.getAwaitedSlots()
	}
	switch overdueTime := s.getOverdueTime(op); {
	case now < overdueTime && s.findSilentSlots(op.segment, now)&lateSlots == 0:
		op.order.unlink()
		op.hedgeTime = now + maxHedgeCheckInterval
		s.lateReads.pushBack(&op.order)
		s.attachment.client.scheduleTick(min(overdueTime, op.hedgeTime))
	case !needsQuorum:
		s.requestAnotherPayload(op, now)
	case op.omitted != 0:
		s.askOmittedMember(op, now)
	default:
		op.order.unlink() // The reply that completes the quorum repeats the check.
	}
}

// requestAnotherPayload asks one more member if the budget permits it, preferably one that has answered.
// In any case it steers later reads away from the members that owe the payload.
func (s *session) requestAnotherPayload(op *operation, now time.Duration) {
	op.order.unlink()
	s.avoidMembers(op.segment, op.dataRequested&^op.dataAnswered, now)
	unasked := op.segment.dataSlots &^ op.dataRequested
	if slot := cmp.Or(unasked&op.answered, unasked).getFirst(); unasked != 0 && s.permitHedge(op, slot, now) {
		testhook.MarkBranch("client.hedged-read")
		op.dataRequested.add(slot)
		op.omitted &^= 1 << slot
		op.sendTime = now
		op.segment.members[slot].lane.enqueue(&op.sends[slot])
	}
	if op.dataRequested != op.segment.dataSlots {
		s.scheduleHedge(op)
	}
}
