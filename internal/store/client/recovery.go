package client

import (
	"slices"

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
//     discard what it voids, and write them again at the new epoch. A block whose
//     unsettled writes are all zero ranges needs no read, so those stay ranges.
//  3. Seal: void every older write above the highest collected watermark.
type recovery struct {
	// fullSlots has the collected members that lack the space for the rewrites.
	collected, fullSlots slotSet
	replies              [maxMemberCount]collectReply
	isCollected          bool
	// partialReplies has each member's pages so far. Limit is the cursor of its next one.
	partialReplies [maxMemberCount]wire.Body
	// inherited is the chain that ends in the highest collected seal.
	inherited wire.SegmentState
	watermark vdisk.Version
	// zeroWrites has the collected zero ranges.
	zeroWrites []wire.Extent
	// ranges has the blocks that have not been read yet, and zeroRanges those that have not been zeroed.
	ranges, zeroRanges []wire.Range
	// inFlightBlocks counts at most rewriteBlocks per operation.
	inFlightBlocks int
}

func (s *session) handleCollectReply(seg *segment, slot int, reply *wire.Message) {
	state, body := &s.segments[seg.index], reply.Body
	r := state.recovery
	if r == nil || r.isCollected {
		return
	}
	isInvalid := func(blocks wire.Range) bool { return !blocks.IsWithin(seg.blockCount) }
	if slices.ContainsFunc(body.Ranges, isInvalid) || slices.ContainsFunc(body.Extents, func(zero wire.Extent) bool { return isInvalid(getExtentRange(zero)) }) {
		s.deferRequest(seg, slot, nil)
		return
	}
	if body.Cursor != r.partialReplies[slot].Limit {
		return // It answers a repetition of an earlier request.
	}
	if body = r.addPage(slot, body); body == nil {
		s.attachment.queueControl(seg, slot, wire.KindCollect)
		return
	}
	r.replies[slot] = collectReply{body, reply.BlockCount}
	if r.collected.add(slot); !seg.isQuorum(r.collected) {
		return
	}
	quorum := r.selectQuorum(seg)
	if quorum == 0 {
		s.waitForSpace(seg, r)
		return
	}
	for slot := range quorum.iterate {
		r.addReply(r.replies[slot].body)
	}
	r.ranges = r.mergeRanges(quorum)
	r.isCollected, r.replies, r.partialReplies = true, [maxMemberCount]collectReply{}, [maxMemberCount]wire.Body{}
	state.seal, state.inherited = r.inherited.GetSeal(), &wire.Body{State: r.inherited}
	r.zeroRanges, r.zeroWrites = subtractRanges(r.listValidZeroRanges(), r.ranges), nil
	if testhook.IsMutated(testhook.DropRecoveryRewrite) {
		r.ranges, r.zeroRanges = nil, nil
	}
	s.advanceRecovery(seg)
}

// addPage returns a member's whole reply after its last page, and otherwise nil. The pages need not be of one instant:
// each follows the fence, so it has every acknowledged write of its versions that is above its watermark.
func (r *recovery) addPage(slot int, page *wire.Body) *wire.Body {
	partial := &r.partialReplies[slot]
	if page.Cursor != (vdisk.Version{}) && page.State.GetSeal() != partial.State.GetSeal() {
		// The earlier pages may have writes that a seal has voided, and the member may have pruned that seal.
		*partial = wire.Body{}
		return nil
	}
	if !page.State.Watermark.Less(partial.State.Watermark) {
		partial.State = page.State
	}
	partial.Ranges, partial.Extents = append(partial.Ranges, page.Ranges...), append(partial.Extents, page.Extents...)
	if partial.Limit = page.Limit; page.Limit != (vdisk.Version{}) {
		return nil
	}
	whole := *partial
	*partial = wire.Body{}
	return &whole
}

// addReply takes everything but the ranges from the reply of a member of the chosen quorum.
func (r *recovery) addReply(body *wire.Body) {
	r.zeroWrites = append(r.zeroWrites, body.Extents...)
	if r.watermark.Less(body.State.Watermark) {
		r.watermark = body.State.Watermark
	}
	if body.State.GetSeal().Epoch > r.inherited.GetSeal().Epoch && !testhook.IsMutated(testhook.DropSealInheritance) {
		r.inherited.Seals = body.State.Seals
	}
}

func getExtentRange(extent wire.Extent) wire.Range {
	return wire.Range{FirstBlock: extent.FirstBlock, BlockCount: uint64(extent.BlockCount)}
}

// listValidZeroRanges returns the blocks of the zero ranges that the new seal voids
// and no earlier one does. No collected member has a higher settled version of
// those blocks, and a higher unsettled one with data is in r.ranges.
func (r *recovery) listValidZeroRanges() []wire.Range {
	var ranges []wire.Range
	for _, zero := range r.zeroWrites {
		isVoidedBy := func(seal wire.Seal) bool { return seal.Watermark.Less(zero.Version) && zero.Version.Epoch < seal.Epoch }
		if r.watermark.Less(zero.Version) && !slices.ContainsFunc(r.inherited.Seals, isVoidedBy) {
			ranges = append(ranges, getExtentRange(zero))
		}
	}
	return wire.UniteRanges(ranges)
}

// subtractRanges returns the blocks of ranges that are not in removed. Both are sorted and disjoint.
func subtractRanges(ranges, removed []wire.Range) []wire.Range {
	var remaining []wire.Range
	for _, blocks := range ranges {
		for start := blocks.FirstBlock; start < blocks.GetEnd(); {
			if len(removed) > 0 && removed[0].GetEnd() <= start {
				removed = removed[1:]
				continue
			}
			end, next := blocks.GetEnd(), blocks.GetEnd()
			if len(removed) > 0 && removed[0].FirstBlock < end {
				end, next = removed[0].FirstBlock, removed[0].GetEnd()
			}
			if start < end {
				remaining = append(remaining, wire.Range{FirstBlock: start, BlockCount: end - start})
			}
			start = next
		}
	}
	return remaining
}

// takeBlocks removes up to maxBlocks from the first of ranges.
func takeBlocks(ranges *[]wire.Range, maxBlocks uint64) (firstBlock uint64, blockCount uint32) {
	first := &(*ranges)[0]
	firstBlock, count := first.FirstBlock, min(first.BlockCount, maxBlocks)
	first.FirstBlock += count
	if first.BlockCount -= count; first.BlockCount == 0 {
		*ranges = (*ranges)[1:]
	}
	return firstBlock, uint32(count)
}

// continueRecovery follows a finished read, which passes a reference to its
// data, or a finished rewrite.
func (s *session) continueRecovery(seg *segment, firstBlock uint64, blockCount uint32, data *buffer.Buffer) {
	if data == nil {
		s.segments[seg.index].recovery.inFlightBlocks -= min(int(blockCount), rewriteBlocks)
		s.advanceRecovery(seg)
		return
	}
	testhook.MarkBranch("client.recovery-rewrite")
	isZeroAt := func(offset uint32) bool { return isZeroBlock(wire.GetBlockBytes(data.Bytes, int(offset))) }
	visitRuns(blockCount, isZeroAt, func(offset, runBlocks uint32, isZero bool) {
		var payload *buffer.Buffer
		if !isZero {
			payload = sliceBlocks(data, offset, runBlocks)
		}
		s.startWrite(s.newOperation(seg, firstBlock+uint64(offset), runBlocks), payload)
	})
	data.Release()
}

// rewriteLostBlocks replaces a read of the recovery that has found blocks without an
// intact copy. It rewrites those as lost, because the seal would otherwise expose
// their older data, and reads the others again.
func (s *session) rewriteLostBlocks(read *operation) {
	isLostAt := func(offset uint32) bool { return findSources(read, int(offset)) == 0 }
	visitRuns(read.blockCount, isLostAt, func(offset, blockCount uint32, isLost bool) {
		op := s.newOperation(read.segment, read.firstBlock+uint64(offset), blockCount)
		if op.isLost = isLost; isLost {
			s.startWrite(op, nil)
		} else {
			s.startRead(op)
		}
	})
	s.retireOperation(read)
}

// visitRuns visits the maximal runs of offsets below blockCount for which classify has one result.
func visitRuns(blockCount uint32, classify func(offset uint32) bool, visit func(offset, blockCount uint32, class bool)) {
	for start := uint32(0); start < blockCount; {
		class, end := classify(start), start+1
		for end < blockCount && classify(end) == class {
			end++
		}
		visit(start, end-start, class)
		start = end
	}
}

// advanceRecovery fills the window of rewrites, and seals after the last one.
func (s *session) advanceRecovery(seg *segment) {
	r := s.segments[seg.index].recovery
	for len(r.ranges)+len(r.zeroRanges) > 0 && r.inFlightBlocks < rewriteWindowBlocks/len(s.segments) {
		if len(r.ranges) > 0 {
			firstBlock, blockCount := takeBlocks(&r.ranges, rewriteBlocks)
			s.startRead(s.newOperation(seg, firstBlock, blockCount))
			r.inFlightBlocks += int(blockCount)
			continue
		}
		testhook.MarkBranch("client.recovery-zero-range")
		firstBlock, blockCount := takeBlocks(&r.zeroRanges, vdisk.MaxZeroBlocks)
		s.startWrite(s.newOperation(seg, firstBlock, blockCount), nil)
		r.inFlightBlocks += min(int(blockCount), rewriteBlocks)
	}
	if r.inFlightBlocks > 0 {
		return
	}

	// Requests need not wait for the seal's acknowledgements: each names the seal,
	// so its own quorum makes the seal durable.
	state := &s.segments[seg.index]
	state.seal = wire.Seal{Epoch: s.epoch, Watermark: r.watermark, Previous: state.seal.Epoch}
	state.recovery, state.fenceTime = nil, s.now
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
