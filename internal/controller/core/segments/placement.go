package segments

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"drainless/internal/controller/core/cells"
	"drainless/internal/rpc/vdisk"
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

const (
	// failedMoveBackoff is how long other targets are preferred to one whose learner has failed.
	failedMoveBackoff = 5 * time.Minute
	evictionInterval  = 3 * time.Second
	// freedSpaceTimeout bounds how long a store still reports that it is full after a replica has left it.
	freedSpaceTimeout = time.Minute
)

// maxBacklogBytes is what one target rebuilds in about 17 minutes. A copyset with more per target gets another, or it would be the tail of a rebuild.
const maxBacklogBytes = 256 << 30

// move is the reservation for a replica that is being copied, or is proposed to be.
type move struct {
	// source is nil if the member that it replaces is gone.
	source, target *Store
	reservedBytes  int64
	// proposedLoad counts toward the load of target until that is a member.
	proposedLoad int64
	// failureTime is when the learner stopped making progress, or zero.
	failureTime time.Time
	// isSuspended is set while the learner waits for an owner or a voter. It then takes none of the target's MaxRebuilds.
	isSuspended bool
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
	if source.IsRemoved {
		return s.getRemovalShare()
	}
	return moveShare
}

// getRemovalShare returns how far the replicas of a removed store may fill s.
func (s *Store) getRemovalShare() float64 {
	if s.wasOverfull {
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
	if len(s.replicas) > 0 && m.needsEviction(s) {
		for range candidateCount {
			segments := slices.Collect(s.replicas[m.config.Random.IntN(len(s.replicas))].group.iterateSegments())
			m.queueGroup(m.splitSegment(segments[m.config.Random.IntN(len(segments))]))
		}
	}
}

// getLoad returns what a segment adds to Store.load. Without the limit, a few empty segments of
// a huge disk would send all small disks to the three stores that have one segment less.
func getLoad(segmentBytes int64) int64 { return min(segmentBytes, 16<<30) }

// addLoad counts delta more segments of d on s.
func (m *Manager) addLoad(s *Store, d *Disk, delta int) {
	s.segmentCount += delta
	m.updateStoreOrder(s, int64(delta)*getLoad(d.getSegmentBytes()))
}

func (m *Manager) isPreferredTarget(s *Store) bool {
	return s.isResponsive() && m.getTimeSince(s.failedMoveTime) > failedMoveBackoff
}

func isStorePreferred(a, b *Store) bool {
	return cmp.Or(cmp.Compare(a.load, b.load), cmp.Compare(a.tieBreaker, b.tieBreaker), cmp.Compare(a.Name, b.Name)) < 0
}

// updateStoreOrder changes the store's load, and its entry in the storeOrder of its cell.
func (m *Manager) updateStoreOrder(s *Store, delta int64) {
	order, isOrdered := m.listOrders(s.cellKey)[0], s.canWrite() && !s.IsRemoved
	if delta == 0 && isOrdered == s.isOrdered {
		return
	}
	if s.isOrdered {
		order.Delete(s)
	}
	s.load += delta
	if s.isOrdered = isOrdered; isOrdered {
		s.tieBreaker = computeTieBreaker(s)
		order.Set(s)
	}
}

// computeTieBreaker gives each level of load another order. With one order the same three
// stores would share all their segments, and a rebuild could use neither peer as a target.
func computeTieBreaker(s *Store) uint64 {
	if s.load == 0 {
		return 0
	}
	return rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(s.Name))), uint64(s.load)).Uint64()
}

// extendMembers adds the least loaded stores that isAllowed accepts, each in a failure domain of its
// own, until there are three members. It prefers those that are responsive, and then the first of orders.
func (m *Manager) extendMembers(members []*Store, orders []*storeOrder, isAllowed func(*Store) bool) []*Store {
	for _, isStrict := range [...]bool{true, false} {
		for _, order := range orders {
			if len(members) == vdisk.ReplicaCount {
				return members
			}
			order.Scan(func(candidate *Store) bool {
				if (!isStrict || m.isPreferredTarget(candidate)) && !slices.ContainsFunc(members, candidate.sharesDomain) && isAllowed(candidate) {
					members = append(members, candidate)
				}
				return len(members) < vdisk.ReplicaCount
			})
		}
	}
	return members
}

// mayStop reports whether the store, or its machine, was reported safe to stop.
func (m *Manager) mayStop(s *Store) bool {
	return m.isInMaintenance(s) || m.config.IsStoreDown(s.Name)
}

// chooseNewMembers returns the members of a new segment among the stores that hasSpace accepts. At most one may stop.
func (m *Manager) chooseNewMembers(key cells.Key, hasSpace func(*Store) bool) ([]*Store, error) {
	isAllowed := func(s *Store) bool { return hasSpace(s) && !m.mayStop(s) }
	members := m.extendMembers(nil, m.listOrders(key), isAllowed)
	if len(members) == vdisk.ReplicaCount {
		return m.limitCopysets(members, func(s *Store) bool { return m.isInCell(s, members[0].cellKey) && isAllowed(s) }), nil
	}
	stableCount := len(members)
	switch members = m.extendMembers(members, m.listOrders(key), hasSpace); {
	case len(members) < vdisk.ReplicaCount:
		return nil, newCapacityError(len(members))
	case stableCount < vdisk.Quorum:
		return nil, newStoppingMembersError(members[stableCount], members[stableCount+1])
	}
	return members, nil
}

func newStoppingMembersError(first, second *Store) error {
	return fmt.Errorf("a disk would need both store nodes %s and %s, which may stop at any time; wait for their reboots, or end that with `host uncordon` or `store maintenance --end`",
		first.Name, second.Name)
}

// canReplace reports whether s may become the voter of slot, apart from its space and its failure domain.
func (m *Manager) canReplace(g *group, slot int, s *Store) bool {
	first, second := g.getPeers(slot)
	// A machine that is only reported safe may be the one spare for a voter that is gone.
	leaving := g.replicas[slot].store
	isAvailable := !m.isOutagePlanned(s) || (leaving.isDead || leaving.isFailing) && !m.isInMaintenance(s)
	return s != leaving && !s.isFailing && !s.hasDeletedDisk(g.disk) && s.heartbeat != nil && isAvailable &&
		(!m.mayStop(s) || !m.mayStop(first.store) && !m.mayStop(second.store))
}

// findTarget returns the preferred store for slot among those that isAllowed accepts, or nil.
func (m *Manager) findTarget(g *group, slot int, orders []*storeOrder, isAllowed func(*Store) bool) *Store {
	first, second := g.getPeers(slot)
	members := m.extendMembers([]*Store{first.store, second.store}, orders, func(s *Store) bool { return isAllowed(s) && m.canReplace(g, slot, s) })
	if len(members) < vdisk.ReplicaCount {
		return nil
	}
	return members[vdisk.ReplicaCount-1]
}

// chooseTarget returns a store that can take over slot now, or nil. If a removal
// finds no store with space, it asks one to give up replicas of other groups.
func (m *Manager) chooseTarget(g *group, slot int) *Store {
	source, liveBytes := g.replicas[slot].store, g.getLiveBytes()
	hasSpace := func(s *Store) bool { return s.hasSpace(liveBytes, moveShare) }
	orders := m.listOrders(source.cellKey)
	if source.IsRemoved && m.findTarget(g, slot, orders, hasSpace) == nil {
		hasSpace = func(s *Store) bool { return s.hasSpace(liveBytes, s.getMoveShare(source)) }
		isLargeEnough := func(s *Store) bool { return s.hasSpace(liveBytes-s.getLiveBytes(), moveShare) }
		if s := m.findTarget(g, slot, orders, isLargeEnough); s != nil {
			s.spaceRequestTime = m.config.GetTime()
		}
	}
	maxIncomingCount := m.config.MaxRebuilds
	if first, _ := g.getPeers(slot); !first.store.hasFewCopysets() {
		// The segments of a copyset stay together, and wait for their turn. A target takes one copyset at a time.
		busyCount := 0
		s := m.findCopysetTarget(g, slot, func(s *Store) bool {
			if hasSpace(s) && s.countActiveMoves() >= maxIncomingCount {
				busyCount++
				return false
			}
			return hasSpace(s)
		})
		if s != nil || busyCount > 0 && int64(g.copyset.segmentCount)*liveBytes <= int64(busyCount)*maxBacklogBytes {
			return s
		}
		maxIncomingCount = 1
	}
	if len(orders) > 1 && m.findTarget(g, slot, orders[:1], func(s *Store) bool { return m.isPreferredTarget(s) && hasSpace(s) }) != nil {
		// The segment waits for a slot in its own cell.
		orders = orders[:1]
	}
	return m.findTarget(g, slot, orders, func(s *Store) bool { return s.countActiveMoves() < maxIncomingCount && hasSpace(s) })
}

// findMove returns the ends of the group's running or proposed move. The target is nil if there is none.
func (m *Manager) findMove(g *group) (source, target *Store) {
	switch {
	case g.disk.isDeleted:
		return nil, nil
	case g.Learner != nil:
		return g.replicas[g.LearnerSlot].store, g.replicas[learnerIndex].store
	case g.election != nil && g.election.proposal.Learner != nil:
		target, _ = m.stores.Get(g.election.proposal.Learner.Store)
		return g.replicas[g.election.proposal.LearnerSlot].store, target
	}
	for slot := range g.getVoters() {
		if r := &g.replicas[slot]; !r.hasVote && r.isCurrent() && r.getMember().JoinedVersion > 1 {
			return nil, r.store
		}
	}
	return nil, nil
}

// getProposedLearner returns the target of a move whose joint configuration is in its election, or nil.
func (g *group) getProposedLearner() *Store {
	if g.Learner != nil || g.election == nil || g.election.proposal.Learner == nil || g.move == nil {
		return nil
	}
	return g.move.target
}

// isCopySuspended reports whether the learner can copy nothing until a host or a store node returns.
func (g *group) isCopySuspended() bool {
	isSource := func(r *replica) bool { return r.hasData() && !r.isUnverified && r.awaitedGrantNumber == 0 }
	isAwaitingWitness := func(r *replica) bool { return r.hasData() && !isSource(r) }
	return g.Learner != nil && (g.replicas[learnerIndex].awaitedVoters != 0 || g.countVoters(isSource) < vdisk.Quorum && g.countVoters(isAwaitingWitness) > 0)
}

// countActiveMoves returns the number of moves to s that count against Config.MaxRebuilds.
func (s *Store) countActiveMoves() int { return s.incomingCount - s.suspendedCount }

// updateMove keeps the stores' reservations equal to the group's move.
func (m *Manager) updateMove(g *group) {
	source, target := m.findMove(g)
	var proposedLoad int64
	if target != nil && !g.hasMember(target) {
		proposedLoad = getLoad(g.disk.getSegmentBytes())
	}
	if g.move != nil && (g.move.target != target || g.move.proposedLoad != proposedLoad) {
		m.addReservation(g.move, -1)
		updateFlag(&g.move.isSuspended, false, &g.move.target.suspendedCount)
		g.move = nil
	}
	if g.move == nil && target != nil {
		g.move = &move{source: source, target: target, reservedBytes: g.getLiveBytes(), proposedLoad: proposedLoad}
		m.addReservation(g.move, 1)
	}
	if g.move != nil {
		updateFlag(&g.move.isSuspended, g.isCopySuspended(), &g.move.target.suspendedCount)
	}
	m.setCopyset(g, source, target)
}

func (m *Manager) addReservation(reserved *move, delta int) {
	reserved.target.incomingCount += delta
	reserved.target.reservedBytes += int64(delta) * reserved.reservedBytes
	m.updateStoreOrder(reserved.target, int64(delta)*reserved.proposedLoad)
	if source := reserved.source; source != nil {
		source.outgoingCount, source.moveEndTime = source.outgoingCount+delta, m.config.GetTime()
	}
}
