package client

import (
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// session is the use of a disk at one epoch. It implements vdisk.Session. It is
// live while Attachment.session points to it; stopping it only drops that
// pointer and the lanes' queues, whatever is pending.
type session struct {
	attachment *Attachment
	epoch      vdisk.Epoch
	complete   vdisk.Completer
	segments   []segmentSession
	operations operationTable
	startTime  time.Duration
	// now is the time of the latest Submit or batch of replies.
	now     time.Duration
	latency latencyEstimate
	// finished waits for unlockAndNotify.
	finished []*vdisk.Request

	// unheldCount is the number of segments that the session does not hold yet.
	unheldCount int
	// unsealedCount is the number of segments in recovery. Until it is zero,
	// submitted requests stay in waiting.
	unsealedCount int
	waiting       []*vdisk.Request
	isReplayEnded bool

	// pendingCosts has the cost of the unfinished operations of each class.
	pendingCosts [priorityCount]int
	// pooledCost is the part of the sparse cost that counts in the links' pools.
	pooledCost int
	// redundantBlocks is the size of the reads that began by asking every member for the payload.
	redundantBlocks uint32
	// hedges has the reads that may need another replica, in the order of their next check.
	hedges operationList
	// lateReads has those that have passed the hedge delay, and wait until they are overdue.
	lateReads         operationList
	watermarkDeadline time.Duration
	// idleWatermarkRefillTime is when the session may send a whole idleWatermarkBurst again.
	idleWatermarkRefillTime time.Duration
	// outageDeadline is that of the next reportOutages.
	outageDeadline time.Duration
	// refreshDeadline is that of the next refreshFences.
	refreshDeadline time.Duration
	// lossDeadline is that of the next resendLostOperations.
	lossDeadline time.Duration
	settlement   settlement
	// snapshot is that of the latest cut.
	snapshot vdisk.SnapshotID
	// reader is nil unless the session only reads a snapshot.
	reader *SnapshotReader
}

// segmentSession is the state of one segment in one session.
type segmentSession struct {
	// watermarkTime is when the watermark last rose.
	watermarkTime time.Duration
	// reportedDownSlots has the members that were unreachable at the start, or at the latest reportDownSlots.
	reportedDownSlots slotSet
	// recentSlots has the members that have answered a read or a write since the latest refreshFences.
	recentSlots slotSet
	seal        wire.Seal
	// recovery is nil once the segment has its seal.
	recovery *recovery
	// inherited has the seals that this session's recovery collected. Its fences
	// carry them, because the one replica that had them may fail.
	inherited *wire.Body
	// fenced has the members that have acknowledged the epoch, and the seal too
	// if the session made it. While isSettling, they have acknowledged the watermark.
	fenced             slotSet
	isHeld, isSettling bool
	// laggingSlots has the members that have not confirmed every write up to the watermark of the latest Settle.
	laggingSlots slotSet
	// fenceTime is when the latest of those rounds began.
	fenceTime time.Duration

	lastSequence uint64
	// replaySequence is the lastSequence at EndReplay.
	replaySequence uint64
	// unfinishedWrites is ordered by sequence.
	unfinishedWrites operationList
	watermark        vdisk.Version
	// watermarkSent has the members to which a request has carried watermark.
	watermarkSent slotSet
	cuts          cutListing
	writeRetries  [maxMemberCount]writeRetry
}

func newSession(a *Attachment, epoch vdisk.Epoch, complete vdisk.Completer) *session {
	s := &session{
		attachment: a, epoch: epoch, complete: complete, watermarkDeadline: noDeadline, outageDeadline: noDeadline, startTime: a.client.environment.Now(),
		segments: make([]segmentSession, len(a.segments)), unheldCount: len(a.segments), lossDeadline: noDeadline,
	}
	s.hedges.reset()
	s.lateReads.reset()
	var recoveries []recovery
	if a.state.isRecoveryPending() {
		recoveries = make([]recovery, len(a.segments))
		s.unsealedCount = len(recoveries)
		// The new seals void every earlier write that is not on a quorum, so the
		// watermark need not wait for a replay.
		s.isReplayEnded = true
	}
	for index := range s.segments {
		s.segments[index].unfinishedWrites.reset()
		s.segments[index].fenceTime = s.startTime
		s.segments[index].reportedDownSlots = a.getUnreachableSlots(&a.segments[index])
		if recoveries != nil {
			s.segments[index].recovery = &recoveries[index]
		} else {
			s.segments[index].seal = a.state.getSeal(index)
		}
	}
	return s
}

// Submit implements vdisk.Session.
func (s *session) Submit(requests []*vdisk.Request) {
	a := s.attachment
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.session != s {
		return
	}
	s.now = a.client.environment.Now()
	a.scheduleStallCheck(s.now)
	s.scheduleLossCheck(s.now + s.latency.floor + wire.LossProbeInterval/2)
	for _, request := range requests {
		if request.Err = a.checkRequest(request); request.Err != nil {
			s.finished = append(s.finished, request)
			continue
		}
		if request.Operation == vdisk.OperationWrite {
			request.Data.Retain()
		}
		if s.unsealedCount > 0 {
			s.waiting = append(s.waiting, request)
		} else {
			s.dispatchRequest(request)
		}
	}
	a.deferNotification()
}

// EndReplay implements vdisk.Session.
func (s *session) EndReplay() {
	s.attachment.mutex.Lock()
	defer s.attachment.mutex.Unlock()
	if s.attachment.session != s || s.isReplayEnded {
		return
	}
	s.isReplayEnded = true
	for index := range s.segments {
		s.segments[index].replaySequence = s.segments[index].lastSequence
		s.advanceWatermark(&s.segments[index])
	}
}

// Stop implements vdisk.Session.
func (s *session) Stop() {
	s.attachment.mutex.Lock()
	defer s.attachment.mutex.Unlock()
	if s.attachment.session == s {
		s.attachment.stopSession()
		s.attachment.startListener(s)
	}
}

func (s *session) initializeRequest(message *wire.Message, kind wire.Kind, seg *segment, slot int) {
	state := &s.segments[seg.index]
	s.attachment.initializeRequest(message, kind, seg, slot, state.seal)
	message.Epoch, message.Watermark = s.epoch, state.watermark
	state.watermarkSent.add(slot)
	if state.recovery != nil {
		message.Flags |= wire.FlagRecovery
	}
}

func (s *session) buildDataRequest(message *wire.Message, op *operation, slot int) {
	s.initializeRequest(message, op.kind, op.segment, slot)
	message.ID, message.FirstBlock, message.BlockCount = op.id, op.firstBlock, op.blockCount
	message.MaxBatchDelay = s.latency.getBatchDelay()
	switch op.kind {
	case wire.KindWrite:
		message.Sequence, message.Data = op.sequence, op.copies[0].data.Retain()
	case wire.KindZero:
		if message.Sequence = op.sequence; op.isLost {
			message.Flags |= wire.FlagLost
		}
	default:
		if op.dataRequested.has(slot) {
			message.Flags |= wire.FlagData
		}
	}
}

// handleReply takes a reply at the session's epoch and the segment's configuration.
func (s *session) handleReply(seg *segment, slot int, reply *wire.Message) {
	var op *operation
	if reply.Kind.IsData() {
		s.segments[seg.index].recentSlots.add(slot)
		if op = s.operations.findUnfinished(reply.ID); op != nil && (op.segment != seg || op.kind != reply.Kind) {
			return
		}
	}
	if reply.Status == wire.StatusNoSpace && reply.Flags&wire.FlagBacklog != 0 && op != nil && op.kind == wire.KindWrite {
		s.withholdRefusedWrite(op, slot)
		op = nil
	}
	if reply.Status != wire.StatusOK || !s.attachment.storeReplyPosition(seg, slot, reply) {
		s.deferRequest(seg, slot, op)
		return
	}
	if s.segments[seg.index].cuts.isOpen() {
		s.addListedCuts(seg, slot, reply)
	}
	s.attachment.acknowledgeGrantFence(seg, slot)
	s.acknowledgeFence(seg, slot, reply)
	switch {
	case reply.Kind == wire.KindCollect:
		s.handleCollectReply(seg, slot, reply)
	case reply.Kind == wire.KindFence:
		s.acknowledgeSettlement(seg, slot, reply)
	case reply.Kind == wire.KindListChanges && s.reader != nil:
		s.reader.handleListReply(seg, slot, reply)
	case reply.Kind.IsWrite():
		s.handleWriteReply(seg, slot, op)
	case op != nil:
		s.handleReadReply(op, slot, reply)
	}
}

// deferRequest repeats the fence, with its watermark, and op unless it is nil.
func (s *session) deferRequest(seg *segment, slot int, op *operation) {
	s.attachment.deferControl(seg, slot, wire.KindFence)
	if op == nil {
		return
	}
	op.deferred.add(slot)
	op.refused.add(slot)
	switch {
	case op.dataRequested.has(slot):
		s.hedgeRead(op, s.now)
	case op.omitted != 0:
		s.askOmittedMember(op, s.now)
	}
}

// retryOperations resends the deferred operations, except for most of the writes.
func (s *session) retryOperations(now time.Duration) {
	s.resendOperations(func(op *operation, slot int) bool { return op.deferred.has(slot) && op.kind != wire.KindWrite })
	for index := range s.segments {
		seg := &s.attachment.segments[index]
		for slot := range seg.dataSlots.iterate {
			s.retryWrites(seg, slot, now)
		}
	}
}

// resendOperations queues the selected sends that still need a reply.
func (s *session) resendOperations(isSelected func(op *operation, slot int) bool) {
	for _, op := range s.operations.all {
		if !op.isActive || op.isFinished {
			continue
		}
		for slot := range (op.getAwaitedSlots() &^ op.withheld).iterate {
			if isSelected(op, slot) {
				op.deferred &^= 1 << slot
				op.segment.members[slot].lane.enqueue(&op.sends[slot])
			}
		}
	}
}

// forgetReplies discards the partial quorums of a segment's old configuration.
func (s *session) forgetReplies(seg *segment) {
	state := &s.segments[seg.index]
	state.fenced, state.cuts.answered = 0, 0
	if state.laggingSlots != 0 {
		state.laggingSlots = 1<<maxMemberCount - 1
	}
	if r := state.recovery; r != nil && !r.isCollected {
		*r = recovery{}
	}
	for _, op := range s.operations.all {
		if !op.isActive || op.segment != seg {
			continue
		}
		op.chargeSparsePools(-1)
		if op.deferred, op.withheld, op.refused = 0, 0, 0; !testhook.IsMutated(testhook.MixConfigurations) {
			op.answered = 0
		}
		for slot := range op.sends {
			if op.sends[slot].isLinked() {
				seg.members[slot].lane.dequeue(&op.sends[slot])
			}
		}
	}
}

// restartOperations sends a segment's unfinished operations under its new configuration.
func (s *session) restartOperations(seg *segment) {
	for _, op := range s.operations.all {
		if op.isActive && !op.isFinished && op.segment == seg {
			op.chargeSparsePools(1)
			if op.kind == wire.KindRead {
				restartRead(op)
			}
			sendOperation(op)
		}
	}
}
