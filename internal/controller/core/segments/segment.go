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

// learnerIndex is the learner's index in segment.replicas. A voter's index is its slot.
const learnerIndex = vdisk.LearnerIndex

type segmentKey struct {
	diskID uint64
	index  uint32
}

// segment is one chain of configurations, and what its members have reported.
type segment struct {
	*record.Segment
	disk  *Disk
	index uint32

	isTracked, isQueued, isBlocked, isDegraded, isWaiting bool

	replicas [learnerIndex + 1]replica
	// formerReplicas are on stores that are not members.
	formerReplicas []formerReplica
	// liveBytes is the data of a complete replica.
	liveBytes int64
	// election and move are nil unless one is in progress.
	election *election
	move     *move
	// token caches the signed configuration of a striped disk, whose segments are tracked only briefly.
	token []byte
}

// replica is one member of a segment. Its store is nil for an absent learner.
type replica struct {
	segment *segment
	store   *Store
	// listIndex is its index in store.replicas.
	listIndex int32
	index     uint8
	replicaState
}

// replicaState is what the current session of a member's store has shown.
type replicaState struct {
	hasVote, isCopied, isBehind, hasPromise, hasAcceptance bool
	reportedVersion, sentVersion, awaitedGrantNumber       uint32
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

func (r *replica) getMember() *record.Member { return getMember(r.segment.Segment, int(r.index)) }

// getMembers returns the voters, followed by the learner if there is one.
func (seg *segment) getMembers() []replica {
	if seg.Learner == nil {
		return seg.getVoters()
	}
	return seg.replicas[:]
}

func (seg *segment) getVoters() []replica { return seg.replicas[:vdisk.ReplicaCount] }

// getPeers returns the voters of the other two slots.
func (seg *segment) getPeers(slot int) (first, second *replica) {
	return &seg.replicas[(slot+1)%vdisk.ReplicaCount], &seg.replicas[(slot+2)%vdisk.ReplicaCount]
}

func (seg *segment) hasMember(s *Store) bool {
	return slices.ContainsFunc(seg.getMembers(), func(r replica) bool { return r.store == s })
}

// isCurrent reports whether the member is connected with the incarnation that the configuration names.
func (r *replica) isCurrent() bool { return r.store.isConnectedAs(r.getMember()) }

// hasData reports whether the member votes, in this version or in an earlier one.
func (r *replica) hasData() bool { return r.isCurrent() && r.hasVote }

// isVoting reports whether the member votes in exactly this version.
func (r *replica) isVoting() bool { return r.hasData() && r.reportedVersion == r.segment.Version }

// isHealthy reports whether the member answers in time and, if it is a voter, has all the data.
func (r *replica) isHealthy() bool {
	return (r.isVoting() || r.index == learnerIndex && r.isCurrent()) && !r.isBehind && r.store.isHealthy()
}

// canWrite reports whether the member acknowledges writes. A founding member that has
// not reported the segment yet installs it on a host's first request.
func (r *replica) canWrite() bool {
	return r.isCurrent() && r.store.canWrite() && (r.hasVote || r.isCopied || r.index == learnerIndex || r.reportedVersion == 0 && r.getMember().JoinedVersion == 1)
}

func (seg *segment) countVoters(matches func(*replica) bool) (voterCount int) {
	for slot := range vdisk.ReplicaCount {
		if matches(&seg.replicas[slot]) {
			voterCount++
		}
	}
	return voterCount
}

// countSlots is countVoters, except that the slot which a learner shares needs both of its members.
func (seg *segment) countSlots(matches func(*replica) bool) int {
	return seg.countVoters(func(r *replica) bool {
		return matches(r) && (seg.Learner == nil || uint32(r.index) != seg.LearnerSlot || matches(&seg.replicas[learnerIndex]))
	})
}

// isComplete reports whether three voters have all the data, so that no other replica is needed.
func (seg *segment) isComplete() bool {
	return seg.countVoters(func(r *replica) bool { return r.isVoting() && !r.isBehind }) == vdisk.ReplicaCount
}

// findDomainPeer returns another voter's store that has the failure domain of the voter in slot, or nil.
func (seg *segment) findDomainPeer(slot int) *Store {
	first, second := seg.getPeers(slot)
	for _, peer := range [...]*replica{first, second} {
		if peer.store.sharesDomain(seg.replicas[slot].store) {
			return peer.store
		}
	}
	return nil
}

func (r *replica) describeProblem() string {
	switch {
	case r.isHealthy():
		return ""
	case !r.store.isHealthy():
		return r.store.Name + " " + r.store.describeProblem()
	case !r.isCurrent():
		return r.store.Name + " has lost its replica or was rolled back"
	case r.index == learnerIndex:
		return r.store.Name + " cannot reach the replicas that it must copy"
	case r.isBehind:
		return r.store.Name + " lacks writes that its peers have"
	}
	return r.store.Name + " does not vote yet"
}

// describeProblem returns why the segment is degraded.
func (seg *segment) describeProblem() string {
	var problems []string
	for index := range seg.getMembers() {
		if problem := seg.replicas[index].describeProblem(); problem != "" && !slices.Contains(problems, problem) {
			problems = append(problems, problem)
		}
	}
	for slot, r := range seg.getVoters() {
		if peer := seg.findDomainPeer(slot); peer != nil {
			problems = append(problems, fmt.Sprintf("%s and %s are both in failure domain %q", r.store.Name, peer.Name, peer.FailureDomain))
			break
		}
	}
	return strings.Join(problems, "; ")
}

// attachSegment starts to track seg. It counts as waiting until it is reconciled.
func (m *Manager) attachSegment(seg *segment) {
	d := seg.disk
	if d.tracked == nil {
		d.tracked = make([]*segment, d.GetSegmentCount())
	}
	d.tracked[seg.index], seg.isTracked, seg.isDegraded, seg.isWaiting = seg, true, true, true
	m.counts.DegradedSegments++
	m.counts.WaitingSegments++
	m.addReplacedCounts(seg, 1)
	for index, r := range seg.getMembers() {
		m.attachReplica(seg, index, r.replicaState)
	}
}

func (m *Manager) detachSegment(seg *segment) {
	d := seg.disk
	d.tracked[seg.index], seg.isTracked = nil, false
	if !slices.ContainsFunc(d.tracked, func(other *segment) bool { return other != nil }) {
		d.tracked = nil
	}
	updateFlag(&seg.isDegraded, false, &m.counts.DegradedSegments)
	updateFlag(&seg.isWaiting, false, &m.counts.WaitingSegments)
	m.addReplacedCounts(seg, -1)
	for index := range seg.getMembers() {
		m.detachReplica(&seg.replicas[index])
	}
}

func (m *Manager) attachReplica(seg *segment, index int, state replicaState) {
	s := m.GetOrAddStore(getMember(seg.Segment, index).Store)
	seg.replicas[index] = replica{segment: seg, store: s, listIndex: int32(len(s.replicas)), index: uint8(index), replicaState: state}
	s.replicas = append(s.replicas, &seg.replicas[index])
	seg.removeFormerReplica(s)
}

func (m *Manager) detachReplica(r *replica) {
	s := r.store
	last := s.replicas[len(s.replicas)-1]
	s.replicas[r.listIndex], last.listIndex = last, r.listIndex
	s.replicas = s.replicas[:len(s.replicas)-1]
	*r = replica{}
}

func (seg *segment) removeFormerReplica(s *Store) {
	seg.formerReplicas = slices.DeleteFunc(seg.formerReplicas, func(former formerReplica) bool { return former.store == s })
}

func isSameMember(a, b *record.Member) bool {
	return a.GetStore() == b.GetStore() && a.GetIncarnation() == b.GetIncarnation() && a.GetJoinedVersion() == b.GetJoinedVersion()
}

// setConfiguration replaces the segment's record with next, which has a higher version.
func (m *Manager) setConfiguration(seg *segment, next *record.Segment) {
	previous, previousReplicas := seg.Segment, slices.Clone(seg.getMembers())
	m.addReplacedCounts(seg, -1)
	next.ReplacedStores = previous.ReplacedStores
	seg.Segment, seg.election, seg.token = next, nil, nil
	seg.disk.updateID += seg.disk.hashVersion(seg.index, next.Version) - seg.disk.hashVersion(seg.index, previous.Version)
	for index := range seg.replicas {
		member := getMember(next, index)
		if isSameMember(member, getMember(previous, index)) {
			continue
		}
		if seg.replicas[index].store != nil {
			m.detachReplica(&seg.replicas[index])
		}
		if member != nil && isSameMember(member, previous.Learner) {
			m.attachReplica(seg, index, previousReplicas[learnerIndex].replicaState)
		} else if member != nil {
			m.attachReplica(seg, index, replicaState{})
		}
	}
	for index, r := range previousReplicas {
		if seg.hasMember(r.store) {
			continue
		}
		seg.removeFormerReplica(r.store)
		seg.formerReplicas = append(seg.formerReplicas, formerReplica{store: r.store, session: r.store.session, reportedVersion: r.reportedVersion})
		if index != learnerIndex && !slices.Contains(seg.ReplacedStores, r.store.Name) {
			seg.ReplacedStores = append(seg.ReplacedStores, r.store.Name)
		}
	}
	m.addReplacedCounts(seg, 1)
	m.saveConfiguration(seg)
	m.config.NotifyDisk(seg.disk.Id, true)
	m.queueSegment(seg)
}

func (m *Manager) addReplacedCounts(seg *segment, delta int) {
	for _, name := range seg.ReplacedStores {
		m.GetOrAddStore(name).replacedCount += delta
	}
}

func (d *Disk) limitLiveBytes(report *nodepb.SegmentReport) int64 {
	return int64(min(report.LiveBytes, 2*d.SegmentBytes))
}

func (m *Manager) applyReport(s *Store, seg *segment, report *nodepb.SegmentReport) {
	if len(report.Configuration) > 0 && report.ConfigurationVersion > seg.Version {
		m.adoptConfiguration(seg, report.Configuration)
	}
	m.queueSegment(seg)
	if !seg.hasMember(s) {
		seg.removeFormerReplica(s)
		seg.formerReplicas = append(seg.formerReplicas, formerReplica{
			store: s, session: s.session, reportedVersion: report.ConfigurationVersion, isQueried: len(report.Configuration) > 0,
		})
		return
	}
	for index := range seg.getMembers() {
		r := &seg.replicas[index]
		if r.store != s {
			continue
		}
		r.reportedVersion, r.awaitedGrantNumber = report.ConfigurationVersion, report.AwaitedGrantNumber
		// A report from before the store rejoined describes its previous replica.
		r.hasVote = report.IsVoting && report.ConfigurationVersion >= r.getMember().JoinedVersion
		r.isCopied, r.isBehind, r.hasPromise = report.IsCopied, report.IsBehind, report.PromisedBallot != 0
		r.hasAcceptance = report.AcceptedBallot != 0
		if r.hasData() && (!r.isBehind || seg.liveBytes == 0) {
			seg.liveBytes = seg.disk.limitLiveBytes(report)
		}
		if seg.election != nil && index != learnerIndex && r.isCurrent() && r.reportedVersion == seg.Version {
			m.applyAcceptorState(seg, r, report)
		}
	}
}

// adoptConfiguration replaces a record that a restore has made stale with a configuration that a store returned.
func (m *Manager) adoptConfiguration(seg *segment, token []byte) {
	config, err := m.verifyToken(token, seg.disk.Id, seg.index)
	if err != nil || config.Version <= seg.Version {
		return
	}
	testhook.MarkBranch("controller.adopted_configuration")
	m.setConfiguration(seg, convertToRecord(config))
	m.config.EndWrite()
}

// isRecordStale reports whether a connected store has a version that the record lacks.
func (seg *segment) isRecordStale() bool {
	return slices.ContainsFunc(seg.getMembers(), func(r replica) bool { return r.reportedVersion > seg.Version }) ||
		slices.ContainsFunc(seg.formerReplicas, func(r formerReplica) bool { return r.reportedVersion > seg.Version && r.store.IsConnected() })
}

func (m *Manager) reconcileSegment(seg *segment) {
	if !seg.isTracked {
		return
	}
	if !seg.isRecordStale() {
		m.advanceMembership(seg)
	}
	m.updateMove(seg)
	for index := range seg.getMembers() {
		r := &seg.replicas[index]
		// A store that has a higher version answers with that configuration.
		isOutdated := r.isCurrent() && r.reportedVersion != seg.Version || r.reportedVersion > seg.Version
		if isOutdated && r.sentVersion != seg.Version {
			r.sentVersion = seg.Version
			m.queueInstallation(r.store, seg, false)
		}
		if r.awaitedGrantNumber != 0 {
			m.releaseOwner(r)
		}
	}
	isDegraded, isWaiting := seg.computeHealth()
	updateFlag(&seg.isDegraded, isDegraded, &m.counts.DegradedSegments)
	updateFlag(&seg.isWaiting, isWaiting, &m.counts.WaitingSegments)
	if len(seg.formerReplicas)+len(seg.ReplacedStores) > 0 {
		m.reconcileFormerReplicas(seg)
	}
	m.config.NotifyDisk(seg.disk.Id, false)
	if seg.canUntrack() {
		m.idleSegments = append(m.idleSegments, seg)
	}
}

func (seg *segment) computeHealth() (isDegraded, isWaiting bool) {
	isDegraded = seg.countSlots((*replica).isHealthy) < vdisk.ReplicaCount || seg.findDomainPeer(0) != nil || seg.findDomainPeer(1) != nil
	return isDegraded, isDegraded && seg.countSlots((*replica).canWrite) < vdisk.Quorum
}

// reconcileFormerReplicas sends the configuration to the stores that it does not name.
// One with a higher version answers with its own, and any other drops its replica.
func (m *Manager) reconcileFormerReplicas(seg *segment) {
	for index := range seg.formerReplicas {
		if former := &seg.formerReplicas[index]; former.reportedVersion > seg.Version && !former.isQueried {
			former.isQueried = true
			m.queueInstallation(former.store, seg, false)
		}
	}
	if !seg.isComplete() {
		return
	}
	if len(seg.ReplacedStores) > 0 {
		m.addReplacedCounts(seg, -1)
		seg.ReplacedStores = nil
		m.saveConfiguration(seg)
	}
	seg.formerReplicas = slices.DeleteFunc(seg.formerReplicas, func(former formerReplica) bool {
		if former.reportedVersion <= seg.Version {
			m.queueInstallation(former.store, seg, true)
		}
		return former.reportedVersion <= seg.Version
	})
}

// releaseOwner tells a restarted replica, once that is true, that no owner will come to check it for a rollback.
func (m *Manager) releaseOwner(r *replica) {
	if !m.config.HasGrantEnded(r.segment.disk.Id, r.awaitedGrantNumber) {
		m.retrySegmentLater(r.segment)
		return
	}
	m.queueOwnerRelease(r)
	r.awaitedGrantNumber = 0
}
