package simhost

import (
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

type simulatedReplica struct {
	config packedConfig
	// hasData and dataBytes are set for a founding member, and once a later one has copied.
	dataBytes uint64
	hasData   bool
}

type acceptor struct {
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
	r, a := s.image.replicas[key], s.image.acceptors[key]
	config := &s.world.configs.templates[r.config.templateIndex]
	return &nodepb.SegmentReport{
		DiskId: uint64(key.disk), Index: key.index, ConfigurationVersion: config.Version, LiveBytes: s.ReplicaBytes + r.dataBytes, GroupKey: config.groupKey,
		IsVoting: r.hasData && slices.ContainsFunc(config.Members[:], s.isMember), IsCopied: r.hasData && s.isMember(config.Learner),
		PromisedBallot: a.promisedBallot, AcceptedBallot: a.acceptedBallot, AcceptedSuccessor: a.acceptedSuccessor,
	}
}

func (s *Store) getConfig(key segmentKey) vdisk.SegmentConfig {
	return s.world.configs.unpack(key, s.image.replicas[key].config)
}

func (s *Store) deleteReplica(key segmentKey) {
	s.countReplica(key, false)
	delete(s.image.replicas, key)
	delete(s.image.acceptors, key)
}

func (s *Store) installSegment(token []byte) *nodepb.SegmentReport {
	config, err := vdisk.VerifyToken[vdisk.SegmentConfig](s.world.config.Verifier, token)
	if err != nil {
		s.world.addViolation("%s received an invalid configuration: %v", s.Name, err)
		return nil
	}
	key := segmentKey{config.Disk, config.Index}
	s.world.checkConfiguration(key, config)
	previous, exists := s.image.replicas[key]
	previousConfig, joinedVersion := s.getConfig(key), s.getJoinedVersion(config)
	isNamed := slices.ContainsFunc(append(config.Members[:], config.Learner), func(member vdisk.Member) bool { return member.Node == s.Name })
	switch {
	case config.Version < previousConfig.Version:
		report := s.buildReport(key)
		report.Configuration = s.world.configs.getToken(key, previous.config)
		return report
	case !isNamed:
		if exists && s.world.countCompleteVoters(key, config, -1) < vdisk.Quorum {
			s.world.addViolation("%s was told to drop its replica of %v, which has no quorum without it", s.Name, key)
		}
		s.deleteReplica(key)
		return nil
	case config.Version > previousConfig.Version:
		r := simulatedReplica{config: s.world.configs.pack(config)}
		if r.hasData = joinedVersion == 1 || previous.hasData && s.getJoinedVersion(previousConfig) == joinedVersion; r.hasData {
			r.dataBytes = s.world.getDataBytes(config)
		}
		s.world.configs.tokens[tokenKey{key, r.config}] = token
		s.deleteReplica(key)
		s.changeReplica(key, func() { s.image.replicas[key] = r })
		s.scheduleRebuild(key)
	}
	return s.buildReport(key)
}

// scheduleRebuild lets the node's copies use its repair rate one after the other.
func (s *Store) scheduleRebuild(key segmentKey) {
	w, started := s.world, s.image.replicas[key]
	if started.hasData {
		return
	}
	copied := simulatedReplica{config: started.config, hasData: true, dataBytes: w.getDataBytes(s.getConfig(key))}
	copyTime := max(s.copyEndTime.Sub(w.now), 0) + time.Duration(float64(copied.dataBytes)/max(w.config.RepairBytesPerSecond, 1)*float64(time.Second))
	s.copyEndTime = w.now.Add(copyTime)
	w.Schedule(copyTime+w.config.RebuildTime, func() {
		if s.isUp && s.image.replicas[key] == started {
			s.RepairedBytes += copied.dataBytes
			s.changeReplica(key, func() { s.image.replicas[key] = copied })
			s.SendHeartbeat(s.buildReport(key))
		}
	})
}

func (s *Store) answerProposal(proposal *nodepb.SuccessorProposal) *nodepb.SegmentReport {
	report := s.installSegment(proposal.Configuration)
	if report == nil || report.Configuration != nil || proposal.Ballot < report.PromisedBallot {
		return report
	}
	key := segmentKey{vdisk.ID(report.DiskId), report.Index}
	a := s.image.acceptors[key]
	if a.promisedBallot = proposal.Ballot; len(proposal.Successor) > 0 {
		a.acceptedBallot, a.acceptedSuccessor = proposal.Ballot, proposal.Successor
	}
	s.changeReplica(key, func() { s.image.acceptors[key] = a })
	return s.buildReport(key)
}

// describeSegments returns nil for a nil request.
func (s *Store) describeSegments(request *nodepb.DescribeSegments) (reports []*nodepb.SegmentReport) {
	for index := uint32(0); request != nil && index < vdisk.MaxSegmentCount; index++ {
		key := segmentKey{vdisk.ID(request.DiskId), index}
		if r, exists := s.image.replicas[key]; exists {
			report := s.buildReport(key)
			report.Configuration, report.Description = s.world.configs.getToken(key, r.config), &nodepb.SegmentDescription{
				RequestId: request.RequestId, WasComplete: r.hasData, JoinedVersion: report.ConfigurationVersion,
				WatermarkEpoch: uint64(s.Watermark.Epoch), WatermarkSequence: s.Watermark.Sequence,
			}
			reports = append(reports, report)
		}
	}
	return reports
}

func (w *World) hasData(key segmentKey, member vdisk.Member) bool {
	s := w.stores[member.Node]
	r := s.image.replicas[key]
	return s.isMember(member) && r.hasData && s.getJoinedVersion(s.getConfig(key)) == member.JoinedVersion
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
func (w *World) checkConfiguration(key segmentKey, config vdisk.SegmentConfig) {
	previous := w.configs.unpack(key, w.segments[key])
	if config.Version == previous.Version && config != previous {
		w.addViolation("segment %v has two configurations with version %d", key, config.Version)
	}
	if config.Version <= previous.Version {
		return
	}
	w.segments[key] = w.configs.pack(config)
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
