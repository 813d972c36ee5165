package client

import (
	"math/bits"

	"drainless/internal/rpc/vdisk"
)

// The voters have the slots below learnerSlot.
const (
	learnerSlot    = vdisk.LearnerIndex
	maxMemberCount = learnerSlot + 1
)

// slotSet is a set of indexes into the members of a segment.
type slotSet uint8

func (s slotSet) has(slot int) bool { return s&(1<<slot) != 0 }
func (s *slotSet) add(slot int)     { *s |= 1 << slot }
func (s slotSet) getFirst() int     { return bits.TrailingZeros8(uint8(s)) }

// iterate yields the slots in ascending order.
func (s slotSet) iterate(yield func(slot int) bool) {
	for s != 0 && yield(s.getFirst()) {
		s &= s - 1
	}
}

// isQuorum reports whether slots has two of the voters, and also two of those
// that vote once the learner is promoted.
func (seg *segment) isQuorum(slots slotSet) bool {
	return vdisk.IsQuorum(uint8(slots), uint8(seg.sharedSlots))
}

func (seg *segment) selectSlots(isSelected func(*member) bool) (slots slotSet) {
	for slot := range seg.members {
		if isSelected(&seg.members[slot]) {
			slots.add(slot)
		}
	}
	return slots
}

// findSlots returns the members that a lane leads to. A node that rebuilds its own
// replica is both a voter and the learner.
func (seg *segment) findSlots(l *lane) slotSet {
	return seg.selectSlots(func(m *member) bool { return m.lane == l })
}

func (seg *segment) findIncarnation(incarnation uint64) slotSet {
	return seg.selectSlots(func(m *member) bool { return m.incarnation == incarnation })
}

func (seg *segment) getSlotsInState(state linkState) slotSet {
	return seg.selectSlots(func(m *member) bool { return m.lane.state == state })
}
