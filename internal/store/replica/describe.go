package replica

import (
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// descriptionRequest is answered in the next heartbeat.
type descriptionRequest struct {
	id       uint64
	segments []*segment
	// checkedKeys are the segments whose index pages the answer awaits until checkDeadline.
	checkedKeys   []engine.SegmentKey
	checkDeadline time.Duration
}

func (n *Node) beginDescription(command *nodepb.DescribeSegments) descriptionRequest {
	defer n.commitSegments()
	request := descriptionRequest{id: command.GetRequestId(), checkDeadline: n.config.Now() + indexCheckTimeout}
	for index := range uint32(vdisk.MaxSegmentCount) {
		if s := n.findSegment(engine.SegmentKey{Disk: vdisk.ID(command.GetDiskId()), Index: index}); s != nil {
			request.segments = append(request.segments, s)
			if command.GetCheckedSegmentMask()>>index&1 != 0 {
				request.checkedKeys = append(request.checkedKeys, s.key)
				n.scrubber.indexChecks.add(s.key)
			}
		}
	}
	return request
}

func (s *Session) appendDescriptions(reports []*nodepb.SegmentReport) []*nodepb.SegmentReport {
	n, requests := s.node, s.descriptionRequests
	s.descriptionRequests = nil
	for _, request := range requests {
		if n.config.Now() < request.checkDeadline && slices.ContainsFunc(request.checkedKeys, n.scrubber.indexChecks.has) {
			s.descriptionRequests = append(s.descriptionRequests, request)
			continue
		}
		for _, found := range request.segments {
			reports = found.appendDescription(reports, request.id, slices.Contains(request.checkedKeys, found.key))
		}
	}
	return reports
}

func (s *segment) appendDescription(reports []*nodepb.SegmentReport, requestID uint64, isIndexChecked bool) []*nodepb.SegmentReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report, exists := s.getDurableReport()
	report.LiveBytes = s.node.engine.GetLiveBytes(s.key)
	if !exists {
		return reports
	}
	if isIndexChecked {
		report.HasUnreadableChunks = s.node.hasUnreadableChunk(s.key)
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
