package client

import (
	"os"

	"drainless/internal/store/wire"
)

// isOneReplicaReadEnabled selects an experiment that is NOT safe: a deposed owner
// can read stale data from a replica that missed the fence. It exists to be
// measured; see journal/read-quorum.md.
var isOneReplicaReadEnabled = os.Getenv("DRAINLESS_UNSAFE_ONE_REPLICA_READS") != ""

// getCurrentMembers returns, for each block of op, the members that are known to
// have its latest completed version. A quorum read or a write teaches that.
func (s *session) getCurrentMembers(op *operation) []slotSet {
	state := &s.segments[op.segment.index]
	if state.currentMembers == nil {
		state.currentMembers = make([]slotSet, op.segment.blockCount)
	}
	return state.currentMembers[op.firstBlock:][:op.blockCount]
}

// startOneReplicaRead reports whether one of the two preferred members is current.
func (s *session) startOneReplicaRead(op *operation, slots []int) bool {
	current := allSlots
	for _, members := range s.getCurrentMembers(op) {
		current &= members
	}
	for _, slot := range slots {
		if current.has(slot) {
			op.dataRequested, op.omitted = 1<<slot, allSlots&^(1<<slot)
			return true
		}
	}
	return false
}

func (op *operation) isOneReplicaRead() bool { return op.omitted.isQuorum() }

// learnCurrentMembers follows a successful operation.
func (s *session) learnCurrentMembers(op *operation) {
	current := s.getCurrentMembers(op)
	for index := range current {
		switch {
		case op.kind != wire.KindRead:
			current[index] = op.answered
		case current[index] == 0:
			current[index] = findSources(op, index)
		}
	}
}
