package client

import (
	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const (
	// rewriteBlocks is the size of one rewrite, and rewriteWindowBlocks the total
	// that a session has in flight, divided among its segments.
	rewriteBlocks       = 256
	rewriteWindowBlocks = 16384
)

// recovery brings one segment to a state in which every pair of replicas reads
// the same, without knowing which writes are in flight:
//
//  1. Collect: fence two replicas, and get their watermarks, their seals and the
//     blocks that have unsettled writes.
//  2. Rewrite: read those blocks under the highest seal, which makes the replicas
//     discard what it voids, and write them again at the new epoch.
//  3. Seal: void every older write above the highest collected watermark.
type recovery struct {
	collected slotSet
	// inherited is the chain that ends in the highest collected seal.
	inherited wire.SegmentState
	watermark vdisk.Version
	// ranges has the blocks that have not been read yet.
	ranges         []wire.Range
	inFlightBlocks int
}

func (s *session) handleCollectReply(seg *segment, slot int, body *wire.Body) {
	state := &s.segments[seg.index]
	r := state.recovery
	if r == nil || r.collected.isQuorum() || r.collected.has(slot) {
		return
	}
	for _, blocks := range body.Ranges {
		if !blocks.IsWithin(seg.blockCount) {
			s.deferRequest(seg, slot, nil)
			return
		}
	}
	r.ranges = append(r.ranges, body.Ranges...)
	if r.watermark.Less(body.State.Watermark) {
		r.watermark = body.State.Watermark
	}
	if body.State.GetSeal().Epoch > r.inherited.GetSeal().Epoch && !testhook.IsMutated(testhook.DropSealInheritance) {
		r.inherited.Seals = body.State.Seals
	}
	if r.collected.add(slot); !r.collected.isQuorum() {
		return
	}
	state.seal, state.inherited = r.inherited.GetSeal(), &wire.Body{State: r.inherited}
	r.ranges = wire.MergeRanges(r.ranges)
	if testhook.IsMutated(testhook.DropRecoveryRewrite) {
		r.ranges = nil
	}
	s.advanceRecovery(seg)
}

// continueRecovery follows a finished read, which passes a reference to its
// data, or a finished rewrite.
func (s *session) continueRecovery(seg *segment, firstBlock uint64, blockCount uint32, data *buffer.Buffer) {
	if data == nil {
		s.segments[seg.index].recovery.inFlightBlocks -= int(blockCount)
		s.advanceRecovery(seg)
		return
	}
	testhook.MarkBranch("client.recovery-rewrite")
	isZeroAt := func(offset uint32) bool { return isZeroBlock(wire.GetBlockBytes(data.Bytes, int(offset))) }
	for start := uint32(0); start < blockCount; {
		isZero, end := isZeroAt(start), start+1
		for end < blockCount && isZeroAt(end) == isZero {
			end++
		}
		var payload *buffer.Buffer
		if !isZero {
			payload = sliceBlocks(data, start, end-start)
		}
		s.startWrite(s.newOperation(seg, firstBlock+uint64(start), end-start), payload)
		start = end
	}
	data.Release()
}

// advanceRecovery fills the window of rewrites, and seals after the last one.
func (s *session) advanceRecovery(seg *segment) {
	r := s.segments[seg.index].recovery
	for len(r.ranges) > 0 && r.inFlightBlocks < rewriteWindowBlocks/len(s.segments) {
		next := &r.ranges[0]
		blockCount := min(next.BlockCount, rewriteBlocks)
		s.startRead(s.newOperation(seg, next.FirstBlock, uint32(blockCount)))
		r.inFlightBlocks += int(blockCount)
		next.FirstBlock += blockCount
		if next.BlockCount -= blockCount; next.BlockCount == 0 {
			r.ranges = r.ranges[1:]
		}
	}
	if r.inFlightBlocks > 0 {
		return
	}

	// Requests need not wait for the seal's acknowledgements: each names the seal,
	// so its own quorum makes the seal durable.
	state := &s.segments[seg.index]
	state.seal = wire.Seal{Epoch: s.epoch, Watermark: r.watermark, Previous: state.seal.Epoch}
	state.recovery = nil
	s.attachment.state.setSeal(seg.index, state.seal)
	s.advanceWatermark(state)
	s.attachment.queueControlToAll(seg, wire.KindFence)
	if s.unsealedCount--; s.unsealedCount == 0 {
		for _, request := range s.waiting {
			s.dispatchRequest(request)
		}
		s.waiting = nil
	}
}
