package segments

import (
	"iter"
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Nearly every segment has three voters with nothing to report. Those with equal configurations share one group,
// so the leader's work and most of its memory follow the number of configurations.
//
// A shared group never changes its configuration. Each of its replicas is steady while its store is connected, and has
// the zero state otherwise. A segment of which that is not true, or which needs a step, first gets a group of its own.

type segmentID struct {
	disk  *Disk
	index uint32
}

func (id segmentID) getGroup() *group        { return id.disk.groups[id.index] }
func (id segmentID) getState() *segmentState { return &id.disk.segmentStates[id.index] }

// segmentState is what differs between the segments of a shared group.
type segmentState struct {
	// liveBytes is the data of a complete replica.
	liveBytes int64
	// listIndex is its index in sharing.segments.
	listIndex uint32
	// helloNumber is the Manager.helloCount of the last Hello in which it was steady.
	helloNumber uint32
}

// sharing is the part that only a shared group has.
type sharing struct {
	// segments is empty once the group has ended. The first is also the group's segmentID, which messages give as an example.
	segments []segmentID
	// watchedDisks get a NotifyDisk when the group is next reconciled.
	watchedDisks []*Disk
	// steadyCount is the number of segments that the current Hello has as steady.
	steadyCount int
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
	state.sentVersion, state.sentExactGrant, state.sentIncarnations = 0, 0, [vdisk.ReplicaCount]uint64{}
	return state == g.getSteadyState()
}

func (g *group) getSteadyState() replicaState {
	return replicaState{hasVote: true, reportedVersion: g.Version}
}

// findSteadyReplica returns the replica of s if g is shared and report says that it is steady, or nil.
func (g *group) findSteadyReplica(s *Store, report *nodepb.SegmentReport) *replica {
	for slot := range g.getVoters() {
		if r := &g.replicas[slot]; g.isShared() && r.store == s && r.isCurrent() && g.isSteady(r.parseReport(report)) {
			return r
		}
	}
	return nil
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

// canShare reports whether g has no state that a shared group would lack.
func (g *group) canShare() bool {
	return !g.isQueued && !g.isBlocked && g.election == nil && g.move == nil && g.hasCheckedVoters &&
		len(g.formerReplicas)+len(g.unsignedBallots)+len(g.disk.tombstoneIncarnations) == 0 && g.IsSettled() &&
		g.countVoters(func(r *replica) bool { return r.isCurrent() && g.isSteady(r.replicaState) }) == vdisk.ReplicaCount && !g.needsNewConfiguration()
}

// getOrAddSharedGroup returns the group for a settled configuration. A new one has no segment yet, and replicas with the zero state.
func (m *Manager) getOrAddSharedGroup(config *record.Segment) *group {
	if g := m.sharedGroupsByRecord[config]; g != nil {
		return g
	}
	key := config.BuildKey()
	g := m.sharedGroups[key]
	if g == nil {
		g = &group{Segment: config, sharing: &sharing{}, isDegraded: true, isWaiting: true}
		m.sharedGroups[key], m.sharedGroupsByRecord[config] = g, g
		for slot := range g.getVoters() {
			m.linkReplica(g, slot, replicaState{})
		}
		m.setCopyset(g, nil, nil)
	}
	return g
}

func (m *Manager) addSharedSegment(g *group, id segmentID) {
	// The record keeps its value.
	id.disk.groups[id.index], id.disk.Segments[id.index], id.getState().listIndex = g, g.Segment, uint32(len(g.sharing.segments))
	g.sharing.segments = append(g.sharing.segments, id)
	g.segmentID = g.sharing.segments[0]
	m.addSegmentCounts(g, 1)
}

// shareGroup ends g, for which canShare is true.
func (m *Manager) shareGroup(g *group) {
	shared := m.getOrAddSharedGroup(g.Segment)
	if shared.countSegments() == 0 {
		shared.isDegraded, shared.isWaiting, shared.hasCheckedVoters = g.isDegraded, g.isWaiting, true
		for slot := range shared.getVoters() {
			shared.replicas[slot].replicaState = shared.getSteadyState()
		}
	}
	m.addSharedSegment(shared, g.segmentID)
	m.addSegmentCounts(g, -1)
	m.endGroup(g)
}

// endGroup removes a group that has no learner and no segment left.
func (m *Manager) endGroup(g *group) {
	g.isWaiting = false
	m.releaseCopyset(g)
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
	g := &group{Segment: shared.Segment, segmentID: id, isDegraded: shared.isDegraded, isWaiting: shared.isWaiting, hasCheckedVoters: shared.hasCheckedVoters}
	id.disk.groups[id.index] = g
	for slot := range g.getVoters() {
		m.linkReplica(g, slot, shared.replicas[slot].replicaState)
	}
	m.setCopyset(g, nil, nil)
	m.queueGroup(g)

	segments, listIndex := shared.sharing.segments, id.getState().listIndex
	last := segments[len(segments)-1]
	segments[listIndex], last.getState().listIndex, segments[len(segments)-1] = last, listIndex, segmentID{}
	if shared.sharing.segments, shared.segmentID = segments[:len(segments)-1], segments[0]; len(segments) == 1 {
		delete(m.sharedGroups, shared.BuildKey())
		delete(m.sharedGroupsByRecord, shared.Segment)
		m.endGroup(shared)
	}
	return g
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
	if g.needsNewConfiguration() {
		for _, id := range slices.Clone(g.sharing.segments) {
			m.splitSegment(id)
		}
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
}

// applySteadyReports takes all reports of a Hello, and returns those that the shared groups do not cover.
func (m *Manager) applySteadyReports(s *Store, reports []*nodepb.SegmentReport) (remaining []*nodepb.SegmentReport) {
	m.helloCount++
	for _, report := range reports {
		id, exists := m.findSegment(report)
		if !exists || report.Description != nil || id.getGroup().findSteadyReplica(s, report) == nil {
			remaining = append(remaining, report)
		} else if state := id.getState(); state.helloNumber != m.helloCount {
			state.helloNumber = m.helloCount
			id.getGroup().sharing.steadyCount++
			id.setLiveBytes(report.LiveBytes)
		}
	}
	var unsteady []segmentID
	for _, r := range s.replicas {
		g := r.group
		if !g.isShared() {
			continue
		}
		if g.sharing.steadyCount != g.countSegments() {
			unsteady = append(unsteady, slices.DeleteFunc(slices.Clone(g.sharing.segments), func(id segmentID) bool { return id.getState().helloNumber == m.helloCount })...)
		}
		g.sharing.steadyCount = 0
	}
	for _, id := range unsteady {
		m.splitSegment(id)
	}
	for _, r := range s.replicas {
		if r.group.isShared() {
			r.replicaState = r.group.getSteadyState()
		}
	}
	return remaining
}

func (m *Manager) findSegment(report *nodepb.SegmentReport) (id segmentID, exists bool) {
	d := m.disks[report.DiskId]
	return segmentID{d, report.Index}, d != nil && int(report.Index) < len(d.groups) && !report.IsDiskDeleted
}

func (id segmentID) getLiveBytes() int64 { return id.getState().liveBytes }

func (id segmentID) setLiveBytes(reportedBytes uint64) {
	id.getState().liveBytes = int64(min(reportedBytes, 2*uint64(id.disk.getSegmentBytes())))
}
