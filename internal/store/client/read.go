package client

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"drainless/internal/buffer"
	"drainless/internal/store/wire"
	"drainless/internal/testhook"
	"drainless/internal/vdisk"
)

// ErrDataLoss reports a block whose current version is corrupt on every replica
// that has it.
var ErrDataLoss = errors.New("no intact copy of the block exists")

// payloadStripeBlocks is the run of blocks that prefers one replica's payload.
const payloadStripeBlocks = 64

var zeroBlock [vdisk.BlockBytes]byte

func isZeroBlock(data []byte) bool { return bytes.Equal(data, zeroBlock[:]) }

// startRead asks all three replicas for their versions, and one of them for the
// payload as well.
func (s *session) startRead(op *operation) {
	op.kind = wire.KindRead
	now := s.now
	preferred := (uint64(s.attachment.grant.Disk) + op.firstBlock/payloadStripeBlocks) % vdisk.ReplicaCount
	bestSlot, bestTime := int(preferred), noDeadline
	for offset := range vdisk.ReplicaCount {
		slot := (int(preferred) + offset) % vdisk.ReplicaCount
		if l := op.segment.members[slot].lane; l.state == linkUp && max(l.avoidUntil, now) < bestTime {
			bestSlot, bestTime = slot, max(l.avoidUntil, now)
		}
	}
	op.dataRequested.add(bestSlot)
	sendToAll(op)
}

// restartRead discards the replies, and asks every replica for the payload.
func restartRead(op *operation) {
	op.order.unlink()
	op.answered, op.dataAnswered, op.dataRequested = 0, 0, allSlots
	for slot := range op.copies {
		op.copies[slot].release()
	}
}

func (s *session) handleReadReply(op *operation, slot int, reply *wire.Message) {
	if reply.Blocks.Len() != int(op.blockCount) {
		s.deferRequest(op.segment, slot, op)
		return
	}
	if reply.Flags&wire.FlagData != 0 {
		op.dataAnswered.add(slot)
	} else if op.answered.has(slot) {
		return
	}
	op.answered.add(slot)
	op.copies[slot].release()
	op.copies[slot] = blockCopy{blocks: reply.Blocks, data: reply.Data}
	reply.Blocks, reply.Data = wire.BlockTable{}, nil
	if !op.answered.isQuorum() {
		return
	}

	data, missingIndex := assembleRead(op)
	switch {
	case data != nil:
		s.finishOperation(op, data, nil)
	case op.dataAnswered == allSlots:
		s.reportDataLoss(op, missingIndex)
	case op.dataRequested&^op.dataAnswered == 0:
		testhook.MarkBranch("client.payload-stale")
		s.hedgeRead(op, s.now)
	case op.dataRequested != allSlots && !op.order.isLinked():
		op.hedgeTime = s.now + hedgeDelay
		s.hedges.pushBack(&op.order)
		s.attachment.client.scheduleTick(op.hedgeTime)
	}
}

// findSources returns the replies whose copy of a block the read may return.
// A copy qualifies if it is intact and at least as new as another replica's,
// because it is then the highest version of that pair. A corrupt copy still
// counts with its version, so it never lets an older copy win against it.
func findSources(op *operation, index int) slotSet {
	var blocks [vdisk.ReplicaCount]wire.Block
	for slot := range blocks {
		if op.answered.has(slot) {
			blocks[slot] = op.copies[slot].blocks.Get(index)
		}
	}
	var sources slotSet
	for slot, block := range blocks {
		isIntact := block.State == wire.BlockZero || block.State == wire.BlockData && op.copies[slot].data != nil
		if !op.answered.has(slot) || !isIntact {
			continue
		}
		for other := range blocks {
			if other != slot && op.answered.has(other) && !block.Version.Less(blocks[other].Version) {
				sources.add(slot)
			}
		}
	}
	return sources
}

// assembleRead returns a reference to the result, or nil and the index of the
// first block that has no source yet.
func assembleRead(op *operation) (data *buffer.Buffer, missingIndex int) {
	common := allSlots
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

func (s *session) reportDataLoss(op *operation, index int) {
	testhook.MarkBranch("client.data-loss")
	a := s.attachment
	if op.request == nil {
		// A seal without this rewrite would silently expose older data, so the
		// recovery waits for a repair instead.
		restartRead(op)
		op.deferred = allSlots
		a.armDeadline(&a.retryDeadline, retryDelay)
		return
	}
	block := uint64(op.segment.index)*a.strideBlocks + op.firstBlock + uint64(index)
	s.finishOperation(op, nil, fmt.Errorf("read block %d of disk %s: %w", block, a.grant.Disk, ErrDataLoss))
}

// hedgeRead asks the remaining replicas for the payload, and steers later reads
// away from one that owes it.
func (s *session) hedgeRead(op *operation, now time.Duration) {
	op.order.unlink()
	if op.dataRequested == allSlots {
		return
	}
	for slot := range op.sends {
		l := op.segment.members[slot].lane
		switch {
		case op.dataAnswered.has(slot):
		case op.dataRequested.has(slot):
			l.avoidUntil = now + avoidDuration
		default:
			l.enqueue(&op.sends[slot])
		}
	}
	op.dataRequested = allSlots
}

func (s *session) sendHedges(now time.Duration) {
	for node := s.hedges.getFront(); node != nil; node = s.hedges.getFront() {
		if now < node.operation.hedgeTime {
			s.attachment.client.scheduleTick(node.operation.hedgeTime)
			return
		}
		testhook.MarkBranch("client.hedged-read")
		s.hedgeRead(node.operation, now)
	}
}
