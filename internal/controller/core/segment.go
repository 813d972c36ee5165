package core

import (
	"slices"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// Segments that found no store for a replica are tried again at this rate.
const (
	blockedSegmentInterval = 100 * time.Millisecond
	blockedSegmentBatch    = 256
)

type segment struct {
	*record.Segment
	queueEntry
	isDegraded, isBlocked bool
	index                 uint32
	disk                  *disk
	// replicas is in the order of Members.
	replicas [vdisk.ReplicaCount]replica
	// formerReplicas are on stores that are no longer members.
	formerReplicas []formerReplica
}

// replica is what the current session of a member's store has shown.
type replica struct {
	store *store
	// listIndex is the position in store.segments.
	listIndex                    int32
	reportedVersion, sentVersion uint32
	isVoting, isRebuilding       bool
}

type formerReplica struct {
	store           *store
	reportedVersion uint32
}

func (c *Core) attachReplica(s *segment, memberIndex int) {
	member := c.getOrAddStore(s.Members[memberIndex].Store)
	s.replicas[memberIndex] = replica{store: member, listIndex: int32(len(member.segments))}
	member.segments = append(member.segments, s)
	c.addStoreLoad(member, int64(s.disk.SegmentBytes))
	if len(s.formerReplicas) > 0 {
		s.removeFormerReplica(member)
	}
}

func (c *Core) detachReplica(s *segment, memberIndex int) {
	detached := &s.replicas[memberIndex]
	member := detached.store
	updateFlag(&detached.isRebuilding, false, &member.rebuildingCount)
	last := member.segments[len(member.segments)-1]
	member.segments[detached.listIndex] = last
	last.replicas[last.findMember(member)].listIndex = detached.listIndex
	member.segments = member.segments[:len(member.segments)-1]
	c.addStoreLoad(member, -int64(s.disk.SegmentBytes))
}

// findMember returns the index of the store among the members, or -1.
func (s *segment) findMember(member *store) int {
	return slices.IndexFunc(s.replicas[:], func(r replica) bool { return r.store == member })
}

func (s *segment) removeFormerReplica(former *store) {
	s.formerReplicas = slices.DeleteFunc(s.formerReplicas, func(r formerReplica) bool { return r.store == former })
}

// isCurrent reports whether the member is connected with the incarnation that the configuration names.
func (s *segment) isCurrent(memberIndex int) bool {
	member := s.replicas[memberIndex].store
	return member.isConnected() && member.Position.GetIncarnation() == s.Members[memberIndex].Incarnation
}

// isVoting reports whether the member votes in exactly this version.
func (s *segment) isVoting(memberIndex int) bool {
	member := &s.replicas[memberIndex]
	return s.isCurrent(memberIndex) && member.isVoting && member.reportedVersion == s.Version
}

func (s *segment) countVoters() int {
	voterCount := 0
	for memberIndex := range s.replicas {
		if s.isVoting(memberIndex) {
			voterCount++
		}
	}
	return voterCount
}

// isRecordStale reports whether a store has a version that the record lacks,
// as after etcd was restored from a backup.
func (s *segment) isRecordStale() bool {
	return slices.ContainsFunc(s.replicas[:], func(r replica) bool { return r.reportedVersion > s.Version }) ||
		slices.ContainsFunc(s.formerReplicas, func(r formerReplica) bool { return r.reportedVersion > s.Version })
}

func (c *Core) reconcileSegment(s *segment) {
	if s.disk.isDeleted {
		return
	}
	if !s.isRecordStale() {
		c.updateMembers(s)
	}
	for memberIndex := range s.replicas {
		member := &s.replicas[memberIndex]
		isCurrent := s.isCurrent(memberIndex)
		// A store that has a higher version answers with that configuration.
		isOutdated := isCurrent && member.reportedVersion != s.Version || member.reportedVersion > s.Version
		if isOutdated && member.sentVersion != s.Version {
			member.sentVersion = s.Version
			c.queueInstallation(member.store, s)
		}
		isRebuilding := isCurrent && s.Members[memberIndex].JoinedVersion > 1 && !member.isVoting
		updateFlag(&member.isRebuilding, isRebuilding, &member.store.rebuildingCount)
	}
	updateFlag(&s.isDegraded, s.countVoters() < vdisk.ReplicaCount, &c.counts.degradedSegments)
	if !s.isDegraded && len(s.ReplacedStores) > 0 {
		c.setReplacedStores(s, nil)
		c.save(s.disk.Disk)
	}
	if !s.isDegraded {
		// A configuration that does not name a store tells it to drop its replica.
		s.formerReplicas = slices.DeleteFunc(s.formerReplicas, func(former formerReplica) bool {
			if former.reportedVersion <= s.Version {
				c.queueInstallation(former.store, s)
			}
			return former.reportedVersion <= s.Version
		})
	}
	if v := s.disk.vm; v != nil && v.Start != nil {
		c.vmQueue.push(v)
	}
}

// updateMembers issues at most one new version. It replaces a member only while
// the other two vote, since the new one rebuilds from both.
func (c *Core) updateMembers(s *segment) {
	for memberIndex := range s.replicas {
		if !s.isVoting((memberIndex+1)%vdisk.ReplicaCount) || !s.isVoting((memberIndex+2)%vdisk.ReplicaCount) {
			continue
		}
		if successor := c.findSuccessor(s, memberIndex); successor != nil {
			testhook.MarkBranch("controller.replace_member")
			members := slices.Clone(s.Members)
			members[memberIndex] = successor.newMember(s.Version + 1)
			s.Retired, s.RetiredVersion, s.IsRetiredSource = nil, 0, false
			if replaced := s.replicas[memberIndex].store; replaced != successor {
				s.Retired, s.RetiredVersion = s.Members[memberIndex], s.Version+1
				c.setReplacedStores(s, addItem(s.ReplacedStores, replaced.Name))
			}
			c.setConfiguration(s, s.Version+1, members)
			return
		}
	}
	if s.needsRetiredSource() {
		testhook.MarkBranch("controller.retired_source")
		s.IsRetiredSource = true
		c.setConfiguration(s, s.Version+1, s.Members)
		return
	}
	for memberIndex, member := range s.Members {
		if address := s.replicas[memberIndex].store.Address; s.isCurrent(memberIndex) && address != member.Address {
			members := slices.Clone(s.Members)
			members[memberIndex] = &record.Member{Store: member.Store, Address: address, Incarnation: member.Incarnation, JoinedVersion: member.JoinedVersion}
			c.setConfiguration(s, s.Version+1, members)
			c.segmentQueue.push(s)
			return
		}
	}
}

// needsRetiredSource reports whether the newest member rebuilds, one of its peers
// votes and the other is lost. If the newest member has begun to vote since its
// report, it ignores the retired one.
func (s *segment) needsRetiredSource() bool {
	if s.Retired == nil || s.IsRetiredSource || s.countVoters() != 1 {
		return false
	}
	isRebuilding, isPeerLost := false, false
	for memberIndex, member := range s.replicas {
		if s.Members[memberIndex].JoinedVersion == s.RetiredVersion {
			isRebuilding = s.isCurrent(memberIndex) && member.reportedVersion == s.Version && !member.isVoting
		} else if member.store.isDead || member.store.isConnected() && !s.isCurrent(memberIndex) {
			isPeerLost = true
		}
	}
	return isRebuilding && isPeerLost
}

func (c *Core) setReplacedStores(s *segment, names []string) {
	c.addReplacedCounts(s, -1)
	s.ReplacedStores = names
	c.addReplacedCounts(s, 1)
}

func (c *Core) addReplacedCounts(s *segment, delta int) {
	for _, name := range s.ReplacedStores {
		c.getOrAddStore(name).replacedCount += delta
	}
}

// findSuccessor returns the store that should take over a member, or nil.
func (c *Core) findSuccessor(s *segment, memberIndex int) *store {
	member := s.replicas[memberIndex].store
	if member.isDead || member.IsRemoved {
		peers := []*store{s.replicas[(memberIndex+1)%vdisk.ReplicaCount].store, s.replicas[(memberIndex+2)%vdisk.ReplicaCount].store}
		hasRebuildCapacity := func(candidate *store) bool { return candidate.rebuildingCount < c.config.MaxRebuilds }
		if chosen := c.chooseStores(1, peers, hasRebuildCapacity); len(chosen) > 0 {
			return chosen[0]
		}
		c.blockSegment(s)
	}
	// A rebuild in place is not rate-limited here: it moves no load, the node paces
	// its own repair, and a delay would only widen the window for a second fault.
	if member.isConnected() && !s.isCurrent(memberIndex) {
		return member
	}
	return nil
}

func (c *Core) setConfiguration(s *segment, version uint32, members []*record.Member) {
	previous := s.Members
	s.disk.changeCount += uint64(version - s.Version)
	s.Version, s.Members = version, members
	var changedIndexes []int
	for memberIndex, member := range members {
		if former := s.replicas[memberIndex]; member.Store != previous[memberIndex].Store || member.JoinedVersion != previous[memberIndex].JoinedVersion {
			changedIndexes = append(changedIndexes, memberIndex)
			s.formerReplicas = append(s.formerReplicas, formerReplica{store: former.store, reportedVersion: former.reportedVersion})
			c.detachReplica(s, memberIndex)
			s.replicas[memberIndex] = replica{}
		}
	}
	for _, memberIndex := range changedIndexes {
		c.attachReplica(s, memberIndex)
	}
	c.save(s.disk.Disk)
	if v := s.disk.vm; v != nil {
		c.vmQueue.push(v)
	}
}

// adoptConfiguration replaces a stale record with a newer configuration that a store returned.
func (c *Core) adoptConfiguration(s *segment, token []byte) {
	config, err := vdisk.VerifyToken[vdisk.SegmentConfig](c.config.Verifier, token)
	if err != nil || uint64(config.Disk) != s.disk.Id || config.Index != s.index || config.Version <= s.Version {
		return
	}
	testhook.MarkBranch("controller.adopted_configuration")
	adopted := convertToRecordSegment(config)
	s.Retired, s.RetiredVersion, s.IsRetiredSource = adopted.Retired, adopted.RetiredVersion, adopted.IsRetiredSource
	c.setConfiguration(s, adopted.Version, adopted.Members)
	c.endGroup()
}

func (c *Core) blockSegment(s *segment) {
	if s.isBlocked {
		return
	}
	s.isBlocked = true
	if c.blockedSegments = append(c.blockedSegments, s); len(c.blockedSegments) == 1 {
		c.schedule(c.now.Add(blockedSegmentInterval), c.retryBlockedSegments)
	}
}

func (c *Core) retryBlockedSegments() {
	retriedCount := min(len(c.blockedSegments), blockedSegmentBatch)
	for _, s := range c.blockedSegments[:retriedCount] {
		s.isBlocked = false
		c.segmentQueue.push(s)
	}
	if c.blockedSegments = c.blockedSegments[retriedCount:]; len(c.blockedSegments) > 0 {
		c.schedule(c.now.Add(blockedSegmentInterval), c.retryBlockedSegments)
	}
}

func (c *Core) signSegment(s *segment) []byte {
	d := s.disk
	config := vdisk.SegmentConfig{Disk: vdisk.ID(d.Id), DiskBytes: d.SizeBytes, SegmentBytes: d.SegmentBytes, Index: s.index, Version: s.Version}
	for memberIndex, member := range s.Members {
		config.Members[memberIndex] = convertToConfigMember(member)
	}
	if s.IsRetiredSource {
		config.Retired, config.RetiredVersion = convertToConfigMember(s.Retired), s.RetiredVersion
	}
	return vdisk.SignToken(c.config.Signer, config)
}

func convertToConfigMember(member *record.Member) vdisk.Member {
	return vdisk.Member{Node: member.Store, Address: member.Address, Incarnation: member.Incarnation, JoinedVersion: member.JoinedVersion}
}

func convertToRecordMember(member vdisk.Member) *record.Member {
	return &record.Member{Store: member.Node, Address: member.Address, Incarnation: member.Incarnation, JoinedVersion: member.JoinedVersion}
}

func convertToRecordSegment(config vdisk.SegmentConfig) *record.Segment {
	value := &record.Segment{Version: config.Version, RetiredVersion: config.RetiredVersion, IsRetiredSource: config.RetiredVersion != 0}
	for _, member := range config.Members {
		value.Members = append(value.Members, convertToRecordMember(member))
	}
	if value.IsRetiredSource {
		value.Retired = convertToRecordMember(config.Retired)
	}
	return value
}
