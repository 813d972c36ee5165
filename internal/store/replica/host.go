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

func (h *handler) handleHostRequest(request *wire.Message) {
	s := h.node.findSegment(getRequestKey(request))
	grant, err := h.authorizeRequest(request, s)
	if err != nil {
		h.denyRequest(request, err)
		return
	}
	if s = h.lockSegment(request, s); s == nil {
		return
	}
	if grant.Snapshot != 0 || request.Kind == wire.KindListChanges {
		h.handleSnapshotRequest(request, s, grant.Snapshot)
		return
	}
	h.serveHostRequest(request, s, grant)
	s.mutex.Unlock()
	h.runReads()
}

// serveHostRequest runs under the segment's mutex. It adds the reply, or begins
// the read that produces it.
func (h *handler) serveHostRequest(request *wire.Message, s *segment, grant *vdisk.Grant) {
	if err := checkHostRequest(request, &s.config); err != nil {
		h.denyRequest(request, err)
		return
	}
	// Evidence without proof may be true, so the replica does not vote for its sender.
	isUnproven := s.isMember() && h.node.witness.checkHostEvidence(request.Position, request.GetPositionTag(), h.name)
	if isUnproven && !request.Kind.IsWrite() && !h.hasLoggedUnprovenPosition.Swap(true) {
		h.node.config.Logger.Warn("refusing a host that remembers a position which this disk lacks, without a valid tag",
			"host", h.name, "segment", s.key, "position", request.Position)
	}
	if !isUnproven {
		s.recordOwnerRequest(request, grant)
	}
	if request.Kind == wire.KindQuery {
		h.addVote(request, s, wire.StatusOK, s.statePosition).Body = &wire.Body{State: s.getState()}
		return
	}
	if decision := s.admitHostRequest(request, grant, !isUnproven); isUnproven || decision != eligibility.Eligible {
		testhook.MarkBranch("replica.not-voting")
		h.addReply(request, wire.StatusUnavailable, &wire.Body{Reason: s.explainRefusal(decision, isUnproven)}, 0)
		return
	}

	var status wire.Status
	var err error
	if request.Kind == wire.KindRegister {
		status, err = s.registerGrant(grant)
	} else if status, err = s.admitEpoch(request, grant); status == wire.StatusOK {
		s.lag.setConnection(h.isClosed, request, s.watermark)
		s.hostAbsence = hostAbsence{} // The connection may close before the next sample.
		s.recordOwnerActivity()
		if request.Kind == wire.KindFence {
			s.applyOutageReport(request)
		}
	}
	switch {
	case err != nil:
		h.deferRequest(request, err)
	case status != wire.StatusOK || request.Kind == wire.KindRegister:
		h.addVote(request, s, status, s.statePosition).Body = &wire.Body{State: s.getState()}
	case request.Kind.IsData():
		run := h.takeRun(s)
		h.storeWrites(run, s, grant)
		h.beginReads(run, s)
	case request.Kind == wire.KindCollect:
		s.fillCollectReply(h.addVote(request, s, status, s.position), request)
	case request.Flags&wire.FlagCatchUp != 0:
		s.fillSettlementReply(h.addVote(request, s, status, s.position), request)
	default:
		h.addVote(request, s, status, s.statePosition)
	}
}

// explainRefusal tells a host why the replica does not vote for its request.
func (s *segment) explainRefusal(decision eligibility.Decision, isUnproven bool) string {
	switch {
	case decision == eligibility.NotMember:
		return "the configuration does not name the incarnation of the node's data directory"
	case decision == eligibility.Incomplete:
		return "the replica is rebuilding"
	case decision == eligibility.BootUnconfirmed:
		if name := s.node.witness.findUnreportedVoter(&s.config); name != "" {
			return "restarted, and the controllers' records were restored; start the absent store node, or run `store confirm-down " + name + "`"
		}
		return "restarted, and must first be checked by a controller or by both peers; start a controller or the absent store node"
	case !isUnproven:
		return s.explainVerification()
	}
	return "the node lacks the position that the host remembers"
}

func (h *handler) deferRequest(request *wire.Message, cause error) {
	testhook.MarkBranch("replica.request-deferred")
	status := wire.StatusUnavailable
	if errors.Is(cause, engine.ErrFull) {
		status = wire.StatusNoSpace
	}
	if reply := h.addReply(request, status, wire.NewReasonBody(cause), 0); errors.Is(cause, engine.ErrBacklogLimit) {
		reply.Flags |= wire.FlagBacklog
	}
}

// addVote adds a reply that tells the host the position that it depends on.
func (h *handler) addVote(request *wire.Message, s *segment, status wire.Status, position engine.Position) *wire.Message {
	reply := h.addReply(request, status, nil, position)
	if h.setVotePosition(reply, request, s, position); request.Kind == wire.KindFence && len(s.cuts.all) > 0 {
		reply.Body = &wire.Body{State: wire.SegmentState{Cuts: s.listCuts()}}
	}
	return reply
}

// setVotePosition omits the tag of a position that the host will discard.
func (h *handler) setVotePosition(reply, request *wire.Message, s *segment, log engine.Position) {
	w := &h.node.witness
	position := wire.Position{Incarnation: s.incarnation, Boot: w.boot, Log: log}
	var tag uint64
	if position.IsAfter(request.Position) {
		tag = w.tagger.computeTag(position, &h.tagBuffer)
	}
	if reply.SetPosition(position, tag); len(s.cuts.all) > 0 {
		reply.Flags |= wire.FlagHasCuts
	}
}

func checkHostRequest(request *wire.Message, config *vdisk.SegmentConfig) error {
	if seal := request.Context.Seal; seal.Epoch > request.Epoch || request.Watermark.Epoch > request.Epoch ||
		(seal != wire.Seal{} && (seal.Watermark.Epoch >= seal.Epoch || seal.Previous >= seal.Epoch)) {
		return fmt.Errorf("%s or watermark %s is invalid at epoch %s", seal, request.Watermark, request.Epoch)
	}
	if request.Body != nil && slices.ContainsFunc(request.Body.State.Seals, func(seal wire.Seal) bool { return seal.Epoch >= request.Epoch }) {
		return fmt.Errorf("an inherited seal is not below epoch %s", request.Epoch)
	}
	if !request.Kind.IsData() {
		return nil
	}
	maxBlocks := uint32(vdisk.MaxDataBlocks)
	if request.Kind == wire.KindZero && request.Flags&wire.FlagLost == 0 {
		maxBlocks = vdisk.MaxZeroBlocks
	}
	blocks, segmentBlocks := wire.Range{FirstBlock: request.FirstBlock, BlockCount: uint64(request.BlockCount)}, wire.GetSegmentBlocks(config)
	switch {
	case request.BlockCount > maxBlocks || !blocks.IsWithin(segmentBlocks):
		return fmt.Errorf("%s has %d blocks from block %d, expected 1 to %d blocks below block %d",
			request.Kind, request.BlockCount, request.FirstBlock, maxBlocks, segmentBlocks)
	case request.Kind != wire.KindRead && request.Sequence == 0:
		return fmt.Errorf("%s has the sequence number 0", request.Kind)
	case request.Kind == wire.KindWrite && (request.Blocks.Len() != int(request.BlockCount) || request.GetPayloadBytes() != int(request.BlockCount)*vdisk.BlockBytes):
		return fmt.Errorf("write of %d blocks has %d checksums and %d bytes", request.BlockCount, request.Blocks.Len(), request.GetPayloadBytes())
	}
	return nil
}

func (s *segment) isFenced(request *wire.Message) bool {
	// Only a recovery can have missed a seal legitimately: one that is on a single
	// replica. Any other sender took its state from a deposed owner.
	hasMissedRecovery := request.Context.Seal.Epoch < s.state.GetSeal().Epoch && request.Flags&wire.FlagRecovery == 0
	return (request.Epoch < s.state.Fence || hasMissedRecovery) && !testhook.IsMutated(testhook.DropFence)
}

// admitEpoch is the fence. For a request that passes, it applies the request's
// epoch, seal and watermark.
func (s *segment) admitEpoch(request *wire.Message, grant *vdisk.Grant) (wire.Status, error) {
	seal, sealEpoch := request.Context.Seal, s.state.GetSeal().Epoch
	if s.isFenced(request) {
		if request.Kind.IsWrite() {
			testhook.MarkBranch("replica.stale-write")
			s.node.staleWriteCount.Add(1)
			s.recordWrite(request, false)
		}
		return wire.StatusFenced, nil
	}
	if request.Epoch <= s.state.Fence && seal.Epoch <= sealEpoch {
		return wire.StatusOK, s.settle(request.Watermark, request.Context.Cuts)
	}
	known := s.state.Seals
	if request.Body != nil {
		known = request.Body.State.Seals
	}
	update := wire.SegmentState{Fence: request.Epoch, Watermark: request.Watermark, Grants: []vdisk.Grant{*grant}, LowestGrant: grant.Number, Cuts: request.Context.Cuts}
	var sealErr error
	if seal.Epoch > sealEpoch {
		if update.Seals, sealErr = s.extendSeals(known, seal); sealErr != nil {
			update.Watermark = vdisk.Version{}
		}
	}
	if err := s.mergeState(&update); err != nil {
		return wire.StatusOK, err
	}
	if s.phase == phaseRebuilding {
		return wire.StatusOK, errSealMissing
	}
	return wire.StatusOK, sealErr
}
