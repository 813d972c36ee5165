package segments

import (
	"iter"
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// Nearly every segment has three voters with nothing to report. Those with equal configurations share one group,
// so the leader's work and most of its memory follow the number of configurations.
//
// A shared group never changes its configuration. Each of its replicas is steady while its store is connected, and has
// the zero state otherwise. A segment of which that is not true, or which takes a step, first gets a group of its own.

type segmentID struct {
	disk  *Disk
	index uint32
}

func (id segmentID) getGroup() *group        { return id.disk.groups[id.index] }
func (id segmentID) getState() *segmentState { return &id.disk.segmentStates[id.index] }

// segmentState is what differs between the segments of a shared group.
type segmentState struct {
	// liveBytes is the data of a complete replica. Until hasLiveBytes, only a Store.helloSizes has it.
	liveBytes int64
	// listIndex is its index in sharing.segments.
	listIndex    uint32
	hasLiveBytes bool
}

// sharing is the part that only a shared group has.
type sharing struct {
	// segments is empty once the group has ended. One is also the group's segmentID, which messages give as an example.
	segments []segmentID
	// watchedDisks get a NotifyDisk when the group is next reconciled.
	watchedDisks []*Disk
	// hashSum is the sum of computeHash over segments.
	hashSum uint64
	// blockedCount is the number of times that a segment has had no successor.
	blockedCount int
}

func (g *group) isShared() bool { return g.sharing != nil }

func (g *group) countSegments() int {
	if g.isShared() {
		return len(g.sharing.segments)
	}
	return 1
}

// iterateSegments requires that the caller splits none off meanwhile.
func (g *group) iterateSegments() iter.Seq[segmentID] {
	if g.isShared() {
		return slices.Values(g.sharing.segments)
	}
	return func(yield func(segmentID) bool) { yield(g.segmentID) }
}

// iterateReplicas yields each segment of which s is a member.
func (s *Store) iterateReplicas() iter.Seq2[*replica, segmentID] {
	return func(yield func(*replica, segmentID) bool) {
		for _, r := range s.replicas {
			for id := range r.group.iterateSegments() {
				if !yield(r, id) {
					return
				}
			}
		}
	}
}

// RequestNotification makes the next change of the replicas of d call NotifyDisk. Otherwise only a change of configuration certainly does.
func (d *Disk) RequestNotification() {
	for _, g := range d.groups {
		if g.isShared() && !slices.Contains(g.sharing.watchedDisks, d) {
			g.sharing.watchedDisks = append(g.sharing.watchedDisks, d)
		}
	}
}

// isSteady reports whether state has a vote in the version of g, and nothing else. It compares the whole struct, so that no later field can be hidden.
func (g *group) isSteady(state replicaState) bool {
	// These only suppress the repetition of a command.
	state.sentVersion, state.sentExactGrant, state.sentSupersededGrant, state.sentIncarnations = 0, 0, 0, [vdisk.ReplicaCount]uint64{}
	return state == getSteadyState(g.Version)
}

func getSteadyState(version uint32) replicaState {
	return replicaState{hasVote: true, reportedVersion: version}
}

// needsNewConfiguration reports whether chooseSuccessor may want one for a group whose voters are steady or absent.
func (g *group) needsNewConfiguration() bool {
	for slot := range g.getVoters() {
		if r := &g.replicas[slot]; g.mustReplace(slot) || r.store.IsConnected() && (!r.isCurrent() || r.store.Address != r.getMember().Address) {
			return true
		}
	}
	return false
}

// canShare reports whether g has no state that a shared group would lack, apart from unsignedBallots that no voter has accepted.
func (g *group) canShare() bool {
	return !g.isQueued && !g.isBlocked && g.election == nil && g.move == nil && g.hasCheckedVoters &&
		len(g.formerReplicas)+len(g.abandonedTimes)+len(g.disk.tombstoneIncarnations) == 0 && g.IsSettled() &&
		g.countVoters(func(r *replica) bool { return r.isCurrent() && g.isSteady(r.replicaState) }) == vdisk.ReplicaCount && !g.needsNewConfiguration()
}

// getOrAddSharedGroup returns the group for a settled configuration. A new one has no segment yet, and replicas with the zero state.
func (m *Manager) getOrAddSharedGroup(config *record.Segment) *group {
	return m.getOrAddSharedGroupOn(config, m.GetOrAddStore)
}

func (m *Manager) getOrAddSharedGroupOn(config *record.Segment, getOrAddStore func(name string) *Store) *group {
	key := config.BuildKey()
	g := m.sharedGroups[key]
	if g == nil {
		g = &group{Segment: config, sharing: &sharing{}, groupHealth: unreportedHealth}
		m.sharedGroups[key] = g
		for slot := range g.getVoters() {
			g.linkStore(slot, getOrAddStore(config.Members[slot].Store), replicaState{})
		}
		m.setCopyset(g, nil, nil)
	}
	return g
}

func (m *Manager) addSharedSegment(g *group, id segmentID) {
	// The record keeps its value.
	id.disk.groups[id.index], id.disk.Segments[id.index], id.getState().listIndex = g, g.Segment, uint32(len(g.sharing.segments))
	g.sharing.segments = append(g.sharing.segments, id)
	if g.sharing.hashSum += id.getName().computeHash(); g.disk == nil {
		g.segmentID = id
	}
	g.copyset.segmentCount++
	m.addSegmentCounts(g, 1)
}

// shareGroup ends g, for which canShare is true.
func (m *Manager) shareGroup(g *group) {
	shared := m.getOrAddSharedGroup(g.Segment)
	if shared.countSegments() == 0 {
		shared.groupHealth, shared.hasCheckedVoters = g.groupHealth, true
		for slot := range shared.getVoters() {
			shared.replicas[slot].replicaState = getSteadyState(g.Version)
		}
	} else {
		testhook.MarkBranch("controller.share_group")
	}
	m.addSharedSegment(shared, g.segmentID)
	m.addSegmentCounts(g, -1)
	m.endGroup(g)
}

// endGroup removes a group that has no learner and no segment left.
func (m *Manager) endGroup(g *group) {
	g.isWaiting = false
	m.releaseCopyset(g)
	delete(m.unsharedGroups, g)
	for slot := range g.getVoters() {
		g.replicas[slot].unlink()
	}
}

// splitSegment gives a segment a group of its own, unless it has one, and queues that.
func (m *Manager) splitSegment(id segmentID) *group {
	shared := id.getGroup()
	if !shared.isShared() {
		return shared
	}
	g := &group{Segment: shared.Segment, segmentID: id, groupHealth: shared.groupHealth, hasCheckedVoters: shared.hasCheckedVoters}
	id.getState().liveBytes, id.getState().hasLiveBytes = id.getLiveBytes(), true
	id.disk.groups[id.index], m.unsharedGroups[g] = g, true
	for slot := range g.getVoters() {
		m.linkReplica(g, slot, shared.replicas[slot].replicaState)
	}
	m.setCopyset(g, nil, nil)
	m.queueGroup(g)
	if shared.countSegments() > 1 {
		testhook.MarkBranch("controller.split_group")
	}
	m.removeSharedSegment(shared, id)
	return g
}

// removeSharedSegment ends the group with its last segment. It leaves the counts of m alone.
func (m *Manager) removeSharedSegment(shared *group, id segmentID) {
	shared.copyset.segmentCount--
	shared.sharing.hashSum -= id.getName().computeHash()
	segments, listIndex := shared.sharing.segments, id.getState().listIndex
	last := segments[len(segments)-1]
	segments[listIndex], last.getState().listIndex, segments[len(segments)-1] = last, listIndex, segmentID{}
	if shared.sharing.segments, shared.segmentID = segments[:len(segments)-1], segments[0]; len(segments) == 1 {
		delete(m.sharedGroups, shared.BuildKey())
		m.endGroup(shared)
	}
}

func (m *Manager) splitDisk(d *Disk) {
	for index := range d.groups {
		m.splitSegment(segmentID{d, uint32(index)})
	}
}

func (m *Manager) reconcileSharedGroup(g *group) {
	if g.countSegments() == 0 {
		return
	}
	g.checkVoters()
	m.updateHealth(g)
	for _, d := range g.sharing.watchedDisks {
		if m.disks[d.Id] == d {
			m.config.NotifyDisk(d.Id, false)
		}
	}
	g.sharing.watchedDisks = nil
	if g.countVoters((*replica).isVoting) >= vdisk.Quorum && g.needsNewConfiguration() {
		m.splitReadySegments(g)
	}
}

// These bound the searches for a successor of a shared segment. The full fleet can rebuild about 200 segments per second.
const splitsPerSecond, splitBurst = 1000, 256

// splitReadySegments splits off segments while each can start an election. The others stay shared,
// since the loss of a third of the store nodes would otherwise split millions in one step.
func (m *Manager) splitReadySegments(g *group) {
	for m.splitLimit.AllowN(m.config.GetTime(), 1) {
		// The segments take turns, since a target may have space only for some.
		g.segmentID = g.sharing.segments[g.sharing.blockedCount%g.countSegments()]
		if m.chooseSuccessor(g) == nil {
			g.sharing.blockedCount++
			break
		}
		m.reconcileGroup(m.splitSegment(g.segmentID)) // The next segment must see its target as taken.
		if m.config.EndWrite(); g.countSegments() == 0 {
			return
		}
	}
	m.retryGroupLater(g)
}

func (id segmentID) getLiveBytes() int64 {
	if state := id.getState(); state.hasLiveBytes || !id.getGroup().isShared() {
		return state.liveBytes
	}
	return id.limitLiveBytes(id.findHelloSize())
}

// limitLiveBytes allows for the segment's data in each snapshot, and once more in unsettled writes.
func (id segmentID) limitLiveBytes(reportedBytes uint64) int64 {
	return int64(min(reportedBytes, (vdisk.MaxSnapshotCount+2)*uint64(id.disk.getSegmentBytes())))
}

func (id segmentID) setLiveBytes(reportedBytes uint64) {
	id.getState().liveBytes, id.getState().hasLiveBytes = id.limitLiveBytes(reportedBytes), true
}
