package client

import (
	"drainless/internal/store/wire"
)

// collectReply is the latest answer of one member to a collect.
type collectReply struct {
	body *wire.Body
	// spaceBlockCount is the reply's BlockCount: see wire.KindCollect.
	spaceBlockCount uint32
}

// selectQuorum returns collected members whose unsettled writes a quorum has the space to rewrite,
// or zero. Leaving a member out is safe, since its reply might as well have been late. It voids
// the writes that only that member has, which were never acknowledged.
func (r *recovery) selectQuorum(seg *segment) slotSet {
	for slots := r.collected; slots != 0; slots = (slots - 1) & r.collected {
		if seg.isQuorum(slots) && seg.isQuorum(r.findSlotsWithSpace(slots)) {
			return slots
		}
	}
	return 0
}

// findSlotsWithSpace returns the collected members that can store the rewrites of the unsettled writes of sources.
func (r *recovery) findSlotsWithSpace(sources slotSet) (slots slotSet) {
	ranges := r.mergeRanges(sources)
	for slot := range r.collected.iterate {
		// A rewrite of data that the member has takes no space.
		addedBlockCount := countBlocks(subtractRanges(ranges, r.mergeRanges(1<<slot)))
		if addedBlockCount < uint64(r.replies[slot].spaceBlockCount) || addedBlockCount <= wire.RecoveryAllowanceBlockCount {
			slots.add(slot)
		}
	}
	return slots
}

func (r *recovery) mergeRanges(slots slotSet) (ranges []wire.Range) {
	for slot := range slots.iterate {
		ranges = append(ranges, r.replies[slot].body.Ranges...)
	}
	return wire.UniteRanges(ranges)
}

func countBlocks(ranges []wire.Range) (blockCount uint64) {
	for _, blocks := range ranges {
		blockCount += blocks.BlockCount
	}
	return blockCount
}

// waitForSpace repeats the collect, until another member answers or a full one has space.
// Rewrites that fill a node halfway through would stay unsettled, so nothing could free them.
func (s *session) waitForSpace(seg *segment, r *recovery) {
	r.fullSlots = r.collected &^ r.findSlotsWithSpace(r.collected)
	for slot := range r.collected.iterate {
		if r.fullSlots.has(slot) {
			s.attachment.recordRefusal(&seg.members[slot], &wire.Message{Status: wire.StatusNoSpace, Body: &emptyBody})
		}
		s.attachment.deferControl(seg, slot, wire.KindCollect)
	}
}
