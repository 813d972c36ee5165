package replica

import (
	"errors"
	"fmt"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica/eligibility"
	"drainless/internal/store/wire"
)

// maxListingStepCount bounds the chunks that one reply to wire.KindListChanges reads.
const maxListingStepCount = 256

// handleSnapshotRequest serves a request under the grant of a snapshot, which is not subject to the fence. It releases the segment's mutex.
func (h *handler) handleSnapshotRequest(request *wire.Message, s *segment, snapshot vdisk.SnapshotID) {
	cut, isAdmitted := h.admitSnapshotRequest(request, s, snapshot)
	cuts := s.cuts.all
	if isAdmitted && request.Kind == wire.KindRead {
		j := h.newReadJob(request, s)
		s.node.engine.BeginSnapshotRead(s.key, cut, &j.pending)
		j.reply.position = max(j.pending.Position, s.statePosition)
		h.setVotePosition(&j.reply.message, request, s, j.reply.position)
		h.readJobs = append(h.readJobs, j)
	}
	s.mutex.Unlock()
	if h.runReads(); !isAdmitted || request.Kind != wire.KindListChanges {
		return
	}
	body, nextChunk, err := s.listChanges(request, cut)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && !slices.Equal(cuts, s.cuts.all) {
		err = errors.New("the segment's snapshots have changed during the listing")
	}
	if err != nil {
		h.deferRequest(request, err)
		return
	}
	reply := h.addVote(request, s, wire.StatusOK, s.position)
	if reply.Body, reply.FirstBlock = body, getChunkStart(nextChunk); nextChunk != 0 {
		reply.Flags |= wire.FlagMore
	}
}

// admitSnapshotRequest returns the version of the snapshot's cut, or adds a refusal. Only a verified voter that lists the cut answers.
func (h *handler) admitSnapshotRequest(request *wire.Message, s *segment, snapshot vdisk.SnapshotID) (cut vdisk.Version, isAdmitted bool) {
	err := checkHostRequest(request, &s.config)
	if isListing := request.Kind == wire.KindListChanges && request.Body != nil; request.Kind != wire.KindRead && !isListing {
		err = fmt.Errorf("the grant of snapshot %s does not cover %s", snapshot, request.Kind)
	}
	if err != nil {
		h.denyRequest(request, err)
		return cut, false
	}
	s.applyBootConfirmation()
	decision := eligibility.Decide(s.getEligibility(), eligibility.Purpose{Action: eligibility.Vote})
	if decision == eligibility.Unverified && testhook.IsMutated(testhook.ReadUnverifiedSnapshot) {
		decision = eligibility.Eligible
	}
	if s.phase == phaseLearning {
		decision = eligibility.Incomplete
	}
	cuts := s.listCuts()
	switch index := slices.IndexFunc(cuts, func(cut vdisk.Cut) bool { return cut.Snapshot == snapshot }); {
	case decision != eligibility.Eligible:
		h.addReply(request, wire.StatusUnavailable, &wire.Body{Reason: s.explainRefusal(decision, false)}, 0)
	case index >= 0:
		return cuts[index].Version, true
	case testhook.IsMutated(testhook.ReadUnlistedSnapshot):
		return s.watermark, true
	default:
		h.denyRequest(request, fmt.Errorf("the replica does not have snapshot %s", snapshot))
	}
	return cut, false
}

// listChanges reads index pages, so it runs without the segment's mutex. nextChunk is zero at the end of the segment.
func (s *segment) listChanges(request *wire.Message, cut vdisk.Version) (body *wire.Body, nextChunk uint32, err error) {
	body, nextChunk = &wire.Body{Limit: cut}, getChunk(request.FirstBlock)
	for range maxListingStepCount {
		var extents []engine.Extent
		if extents, nextChunk, err = s.node.engine.ListChanges(s.key, request.Body.Cursor, cut, nextChunk); err != nil {
			return nil, 0, err
		}
		for _, extent := range extents {
			if extent.IsZero && extent.Version != vdisk.LostVersion {
				body.Extents = append(body.Extents, describeExtent(extent))
			} else {
				body.Ranges = append(body.Ranges, wire.Range{FirstBlock: extent.FirstBlock, BlockCount: uint64(extent.BlockCount)})
			}
		}
		// The ranges of a quorum must fit one list, since MergeRanges would otherwise add blocks.
		if nextChunk == 0 || len(body.Extents)+engine.ChunkBlocks > wire.MaxExtentCount || len(body.Ranges)+engine.ChunkBlocks > wire.MaxRangeCount/vdisk.ReplicaCount {
			break
		}
	}
	body.Ranges = wire.MergeRanges(body.Ranges)
	return body, nextChunk, nil
}
