package segments

import (
	"cmp"
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/summary"
	"drainless/internal/rpc/vdisk"
)

// group is a replica group: three members that many segments share.
//
// Each segment is either tracked, with a segment object, or an entry of its group. A member
// for which isVerified is true votes in the recorded version of every entry, and has accepted no successor.
type group struct {
	*record.Group
	key    uint64
	stores [vdisk.ReplicaCount]*Store
	// referenceCount is the number of segments, tracked or not, whose record names the group.
	referenceCount int

	entryList
	degradedCount, waitingCount int
	// unverifiedSlots is a bit mask of the members whose summary differed, until they have listed the group.
	unverifiedSlots uint8
	// hasExactSizes is false while the entries have only their mean size.
	hasExactSizes       bool
	isQueued, isBlocked bool
	// lastTargets has, by slot, the target of the latest move. The other segments follow it, and so share a group again.
	lastTargets [vdisk.ReplicaCount]groupTarget
}

type groupTarget struct {
	store      *Store
	movedBytes int64
}

type entryList struct {
	entries []groupEntry
	// digest is the GroupSummary.Digest of entries.
	digest uint64
}

// groupEntry has no pointer, so that the garbage collector does not scan millions of them.
type groupEntry struct {
	diskID             uint64
	liveBytes          float32
	index, behindSlots uint8
}

func (e *groupEntry) setBehind(slot int, isBehind bool) {
	if e.behindSlots &^= 1 << slot; isBehind {
		e.behindSlots |= 1 << slot
	}
}

func computeGroupKey(members []*record.Member) uint64 {
	var converted [vdisk.ReplicaCount]vdisk.Member
	for slot, member := range members {
		converted[slot] = convertToConfigMember(member)
	}
	return vdisk.ComputeGroupKey(&converted)
}

func (m *Manager) indexGroup(value *record.Group) {
	g := &group{Group: value, key: computeGroupKey(value.Members)}
	for slot, member := range value.Members {
		g.stores[slot] = m.GetOrAddStore(member.Store)
		g.stores[slot].groups = append(g.stores[slot].groups, g)
	}
	m.groups = append(m.groups, make([]*group, max(int(g.Id)+1-len(m.groups), 0))...)
	m.groups[g.Id], m.groupsByKey[g.key] = g, g
}

// getOrAddGroup returns nil if another group has the key of members.
func (m *Manager) getOrAddGroup(members []*record.Member) *group {
	if g := m.groupsByKey[computeGroupKey(members)]; g != nil {
		if !slices.EqualFunc(g.Members, members, func(a, b *record.Member) bool {
			return a.Store == b.Store && a.Address == b.Address && a.Incarnation == b.Incarnation
		}) {
			return nil
		}
		return g
	}
	// An id is reused only in a later term, so that no write both deletes and saves a key.
	value := &record.Group{Id: uint32(len(m.groups))}
	if len(m.freeGroupIDs) > 0 {
		value.Id, m.freeGroupIDs = m.freeGroupIDs[0], m.freeGroupIDs[1:]
	}
	for _, member := range members {
		value.Members = append(value.Members, member.CopyWithJoinedVersion(1))
	}
	m.config.Save(value)
	m.indexGroup(value)
	m.groups[value.Id].hasExactSizes = true
	return m.groups[value.Id]
}

func (m *Manager) releaseGroups(groupIDs []uint32) {
	for _, id := range groupIDs {
		g := m.groups[id]
		if g == nil {
			continue
		}
		if g.referenceCount--; g.referenceCount > 0 {
			continue
		}
		m.groups[id] = nil
		delete(m.groupsByKey, g.key)
		for _, s := range g.stores {
			s.groups = slices.DeleteFunc(s.groups, func(other *group) bool { return other == g })
		}
		m.config.Delete(g.Group)
	}
}

// findSlot returns the slot that names the current incarnation of the connected store s, or -1.
func (g *group) findSlot(s *Store) int {
	if slot := slices.Index(g.stores[:], s); slot >= 0 && s.isConnectedAs(g.Members[slot]) {
		return slot
	}
	return -1
}

func (g *group) isVerified(slot int) bool {
	return g.stores[slot].isConnectedAs(g.Members[slot]) && g.unverifiedSlots>>slot&1 == 0
}

// findEntry returns the index in entries of an untracked segment.
func (g *group) findEntry(diskID uint64, index uint32) int {
	return slices.IndexFunc(g.entries, func(entry groupEntry) bool { return entry.diskID == diskID && uint32(entry.index) == index })
}

func (l *entryList) addEntry(entry groupEntry, version uint32) {
	l.entries = append(l.entries, entry)
	l.digest += summary.HashSegment(entry.diskID, uint32(entry.index), version)
}

// fillSegment gives seg, which has its configuration, the state of entry.
func (g *group) fillSegment(seg *segment, entry groupEntry) {
	seg.liveBytes = int64(entry.liveBytes)
	for slot, s := range g.stores {
		seg.replicas[slot] = replica{segment: seg, store: s, index: uint8(slot)}
		if g.isVerified(slot) {
			seg.replicas[slot].replicaState = replicaState{hasVote: true, isBehind: entry.behindSlots>>slot&1 != 0, reportedVersion: seg.Version}
		}
	}
	seg.isDegraded, seg.isWaiting = seg.computeHealth()
}

// trackSegment returns the segment object that reports and moves can change.
func (m *Manager) trackSegment(d *Disk, index uint32) *segment {
	seg := d.getSegment(index)
	if seg.isTracked {
		return seg
	}
	g := d.getGroup(index)
	g.entries[g.findEntry(d.Id, index)] = g.entries[len(g.entries)-1]
	g.entries = g.entries[:len(g.entries)-1]
	g.digest -= summary.HashSegment(d.Id, index, seg.Version)
	m.attachSegment(seg)
	m.queueGroup(g)
	m.queueSegment(seg)
	return seg
}

func (m *Manager) trackEntry(entry groupEntry) *segment {
	return m.trackSegment(m.disks[entry.diskID], uint32(entry.index))
}

// canUntrack reports whether fillSegment would restore everything that is known of the segment.
func (seg *segment) canUntrack() bool {
	if !seg.isTracked || seg.election != nil || seg.move != nil || len(seg.formerReplicas) > 0 {
		return false
	}
	g := seg.disk.getGroup(seg.index)
	return g != nil && seg.countVoters(func(r *replica) bool {
		if !r.isCurrent() {
			return r.reportedVersion == 0
		}
		return g.isVerified(int(r.index)) && r.isVoting() && !r.hasAcceptance && r.awaitedGrantNumber == 0
	}) == vdisk.ReplicaCount
}

func (m *Manager) untrackSegment(seg *segment) {
	g := seg.disk.getGroup(seg.index)
	entry := groupEntry{diskID: seg.disk.Id, index: uint8(seg.index), liveBytes: float32(seg.liveBytes)}
	for slot, r := range seg.getVoters() {
		entry.setBehind(slot, r.isBehind)
	}
	g.addEntry(entry, seg.Version)
	m.detachSegment(seg)
	m.queueGroup(g)
}

func (m *Manager) queueGroup(g *group) {
	if !g.isQueued {
		g.isQueued = true
		m.queuedGroups = append(m.queuedGroups, g)
	}
}

// reconcileGroup counts the degraded and waiting entries, and schedules the moves that all of them need.
func (m *Manager) reconcileGroup(g *group) {
	example := &m.exampleSegment
	example.Members = g.Members
	g.fillSegment(example, groupEntry{})
	degradedCount, waitingCount := 0, 0
	for _, entry := range g.entries {
		if example.isDegraded || entry.behindSlots != 0 {
			degradedCount++
		}
	}
	if example.isWaiting {
		waitingCount = len(g.entries)
	}
	m.counts.DegradedSegments += degradedCount - g.degradedCount
	m.counts.WaitingSegments += waitingCount - g.waitingCount
	g.degradedCount, g.waitingCount = degradedCount, waitingCount

	needsChange := func(r *replica) bool { return r.isLost() || r.mustLeave() || r.hasNewAddress() }
	if !g.isBlocked && len(g.entries) > 0 && example.countVoters((*replica).isVoting) >= vdisk.Quorum && example.countVoters(needsChange) > 0 {
		g.isBlocked = true
		m.blockedGroups.push(g)
	}
}

// startGroupMoves tracks entries, the largest first, for as long as they can start an election.
// It returns how many it has tried.
func (m *Manager) startGroupMoves(g *group) (attemptCount int) {
	const maxAttemptCount = 16
	g.isBlocked = false
	m.queueGroup(g)
	if !m.requireExactSizes(g) {
		return 0
	}
	for isLargestBlocked := false; len(g.entries) > 0 && attemptCount < maxAttemptCount; {
		entry := slices.MaxFunc(g.entries, compareEntrySizes)
		if isLargestBlocked {
			entry = slices.MinFunc(g.entries, compareEntrySizes)
		}
		seg := m.trackEntry(entry)
		m.reconcileSegment(seg)
		if attemptCount++; seg.canUntrack() {
			if isLargestBlocked {
				break
			}
			isLargestBlocked = true
		}
	}
	return attemptCount
}

func compareEntrySizes(a, b groupEntry) int { return cmp.Compare(a.liveBytes, b.liveBytes) }
