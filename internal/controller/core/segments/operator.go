package segments

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
)

// SetRemoved starts to move every replica off s, or returns s to service.
func (m *Manager) SetRemoved(s *Store, isRemoved bool) error {
	if cause := m.findUnrecordedData(s); isRemoved && cause != "" {
		return fmt.Errorf("store node %q cannot be emptied: %s", s.Name, cause)
	}
	if isRemoved && !s.IsRemoved && len(s.replicas) > 0 {
		if cause := m.findRemovalObstacle(s); cause != "" {
			return fmt.Errorf("store node %q cannot be emptied: %s", s.Name, cause)
		}
	}
	s.edit().IsRemoved = isRemoved
	m.applyStoreChange(s)
	return nil
}

func (m *Manager) applyStoreChange(s *Store) {
	m.updateStoreOrder(s, 0)
	m.queueGroupsOf(s)
}

// findRemovalObstacle returns why some replica of s cannot move, or "".
func (m *Manager) findRemovalObstacle(s *Store) string {
	if domainCount := m.countDomainsWithout(s); domainCount < vdisk.ReplicaCount {
		return fmt.Sprintf("without it, store nodes remain in %d failure domains, and a segment needs %d", domainCount, vdisk.ReplicaCount)
	}
	targets := slices.DeleteFunc(m.stores.Values(), func(other *Store) bool { return other == s })
	spareStores := slices.DeleteFunc(slices.Clone(targets), func(other *Store) bool { return !other.hasSpareSpace() })
	for r, id := range s.iterateReplicas() {
		first, second := r.group.getPeers(int(r.index))
		isTarget := func(other *Store) bool {
			return r.allowsDomainOf(other) && m.canReceiveRemoval(other, id.getLiveBytes(), spareStores)
		}
		if r.group.Learner == nil && !slices.ContainsFunc(targets, isTarget) {
			return fmt.Sprintf("segment %d of disk %q needs a connected store node with free space outside the failure domains of %s and %s",
				id.index, id.disk.Name, first.store.Name, second.store.Name)
		}
	}
	if missingBytes := m.estimateRemovalShortfall(s, targets); missingBytes > 0 {
		return fmt.Sprintf("its replicas exceed the free space that moves may use on the other connected store nodes by about %d bytes; add a store node, or start an absent one", missingBytes)
	}
	return ""
}

// estimateRemovalShortfall returns a low estimate of the bytes of s that all of targets together cannot take.
// It is zero while a size is unknown or changing, and if a segment of s is degraded, which a partial removal may repair.
func (m *Manager) estimateRemovalShortfall(s *Store, targets []*Store) int64 {
	var missingBytes int64
	for r, id := range s.iterateReplicas() {
		if r.group.isDegraded || r.group.move != nil || !s.isPresent() || s.heartbeat.GetDiskError() != "" {
			return 0
		}
		missingBytes += id.getLiveBytes()
	}
	missingBytes = min(missingBytes, s.getLiveBytes())
	// The space of a target beyond the replicas of s that it may hold helps only by taking the evictions of other targets.
	var indirectFreeBytes, evictableBytes int64
	for _, target := range targets {
		if target.IsRemoved || !target.isPresent() || target.heartbeat.GetDiskError() != "" {
			continue
		}
		capacityBytes := target.heartbeat.GetCapacityBytes()
		if capacityBytes == 0 || target.outgoingCount > 0 || m.getTimeSince(target.moveEndTime) < freedSpaceTimeout {
			return 0
		}
		freeBytes := max(0, int64(target.getRemovalShare()*float64(capacityBytes))-target.getLiveBytes())
		var allowedBytes int64
		for r, id := range s.iterateReplicas() {
			if r.allowsDomainOf(target) {
				allowedBytes += id.getLiveBytes()
			}
		}
		directBytes := min(freeBytes, allowedBytes)
		if missingBytes -= directBytes; missingBytes <= 0 {
			return 0
		}
		evictableBytes += min(target.getLiveBytes(), allowedBytes-directBytes)
		indirectFreeBytes += freeBytes - directBytes
	}
	return max(0, missingBytes-min(indirectFreeBytes, evictableBytes))
}

// canReceiveRemoval reports whether s can take liveBytes of a removed store, now or after its evictions.
// spareStores are the possible targets of those.
func (m *Manager) canReceiveRemoval(s *Store, liveBytes int64, spareStores []*Store) bool {
	share := s.getRemovalShare()
	switch {
	case !s.wasOverfull && !s.hasSpareSpace() || s.IsRemoved || !s.isPresent() || s.heartbeat.GetDiskError() != "":
		return false
	case s.outgoingCount > 0, s.canWrite() && !s.exceedsShare(liveBytes, share):
		return true
	case m.getTimeSince(s.evictionTime) < freedSpaceTimeout && !s.exceedsShare(liveBytes-s.unreportedFreedBytes, share):
		return true
	}
	for r, id := range s.iterateReplicas() {
		if evictedBytes := id.getLiveBytes(); evictedBytes > 0 && slices.ContainsFunc(spareStores, func(spare *Store) bool {
			return spare != s && r.allowsDomainOf(spare) && !spare.exceedsShare(evictedBytes, moveShare)
		}) {
			return true
		}
	}
	return false
}

func (s *Store) hasSpareSpace() bool {
	return !s.IsRemoved && s.canWrite() && !s.exceedsShare(0, moveShare)
}

// allowsDomainOf reports whether target is outside the failure domains of the peers of r.
func (r *replica) allowsDomainOf(target *Store) bool {
	first, second := r.group.getPeers(int(r.index))
	return !target.sharesDomain(first.store) && !target.sharesDomain(second.store)
}

// countDomainsWithout counts, up to three, the failure domains of the stores other than excluded that are not removed.
func (m *Manager) countDomainsWithout(excluded *Store) int {
	var found []*Store
	m.stores.Scan(func(_ string, s *Store) bool {
		if s != excluded && !s.IsRemoved && !slices.ContainsFunc(found, s.sharesDomain) {
			found = append(found, s)
		}
		return len(found) < vdisk.ReplicaCount
	})
	return len(found)
}

// SetMaintenance suspends the automatic replacement of the replicas of s for duration. Zero resumes it.
func (m *Manager) SetMaintenance(s *Store, duration time.Duration) {
	if s.edit().MaintenanceEndUnixNs = 0; duration > 0 {
		s.edit().MaintenanceEndUnixNs = m.config.GetTime().Add(duration).UnixNano()
		s.isDead, s.isFailing = false, false
	}
	m.applyStoreChange(s)
}

// ConfirmEmpty lets s rebuild in a data directory that looks like a missing mount.
func (m *Manager) ConfirmEmpty(s *Store) error {
	if !s.IsConnected() || !s.isMountMissing {
		return fmt.Errorf("store node %q is not connected with a data directory that needs a confirmation", s.Name)
	}
	s.acceptMountPoint()
	m.endWaitForReport(s)
	m.applyStoreChange(s)
	return nil
}

// ConfirmDown lets a process on another machine or in another directory take the name of s.
func (m *Manager) ConfirmDown(s *Store) error {
	if s.IsConnected() {
		return fmt.Errorf("store node %q is connected, so it is not down", s.Name)
	}
	s.edit().IsConfirmedDown = true
	m.endWaitForReport(s)
	return nil
}

// FindOutageCause returns why s may not stop now, or "" if every segment keeps a quorum of healthy
// members. The stores for which isDown is true count as stopped, and so do those in maintenance.
func (m *Manager) FindOutageCause(s *Store, isDown func(other *Store) bool) string {
	isStopped := map[*Store]bool{s: true}
	isRunning := func(other *Store) bool {
		if _, isKnown := isStopped[other]; !isKnown {
			isStopped[other] = m.isInMaintenance(other) || isDown(other) || m.isSilent(other)
		}
		return !isStopped[other]
	}
	if cause := m.findOrphanOutageCause(s, isRunning); cause != "" {
		return cause
	}
	for _, own := range s.replicas {
		if cause := m.findQuorumLoss(own.group, s, isRunning); cause != "" {
			return cause
		}
	}
	if s.incomingCount > 0 {
		for _, g := range m.listMatchingGroups(func(g *group) bool { return g.getProposedLearner() == s }) {
			if cause := m.findQuorumLoss(g, s, isRunning); cause != "" {
				return cause
			}
		}
	}
	if s.replacedCount == 0 {
		return ""
	}
	// Until a quorum has installed the version without s, the hosts use the one before it.
	var diskNames []string
	for g := range m.unsharedGroups {
		if slices.Contains(g.ReplacedStores, s.Name) && g.countVoters(func(r *replica) bool { return r.isVoting() && isRunning(r.store) }) < vdisk.Quorum {
			diskNames = append(diskNames, g.disk.Name)
		}
	}
	if len(diskNames) > 0 {
		return fmt.Sprintf("disk %q needs store node %s until two running voters have the configuration that replaces it", slices.Min(diskNames), s.Name)
	}
	return ""
}

// findQuorumLoss returns why g would have no quorum of healthy members on the running stores, which exclude s, or "".
// A proposed learner counts like a member, since its election may already be decided.
func (m *Manager) findQuorumLoss(g *group, s *Store, isRunning func(*Store) bool) string {
	remains := func(r *replica) bool { return isRunning(r.store) && r.isHealthy() && !m.awaitsHost(r) }
	proposed := g.getProposedLearner()
	if g.countSlots(func(r *replica) bool {
		return remains(r) && (proposed == nil || uint32(r.index) != g.election.proposal.LearnerSlot || isRunning(proposed))
	}) >= vdisk.Quorum {
		return ""
	}
	describeOutage := func(other *Store) string {
		switch {
		case isRunning(other):
			return other.Name + " is a new member that the disk's host has not reached yet"
		case m.isSilent(other):
			return other.Name + " has stopped sending heartbeats"
		case !m.isInMaintenance(other) && m.config.IsStoreDown(other.Name):
			return other.Name + " " + describePermit(other)
		}
		return other.Name + " is in maintenance"
	}
	var cause string
	for index := range g.getMembers() {
		if r := &g.replicas[index]; cause == "" && r.store != s && !remains(r) {
			cause = cmp.Or(r.describeProblem(), describeOutage(r.store))
		}
	}
	if cause == "" && proposed != nil {
		cause = "a replica is about to move to " + proposed.Name + ", and " + describeOutage(proposed)
	}
	if cause == "" {
		return ""
	}
	return fmt.Sprintf("disk %q needs store node %s, because %s", g.disk.Name, s.Name, cause)
}

// FindSharedQuorum describes a segment that has no quorum without the named stores, however healthy the others are, or returns "".
func (m *Manager) FindSharedQuorum(names []string) string {
	if len(names) < 2 {
		return ""
	}
	// The replicas of a removed store are about to move.
	isElsewhere := func(r *replica) bool { return r.store.IsRemoved || !slices.Contains(names, r.store.Name) }
	for _, name := range names {
		s, _ := m.stores.Get(name)
		for _, r := range s.replicas {
			if g := r.group; g.Learner == nil && g.countVoters(isElsewhere) < vdisk.Quorum {
				return fmt.Sprintf("store nodes %s, and segment %d of disk %q has no quorum without them; `store remove` moves the replicas of one", strings.Join(names, ", "), g.index, g.disk.Name)
			}
		}
	}
	return ""
}

// describePermit follows the name of a store node for which IsStoreDown is true.
func describePermit(s *Store) string {
	return fmt.Sprintf("may reboot with its machine for a drain or a wave; see `host list --cordoned` or, if the machine has no host and certainly stays on, run `host uncordon %s --force`", s.Name)
}

// BuildStoreView returns s as the operator API shows it.
func (m *Manager) BuildStoreView(s *Store) *apiv1.Store {
	view := &apiv1.Store{
		Name: s.Name, State: s.getState(), Address: s.Address, FailureDomain: s.FailureDomain, Incarnation: s.Position.GetIncarnation(),
		CapacityBytes: s.heartbeat.GetCapacityBytes(), UsedBytes: uint64(s.getLiveBytes()), RebalanceRemainingBytes: uint64(s.missingBytes),
		StaleWriteCount: s.heartbeat.GetStaleWriteCount(), RepairedBlockCount: s.heartbeat.GetRepairedBlockCount(),
	}
	if s.IsConnected() || s.refusal != "" {
		view.Problem = s.describeProblem()
	}
	if view.Problem == "" && m.config.IsStoreDown(s.Name) {
		view.Problem = describePermit(s)
	}
	if m.isInMaintenance(s) {
		view.MaintenanceEndUnixNs = s.MaintenanceEndUnixNs
	}
	if s.IsRemoved {
		view.SegmentCount = uint32(s.replacedCount)
		view.Problem = cmp.Or(describeOrphans(s.orphans), m.describeStalledRemoval(s), m.describeAwaitedRemoval(s), view.Problem)
	}
	for _, reports := range s.orphans {
		view.OrphanSegmentCount += uint32(len(reports))
	}
	for _, r := range s.replicas {
		if r.isCurrent() && !r.hasVote && r.getMember().JoinedVersion > 1 {
			view.RebuildingSegmentCount++
		}
		if g := r.group; r.index != learnerIndex || g.replicas[g.LearnerSlot].store != s {
			if view.SegmentCount += uint32(g.countSegments()); g.isDegraded {
				view.DegradedSegmentCount += uint32(g.countSegments())
			}
		}
	}
	return view
}

// describeStalledRemoval returns "" if a replica of the removed store s is moving, or none is left.
func (m *Manager) describeStalledRemoval(s *Store) string {
	for _, r := range s.replicas {
		if wait := cmp.Or(r.group.describeVoterWait(), r.group.describeOwnerWait()); wait != "" {
			return "cannot be emptied now: " + wait
		}
	}
	if len(s.replicas) == 0 || slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.group.move != nil }) {
		return ""
	}
	r := s.replicas[0]
	first, second := r.group.getPeers(int(r.index))
	return "cannot be emptied now: " + cmp.Or(m.findRemovalObstacle(s), first.describeProblem(), second.describeProblem(),
		fmt.Sprintf("no other store node can take the %d bytes of segment %d of disk %q; it needs a healthy one with space that is not in maintenance", r.group.getLiveBytes(), r.group.index, r.group.disk.Name))
}

func (s *Store) getState() apiv1.StoreState {
	switch {
	case s.IsRemoved && len(s.replicas)+len(s.orphans)+s.replacedCount == 0:
		return apiv1.StoreState_STORE_STATE_REMOVED
	case s.IsRemoved:
		return apiv1.StoreState_STORE_STATE_REMOVING
	case s.IsConnected():
		return apiv1.StoreState_STORE_STATE_CONNECTED
	case s.isDead:
		return apiv1.StoreState_STORE_STATE_DEAD
	}
	return apiv1.StoreState_STORE_STATE_DISCONNECTED
}
