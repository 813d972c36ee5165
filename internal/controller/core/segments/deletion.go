package segments

import (
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
)

// recordDeletedDisk applies the report of s that it has deleted d, which may be nil. Only outdated records
// still have such a disk. Once a quorum of a segment has deleted it, its record stays for an operator
// to delete, and no store node depends on it. A deletion may have reached only a minority, and the
// other voters may have taken writes since the restore, so until then s is only a member to replace.
func (m *Manager) recordDeletedDisk(s *Store, d *Disk) {
	if d == nil || d.isDeleted {
		return
	}
	m.splitDisk(d)
	if d.tombstoneIncarnations == nil {
		d.tombstoneIncarnations = map[uint64]bool{}
	}
	d.tombstoneIncarnations[s.Position.GetIncarnation()] = true
	if slices.ContainsFunc(d.groups, func(g *group) bool { return g.countVoters((*replica).isDeleted) >= vdisk.Quorum }) {
		m.config.Logger.Warn("a quorum has deleted a disk that has a record; the records are outdated", "store", s.Name, "disk", d.Name)
		m.removeGroups(d)
	}
	for _, g := range d.groups {
		m.queueGroup(g)
	}
	m.config.NotifyDisk(d.Id, d.isDeleted)
}

// hasDeletedDisk reports whether s is known to have a tombstone of d, with which it refuses every new replica of d but that of chooseRejoin.
func (s *Store) hasDeletedDisk(d *Disk) bool {
	return d.tombstoneIncarnations[s.Position.GetIncarnation()]
}

// isDeleted is false for a replica that has rejoined since the deletion.
func (r *replica) isDeleted() bool {
	return r.reportedVersion == 0 && r.store.hasDeletedDisk(r.group.disk)
}

// chooseRejoin returns a successor in which a voter that has deleted the disk is a new member in the same slot, or nil.
// It needs no learner: the other two vote, and no request can count on the former member.
func (m *Manager) chooseRejoin(g *group) *record.Segment {
	for slot := range g.getVoters() {
		r := &g.replicas[slot]
		first, second := g.getPeers(slot)
		isSource := func(peer *replica) bool { return peer.isVoting() && !peer.isUnverified }
		hasRejoined := g.Version > 1 && g.RecoveryGrantNumber == 0 && r.getMember().JoinedVersion == g.Version
		if r.isDeleted() && r.isCurrent() && !hasRejoined && !r.store.IsRemoved && isSource(first) && isSource(second) && g.Learner == nil &&
			r.store.hasSpace(g.getLiveBytes(), moveShare) && m.config.IsFeatureEnabled(feature.RevivedReplicas) {
			next := g.newSuccessor()
			next.Members[slot] = r.store.newMember(next.Version)
			return next
		}
	}
	return nil
}

// MayBeDeleted reports whether a quorum may have deleted the restored disk d. A Hello lists no tombstones, so a
// connected voter shows its own only in its answer to a configuration. isAnswerPending is set until all have answered.
func (d *Disk) MayBeDeleted() (mayBeDeleted, isAnswerPending bool) {
	if !d.MayLackRecoveries {
		return false, false
	}
	isUnanswered := func(r *replica) bool { return r.isCurrent() && r.reportedVersion == 0 && !r.isDeleted() }
	for _, g := range d.groups {
		if g.countVoters(func(r *replica) bool { return r.isCurrent() && r.reportedVersion != 0 }) < vdisk.Quorum {
			isAnswerPending = isAnswerPending || g.countVoters(isUnanswered) > 0
			mayBeDeleted = mayBeDeleted || isAnswerPending || g.countVoters((*replica).isDeleted) > 0
		}
	}
	return mayBeDeleted, isAnswerPending
}

// ListAbsentStores returns the names of the disconnected members of d, sorted.
func (d *Disk) ListAbsentStores() (names []string) {
	for _, g := range d.groups {
		for _, r := range g.getMembers() {
			if !r.store.IsConnected() {
				names = append(names, r.store.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
