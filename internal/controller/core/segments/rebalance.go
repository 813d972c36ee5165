package segments

import (
	"cmp"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// A store that has much less than its share of the data, as a new or returned one does, takes replicas from fuller ones.
// It copies them at its own repair rate, and only from groups that would keep their quorum without it.
const (
	// DefaultMinRebalanceBytes is the default of Config.MinRebalanceBytes.
	DefaultMinRebalanceBytes = 1 << 30
	// A store takes replicas only while it has under rebalanceShare of its share.
	rebalanceShare = 0.9
	// sourceSampleCount bounds the stores that one search for a source examines.
	sourceSampleCount = 16
)

// rebalanceState is what this term knows of a store's part in a rebalance.
type rebalanceState struct {
	// missingBytes is what it has yet to take. It is zero while no replica can move to it.
	missingBytes int64
	// sourceCopyset is the one in which it is replacing sourceStore. Taking whole copysets keeps their number constant.
	sourceCopyset *copyset
	sourceStore   *Store
	// departingBytes is the data that it has been told to give up, and that its heartbeats still count.
	departingBytes int64
}

// getPlannedShare returns the share of its capacity that s will use after its moves and addedBytes. It requires a heartbeat with a capacity.
func (s *Store) getPlannedShare(addedBytes int64) float64 {
	return float64(s.getLiveBytes()+s.reservedBytes-s.departingBytes+addedBytes) / float64(s.heartbeat.CapacityBytes)
}

// isStable reports whether s can be expected to serve throughout a copy.
func (m *Manager) isStable(s *Store) bool {
	return s.isResponsive() && !s.IsRemoved && !m.isSilent(s) && m.getTimeSince(s.connectTime) >= stableSessionTime && !m.isOutagePlanned(s) && !m.mayStop(s)
}

// rebalanceStores runs with each health check, for the stores of each cell.
func (m *Manager) rebalanceStores(stores []*Store) {
	var liveBytes, capacityBytes float64
	var candidates []*Store
	for _, s := range stores {
		if s.outgoingCount == 0 && m.getTimeSince(s.moveEndTime) > freedSpaceTimeout {
			s.departingBytes = 0
		}
		if s.IsRemoved || !s.isPresent() || s.heartbeat.GetCapacityBytes() == 0 {
			s.missingBytes = 0
			continue
		}
		candidates = append(candidates, s)
		liveBytes, capacityBytes = liveBytes+float64(s.getLiveBytes()), capacityBytes+float64(s.heartbeat.CapacityBytes)
	}
	for _, s := range candidates {
		m.fillStore(s, candidates, liveBytes/capacityBytes)
	}
}

// getMaxOptionalMoveCount keeps half of a target's slots free for rebuilds.
func (m *Manager) getMaxOptionalMoveCount() int { return max(m.config.MaxRebuilds/2, 1) }

// startOptionalMove requires that the segment's group is shared.
func (m *Manager) startOptionalMove(id segmentID, slot int, target *Store) {
	g := m.splitSegment(id)
	g.replicas[slot].store.departingBytes += id.getLiveBytes()
	m.startElection(g, g.newJointSuccessor(slot, target), 0)
	m.updateMove(g)
}

// fillStore starts moves to target.
func (m *Manager) fillStore(target *Store, sources []*Store, meanShare float64) {
	capacityBytes, goalShare := float64(target.heartbeat.CapacityBytes), min(rebalanceShare*meanShare, newDiskShare)
	needsData := func() bool {
		share := target.getPlannedShare(0)
		return share < goalShare && (meanShare-share)*capacityBytes >= float64(m.config.MinRebalanceBytes)
	}
	isActive := target.missingBytes > 0
	for needsData() && target.incomingCount < m.getMaxOptionalMoveCount() && target.canWrite() && m.isPreferredTarget(target) && m.isStable(target) {
		id, slot := m.findRebalanceMove(target, sources, meanShare)
		if id.disk == nil {
			break
		}
		testhook.MarkBranch("controller.rebalance")
		m.startOptionalMove(id, slot, target)
		isActive = true
	}
	if target.missingBytes = 0; isActive && target.incomingCount > 0 {
		target.missingBytes = max(int64(goalShare*capacityBytes)-target.getLiveBytes(), 1)
	}
}

// findRebalanceMove returns a segment whose slot target should take, or the zero segmentID.
func (m *Manager) findRebalanceMove(target *Store, sources []*Store, meanShare float64) (id segmentID, slot int) {
	if target.sourceCopyset != nil {
		if id, slot = m.findMovableSegment(target.sourceStore, target, target.sourceCopyset); id.disk != nil {
			return id, slot
		}
	}
	target.sourceCopyset, target.sourceStore = nil, nil
	sample := make([]*Store, sourceSampleCount)
	for index := range sample {
		sample[index] = sources[m.config.Random.IntN(len(sources))]
	}
	sample = slices.DeleteFunc(sample, func(s *Store) bool {
		// With three failure domains, only the target's own has sources, and it may be emptier than the cell.
		return s.getPlannedShare(0) < meanShare && (s == target || !s.sharesDomain(target))
	})
	slices.SortStableFunc(sample, func(a, b *Store) int { return cmp.Compare(b.getPlannedShare(0), a.getPlannedShare(0)) })
	for _, source := range slices.Compact(sample) {
		if id, slot = m.findMovableSegment(source, target, nil); id.disk != nil {
			target.sourceCopyset, target.sourceStore = id.getGroup().copyset, source
			break
		}
	}
	return id, slot
}

// findMovableSegment returns a segment with data whose move leaves source at least as full as target, so that none moves back.
// required, unless it is nil, is the segment's copyset.
func (m *Manager) findMovableSegment(source, target *Store, required *copyset) (found segmentID, slot int) {
	if source.heartbeat.GetCapacityBytes() == 0 || source.outgoingCount >= m.config.MaxRebuilds {
		return found, 0
	}
	isAvailable := func(r *replica) bool { return m.isStable(r.store) && (r.isHealthy() || r.store == source) }
	for _, r := range source.replicas {
		// Only a shared group is known to have three complete voters.
		g := r.group
		if !g.isShared() || g.isBlocked || required != nil && g.copyset != required || !r.allowsDomainOf(target) || g.countVoters(isAvailable) < vdisk.ReplicaCount {
			continue
		}
		for id := range g.iterateSegments() {
			if liveBytes := id.getLiveBytes(); liveBytes > 0 && (found.disk == nil || liveBytes > found.getLiveBytes()) &&
				target.hasSpace(liveBytes, newDiskShare) && target.getPlannedShare(liveBytes) <= source.getPlannedShare(-liveBytes) {
				found = id
			}
		}
		if found.disk != nil {
			return found, int(r.index)
		}
	}
	return found, 0
}
