package segments

import (
	"slices"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// learnerTimeout is how long a move waits for a learner that fails while no request depends on it.
const learnerTimeout = 30 * time.Second

// advanceMembership takes the segment one step toward three healthy voters.
func (m *Manager) advanceMembership(seg *segment) {
	if seg.election != nil {
		m.advanceElection(seg)
		return
	}
	// After a restore of a backup from before the feature, the members show that it was enabled.
	isJoint := m.config.HasJointConfigurations() || seg.Learner != nil || seg.countVoters(func(r *replica) bool { return r.hasPromise }) > 0
	if !isJoint {
		if next := m.chooseDirectSuccessor(seg); next != nil {
			m.setConfiguration(seg, next)
		}
		return
	}
	if seg.countVoters((*replica).isVoting) < vdisk.Quorum {
		return
	}
	if next := m.chooseSuccessor(seg); next != nil && testhook.IsMutated(testhook.DropConsensus) {
		m.setConfiguration(seg, next)
	} else if next != nil {
		m.startElection(seg, next, 0)
	}
}

// newSuccessor returns the next version with the same voters and no learner.
func (seg *segment) newSuccessor() *record.Segment {
	return &record.Segment{Version: seg.Version + 1, Members: slices.Clone(seg.Members)}
}

// planMove returns the successor in which target is the learner of slot, and makes the rest of the group prefer target.
func (seg *segment) planMove(slot int, target *Store) *record.Segment {
	if g := seg.disk.getGroup(seg.index); g != nil {
		last := &g.lastTargets[slot]
		if last.store != target {
			*last = groupTarget{store: target}
		}
		last.movedBytes += seg.liveBytes
	}
	next := seg.newSuccessor()
	next.Learner, next.LearnerSlot = target.newMember(next.Version), uint32(slot)
	return next
}

// chooseSuccessor returns the version to propose, or nil.
func (m *Manager) chooseSuccessor(seg *segment) *record.Segment {
	if seg.Learner != nil {
		if next := m.chooseEndOfMove(seg); next != nil {
			return next
		}
	} else if slot, target := m.chooseMove(seg, true); target != nil {
		return seg.planMove(slot, target)
	} else if seg.countVoters(func(r *replica) bool { return r.isVoting() && r.hasAcceptance }) > 0 {
		// An earlier leader may have had a move chosen. Left unfinished, it would replace the next urgent one.
		return seg.newSuccessor()
	}
	return seg.chooseAddressChange()
}

// chooseDirectSuccessor is chooseSuccessor while some node lacks joint configurations. The new
// member replaces the old one at once, so this is only for a member that no longer votes.
func (m *Manager) chooseDirectSuccessor(seg *segment) *record.Segment {
	slot, target := m.chooseMove(seg, false)
	if target == nil {
		return seg.chooseAddressChange()
	}
	next := seg.newSuccessor()
	next.Members[slot] = target.newMember(next.Version)
	return next
}

// chooseEndOfMove returns the promotion or the abandonment of the learner, or nil.
func (m *Manager) chooseEndOfMove(seg *segment) *record.Segment {
	learner := &seg.replicas[learnerIndex]
	if m.shouldAbandonMove(seg) && !testhook.IsMutated(testhook.DropAbandonment) {
		testhook.MarkBranch("controller.abandon_move")
		return seg.newSuccessor()
	}
	isCopied := learner.isCopied || testhook.IsMutated(testhook.PromoteWithoutReport)
	if !learner.isCurrent() || !isCopied || learner.reportedVersion != seg.Version {
		return nil
	}
	testhook.MarkBranch("controller.promote_learner")
	m.saveChangedPosition(learner.store)
	next := seg.newSuccessor()
	next.Members[seg.LearnerSlot] = seg.Learner
	return next
}

func (m *Manager) shouldAbandonMove(seg *segment) bool {
	learner, leaving := &seg.replicas[learnerIndex], &seg.replicas[seg.LearnerSlot]
	s := learner.store
	if s.isDead || s.IsConnected() && !learner.isCurrent() {
		return true
	}
	lacksSpace := s.exceedsShare(0, s.getMoveShare(leaving.store)+abandonMargin)
	if s == leaving.store {
		// A rebuild in place would only start again, unless the slot can move elsewhere.
		return (s.IsRemoved || s.isFailing || lacksSpace) && !learner.isCopied && m.chooseTarget(seg, int(seg.LearnerSlot)) != nil
	}
	if s.IsRemoved || s.isFailing || lacksSpace && !learner.isCopied {
		return true
	}
	m.updateMove(seg)
	if learner.isCurrent() && s.heartbeat.GetDiskError() == "" && !learner.isBehind {
		seg.move.failureTime = time.Time{}
		return false
	}
	if seg.move.failureTime.IsZero() {
		seg.move.failureTime = m.config.GetTime()
	}
	m.retrySegmentLater(seg)
	timeout := learnerTimeout
	if first, second := seg.getPeers(int(seg.LearnerSlot)); !first.canWrite() || !second.canWrite() {
		// Requests wait for this learner.
		timeout = time.Second
	}
	if m.getTimeSince(seg.move.failureTime) < timeout {
		return false
	}
	s.failedMoveTime = m.config.GetTime()
	return true
}

// chooseMove returns a slot whose voter is to be replaced and the store to replace it with, or a nil store.
// The other two must vote: they are the sources, and no request then depends on the new member.
func (m *Manager) chooseMove(seg *segment, mayReplaceVoter bool) (slot int, target *Store) {
	for slot := vdisk.ReplicaCount - 1; slot >= 0; slot-- {
		r := &seg.replicas[slot]
		s := r.store
		if first, second := seg.getPeers(slot); !first.isVoting() || !second.isVoting() {
			continue
		}
		isLost, mustLeave := r.isLost(), r.mustLeave() || seg.liveBytes > 0 && m.needsEviction(s)
		if mustLeave && (mayReplaceVoter || isLost || m.isAbsent(s)) {
			target = m.chooseTarget(seg, slot)
		}
		if target == nil && isLost {
			// A rebuild in place is not rate-limited here: it moves no load, the node paces
			// its own repair, and a delay would only widen the window for a second fault.
			target = s
		}
		if target != nil {
			testhook.MarkBranch("controller.replace_member")
			return slot, target
		}
		// The group of an untracked segment is retried instead.
		if mustLeave && !seg.canUntrack() {
			m.retrySegmentLater(seg)
		}
	}
	return 0, nil
}

func (r *replica) isLost() bool { return r.store.isPresent() && !r.isCurrent() }

func (r *replica) mustLeave() bool {
	return r.store.isDead || r.store.IsRemoved || r.store.isFailing || r.segment.findDomainPeer(int(r.index)) != nil
}

func (r *replica) hasNewAddress() bool {
	return r.isCurrent() && r.store.Address != r.getMember().Address
}

func (m *Manager) isAbsent(s *Store) bool {
	return !s.isPresent() && m.getTimeSince(s.absenceTime) >= reconnectTimeout
}

// chooseAddressChange returns a successor with the new address of one member, or nil.
func (seg *segment) chooseAddressChange() *record.Segment {
	for index := range seg.getMembers() {
		r := &seg.replicas[index]
		if !r.hasNewAddress() {
			continue
		}
		next, member := seg.newSuccessor(), r.store.newMember(r.getMember().JoinedVersion)
		if next.Learner, next.LearnerSlot = seg.Learner, seg.LearnerSlot; index == learnerIndex {
			next.Learner = member
		} else {
			next.Members[index] = member
		}
		return next
	}
	return nil
}

// isValidSuccessor reports whether chooseSuccessor can have returned next, in any term.
func (seg *segment) isValidSuccessor(next *record.Segment) bool {
	if next.Version != seg.Version+1 || len(next.Members) != vdisk.ReplicaCount || next.LearnerSlot >= vdisk.ReplicaCount ||
		next.RecoveryGrantNumber != 0 || next.SeedSlots != 0 || next.IsRetiredSource {
		return false
	}
	for slot, member := range next.Members {
		isPromoted := seg.Learner != nil && next.Learner == nil && uint32(slot) == seg.LearnerSlot && isSameMember(member, seg.Learner)
		if !isPromoted && !isSameMember(member, seg.Members[slot]) {
			return false
		}
	}
	return true
}
