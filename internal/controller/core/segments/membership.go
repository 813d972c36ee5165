package segments

import (
	"cmp"
	"slices"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// learnerTimeout is how long a move waits for a learner that fails while no request depends on it.
const learnerTimeout = 30 * time.Second

// advanceMembership takes the group one step toward three healthy voters.
func (m *Manager) advanceMembership(g *group) {
	g.checkVoters()
	if g.election != nil {
		m.advanceElection(g)
		return
	}
	if g.countVoters((*replica).isVoting) < vdisk.Quorum {
		return
	}
	if next := m.chooseSuccessor(g); next != nil && testhook.IsMutated(testhook.DropConsensus) {
		m.setConfiguration(g, next)
	} else if next != nil {
		m.startElection(g, next, 0)
	}
}

// newSuccessor returns the next version with the same voters and no learner.
func (g *group) newSuccessor() *record.Segment {
	return &record.Segment{Version: g.Version + 1, Members: slices.Clone(g.Members), GrownBytes: g.GrownBytes, RecoveryUnixMs: g.RecoveryUnixMs}
}

// newIdenticalSuccessor returns the next version with the same voters and learner.
func (g *group) newIdenticalSuccessor() *record.Segment {
	next := g.newSuccessor()
	next.Learner, next.LearnerSlot = g.Learner, g.LearnerSlot
	return next
}

// newJointSuccessor returns the next version, in which target is the learner of slot.
func (g *group) newJointSuccessor(slot int, target *Store) *record.Segment {
	next := g.newSuccessor()
	next.Learner, next.LearnerSlot = target.newMember(next.Version), uint32(slot)
	return next
}

// chooseSuccessor returns the version to propose, or nil.
func (m *Manager) chooseSuccessor(g *group) *record.Segment {
	if g.Learner != nil {
		if next := m.chooseEndOfMove(g); next != nil {
			return next
		}
	} else if slot, target := m.chooseMove(g); target != nil {
		return g.newJointSuccessor(slot, target)
	}
	if g.countVoters(func(r *replica) bool { return r.isVoting() && r.hasAcceptance }) > 0 {
		// An earlier election may have chosen a successor. Left unfinished, it would replace the next urgent one, and block surveys.
		return g.newIdenticalSuccessor()
	}
	return cmp.Or(m.chooseRejoin(g), g.chooseAddressChange(), g.chooseGrowth())
}

// chooseEndOfMove returns the promotion or the abandonment of the learner, or nil.
func (m *Manager) chooseEndOfMove(g *group) *record.Segment {
	learner := &g.replicas[learnerIndex]
	if (m.isMoveObsolete(g) || m.timeLearnerFailure(g)) && !testhook.IsMutated(testhook.DropAbandonment) {
		testhook.MarkBranch("controller.abandon_move")
		return g.newSuccessor()
	}
	isCopied := learner.isCopied || testhook.IsMutated(testhook.PromoteWithoutReport)
	if !learner.isCurrent() || !isCopied || learner.reportedVersion != g.Version {
		return nil
	}
	// A rebuild in place has no better member to keep.
	if learner.store != g.replicas[g.LearnerSlot].store && (learner.findDisconnectedVoter() != nil || m.wouldLoseHost(g)) {
		return nil
	}
	if g.IsAdoptedMove {
		// A source that was rolled back to before this version may have been admitted, and have
		// acknowledged writes without the learner since. Under another version the learner copies them.
		return g.newIdenticalSuccessor()
	}
	testhook.MarkBranch("controller.promote_learner")
	m.saveChangedPosition(learner.store)
	next := g.newSuccessor()
	next.Members[g.LearnerSlot] = g.Learner
	return next
}

// wouldLoseHost reports whether a promotion would replace a voter that serves the disk's host by a learner that is not known to.
func (m *Manager) wouldLoseHost(g *group) bool {
	learner, leaving := &g.replicas[learnerIndex], &g.replicas[g.LearnerSlot]
	return (learner.lacksHost() || m.awaitsHost(learner)) && leaving.canWrite() && !leaving.lacksHost()
}

// isMoveObsolete reports whether the learner can no longer serve the purpose of its move.
func (m *Manager) isMoveObsolete(g *group) bool {
	learner, leaving := &g.replicas[learnerIndex], &g.replicas[g.LearnerSlot]
	s := learner.store
	if s.isDead || s.hasDeletedDisk(g.disk) || s.IsConnected() && !learner.isCurrent() {
		return true
	}
	lacksSpace := s.exceedsShare(0, s.getMoveShare(leaving.store)+abandonMargin)
	if s == leaving.store {
		// A rebuild in place would only start again, unless the slot can move elsewhere.
		return (s.IsRemoved || s.isFailing || lacksSpace) && !learner.isCopied && m.chooseTarget(g, int(g.LearnerSlot)) != nil
	}
	// The target was chosen before it, or a peer, was permitted to stop.
	first, second := g.getPeers(int(g.LearnerSlot))
	risksQuorum := m.mayStop(s) && (m.mayStop(first.store) || m.mayStop(second.store)) && leaving.canWrite() && !m.mayStop(leaving.store)
	return s.IsRemoved || s.isFailing || risksQuorum || lacksSpace && !learner.isCopied
}

// timeLearnerFailure tracks how long the learner of a move to another store has failed, and reports a timeout.
func (m *Manager) timeLearnerFailure(g *group) bool {
	learner := &g.replicas[learnerIndex]
	s := learner.store
	if s == g.replicas[g.LearnerSlot].store {
		return false
	}
	m.updateMove(g)
	hasFailed := !learner.isCurrent() || s.heartbeat.GetDiskError() != "" || learner.isBehind || learner.findDisconnectedVoter() != nil ||
		learner.lacksHost() && m.wouldLoseHost(g)
	if !hasFailed && !m.wouldLoseHost(g) {
		g.move.failureTime = time.Time{}
		return false
	}
	if g.move.failureTime.IsZero() {
		g.move.failureTime = m.config.GetTime()
	}
	m.retryGroupLater(g)
	timeout := learnerTimeout
	if first, second := g.getPeers(int(g.LearnerSlot)); hasFailed && (!first.canWrite() || !second.canWrite()) {
		// Requests wait for this learner.
		timeout = time.Second
	}
	if m.getTimeSince(g.move.failureTime) < timeout {
		return false
	}
	s.failedMoveTime = m.config.GetTime()
	return true
}

// mustReplace reports whether the voter in slot has to move to another store.
func (g *group) mustReplace(slot int) bool {
	s := g.replicas[slot].store
	return s.isDead || g.replicas[slot].isDeleted() || s.IsRemoved || s.isFailing || g.findDomainPeer(slot) != nil
}

// chooseMove returns a slot whose voter is to be replaced and the store to replace it with, or a nil store.
// The other two must vote: they are the sources, and no request then depends on the new member.
func (m *Manager) chooseMove(g *group) (slot int, target *Store) {
	for slot := vdisk.ReplicaCount - 1; slot >= 0; slot-- {
		r := &g.replicas[slot]
		s := r.store
		if first, second := g.getPeers(slot); !first.isVoting() || !second.isVoting() {
			continue
		}
		if s.AwaitedIncarnation != 0 && !s.IsRemoved && !s.isPresent() {
			continue // Its replacement by discarded voters would hide a recovery that it has survived.
		}
		isLost := s.isPresent() && !r.isCurrent()
		mustLeave := g.mustReplace(slot) || g.getLiveBytes() > 0 && m.needsEviction(s)
		if mustLeave {
			target = m.chooseTarget(g, slot)
		}
		if target == nil && isLost && !s.hasDeletedDisk(g.disk) {
			// A rebuild in place is not rate-limited here: it moves no load, the node paces
			// its own repair, and a delay would only widen the window for a second fault.
			target = s
		}
		if target != nil {
			testhook.MarkBranch("controller.replace_member")
			return slot, target
		}
		if mustLeave {
			m.retryGroupLater(g)
		}
	}
	return 0, nil
}

// chooseAddressChange returns a successor with the new address of one member, or nil.
func (g *group) chooseAddressChange() *record.Segment {
	for index := range g.getMembers() {
		r := &g.replicas[index]
		if !r.isCurrent() || r.store.Address == r.getMember().Address {
			continue
		}
		next, member := g.newSuccessor(), r.store.newMember(r.getMember().JoinedVersion)
		if next.Learner, next.LearnerSlot = g.Learner, g.LearnerSlot; index == learnerIndex {
			next.Learner = member
		} else {
			next.Members[index] = member
		}
		return next
	}
	return nil
}

// isValidSuccessor reports whether chooseSuccessor can have returned next, in any term.
func (g *group) isValidSuccessor(next *record.Segment) bool {
	if next.Version != g.Version+1 || len(next.Members) != vdisk.ReplicaCount || next.LearnerSlot >= vdisk.ReplicaCount ||
		next.RecoveryGrantNumber != 0 || next.SeedSlots != 0 || next.IsRetiredSource || next.GrownBytes < g.GrownBytes || next.RecoveryUnixMs != g.RecoveryUnixMs {
		return false
	}
	for slot, member := range next.Members {
		isPromoted := g.Learner != nil && next.Learner == nil && uint32(slot) == g.LearnerSlot && isSameMember(member, g.Learner)
		hasRejoined := g.Learner == nil && next.Learner == nil && isSameDirectory(member, g.Members[slot]) && member.JoinedVersion == next.Version
		if !isPromoted && !hasRejoined && !isSameMember(member, g.Members[slot]) {
			return false
		}
	}
	return true
}
