package segments

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

const (
	healthCheckInterval = 500 * time.Millisecond
	waitLogInterval     = 10 * time.Second

	// A node is slow once it has been stalled for slowShare of the last stallWindow, on
	// average, and for slowPeerRatio times as long as the median node. It recovers at half of that.
	stallWindow   = 20 * time.Second
	slowShare     = 0.25
	slowPeerRatio = 4

	// A node flaps once it has had flapCount more sessions in a row that were shorter
	// than stableSessionTime than the median node. A longer session ends that.
	stableSessionTime = 15 * time.Second
	flapCount         = 3

	// storesPerFailingStore caps the nodes that are replaced for being unhealthy
	// rather than dead, so that a fault of the whole cluster moves little.
	storesPerFailingStore = 50
)

// storeHealth is what this term has observed of a store.
type storeHealth struct {
	// absenceTime is when it was last present, and connectTime when its session began.
	absenceTime, connectTime time.Time
	// stalledTime decays with stallWindow. heartbeatTime is zero until the session's first heartbeat.
	stalledTime       time.Duration
	heartbeatTime     time.Time
	shortSessionCount int
	// slowLinkCount is the number of stores that have it among their SlowPeers.
	slowLinkCount int
	// unhealthyTime grows while it is absent or unresponsive, and shrinks otherwise.
	unhealthyTime time.Duration
	// failedMoveTime is when a learner on it was last abandoned for making no progress.
	failedMoveTime time.Time

	// isolatedCount is the number of its replicas that no peer reaches. It was last zero at reachableTime.
	isolatedCount int
	reachableTime time.Time

	// isHelloAwaited is set from the start of the term until its first Hello, or until its absence is certain.
	isHelloAwaited bool

	isMountMissing, isSlow, isFlapping, isUnreachable bool
	// The replicas of a dead or failing store are replaced. Only the failing ones are capped.
	isDead, isFailing bool
}

// loadHealth starts from what the previous leader has observed, so that a node must prove its recovery.
func (s *Store) loadHealth() {
	if s.isSlow = s.WasSlow; s.isSlow {
		s.stalledTime = time.Duration(slowShare * float64(stallWindow))
	}
	if s.isFlapping = s.WasFlapping; s.isFlapping {
		s.shortSessionCount = flapCount
	}
}

func (s *Store) isPresent() bool { return s.IsConnected() && !s.isMountMissing }

// canFence reports whether the store acknowledges fences, reads and discards, as a full one does.
func (s *Store) canFence() bool { return s.isPresent() && s.heartbeat.GetDiskError() == "" }

// canWrite reports whether the store acknowledges writes, however slowly.
func (s *Store) canWrite() bool { return s.canFence() && !s.heartbeat.GetIsFull() }

// DescribeFenceWait is DescribeWait, but returns "" if only new blocks wait, for space.
func (d *Disk) DescribeFenceWait() string {
	if d.isDeleted || slices.ContainsFunc(d.groups, func(g *group) bool { return g.isWaiting && g.countSlots((*replica).canFence) < vdisk.Quorum }) {
		return d.DescribeWait()
	}
	return ""
}

// IsVerifying reports whether a segment of d waits, and each one that does has all its voters able to write once they are verified.
func (d *Disk) IsVerifying() (isVerifying bool) {
	for _, g := range d.groups {
		if !g.isWaiting {
			continue
		}
		if g.countVoters(func(r *replica) bool { return r.canWrite() || r.isUnverified && r.isVoting() && r.store.canWrite() }) < vdisk.ReplicaCount {
			return false
		}
		isVerifying = true
	}
	return isVerifying
}

func (s *Store) isResponsive() bool {
	return s.isPresent() && !s.isSlow && !s.isFlapping && !s.isUnreachable && s.heartbeat.GetDiskError() == ""
}

func (s *Store) isHealthy() bool { return s.isResponsive() && s.canWrite() }

// describeProblem returns a predicate for the store's name, or "" if it is healthy.
func (s *Store) describeProblem() string {
	switch {
	case !s.IsConnected() && s.refusal != "":
		return "is refused: " + s.refusal
	case !s.IsConnected() && s.AwaitedIncarnation != 0:
		return "is disconnected since the records were restored; " + s.describeReportRemedy()
	case s.isHelloAwaited:
		return "is disconnected, or its report has not reached the new leader yet"
	case !s.IsConnected():
		return "is disconnected"
	case s.isMountMissing:
		return fmt.Sprintf("has an empty data directory, and %s is not mounted; mount it and restart the node, or run `store confirm-empty %s`", s.MountPoint, s.Name)
	case s.heartbeat.GetDiskError() != "":
		return fmt.Sprintf("has a failing disk: %.200s", s.heartbeat.DiskError)
	case s.heartbeat.GetIsFull():
		return "is full"
	case s.isUnreachable:
		return "is unreachable from its peers"
	case s.isSlow:
		return "is slower than its peers"
	case s.isFlapping:
		return "disconnects repeatedly"
	}
	return ""
}

// DescribeFailure returns why a connected store cannot serve its replicas, or "".
func (s *Store) DescribeFailure() string {
	if s.isMountMissing || s.isUnreachable || s.heartbeat.GetDiskError() != "" {
		return s.describeProblem()
	}
	return ""
}

// isSilent detects a frozen store before its session times out.
func (m *Manager) isSilent(s *Store) bool {
	return m.getTimeSince(cmp.Or(s.heartbeatTime, s.connectTime)) > reconnectTimeout
}

func (m *Manager) isInMaintenance(s *Store) bool {
	return s.MaintenanceEndUnixNs > m.config.GetTime().UnixNano()
}

func (m *Manager) isOutagePlanned(s *Store) bool {
	return m.isInMaintenance(s) || m.config.IsStoreRebooting(s.Name)
}

func (m *Manager) recordSessionStart(s *Store) {
	s.connectTime, s.heartbeatTime, s.isHelloAwaited = m.config.GetTime(), time.Time{}, false
}

func (m *Manager) recordSessionEnd(s *Store) {
	if !s.isMountMissing {
		s.absenceTime = m.config.GetTime()
	}
	if m.getTimeSince(s.connectTime) < stableSessionTime && !m.isOutagePlanned(s) {
		s.shortSessionCount++
	}
}

func (m *Manager) setHeartbeat(s *Store, heartbeat *nodepb.StoreHeartbeat) {
	previous := s.heartbeat
	if !s.heartbeatTime.IsZero() && heartbeat.StalledNs > previous.GetStalledNs() {
		s.stalledTime += time.Duration(min(heartbeat.StalledNs-previous.GetStalledNs(), uint64(stallWindow)))
	}
	freedBytes := max(int64(previous.GetLiveBytes()-heartbeat.GetLiveBytes()), 0)
	s.unreportedFreedBytes, s.departingBytes = max(s.unreportedFreedBytes-freedBytes, 0), max(s.departingBytes-freedBytes, 0)
	s.heartbeat, s.heartbeatTime = heartbeat, m.config.GetTime()
	if heartbeat.IsFull != previous.GetIsFull() || (heartbeat.DiskError == "") != (previous.GetDiskError() == "") {
		m.applyHealthChange(s)
	}
}

func (m *Manager) applyHealthChange(s *Store) {
	if problem := s.describeProblem(); problem != "" {
		m.config.Logger.Warn("a store node is unhealthy", "store", s.Name, "problem", problem, "segments", s.segmentCount)
	} else {
		m.config.Logger.Info("a store node is healthy again", "store", s.Name)
	}
	m.updateStoreOrder(s, 0)
	m.queueGroupsOf(s)
}

// getPeerMedian returns the median over the stores, without the one that has the highest value.
func getPeerMedian[T cmp.Ordered](stores []*Store, getValue func(*Store) T) T {
	values := make([]T, len(stores))
	for index, s := range stores {
		values[index] = getValue(s)
	}
	slices.Sort(values)
	return values[max(len(values)-2, 0)/2]
}

// checkHealth runs every healthCheckInterval.
func (m *Manager) checkHealth() {
	// A longer gap is a stall of the controller, which has observed nothing in it.
	elapsed := min(m.getTimeSince(m.healthCheckTime), 2*healthCheckInterval)
	m.healthCheckTime = m.config.GetTime()
	m.scheduleAfter(healthCheckInterval, m.checkHealth)
	m.endHelloWaits()
	m.logWaitingSegments()
	m.updateCells()
	stores := slices.DeleteFunc(m.stores.Values(), func(s *Store) bool { return !s.IsInService() })
	if len(stores) == 0 {
		return
	}
	medianStalledTime := getPeerMedian(stores, func(s *Store) time.Duration { return s.stalledTime })
	medianSessionCount := getPeerMedian(stores, func(s *Store) int { return s.shortSessionCount })
	m.countSlowLinks(stores)
	medianLinkCount := getPeerMedian(stores, func(s *Store) int { return s.slowLinkCount })
	failingBudget := max(len(stores)/storesPerFailingStore, 1)
	for _, s := range stores {
		if s.isFailing && len(s.replicas) > 0 {
			failingBudget--
		}
	}
	for _, s := range stores {
		m.checkIsolation(s)
		m.compareWithPeers(s, medianStalledTime, medianSessionCount, medianLinkCount)
		s.stalledTime -= time.Duration(float64(s.stalledTime) * float64(elapsed) / float64(stallWindow))
		if m.updateReplacement(s, elapsed, failingBudget > 0) {
			failingBudget--
		}
		m.queueEviction(s)
	}
	storesByCell := make([][]*Store, m.layout.GetCount())
	for _, s := range stores {
		index := m.layout.GetIndex(s.cellKey)
		storesByCell[index] = append(storesByCell[index], s)
	}
	for _, cellStores := range storesByCell {
		m.rebalanceStores(cellStores)
	}
	m.limitLinks(stores)
}

func (m *Manager) countSlowLinks(stores []*Store) {
	for _, s := range stores {
		s.slowLinkCount = 0
	}
	for _, s := range stores {
		for _, name := range s.heartbeat.GetSlowPeers() {
			if peer, exists := m.stores.Get(name); exists && s.IsConnected() {
				peer.slowLinkCount++
			}
		}
	}
}

func (m *Manager) compareWithPeers(s *Store, medianStalledTime time.Duration, medianSessionCount, medianLinkCount int) {
	if s.IsConnected() && m.getTimeSince(s.connectTime) >= stableSessionTime {
		s.shortSessionCount = 0
	}
	slowThreshold := max(time.Duration(slowShare*float64(stallWindow)), slowPeerRatio*medianStalledTime)
	if s.isSlow {
		slowThreshold /= 2
	}
	isSlow, isFlapping := s.stalledTime > slowThreshold, s.shortSessionCount >= medianSessionCount+flapCount
	// One slow link could be the fault of either end.
	isSlow = isSlow || s.slowLinkCount > max(1, slowPeerRatio*medianLinkCount)
	if (isSlow != s.isSlow || isFlapping != s.isFlapping) && !m.HasFullQueue() {
		s.isSlow, s.isFlapping, s.edit().WasSlow, s.edit().WasFlapping = isSlow, isFlapping, isSlow, isFlapping
		m.config.EndWrite()
		m.applyHealthChange(s)
	}
}

// updateReplacement decides whether the replicas of s are replaced, and reports whether s has begun to fail.
func (m *Manager) updateReplacement(s *Store, elapsed time.Duration, mayFail bool) bool {
	if s.isResponsive() || m.isOutagePlanned(s) {
		s.unhealthyTime, s.isFailing = max(s.unhealthyTime-elapsed, 0), false
		return false
	}
	s.unhealthyTime = min(s.unhealthyTime+elapsed, m.config.DeadAfter)
	switch {
	case !s.IsConnected() && m.MayHaveDeferredHellos() || m.HasFullQueue():
		return false
	case !s.isPresent() && m.getTimeSince(s.absenceTime) >= m.config.DeadAfter:
		s.isDead, s.isFailing, s.unhealthyTime = true, false, 0
	case !s.isPresent() && m.getTimeSince(s.absenceTime) >= m.config.DeadAfter-2*healthCheckInterval:
		return false // It is about to be dead, which needs no budget.
	case s.unhealthyTime == m.config.DeadAfter && !s.isFailing && mayFail:
		s.isFailing = true
	default:
		return false
	}
	if !s.IsRemoved {
		m.config.Logger.Warn("replacing the replicas of a store node", "store", s.Name, "problem", s.describeProblem(), "segments", s.segmentCount)
	}
	m.updateStoreOrder(s, 0)
	m.queueGroupsOf(s)
	return s.isFailing
}

// logWaitingSegments gives one example, since an outage can stop millions of segments.
func (m *Manager) logWaitingSegments() {
	if m.counts.WaitingSegments == 0 || m.getTimeSince(m.waitLogTime) < waitLogInterval {
		return
	}
	m.waitLogTime = m.config.GetTime()
	m.stores.Scan(func(_ string, s *Store) bool {
		for _, r := range s.replicas {
			if m.loggedGroup != nil && m.loggedGroup.isWaiting && !m.loggedGroup.isQuorumUnreported {
				return false
			}
			m.loggedGroup = r.group
		}
		return true
	})
	m.config.Logger.Warn("requests wait because segments have no quorum", "segments", m.counts.WaitingSegments,
		"example_disk", m.loggedGroup.disk.Name, "problem", m.loggedGroup.describeProblem())
}
