package segments

import (
	"cmp"
	"slices"
	"time"
)

// Limits on a store's live data, as shares of its capacity. A node itself refuses
// a guest's new blocks at 90% and copies at 92%, and never refuses an overwrite.
const (
	// newDiskShare bounds new disks and imports. The space up to moveShare is reserved for rebuilds.
	newDiskShare = 0.75
	// A move starts only if it leaves its target below moveShare, and is abandoned abandonMargin above that.
	moveShare     = 0.82
	abandonMargin = 0.02
	// Above evictionShare a store gives up replicas to others, one at a time.
	evictionShare = 0.87
	// A store that has been above it takes those of a removed one up to maxShare. Otherwise
	// evictions could use up a node that the operator added for the removal.
	maxShare = 0.92
)

// At the default repair rate these take half a minute and half an hour.
const (
	// A target takes on another group only while its running moves have less than maxBacklogBytes.
	maxBacklogBytes = 8 << 30
	// A group's segments share a target up to maxGroupMoveBytes.
	maxGroupMoveBytes = 448 << 30
)

const (
	// failedMoveBackoff is how long other targets are preferred to one whose learner has failed.
	failedMoveBackoff = 5 * time.Minute
	evictionInterval  = 3 * time.Second
)

// move is the reservation for a replica that is being copied, or is proposed to be.
type move struct {
	// source is nil if the member that it replaces is gone.
	source, target *Store
	reservedBytes  int64
	// failureTime is when the learner stopped making progress, or zero.
	failureTime time.Time
}

// sharesDomain treats a store that names no failure domain as its own.
func (s *Store) sharesDomain(other *Store) bool {
	return s == other || s.FailureDomain != "" && s.FailureDomain == other.FailureDomain
}

func (s *Store) getLiveBytes() int64 {
	if s.heartbeat != nil && s.heartbeat.LiveBytes != nil {
		return int64(*s.heartbeat.LiveBytes)
	}
	return int64(s.heartbeat.GetUsedBytes())
}

func (s *Store) getCapacityBytes() float64 { return float64(s.heartbeat.GetCapacityBytes()) }

// exceedsShare reports whether addedBytes would take the live data above share. It is false before the first heartbeat.
func (s *Store) exceedsShare(addedBytes int64, share float64) bool {
	capacityBytes := s.heartbeat.GetCapacityBytes()
	return capacityBytes > 0 && float64(s.getLiveBytes()+addedBytes) > share*float64(capacityBytes)
}

func (s *Store) hasSpace(addedBytes int64, share float64) bool {
	return !s.exceedsShare(s.reservedBytes+addedBytes, share)
}

// getMoveShare returns how far the replicas of source may fill s.
func (s *Store) getMoveShare(source *Store) float64 {
	if source.IsRemoved && s.wasOverfull {
		return maxShare
	}
	return moveShare
}

// needsEviction waits after each move for a heartbeat that shows its effect.
func (m *Manager) needsEviction(s *Store) bool {
	needsSpace := s.exceedsShare(0, evictionShare) || m.getTimeSince(s.spaceRequestTime) < evictionInterval
	return needsSpace && s.outgoingCount == 0 && s.isPresent() && m.getTimeSince(s.moveEndTime) >= evictionInterval
}

// queueEviction offers a few of an overfull store's replicas for a move.
func (m *Manager) queueEviction(s *Store) {
	const candidateCount = 8
	s.wasOverfull = s.wasOverfull || s.exceedsShare(0, evictionShare)
	if m.needsEviction(s) {
		for range candidateCount {
			if g, seg := m.drawReplica(s); g != nil {
				m.trackEntry(g.entries[m.config.Random.IntN(len(g.entries))])
			} else if seg != nil {
				m.queueSegment(seg)
			}
		}
	}
}

func (m *Manager) hasBacklog(s *Store) bool {
	return s.incomingCount >= m.config.MaxRebuilds || s.incomingCount > 0 && s.reservedBytes >= maxBacklogBytes
}

// isBetterTarget spreads concurrent moves over as many targets as possible, and then prefers the emptiest.
func (m *Manager) isBetterTarget(a, b *Store) bool {
	if isPreferred := m.isPreferredTarget(a); isPreferred != m.isPreferredTarget(b) {
		return isPreferred
	}
	if hasBacklog := m.hasBacklog(a); hasBacklog != m.hasBacklog(b) {
		return !hasBacklog
	}
	if order := cmp.Or(cmp.Compare(a.incomingCount, b.incomingCount), cmp.Compare(a.getProjectedFill(0), b.getProjectedFill(0))); order != 0 {
		return order < 0
	}
	return isStorePreferred(a, b)
}

// findStore returns the best store that isAllowed accepts outside the failure domains of peers, or nil.
// It searches other cells only if preferredCell has none.
func (m *Manager) findStore(preferredCell CellID, peers []*Store, isAllowed func(*Store) bool) (best *Store) {
	for _, c := range m.listCellsFrom(preferredCell) {
		for _, s := range c.stores {
			if s.isOrdered && (best == nil || m.isBetterTarget(s, best)) && !slices.ContainsFunc(peers, s.sharesDomain) && isAllowed(s) {
				best = s
			}
		}
		if best != nil {
			break
		}
	}
	return best
}

// estimateLiveBytes assumes an average replica if the members are of a release that reports no sizes.
func (seg *segment) estimateLiveBytes() int64 {
	estimate := seg.liveBytes
	for _, r := range seg.getVoters() {
		if s := r.store; seg.liveBytes == 0 && s.heartbeat != nil && s.heartbeat.LiveBytes == nil {
			estimate = max(estimate, min(s.getLiveBytes()/int64(s.countReplicas()), int64(seg.disk.SegmentBytes)))
		}
	}
	return estimate
}

// chooseTarget returns a store that can take over slot now, or nil. If a removal
// finds no store with space, it asks one to give up replicas of other segments.
func (m *Manager) chooseTarget(seg *segment, slot int) *Store {
	source, liveBytes := seg.replicas[slot].store, seg.estimateLiveBytes()
	first, second := seg.getPeers(slot)
	peers := []*Store{first.store, second.store}
	canTake := func(s *Store, addedBytes int64, share float64) bool {
		return s != source && !s.isFailing && s.heartbeat != nil && s.hasSpace(addedBytes, share) && !m.isOutagePlanned(s)
	}
	var target *Store
	if g := seg.disk.getGroup(seg.index); g != nil && g.lastTargets[slot].movedBytes+liveBytes <= maxGroupMoveBytes {
		target = g.lastTargets[slot].store
	}
	if target == nil || !target.isOrdered || !m.isPreferredTarget(target) || slices.ContainsFunc(peers, target.sharesDomain) ||
		!canTake(target, liveBytes, moveShare) {
		target = m.findStore(first.store.CellId, peers, func(s *Store) bool { return canTake(s, liveBytes, moveShare) })
		if target != nil && m.hasBacklog(target) {
			return nil
		}
	}
	if target == nil && source.IsRemoved {
		if s := m.findStore(first.store.CellId, peers, func(s *Store) bool { return canTake(s, liveBytes-s.getLiveBytes(), moveShare) }); s != nil {
			s.spaceRequestTime = m.config.GetTime()
		}
		target = m.findStore(first.store.CellId, peers, func(s *Store) bool { return canTake(s, liveBytes, s.getMoveShare(source)) })
	}
	if target == nil || target.incomingCount >= m.config.MaxRebuilds {
		return nil
	}
	return target
}

// findMove returns the ends of the segment's running or proposed move. The target is nil if there is none.
func (m *Manager) findMove(seg *segment) (source, target *Store) {
	switch {
	case seg.disk.isDeleted:
		return nil, nil
	case seg.Learner != nil:
		return seg.replicas[seg.LearnerSlot].store, seg.replicas[learnerIndex].store
	case seg.election != nil && seg.election.proposal.Learner != nil:
		target, _ = m.stores.Get(seg.election.proposal.Learner.Store)
		return seg.replicas[seg.election.proposal.LearnerSlot].store, target
	}
	for slot := range seg.getVoters() {
		if r := &seg.replicas[slot]; !r.hasVote && r.isCurrent() && r.getMember().JoinedVersion > 1 {
			return nil, r.store
		}
	}
	return nil, nil
}

// updateMove keeps the stores' reservations equal to the segment's move.
func (m *Manager) updateMove(seg *segment) {
	source, target := m.findMove(seg)
	if seg.move != nil && (seg.move.target != target || seg.move.source != source) {
		m.addReservation(seg.move, -1)
		seg.move = nil
	}
	if seg.move == nil && target != nil {
		seg.move = &move{source: source, target: target, reservedBytes: seg.estimateLiveBytes()}
		m.addReservation(seg.move, 1)
	}
}

func (m *Manager) addReservation(reserved *move, delta int) {
	reserved.target.incomingCount += delta
	reserved.target.reservedBytes += int64(delta) * reserved.reservedBytes
	if source := reserved.source; source != nil {
		source.outgoingCount, source.moveEndTime = source.outgoingCount+delta, m.config.GetTime()
		if delta > 0 {
			source.outgoingBytes += reserved.reservedBytes
		} else {
			// The source has yet to drop its replica, and to report that.
			m.scheduleAfter(evictionInterval, func() { source.outgoingBytes -= reserved.reservedBytes })
		}
	}
}
