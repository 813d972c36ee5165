package replica

import (
	"slices"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// descriptionRequest is answered once position is durable.
type descriptionRequest struct {
	id       uint64
	segments []*segment
	position engine.Position
}

// beginDescription registers the command's stop mark, if it has one. A replica that cannot store it is not described.
func (n *Node) beginDescription(command *nodepb.DescribeSegments) descriptionRequest {
	defer n.commitSegments()
	request := descriptionRequest{id: command.GetRequestId()}
	mark := vdisk.NewStopMark(vdisk.ID(command.GetDiskId()), command.GetStopGrantNumber())
	for index := range uint32(vdisk.MaxSegmentCount) {
		s := n.findSegment(engine.SegmentKey{Disk: mark.Disk, Index: index})
		if s == nil {
			continue
		}
		position, err := s.registerStopMark(&mark)
		if err != nil {
			n.config.Logger.Warn("cannot store the mark of a stop", "segment", s.key, "error", err)
			continue
		}
		request.segments, request.position = append(request.segments, s), max(request.position, position)
	}
	return request
}

// registerStopMark returns the position at which mark is durable. It does nothing for the number zero.
func (s *segment) registerStopMark(mark *vdisk.Grant) (engine.Position, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if mark.Number == 0 || !s.isMember() || s.phase != phaseVoting && s.phase != phaseLearning {
		return 0, nil
	}
	_, err := s.registerGrant(mark)
	return s.statePosition, err
}

func (s *Session) appendDescriptions(reports []*nodepb.SegmentReport) []*nodepb.SegmentReport {
	s.descriptionRequests = slices.DeleteFunc(s.descriptionRequests, func(request descriptionRequest) bool {
		if !s.node.isDurable(request.position) {
			return false
		}
		for _, found := range request.segments {
			reports = found.appendDescription(reports, request.id)
		}
		return true
	})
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
