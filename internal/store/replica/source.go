package replica

import (
	"fmt"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica/eligibility"
	"drainless/internal/store/wire"
)

// maxPullBlocks bounds the payload of one repair reply.
const maxPullBlocks = 256

// handlePeerRequest serves a peer's repair. Repair is not subject to the fence.
func (h *handler) handlePeerRequest(request *wire.Message) {
	if request.Body == nil {
		h.denyRequest(request, fmt.Errorf("%s has no body", request.Kind))
		return
	}
	if request.Kind == wire.KindPullSettled && request.Flags&wire.FlagLost != 0 {
		h.serveFormerSearch(request)
		return
	}
	s := h.lockSegment(request, h.node.findSegment(getRequestKey(request)))
	if s == nil {
		return
	}
	pull := h.servePeerRequest(request, s)
	s.mutex.Unlock()
	if pull != nil {
		pull.finishReads()
	}
}

// servePeerRequest adds the reply. It returns the reads that complete it, if any.
func (h *handler) servePeerRequest(request *wire.Message, s *segment) *pullReply {
	segmentBlocks := wire.GetSegmentBlocks(&s.config)
	switch {
	case !hasNode(&s.config, h.name):
		h.denyRequest(request, fmt.Errorf("node %q is not a member of segment %s", h.name, s.key))
		return nil
	case request.FirstBlock >= segmentBlocks:
		h.denyRequest(request, fmt.Errorf("%s starts at block %d, expected less than %d", request.Kind, request.FirstBlock, segmentBlocks))
		return nil
	case !s.admitPeerRequest(request, h.name):
		h.addReply(request, wire.StatusUnavailable, nil, 0).Flags |= s.getDataLossFlag()
		return nil
	}
	// The position covers the configuration too, so a copy sees nothing of
	// this replica before it durably rejects the older configurations.
	reply := h.addReply(request, wire.StatusOK, &wire.Body{State: s.getState()}, s.position)
	if reply.Position = h.node.witness.getReport(h.name); reply.Position.Boot != 0 {
		reply.Position.Log = max(reply.Position.Log, s.position)
		h.node.witness.setReport(reply, reply.Position)
	}
	if s.phase == phaseSeeding && s.mayLackBlocks() {
		reply.Flags |= wire.FlagIncompleteSeed
	}
	if request.Kind == wire.KindCompare {
		reply.Body.Limit = s.getHighestUnsettled()
		if reply.Body.Limit.Less(request.Body.Limit) && s.watermark.Less(request.Body.Limit) {
			s.markChanged(false)
		}
		s.listDigests(request, reply)
		return nil
	}
	pull := &pullReply{segment: s, message: reply}
	if request.Kind == wire.KindPullSettled {
		pull.selectSettled(request)
	} else {
		pull.selectUnsettled(request)
	}
	pull.beginReads()
	return pull
}

// admitPeerRequest merges the peer's state, and reports whether the replica may serve the request.
func (s *segment) admitPeerRequest(request *wire.Message, requester string) bool {
	s.applyBootConfirmation()
	purpose := eligibility.Purpose{Action: eligibility.ServeCatchUp}
	if eligibility.Decide(s.getEligibility(), purpose) != eligibility.Eligible || s.isRestoringRetiredBlocks() || s.mergeState(&request.Body.State) != nil {
		return false
	}
	// A copy starts with this request, and does not outlast its connection.
	if request.Kind == wire.KindPullUnsettled && request.Flags&wire.FlagCatchUp == 0 {
		purpose = s.getCopyPurpose(requester, request.Flags&wire.FlagAllVoters != 0)
	}
	// The merge can make a voter rebuild, and a witness may have replaced the incarnation.
	decision := eligibility.Decide(s.getEligibility(), purpose)
	if decision == eligibility.OwnerAwaited {
		testhook.MarkBranch("replica.owner-awaited")
		s.isOwnerAwaited = true
		s.updateReport()
	}
	return decision == eligibility.Eligible
}

// getHighestUnsettled returns the zero Version if every write is settled.
func (s *segment) getHighestUnsettled() vdisk.Version {
	if extents := s.node.engine.ListUnsettled(s.key); len(extents) > 0 {
		return extents[len(extents)-1].Version
	}
	return vdisk.Version{}
}

// pullReply builds the reply to a pull. Its versions are selected in one atomic
// step with the state that the reply carries.
type pullReply struct {
	segment        *segment
	message        *wire.Message
	dataBlockCount int
	blocks         []engine.Block
	reads          []engine.PendingRead
}

// addExtent adds as much of an extent as fits. If that is not all, it records
// where to continue and returns false.
func (p *pullReply) addExtent(extent engine.Extent) bool {
	body := p.message.Body
	if count := len(body.Extents); count > 0 && extent.IsZero {
		last := &body.Extents[count-1]
		if last.State == wire.BlockZero && last.Version == extent.Version && last.FirstBlock+uint64(last.BlockCount) == extent.FirstBlock &&
			last.BlockCount+extent.BlockCount <= vdisk.MaxZeroBlocks {
			last.BlockCount += extent.BlockCount
			return true
		}
	}
	added := wire.Extent{Version: extent.Version, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount, State: wire.BlockZero}
	switch {
	case len(body.Extents) == wire.MaxExtentCount:
		added.BlockCount = 0
	case !extent.IsZero:
		added.State, added.BlockCount = wire.BlockData, min(added.BlockCount, uint32(maxPullBlocks-p.dataBlockCount))
		p.dataBlockCount += int(added.BlockCount)
	}
	if added.BlockCount > 0 {
		body.Extents = append(body.Extents, added)
	}
	if added.BlockCount == extent.BlockCount {
		return true
	}
	p.message.Flags |= wire.FlagMore
	p.message.FirstBlock, body.Cursor = extent.FirstBlock+uint64(added.BlockCount), extent.Version
	return false
}

// selectSettled selects the settled versions of the request's range that are higher than the requester's.
func (p *pullReply) selectSettled(request *wire.Message) {
	end := request.FirstBlock + uint64(min(max(request.BlockCount, 1), vdisk.MaxZeroBlocks))
	for chunk := getChunk(request.FirstBlock); getChunkStart(chunk) < end; chunk++ {
		if !p.selectChunk(request, chunk) {
			return
		}
	}
}

// selectChunk returns false if the reply is full, or has become a refusal.
func (p *pullReply) selectChunk(request *wire.Message, chunk uint32) bool {
	known := request.Body.Extents
	isNeeded := func(block uint64, version vdisk.Version) bool {
		for len(known) > 0 && known[0].FirstBlock+uint64(known[0].BlockCount) <= block {
			known = known[1:]
		}
		return block >= request.FirstBlock && (len(known) == 0 || known[0].FirstBlock > block || known[0].Version.Less(version))
	}
	extents, err := p.segment.node.engine.ListLayerSettled(p.segment.key, request.Body.Floor, chunk)
	if err != nil {
		p.message.Status, p.message.Body.Reason = wire.StatusUnavailable, err.Error()
		return false
	}
	for _, extent := range extents {
		if len(known) == 0 && extent.FirstBlock >= request.FirstBlock {
			if !p.addExtent(extent) {
				return false
			}
			continue
		}
		for run := range splitExtent(extent, func(block uint64) bool { return isNeeded(block, extent.Version) }) {
			if !p.addExtent(run) {
				return false
			}
		}
	}
	return true
}

// selectUnsettled stops at the highest version that existed at the first
// request, so that a stream of new writes cannot prolong a transfer.
func (p *pullReply) selectUnsettled(request *wire.Message) {
	extents := p.segment.node.engine.ListUnsettled(p.segment.key)
	cursor, limit := request.Body.Cursor, request.Body.Limit
	if limit == (vdisk.Version{}) && len(extents) > 0 {
		limit = extents[len(extents)-1].Version
	}
	p.message.Body.Limit = limit
	known := make(map[wire.Extent]bool, len(request.Body.Extents))
	for _, extent := range request.Body.Extents {
		known[extent] = true
	}
	for _, extent := range extents {
		if known[describeExtent(extent)] {
			continue
		}
		end := extent.FirstBlock + uint64(extent.BlockCount)
		if extent.Version.Less(cursor) || (extent.Version == cursor && end <= request.FirstBlock) {
			continue
		}
		if extent.Version == cursor && extent.FirstBlock < request.FirstBlock {
			extent.FirstBlock, extent.BlockCount = request.FirstBlock, uint32(end-request.FirstBlock)
		}
		if limit.Less(extent.Version) || !p.addExtent(extent) {
			return
		}
	}
}

func (p *pullReply) beginReads() {
	if p.dataBlockCount == 0 {
		return
	}
	p.blocks, p.message.Data = make([]engine.Block, p.dataBlockCount), buffer.Get(p.dataBlockCount*vdisk.BlockBytes)
	p.visitDataExtents(func(extent wire.Extent, start, end int) {
		data := p.message.Data.Bytes[start*vdisk.BlockBytes : end*vdisk.BlockBytes]
		view := engine.NewVersionView(extent.Version)
		p.reads = append(p.reads, p.segment.node.engine.BeginRead(p.segment.key, view, extent.FirstBlock, p.blocks[start:end], data))
	})
}

// finishReads does the I/O, without the segment's mutex.
func (p *pullReply) finishReads() {
	if loadReads := p.segment.node.config.LoadRepairReads; loadReads != nil {
		loadReads(p.reads)
	}
	for _, read := range p.reads {
		read.Finish()
	}
	p.visitDataExtents(func(extent wire.Extent, start, end int) {
		p.segment.reportCorruptBlocks(extent.FirstBlock, p.blocks[start:end])
	})
	p.message.Blocks = convertBlocks(p.blocks)
	if reason := checkReadErrors(p.message, p.blocks); reason != "" {
		p.message.Body.Reason = reason
	}
}

// visitDataExtents passes each extent with data and its range of blocks in the payload.
func (p *pullReply) visitDataExtents(visit func(extent wire.Extent, start, end int)) {
	start := 0
	for _, extent := range p.message.Body.Extents {
		if extent.State == wire.BlockData {
			visit(extent, start, start+int(extent.BlockCount))
			start += int(extent.BlockCount)
		}
	}
}
