package segments

import (
	"time"

	"drainless/internal/rpc/vdisk"
)

// isolationTimeout is how long a connected store has an isolated replica before the store itself is unhealthy.
const isolationTimeout = 5 * time.Second

// cannotReach reports whether voter r has no link to another member.
func (r *replica) cannotReach(other *replica) bool {
	return r.isVoting() && r.unreachableMembers&(1<<other.index) != 0
}

// isIsolated reports whether neither peer of voter r can reach it, although they reach each other.
func (r *replica) isIsolated() bool {
	first, second := r.group.getPeers(int(r.index))
	return first.cannotReach(r) && second.cannotReach(r) && !first.cannotReach(second) && !second.cannotReach(first)
}

// findDisconnectedVoter returns a voter of another slot that cannot reach r, or nil. An isolated one does not count.
func (r *replica) findDisconnectedVoter() *replica {
	slot := int(r.index)
	if slot == learnerIndex {
		slot = int(r.group.LearnerSlot)
	}
	first, second := r.group.getPeers(slot)
	for _, peer := range [...]*replica{first, second} {
		if peer.cannotReach(r) && !peer.isIsolated() {
			return peer
		}
	}
	return nil
}

// lacksHost reports whether the disk's host is known to have no link to the member.
func (r *replica) lacksHost() bool {
	return r.isUnreachableFromHost || r.group.countVoters(func(peer *replica) bool { return peer.isVoting() && peer.membersWithoutHost&(1<<r.index) != 0 }) > 0
}

// awaitsHost reports whether r is a learner that the running owner of the disk has yet to reach.
func (m *Manager) awaitsHost(r *replica) bool {
	return r.isAwaitingOwner && r.group.countVoters(func(voter *replica) bool {
		return voter.isVoting() && voter.activeGrantNumber != 0 && !m.config.HasGrantEnded(r.group.disk.Id, voter.activeGrantNumber)
	}) > 0
}

// describeUnreachability returns "" for a member that its host reaches and, unless it is the learner, its peers.
func (r *replica) describeUnreachability() string {
	if peer := r.findDisconnectedVoter(); peer != nil && r.index != learnerIndex {
		return r.store.Name + " is unreachable from " + peer.store.Name
	}
	if r.lacksHost() {
		return r.store.Name + " is unreachable from the disk's host"
	}
	return ""
}

// updateIsolation keeps Store.isolatedCount current.
func (g *group) updateIsolation() {
	for slot := range vdisk.ReplicaCount {
		r := &g.replicas[slot]
		updateFlag(&r.isCountedAsIsolated, r.isCurrent() && r.isIsolated(), &r.store.isolatedCount)
	}
}

func (m *Manager) checkIsolation(s *Store) {
	if s.isolatedCount == 0 || !s.IsConnected() || m.isSilent(s) || s.reachableTime.IsZero() {
		s.reachableTime = m.config.GetTime()
	}
	if isUnreachable := m.getTimeSince(s.reachableTime) >= isolationTimeout; isUnreachable != s.isUnreachable {
		s.isUnreachable = isUnreachable
		m.applyHealthChange(s)
	}
}
