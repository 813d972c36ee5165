package replica

import (
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// descriptionRequest is answered in the next heartbeat.
type descriptionRequest struct {
	id       uint64
	segments []*segment
}

func (n *Node) beginDescription(command *nodepb.DescribeSegments) descriptionRequest {
	defer n.commitSegments()
	request := descriptionRequest{id: command.GetRequestId()}
	for index := range uint32(vdisk.MaxSegmentCount) {
		if s := n.findSegment(engine.SegmentKey{Disk: vdisk.ID(command.GetDiskId()), Index: index}); s != nil {
			request.segments = append(request.segments, s)
		}
	}
	return request
}

func (s *Session) appendDescriptions(reports []*nodepb.SegmentReport) []*nodepb.SegmentReport {
	for _, request := range s.descriptionRequests {
		for _, found := range request.segments {
			reports = found.appendDescription(reports, request.id)
		}
	}
	s.descriptionRequests = nil
	return reports
}

func (s *segment) appendDescription(reports []*nodepb.SegmentReport, requestID uint64) []*nodepb.SegmentReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report, exists := s.getDurableReport()
	report.LiveBytes = s.node.engine.GetLiveBytes(s.key)
	if !exists {
		return reports
	}
	encoded := report.encode()
	encoded.Configuration = s.token
	encoded.Description = &nodepb.SegmentDescription{
		RequestId: requestID, HighestGrantNumber: s.state.GetHighestGrant(), Fence: uint64(s.state.Fence),
		WatermarkEpoch: uint64(s.watermark.Epoch), WatermarkSequence: s.watermark.Sequence,
		WasComplete: s.wasComplete, HasLostCommits: s.hasLostCommits, JoinedVersion: s.joinedVersion, LastVotingVersion: s.getLastVotingVersion(),
	}
	for _, grant := range s.state.Grants {
		encoded.Description.Grants = append(encoded.Description.Grants, &nodepb.KnownGrant{Number: grant.Number, Holder: grant.Host, BootId: grant.BootID, AttemptId: grant.Attempt})
		if !grant.IsStopMark() {
			encoded.Description.GrantHolders = append(encoded.Description.GrantHolders, grant.Host)
		}
	}
	return append(reports, encoded)
}

// getLastVotingVersion returns SegmentDescription.LastVotingVersion.
func (s *segment) getLastVotingVersion() uint32 {
	switch {
	case s.incarnation != s.node.witness.incarnation.Load():
		return 0
	case s.phase == phaseVoting:
		return s.config.Version
	}
	return s.lastVotingVersion
}
