package replica

import (
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/engine"
)

// liveBytesDivisor selects the share by which a replica's live bytes must change to cause a report.
const liveBytesDivisor = 8

// Report is the durable state of one replica. nodepb.SegmentReport describes the fields.
type Report struct {
	Key                          engine.SegmentKey
	ConfigVersion                uint32
	IsVoting, IsCopied, IsBehind bool
	IsUnverified, IsOutOfSpace   bool
	AwaitedGrant                 uint32
	LiveBytes                    uint64
	DamagedBlockCount            uint64
	HasSearchedVoters            bool
	SearchedFormerSetID          uint64
	AwaitedVoters                uint32
	UnreachableMembers           uint32
	IsUnreachableFromHost        bool
	MembersWithoutHost           uint32
	HasUnreadableChunks          bool
	ActiveGrant                  uint32
	IsAwaitingOwner              bool
	acceptor                     acceptor
}

func (r *Report) encode() *nodepb.SegmentReport {
	return &nodepb.SegmentReport{
		DiskId: uint64(r.Key.Disk), Index: r.Key.Index, ConfigurationVersion: r.ConfigVersion,
		IsVoting: r.IsVoting, IsCopied: r.IsCopied, IsBehind: r.IsBehind, AwaitedGrantNumber: r.AwaitedGrant, LiveBytes: r.LiveBytes,
		DamagedBlockCount: r.DamagedBlockCount, HasSearchedVoters: r.HasSearchedVoters, SearchedFormerSetId: r.SearchedFormerSetID,
		AwaitedVoters: r.AwaitedVoters, UnreachableMembers: r.UnreachableMembers, IsUnreachableFromHost: r.IsUnreachableFromHost,
		IsUnverified: r.IsUnverified, IsOutOfSpace: r.IsOutOfSpace, MembersWithoutHost: r.MembersWithoutHost,
		HasUnreadableChunks: r.HasUnreadableChunks, ActiveGrantNumber: r.ActiveGrant, IsAwaitingOwner: r.IsAwaitingOwner,
		PromisedBallot: r.acceptor.promisedBallot, AcceptedBallot: r.acceptor.acceptedBallot, AcceptedSuccessor: []byte(r.acceptor.acceptedSuccessor),
	}
}

// ListReports returns a Report for every replica that the node has.
func (n *Node) ListReports() []Report {
	var reports []Report
	for _, s := range n.listSegments() {
		s.mutex.Lock()
		if report, exists := s.getDurableReport(); exists {
			reports = append(reports, report)
		}
		s.mutex.Unlock()
	}
	return reports
}

// takeChangedReports returns the queued reports that are durable.
func (n *Node) takeChangedReports() []*nodepb.SegmentReport {
	var reports []*nodepb.SegmentReport
	for _, s := range n.changedReports.takeAll() {
		s.mutex.Lock()
		if s.isReportQueued = !n.isDurable(s.reportPosition); s.isReportQueued {
			n.changedReports.add(s)
		} else if report, exists := s.getDurableReport(); exists || s.isTokenRequested && !s.isDeleted {
			encoded := report.encode()
			if s.isTokenRequested {
				encoded.Configuration, s.isTokenRequested = s.token, false
			}
			reports = append(reports, encoded)
		}
		s.mutex.Unlock()
	}
	return reports
}

func (s *segment) buildReport() Report {
	report := Report{
		Key: s.key, ConfigVersion: s.config.Version, IsVoting: s.phase == phaseVoting, IsCopied: s.isCopied,
		IsBehind: s.isCopyBlocked || s.phase == phaseVoting && s.lag.isBehind, LiveBytes: s.node.engine.GetLiveBytes(s.key), acceptor: s.acceptor,
	}
	if report.DamagedBlockCount = s.countDamagedBlocks(); report.DamagedBlockCount > 0 {
		report.HasSearchedVoters = s.hasSearchedVoters()
		if s.hasFormerSet() && len(s.listUnsearchedFormers()) == 0 {
			report.SearchedFormerSetID = s.search.formers.id
		}
	}
	report.AwaitedVoters = s.missing.awaitedVoters
	if report.IsVoting {
		report.UnreachableMembers = s.unreachableMembers & (1<<len(s.config.ListMembers()) - 1)
		report.IsUnreachableFromHost, report.MembersWithoutHost = s.hostAbsence.isDetected(), s.hostOutage.slots
		report.ActiveGrant = s.getActiveGrant()
	}
	report.HasUnreadableChunks = s.hasUnreadableChunks
	report.IsAwaitingOwner = s.phase == phaseLearning && s.ownerActivity.configVersion < s.joinedVersion
	report.IsUnverified = s.isMember() && !s.isVerified()
	report.IsOutOfSpace = report.IsUnverified && s.lacksVerificationSpace()
	if s.isOwnerAwaited {
		report.AwaitedGrant = s.getUncheckedGrant()
	}
	if previous := s.report.LiveBytes; max(previous, report.LiveBytes)-min(previous, report.LiveBytes) < previous/liveBytesDivisor {
		report.LiveBytes = previous
	}
	return report
}

// updateReport queues a report if it differs from the previous one.
func (s *segment) updateReport() {
	if s.buildReport() != s.report {
		s.queueReport()
	}
}

// queueReport makes the replica's current state leave once it is durable.
func (s *segment) queueReport() {
	if s.node.isDurable(s.reportPosition) {
		s.durableReport = s.report
	}
	s.report, s.reportPosition = s.buildReport(), s.position
	if !s.isReportQueued {
		s.isReportQueued = true
		s.node.changedReports.add(s)
	}
	if callback := s.node.config.OnReport; callback != nil {
		s.node.runWhenDurable(durabilityWaiter{position: s.position, action: callback})
	}
}

// getDurableReport also returns whether the node has the replica.
func (s *segment) getDurableReport() (report Report, exists bool) {
	if report = s.durableReport; s.node.isDurable(s.reportPosition) {
		report = s.report
	}
	exists = report != Report{} && s.phase != phaseAbsent && s.phase != phaseDropped
	// A report from before the replica joined describes an earlier membership.
	if !s.isMember() || report.ConfigVersion < s.joinedVersion {
		report = Report{Key: s.key, ConfigVersion: report.ConfigVersion, LiveBytes: report.LiveBytes}
	}
	return report, exists
}
