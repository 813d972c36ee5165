package simhost

import (
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// signedConfig is immutable, so that the replicas of a large fleet can share it.
type signedConfig struct {
	vdisk.SegmentConfig
	// token is nil for a configuration of FoundSegment.
	token []byte
}

// getConfig returns the zero value for a nil c.
func (c *signedConfig) getConfig() vdisk.SegmentConfig {
	if c == nil {
		return vdisk.SegmentConfig{}
	}
	return c.SegmentConfig
}

func (w *World) getToken(c *signedConfig) []byte {
	if c.token == nil {
		return vdisk.SignToken(w.config.Signer, c.SegmentConfig)
	}
	return c.token
}

type simulatedReplica struct {
	config *signedConfig
	// hasData is set for a founding member, and once a later one has copied.
	hasData bool
	// isSeeded is set until the first change of a replica of FoundSegment. Its report then needs no access to config.
	isSeeded bool
	// isUnverified is set by RestartUnverified.
	isUnverified bool

	promisedBallot, acceptedBallot uint64
	acceptedSuccessor              []byte
}

func (s *Store) isMember(member vdisk.Member) bool {
	return member.Node == s.Name && member.Incarnation == s.GetIncarnation()
}

// getJoinedVersion returns zero unless config names the node's incarnation, as a voter or as the learner.
func (s *Store) getJoinedVersion(config vdisk.SegmentConfig) uint32 {
	for _, member := range append(config.Members[:], config.Learner) {
		if s.isMember(member) {
			return member.JoinedVersion
		}
	}
	return 0
}

func (s *Store) buildReport(key segmentKey) *nodepb.SegmentReport {
	r := s.image.replicas[key]
	if r.isSeeded {
		return &nodepb.SegmentReport{DiskId: uint64(key.disk), Index: key.index, ConfigurationVersion: 1, LiveBytes: s.ReplicaBytes, IsVoting: true, IsUnverified: r.isUnverified}
	}
	config := r.config.getConfig()
	var unreachableMembers, membersWithoutHost uint32
	for index, member := range config.ListMembers() {
		if slices.Contains(s.UnreachableStores, member.Node) {
			unreachableMembers |= 1 << index
		}
		if member.Node == s.StoreWithoutHost {
			membersWithoutHost |= 1 << index
		}
	}
	report := &nodepb.SegmentReport{
		DiskId: uint64(key.disk), Index: key.index, ConfigurationVersion: config.Version, LiveBytes: s.ReplicaBytes,
		IsVoting: r.hasData && slices.ContainsFunc(config.Members[:], s.isMember), IsCopied: r.hasData && s.isMember(config.Learner),
		PromisedBallot: r.promisedBallot, AcceptedBallot: r.acceptedBallot, AcceptedSuccessor: r.acceptedSuccessor,
		DamagedBlockCount: s.DamagedBlockCount, UnreachableMembers: unreachableMembers, MembersWithoutHost: membersWithoutHost, IsUnverified: r.isUnverified,
	}
	if s.EditReport != nil {
		s.EditReport(report)
	}
	return report
}

func (s *Store) searchFormerReplicas(sets []*nodepb.FormerReplicaSet) (reports []*nodepb.SegmentReport) {
	isUnsearchable := func(former *nodepb.FormerReplica) bool {
		store := s.world.GetStore(former.Store)
		return former.Address == "" || slices.Contains(s.UnreachableStores, former.Store) ||
			former.Incarnation != 0 && former.Incarnation != store.GetIncarnation()
	}
	for _, set := range sets {
		if !slices.ContainsFunc(set.Replicas, isUnsearchable) {
			report := s.buildReport(segmentKey{vdisk.ID(set.DiskId), set.Index})
			report.SearchedFormerSetId, reports = set.Id, append(reports, report)
		}
	}
	return reports
}

// FoundSegment gives each member of a first configuration its replica, without the cost of a command. It needs Config.Signer.
// Those replicas ignore a node's simulated damage and unreachable peers.
func (w *World) FoundSegment(config vdisk.SegmentConfig) {
	key, signed := segmentKey{config.Disk, config.Index}, &signedConfig{SegmentConfig: config}
	w.checkConfiguration(key, signed)
	for _, member := range config.Members {
		w.stores[member.Node].image.replicas[key] = simulatedReplica{config: signed, hasData: true, isSeeded: true}
	}
}

func (s *Store) installSegment(token []byte, abandonedTimes []int64) *nodepb.SegmentReport {
	config, err := vdisk.VerifyToken[vdisk.SegmentConfig](s.world.config.Verifier, token)
	if err != nil {
		s.world.addViolation("%s received an invalid configuration: %v", s.Name, err)
		return nil
	}
	key, signed := segmentKey{config.Disk, config.Index}, &signedConfig{config, token}
	s.world.checkConfiguration(key, signed)
	if s.image.deletedDisks[config.Disk] && !s.HasReplica(config.Disk, config.Index) && !config.HasRejoined(slices.IndexFunc(config.Members[:], s.isMember)) {
		return &nodepb.SegmentReport{DiskId: uint64(config.Disk), Index: config.Index, IsDiskDeleted: true}
	}
	isAbandoned := func(own *signedConfig) bool {
		return own != nil && (own.IsAbandonedBy(&config) || slices.Contains(abandonedTimes, own.RecoveryUnixMs))
	}
	if isAbandoned(s.image.replicas[key].config) {
		if s.world.countCompleteVoters(key, config, -1) < vdisk.Quorum {
			s.world.addViolation("%s was told to discard an abandoned recovery of %v, which has no quorum without it", s.Name, key)
		}
		delete(s.image.replicas, key)
		defer s.SendHeartbeat(&nodepb.SegmentReport{DiskId: uint64(config.Disk), Index: config.Index, ConfigurationVersion: config.Version, Configuration: token})
	}
	if isAbandoned(s.image.droppedConfigs[key]) {
		delete(s.image.droppedConfigs, key)
	}
	previous, exists := s.image.replicas[key]
	joinedVersion := s.getJoinedVersion(config)
	isNamed := slices.ContainsFunc(append(config.Members[:], config.Learner), func(member vdisk.Member) bool { return member.Node == s.Name })
	switch dropped := s.image.droppedConfigs[key]; {
	case !exists && dropped != nil && dropped.Supersedes(&config):
		return &nodepb.SegmentReport{DiskId: uint64(config.Disk), Index: config.Index, ConfigurationVersion: dropped.Version, Configuration: dropped.token}
	case exists && previous.config.Supersedes(&config):
		report := s.buildReport(key)
		report.Configuration = s.world.getToken(previous.config)
		return report
	case !isNamed:
		if exists && s.world.countCompleteVoters(key, config, -1) < vdisk.Quorum {
			s.world.addViolation("%s was told to drop its replica of %v, which has no quorum without it", s.Name, key)
		}
		delete(s.image.replicas, key)
		s.image.droppedConfigs[key] = signed
		return nil
	case config.Version > previous.config.getConfig().Version:
		hasData := joinedVersion == 1 || previous.hasData && s.getJoinedVersion(previous.config.getConfig()) == joinedVersion
		s.image.replicas[key] = simulatedReplica{config: signed, hasData: hasData}
		s.scheduleRebuild(key)
	}
	return s.buildReport(key)
}

func (s *Store) scheduleRebuild(key segmentKey) {
	started := s.image.replicas[key]
	if started.hasData {
		return
	}
	delay := s.world.config.RebuildTime
	if rate := s.world.config.RebuildBytesPerSecond; rate > 0 {
		delay += max(s.rebuildEndTime.Sub(s.world.now), 0) + time.Duration(float64(s.ReplicaBytes)/rate*float64(time.Second))
		s.rebuildEndTime = s.world.now.Add(delay)
	}
	s.world.Schedule(delay, func() {
		if current := s.image.replicas[key]; s.isUp && current.config.getConfig() == started.config.getConfig() && !current.hasData {
			current.hasData = true
			s.image.replicas[key] = current
			s.SendHeartbeat(s.buildReport(key))
		}
	})
}

func (s *Store) answerProposal(proposal *nodepb.SuccessorProposal) *nodepb.SegmentReport {
	report := s.installSegment(proposal.Configuration, nil)
	if report == nil || report.IsDiskDeleted || report.Configuration != nil || proposal.Ballot < report.PromisedBallot {
		return report
	}
	key := segmentKey{vdisk.ID(report.DiskId), report.Index}
	r := s.image.replicas[key]
	if r.isSeeded, r.promisedBallot = false, proposal.Ballot; len(proposal.Successor) > 0 {
		r.acceptedBallot, r.acceptedSuccessor = proposal.Ballot, proposal.Successor
	}
	s.image.replicas[key] = r
	return s.buildReport(key)
}

// describeSegments returns nil for a nil request.
func (s *Store) describeSegments(request *nodepb.DescribeSegments) (reports []*nodepb.SegmentReport) {
	if request == nil {
		return nil
	}
	disk := s.world.getDisk(request.DiskId)
	var grants []*nodepb.KnownGrant
	for _, grant := range disk.grants {
		grants = append(grants, &nodepb.KnownGrant{Number: grant.Number, Holder: grant.Host, BootId: grant.BootID, AttemptId: grant.Attempt})
	}
	for index := range disk.segmentCount {
		key := segmentKey{vdisk.ID(request.DiskId), index}
		if r, exists := s.image.replicas[key]; exists {
			report := s.buildReport(key)
			report.Configuration, report.Description = s.world.getToken(r.config), &nodepb.SegmentDescription{
				RequestId: request.RequestId, WasComplete: r.hasData, JoinedVersion: r.config.Version,
				WatermarkEpoch: uint64(s.Watermark.Epoch), WatermarkSequence: s.Watermark.Sequence,
				HighestGrantNumber: disk.getHighestGrantNumber(), Fence: uint64(max(disk.fence, vdisk.NewEpoch(r.config.RecoveryGrant, 0))), Grants: grants,
			}
			reports = append(reports, report)
		}
	}
	return reports
}

func (w *World) hasData(key segmentKey, member vdisk.Member) bool {
	s := w.stores[member.Node]
	r := s.image.replicas[key]
	return s.isMember(member) && r.hasData && s.getJoinedVersion(r.config.getConfig()) == member.JoinedVersion
}

// countCompleteVoters counts the voters of config, other than skippedSlot, that have their data.
func (w *World) countCompleteVoters(key segmentKey, config vdisk.SegmentConfig, skippedSlot int) (voterCount int) {
	for slot, member := range config.Members {
		if slot != skippedSlot && w.hasData(key, member) {
			voterCount++
		}
	}
	return voterCount
}

// checkConfiguration checks a new version against the one before it.
func (w *World) checkConfiguration(key segmentKey, signed *signedConfig) {
	config, previous := signed.SegmentConfig, w.segments[key].getConfig()
	if config.Version == previous.Version && config.RecoveryUnixMs == previous.RecoveryUnixMs && config != previous {
		w.addViolation("segment %v has two configurations with version %d: %+v and %+v", key, config.Version, previous, config)
	}
	if !config.Supersedes(&previous) {
		return
	}
	disk := w.getDisk(uint64(key.disk))
	w.segments[key], disk.segmentCount = signed, max(disk.segmentCount, key.index+1)
	for slot, member := range config.Members {
		if member.JoinedVersion == previous.Members[slot].JoinedVersion {
			continue
		}
		domain := w.stores[member.Node].FailureDomain
		if slices.ContainsFunc(slices.Delete(slices.Clone(config.Members[:]), slot, slot+1), func(other vdisk.Member) bool {
			return other.Node == member.Node || domain != "" && w.stores[other.Node].FailureDomain == domain
		}) {
			w.addViolation("version %d of segment %v adds a member to a failure domain that has one", config.Version, key)
		}
		switch {
		case previous.Version == 0 || config.RecoveryGrant != 0:
		case member == previous.Learner && !w.hasData(key, member):
			w.addViolation("version %d of segment %v promotes a learner that has not copied", config.Version, key)
		case member != previous.Learner && w.countCompleteVoters(key, config, slot) < vdisk.Quorum:
			w.addViolation("version %d of segment %v replaces member %d while another does not vote", config.Version, key, slot)
		}
	}
}
