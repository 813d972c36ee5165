package segments

import (
	"fmt"
	"slices"
	"strings"

	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// learnerIndex is the learner's index in group.replicas. A voter's index is its slot.
const learnerIndex = vdisk.LearnerIndex

// group is a replica group: one chain of configurations, and what its members have reported.
// It serves one segment, unless it is shared.
type group struct {
	*record.Segment
	segmentID
	// sharing is nil unless the group is shared.
	sharing *sharing
	copyset *copyset

	isQueued, isBlocked bool
	groupHealth

	replicas [learnerIndex + 1]replica
	// formerReplicas are on stores that are not members.
	formerReplicas []formerReplica
	// awaitedFormerStore is not empty while a former replica may have a block that a member lacks.
	awaitedFormerStore string
	// isFormerDirectoryReplaced is true if that store is connected with another incarnation than the replica's.
	isFormerDirectoryReplaced bool
	// hasCheckedVoters is true once this term knows of every successor that an earlier one may have had chosen.
	hasCheckedVoters bool
	// election and move are nil unless one is in progress.
	election *election
	move     *move
	// unsignedBallots are those of this term and version that have proposed a successor without adopting one.
	unsignedBallots []uint64
	// abandonedTimes is nodepb.InstallSegments.AbandonedRecoveryTimes, as far as stores have reported them in this term.
	abandonedTimes []int64
	// lastSigned saves signatures, since a move sends each version to every member several times. It is nil in a shared group.
	lastSigned *signedConfiguration
}

// groupHealth is what a group adds to Counts.
type groupHealth struct {
	isDegraded, isWaiting bool
	// isUnreported is set if it is degraded only by stores whose first Hello is awaited, and isQuorumUnreported if it waits only for such stores.
	isUnreported, isQuorumUnreported bool
}

// unreportedHealth is that of a group until it is first reconciled.
var unreportedHealth = groupHealth{isDegraded: true, isWaiting: true, isUnreported: true, isQuorumUnreported: true}

// replica is one member of a group. Its store is nil for an absent learner.
type replica struct {
	group *group
	store *Store
	// listIndex is its index in store.replicas.
	listIndex int32
	index     uint8
	// isCountedAsIsolated is true while it is in store.isolatedCount.
	isCountedAsIsolated bool
	replicaState
}

// replicaState is what the current session of a member's store has shown.
type replicaState struct {
	hasVote, isCopied, isBehind, hasAcceptance       bool
	reportedVersion, sentVersion, awaitedGrantNumber uint32
	unreachableMembers, membersWithoutHost           uint32
	activeGrantNumber                                uint32
	isUnreachableFromHost, isAwaitingOwner           bool
	hasUnreadableChunks                              bool
	damageState
	verificationState
}

type formerReplica struct {
	store *Store
	// session is the one of store that reported reportedVersion.
	session         uint64
	reportedVersion uint32
	// isQueried is set once the store has been asked for its newer configuration.
	isQueried bool
}

func getMember(config *record.Segment, index int) *record.Member {
	if index == learnerIndex {
		return config.Learner
	}
	return config.Members[index]
}

func (r *replica) getMember() *record.Member { return getMember(r.group.Segment, int(r.index)) }

// getMembers returns the voters, followed by the learner if there is one.
func (g *group) getMembers() []replica {
	if g.Learner == nil {
		return g.getVoters()
	}
	return g.replicas[:]
}

func (g *group) getVoters() []replica { return g.replicas[:vdisk.ReplicaCount] }

// getPeers returns the voters of the other two slots.
func (g *group) getPeers(slot int) (first, second *replica) {
	return &g.replicas[(slot+1)%vdisk.ReplicaCount], &g.replicas[(slot+2)%vdisk.ReplicaCount]
}

func (g *group) hasMember(s *Store) bool {
	return slices.ContainsFunc(g.getMembers(), func(r replica) bool { return r.store == s })
}

// isCurrent reports whether the member is connected with the incarnation that the configuration names.
func (r *replica) isCurrent() bool {
	return r.store.IsConnected() && r.store.Position.GetIncarnation() == r.getMember().Incarnation
}

// hasData reports whether the member votes, in this version or in an earlier one.
func (r *replica) hasData() bool { return r.isCurrent() && r.hasVote }

// isVoting reports whether the member votes in exactly this version.
func (r *replica) isVoting() bool { return r.hasData() && r.reportedVersion == r.group.Version }

// isHealthy reports whether the member answers in time and, if it is a voter, has all the data.
func (r *replica) isHealthy() bool {
	return (r.isVoting() || r.index == learnerIndex && r.isCurrent() && !r.isDeleted()) && !r.isBehind && !r.isUnverified && !r.needsVoters() &&
		r.store.isHealthy() && r.describeUnreachability() == ""
}

// canWrite reports whether the member acknowledges writes.
func (r *replica) canWrite() bool { return r.canFence() && r.store.canWrite() }

// canFence reports whether the member acknowledges fences. A founding member that has
// not reported the segment yet installs it on a host's first request.
func (r *replica) canFence() bool {
	return r.isCurrent() && r.store.canFence() && !r.isUnverified && !r.isDeleted() &&
		(r.hasVote || r.isCopied || r.index == learnerIndex || r.reportedVersion == 0 && r.getMember().JoinedVersion == 1)
}

func (g *group) countVoters(matches func(*replica) bool) (voterCount int) {
	for slot := range vdisk.ReplicaCount {
		if matches(&g.replicas[slot]) {
			voterCount++
		}
	}
	return voterCount
}

// countSlots is countVoters, except that the slot which a learner shares needs both of its members.
func (g *group) countSlots(matches func(*replica) bool) int {
	return g.countVoters(func(r *replica) bool {
		return matches(r) && (g.Learner == nil || uint32(r.index) != g.LearnerSlot || matches(&g.replicas[learnerIndex]))
	})
}

// isComplete reports whether three voters have all the data, so that no other replica is needed.
func (g *group) isComplete() bool {
	return g.countVoters(func(r *replica) bool { return r.isVoting() && !r.isBehind && !r.isUnverified }) == vdisk.ReplicaCount && g.awaitedFormerStore == ""
}

// findDomainPeer returns another voter's store that has the failure domain of the voter in slot, or nil.
func (g *group) findDomainPeer(slot int) *Store {
	first, second := g.getPeers(slot)
	for _, peer := range [...]*replica{first, second} {
		if peer.store.sharesDomain(g.replicas[slot].store) {
			return peer.store
		}
	}
	return nil
}

func (r *replica) describeProblem() string {
	switch {
	case r.damagedBlockCount > 0 && r.isCurrent() && r.store.isHealthy():
		return fmt.Sprintf("%s has no intact copy of %d blocks", r.store.Name, r.damagedBlockCount)
	case r.isHealthy():
		return ""
	case !r.store.isHealthy():
		return r.store.Name + " " + r.store.describeProblem()
	case !r.isCurrent():
		return r.store.Name + " has lost its replica or was rolled back"
	case r.isDeleted():
		return r.store.Name + " has deleted the disk under records that were lost, so its replica needs another store node"
	case r.isUnverified:
		return r.describeVerification()
	case r.describeUnreachability() != "":
		return r.describeUnreachability()
	case r.index == learnerIndex:
		return r.store.Name + " cannot reach the replicas that it must copy"
	case r.isBehind:
		return r.store.Name + " lacks writes that its peers have"
	}
	return r.store.Name + " does not vote yet"
}

// describeProblem returns why the group is degraded.
func (g *group) describeProblem() string {
	if g.Version == 0 {
		return "no store node with this segment has connected since the disk was adopted"
	}
	var problems []string
	for index := range g.getMembers() {
		if problem := g.replicas[index].describeProblem(); problem != "" && !slices.Contains(problems, problem) {
			problems = append(problems, problem)
		}
	}
	for slot, r := range g.getVoters() {
		if peer := g.findDomainPeer(slot); peer != nil {
			problems = append(problems, fmt.Sprintf("%s and %s are both in failure domain %q", r.store.Name, peer.Name, peer.FailureDomain))
			break
		}
	}
	for _, problem := range [...]string{g.describeFormerWait(), g.describeVoterWait(), g.describeOwnerWait(), g.describeAcceptorWait(), g.describeChunkWait()} {
		if problem != "" {
			problems = append(problems, problem)
		}
	}
	return strings.Join(problems, "; ")
}

func (m *Manager) linkReplica(g *group, index int, state replicaState) *Store {
	s := m.GetOrAddStore(getMember(g.Segment, index).Store)
	g.linkStore(index, s, state)
	return s
}

func (g *group) linkStore(index int, s *Store, state replicaState) {
	g.replicas[index] = replica{group: g, store: s, listIndex: int32(len(s.replicas)), index: uint8(index), replicaState: state}
	s.replicas = append(s.replicas, &g.replicas[index])
}

// attachReplica is linkReplica for a new member of a group that is not shared.
func (m *Manager) attachReplica(g *group, index int, state replicaState) {
	s := m.linkReplica(g, index, state)
	m.addLoad(s, g.disk, 1)
	g.removeFormerReplica(s)
}

func (m *Manager) detachReplica(r *replica) {
	m.addLoad(r.store, r.group.disk, -1)
	r.unlink()
}

func (r *replica) unlink() {
	s := r.store
	last := s.replicas[len(s.replicas)-1]
	s.replicas[r.listIndex], last.listIndex = last, r.listIndex
	s.replicas = s.replicas[:len(s.replicas)-1]
	updateFlag(&r.isCountedAsIsolated, false, &s.isolatedCount)
	*r = replica{}
}

func (g *group) removeFormerReplica(s *Store) {
	g.formerReplicas = slices.DeleteFunc(g.formerReplicas, func(former formerReplica) bool { return former.store == s })
}

func isSameMember(a, b *record.Member) bool {
	return a.GetStore() == b.GetStore() && a.GetIncarnation() == b.GetIncarnation() && a.GetJoinedVersion() == b.GetJoinedVersion()
}

// setConfiguration replaces the group's record with next, which supersedes it.
func (m *Manager) setConfiguration(g *group, next *record.Segment) {
	previous, previousReplicas := g.Segment, slices.Clone(g.getMembers())
	m.addReplacedCounts(g, -1)
	next.ReplacedStores, next.ReplacedVoters = previous.ReplacedStores, previous.ReplacedVoters
	g.Segment, g.disk.edit().Segments[g.index], g.election, g.unsignedBallots = next, next, nil, nil
	g.disk.changeCount += uint64(next.Version - previous.Version)
	for index := range g.replicas {
		member := getMember(next, index)
		if isSameMember(member, getMember(previous, index)) {
			continue
		}
		if g.replicas[index].store != nil {
			m.detachReplica(&g.replicas[index])
		}
		if member != nil && isSameMember(member, previous.Learner) {
			m.attachReplica(g, index, previousReplicas[learnerIndex].replicaState)
		} else if member != nil {
			m.attachReplica(g, index, replicaState{})
		}
	}
	for index, r := range previousReplicas {
		if index != learnerIndex {
			g.recordReplacedVoter(r.store, getMember(previous, index))
		}
		if g.hasMember(r.store) {
			continue
		}
		g.removeFormerReplica(r.store)
		g.formerReplicas = append(g.formerReplicas, formerReplica{store: r.store, session: r.store.session, reportedVersion: r.reportedVersion})
		isAbandoned := !r.store.isPresent() && slices.Contains(r.store.AbandonedIncarnations, getMember(previous, index).Incarnation)
		if index != learnerIndex && !isAbandoned && !slices.Contains(g.ReplacedStores, r.store.Name) {
			edited := g.edit()
			edited.ReplacedStores = append(edited.ReplacedStores, r.store.Name)
			r.store.evictionTime, r.store.unreportedFreedBytes = m.config.GetTime(), g.getLiveBytes()
		}
	}
	if next.RecoveryGrantNumber != 0 {
		g.abandonedTimes = nil
		// The operator has given up the data of the absent stores.
		g.edit().ReplacedStores = slices.DeleteFunc(g.ReplacedStores, func(name string) bool { return !m.GetOrAddStore(name).isPresent() })
		g.edit().ReplacedVoters = slices.DeleteFunc(g.ReplacedVoters, m.isDirectoryAbsent)
	}
	m.addReplacedCounts(g, 1)
	m.config.NotifyDisk(g.disk.Id, true)
	m.queueGroup(g)
}

func (m *Manager) addReplacedCounts(g *group, delta int) {
	for _, name := range g.ReplacedStores {
		m.GetOrAddStore(name).replacedCount += delta
	}
}

// applyReport returns the state after report of a member that has joined in joinedVersion.
func (state replicaState) applyReport(report *nodepb.SegmentReport, joinedVersion uint32) replicaState {
	state.reportedVersion, state.awaitedGrantNumber = report.ConfigurationVersion, report.AwaitedGrantNumber
	// A report from before the store rejoined describes its previous replica.
	state.hasVote = report.IsVoting && report.ConfigurationVersion >= joinedVersion
	state.isCopied, state.isBehind = report.IsCopied, report.IsBehind
	state.hasAcceptance, state.isUnverified, state.isOutOfSpace = report.AcceptedBallot != 0, report.IsUnverified, report.IsOutOfSpace
	state.unreachableMembers, state.isUnreachableFromHost = report.UnreachableMembers, report.IsUnreachableFromHost
	state.membersWithoutHost, state.hasUnreadableChunks = report.MembersWithoutHost, report.HasUnreadableChunks
	state.activeGrantNumber, state.isAwaitingOwner = report.ActiveGrantNumber, report.IsAwaitingOwner
	state.applyDamageReport(report)
	return state
}

func (m *Manager) applyReport(s *Store, id segmentID, report *nodepb.SegmentReport) {
	if g := id.getGroup(); g.findSharedReplica(s, s.Position.GetIncarnation()) != nil && (replicaState{}).applyReport(report, 0) == getSteadyState(g.Version) {
		id.setLiveBytes(report.LiveBytes)
		return
	}
	g := m.splitSegment(id)
	// A lower version may be of a later recovery.
	mayBeLater := report.ConfigurationVersion > g.Version || vdisk.GetGeneration(report.ConfigurationVersion) >= restoredGenerationStep
	if len(report.Configuration) > 0 && mayBeLater && m.adoptConfiguration(g, report.Configuration) {
		// Its version means nothing here. It stays a former replica, which is dropped once the group is complete.
		report = &nodepb.SegmentReport{}
	}
	m.queueGroup(g)
	if !g.hasMember(s) {
		g.removeFormerReplica(s)
		g.formerReplicas = append(g.formerReplicas, formerReplica{
			store: s, session: s.session, reportedVersion: report.ConfigurationVersion, isQueried: len(report.Configuration) > 0,
		})
		return
	}
	for index := range g.getMembers() {
		r := &g.replicas[index]
		if r.store != s {
			continue
		}
		r.replicaState = r.applyReport(report, r.getMember().JoinedVersion)
		if r.hasData() && (!r.isBehind || id.getLiveBytes() == 0) {
			id.setLiveBytes(report.LiveBytes)
		}
		if g.election != nil && index != learnerIndex && r.isCurrent() && r.reportedVersion == g.Version {
			m.applyAcceptorState(g, r, report)
		}
	}
}

// adoptConfiguration replaces a record that a restore has made stale with a configuration that a store returned.
// It reports whether that is of an abandoned recovery instead.
func (m *Manager) adoptConfiguration(g *group, token []byte) (isAbandoned bool) {
	config, err := m.verifyUnrecordedToken(token, g.disk.Id, g.index)
	if err == nil && g.disk.hasDisprovedTime(config) {
		g.addAbandonedTime(config.RecoveryUnixMs)
		return true
	}
	if err != nil || !config.Supersedes(new(g.disk.BuildConfiguration(int(g.index)))) {
		return err == nil && g.disk.hasAbandoned(config)
	}
	testhook.MarkBranch("controller.adopted_configuration")
	previousMembers := slices.Clone(g.getMembers())
	m.setConfiguration(g, convertToRecord(config))
	for _, r := range previousMembers {
		if len(r.store.replicas) == 0 {
			m.endWaitForReport(r.store) // It was removed or replaced under the lost records.
		}
	}
	m.config.EndWrite()
	return false
}

// isRecordStale reports whether a connected store has a version that the record lacks.
func (g *group) isRecordStale() bool {
	return slices.ContainsFunc(g.getMembers(), func(r replica) bool { return r.reportedVersion > g.Version }) ||
		slices.ContainsFunc(g.formerReplicas, func(r formerReplica) bool { return r.reportedVersion > g.Version && r.store.IsConnected() })
}

func (m *Manager) reconcileGroup(g *group) {
	if g.isShared() {
		m.reconcileSharedGroup(g)
		return
	}
	if g.disk.isDeleted {
		return
	}
	if !g.isRecordStale() {
		m.advanceMembership(g)
	}
	m.updateMove(g)
	for index := range g.getMembers() {
		r := &g.replicas[index]
		// A store that has a higher version answers with that configuration.
		isOutdated := r.isCurrent() && r.reportedVersion != g.Version || r.reportedVersion > g.Version
		if isOutdated && r.sentVersion != g.Version {
			r.sentVersion = g.Version
			m.queueInstallation(r.store, g, false)
		}
		if r.awaitedGrantNumber != 0 {
			m.releaseOwner(r)
		}
	}
	m.reconcileVerification(g)
	m.reconcileDamage(g)
	m.releaseAwaitedVoter(g)
	g.updateIsolation()
	m.updateHealth(g)
	if len(g.formerReplicas)+len(g.ReplacedStores)+len(g.ReplacedVoters) > 0 {
		m.reconcileFormerReplicas(g)
	}
	m.config.NotifyDisk(g.disk.Id, false)
	if g.canShare() {
		m.shareGroup(g)
	}
}

func (m *Manager) updateHealth(g *group) {
	m.addSegmentCounts(g, -g.countSegments())
	hasDefect := g.hasDamage() || g.findDomainPeer(0) != nil || g.findDomainPeer(1) != nil
	g.isDegraded = hasDefect || g.countSlots((*replica).isHealthy) < vdisk.ReplicaCount
	g.isUnreported = g.isDegraded && !hasDefect && g.countSlots(func(r *replica) bool { return r.store.isHelloAwaited || r.isHealthy() }) == vdisk.ReplicaCount
	g.isWaiting = g.countSlots((*replica).canWrite) < vdisk.Quorum
	g.isQuorumUnreported = g.isWaiting && g.countSlots(func(r *replica) bool { return r.store.isHelloAwaited || r.canWrite() }) >= vdisk.Quorum
	m.addSegmentCounts(g, g.countSegments())
}

// addSegmentCounts counts delta more segments with the health of g.
func (m *Manager) addSegmentCounts(g *group, delta int) {
	m.counts.Segments += delta
	if g.isDegraded {
		m.counts.DegradedSegments += delta
	}
	if g.isWaiting && !g.isQuorumUnreported {
		m.counts.WaitingSegments += delta
	}
	if g.isUnreported {
		m.counts.UnreportedSegments += delta
	}
}

// reconcileFormerReplicas sends the configuration to the stores that it does not name.
// One with a higher version answers with its own, and any other drops its replica.
func (m *Manager) reconcileFormerReplicas(g *group) {
	for index := range g.formerReplicas {
		if former := &g.formerReplicas[index]; former.reportedVersion > g.Version && !former.isQueried {
			former.isQueried = true
			m.queryConfiguration(former.store, g)
		}
	}
	if !g.isComplete() {
		return
	}
	if len(g.ReplacedStores)+len(g.ReplacedVoters) > 0 {
		m.addReplacedCounts(g, -1)
		g.edit().ReplacedStores, g.edit().ReplacedVoters = nil, nil
	}
	g.formerReplicas = slices.DeleteFunc(g.formerReplicas, func(former formerReplica) bool {
		if former.reportedVersion <= g.Version {
			m.queueInstallation(former.store, g, true)
		}
		return former.reportedVersion <= g.Version
	})
}

// queryConfiguration makes s, which has reported a higher version, return that configuration.
func (m *Manager) queryConfiguration(s *Store, g *group) {
	if g.RecoveryUnixMs == 0 || g.isComplete() {
		m.queueInstallation(s, g, false)
	} else if s.IsConnected() {
		// The token would discard an abandoned recovery, which may be the only data that is left.
		m.requestDescription(s, &nodepb.DescribeSegments{DiskId: g.disk.Id})
	}
}

// describeOwnerWait returns "" unless a copy waits for the disk's owner to check a restarted voter.
func (g *group) describeOwnerWait() string {
	isCopying := g.Learner != nil
	for _, r := range g.getVoters() {
		isCopying = isCopying || r.isCurrent() && r.store.isHealthy() && !r.isVoting()
	}
	for _, r := range g.getVoters() {
		if r.awaitedGrantNumber != 0 && isCopying {
			return fmt.Sprintf("%s has restarted, and serves no copy of disk %q until the disk's host has checked it; reconnect that host or, if it is down, run `host confirm-down`",
				r.store.Name, g.disk.Name)
		}
	}
	return ""
}

// releaseOwner tells a restarted replica, once that is true, that no owner will come to check it for a rollback.
func (m *Manager) releaseOwner(r *replica) {
	m.config.EndOverdueGrant(r.group.disk.Id)
	// A replica without a fence awaits grant 1, which complete records may show never to have existed.
	d := r.group.disk
	wasNeverUsed := r.awaitedGrantNumber == 1 && d.HasAllGrants && !d.IsRestored && m.config.IsDiskUnusedSince(d.Id, 0)
	if !wasNeverUsed && !m.config.HasGrantEnded(d.Id, r.awaitedGrantNumber) {
		m.retryGroupLater(r.group)
		return
	}
	m.queueOwnerRelease(r, &nodepb.OwnerRelease{GrantNumber: r.awaitedGrantNumber})
	r.awaitedGrantNumber = 0
}
