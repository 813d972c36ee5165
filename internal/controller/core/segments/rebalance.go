package segments

import (
	"math"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// A store is unbalanced once its live data has differed from its share of the cell's by more than a
// tolerance for Config.RebalanceDelay, and until balancedFraction of that tolerance remains.
const (
	DefaultRebalanceDelay = 15 * time.Second
	// The tolerance is relativeTolerance of that share. So that little data moves nothing,
	// it is at least minToleranceBytes or minToleranceShare of the capacity.
	relativeTolerance = 0.1
	minToleranceBytes = 512 << 20
	minToleranceShare = 0.01
	balancedFraction  = 0.25
)

// storeBalance is a store's state in the rebalance.
type storeBalance struct {
	// imbalanceTime is when it left the tolerance, or zero.
	imbalanceTime     time.Time
	isRebalanceQueued bool
	transfer          groupTransfer
}

// groupTransfer moves the segments of one group between the same two stores, so that they share a group again.
type groupTransfer struct {
	group          *group
	source, target *Store
}

// getImbalance returns by how many tolerances liveBytes exceeds the store's share of its cell's data.
func (s *Store) getImbalance(liveBytes int64) float64 {
	if s.getCapacityBytes() == 0 || s.cell.capacityBytes == 0 {
		return 0
	}
	shareBytes := s.getCapacityBytes() * s.cell.liveBytes / s.cell.capacityBytes
	return (float64(liveBytes) - shareBytes) / max(relativeTolerance*shareBytes, min(minToleranceShare*s.getCapacityBytes(), minToleranceBytes))
}

// getProjectedBytes returns the live data after the running moves.
func (s *Store) getProjectedBytes() int64 {
	return s.getLiveBytes() + s.reservedBytes - s.outgoingBytes
}

func (s *Store) getProjectedFill(addedBytes int64) float64 {
	return float64(s.getProjectedBytes()+addedBytes) / max(s.getCapacityBytes(), 1)
}

// canRebalance accepts a full store, which can only be a source.
func (m *Manager) canRebalance(s *Store) bool {
	return !s.IsRemoved && s.getCapacityBytes() > 0 && m.isPreferredTarget(s) && !m.isSilent(s) && !m.isOutagePlanned(s)
}

// checkBalance is part of each health check.
func (m *Manager) checkBalance(s *Store) {
	switch imbalance := math.Abs(s.getImbalance(s.getLiveBytes())); {
	case imbalance < balancedFraction || m.config.MaxRebalanceMoves == 0 || !m.config.HasJointConfigurations() || !m.canRebalance(s):
		s.imbalanceTime = time.Time{}
	case s.imbalanceTime.IsZero():
		if imbalance > 1 {
			s.imbalanceTime = m.config.GetTime()
		}
	case !s.isRebalanceQueued && m.getTimeSince(s.imbalanceTime) >= m.config.RebalanceDelay:
		s.isRebalanceQueued = true
		m.unbalancedStores.push(s)
	}
}

// rebalanceStore starts moves to or from s, and returns how many it has tried.
func (m *Manager) rebalanceStore(s *Store) (attemptCount int) {
	if s.imbalanceTime.IsZero() {
		s.storeBalance = storeBalance{}
		return 0
	}
	m.unbalancedStores.push(s)
	direction := math.Copysign(1, s.getImbalance(s.getLiveBytes()))
	for ; attemptCount < m.config.MaxRebalanceMoves; attemptCount++ {
		if s.incomingCount+s.outgoingCount >= m.config.MaxRebalanceMoves || direction*s.getImbalance(s.getProjectedBytes()) < balancedFraction {
			break
		}
		if s.transfer.group == nil {
			m.startTransfer(s, direction)
		}
		if s.transfer.group != nil && !m.continueTransfer(s.transfer) {
			s.transfer = groupTransfer{}
		}
	}
	return attemptCount
}

// startTransfer draws a partner and a replica for s, which gives up data if direction is 1 and takes some if it is -1.
// The best of a few partners is used, because failure domains may rule out the best of all.
func (m *Manager) startTransfer(s *Store, direction float64) {
	const candidateCount = 4
	partner := s
	for range candidateCount {
		candidate := s.cell.stores[m.config.Random.IntN(len(s.cell.stores))]
		if direction*(partner.getProjectedFill(0)-candidate.getProjectedFill(0)) > 0 && m.canRebalance(candidate) {
			partner = candidate
		}
	}
	transfer := groupTransfer{source: s, target: partner}
	if direction < 0 {
		transfer = groupTransfer{source: partner, target: s}
	}
	gap := s.getImbalance(s.getProjectedBytes()) - partner.getImbalance(partner.getProjectedBytes())
	if direction*gap < balancedFraction || m.isTransferLimited(transfer) {
		return
	}
	var seg *segment
	if transfer.group, seg = m.drawReplica(transfer.source); seg != nil && seg.liveBytes > 0 && transfer.improvesBalance(seg.liveBytes) {
		m.startRebalanceMove(seg, transfer)
	}
	s.transfer = transfer
}

// drawReplica draws one of the replicas of s, and returns its group or else its tracked segment. Both are nil if s has none.
func (m *Manager) drawReplica(s *Store) (*group, *segment) {
	index := m.config.Random.IntN(max(s.countReplicas(), 1))
	for _, g := range s.groups {
		if index -= len(g.entries); index < 0 {
			return g, nil
		}
	}
	if index < len(s.replicas) {
		return nil, s.replicas[index].segment
	}
	return nil, nil
}

func (m *Manager) isTransferLimited(t groupTransfer) bool {
	return max(t.source.outgoingCount, t.target.incomingCount) >= m.config.MaxRebalanceMoves
}

// improvesBalance rejects a move that would leave the target fuller than the source, and so could be undone.
func (t groupTransfer) improvesBalance(liveBytes int64) bool {
	return t.source.getProjectedFill(-liveBytes) >= t.target.getProjectedFill(liveBytes) && t.target.isOrdered && t.target.hasSpace(liveBytes, newDiskShare)
}

func (m *Manager) allowsTransfer(member *Store, t groupTransfer) bool {
	return m.canRebalance(member) && m.canRebalance(t.target) && (member == t.source || !member.sharesDomain(t.target))
}

// continueTransfer starts the next move if the limits allow it. It returns false once no entry can move.
func (m *Manager) continueTransfer(t groupTransfer) bool {
	g, slot := t.group, slices.Index(t.group.stores[:], t.source)
	if len(g.entries) == 0 || slices.ContainsFunc(g.stores[:], func(member *Store) bool { return !m.allowsTransfer(member, t) }) {
		return false
	}
	if m.isTransferLimited(t) || !m.requireExactSizes(g) {
		return true
	}
	var largest *groupEntry
	for index, entry := range g.entries {
		if entry.behindSlots&^(1<<slot) == 0 && (largest == nil || entry.liveBytes > largest.liveBytes) && t.improvesBalance(int64(entry.liveBytes)) {
			largest = &g.entries[index]
		}
	}
	// Empty segments move only to follow the rest of their group.
	if largest == nil || largest.liveBytes == 0 && g.lastTargets[slot].store != t.target {
		return false
	}
	return m.startRebalanceMove(m.trackEntry(*largest), t)
}

// startRebalanceMove does nothing, and returns false, unless the segment has three responsive voters that are expected to stay.
func (m *Manager) startRebalanceMove(seg *segment, t groupTransfer) bool {
	isReady := func(r *replica) bool {
		return r.isVoting() && (!r.isBehind || r.store == t.source) && m.allowsTransfer(r.store, t)
	}
	if seg.Learner != nil || seg.election != nil || seg.isRecordStale() || seg.countVoters(isReady) < vdisk.ReplicaCount {
		return false
	}
	testhook.MarkBranch("controller.rebalance")
	slot := slices.IndexFunc(seg.getVoters(), func(r replica) bool { return r.store == t.source })
	m.startElection(seg, seg.planMove(slot, t.target), 0)
	m.updateMove(seg)
	return true
}
