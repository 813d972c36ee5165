package client

import (
	"cmp"
	"fmt"
	"slices"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// Listener turns the replies to a stopped session into outcomes. It sends nothing,
// advances no watermark and calls no Completer. The attachment's mutex guards it.
//
// The session's operations still point into the lanes' abandoned queues, so a Listener
// never unlinks or frees one.
type Listener struct {
	session *session
	// changedSegments has bit i set if segment i has had a new configuration since the stop.
	changedSegments uint64
	// votes has the replies since the stop, for the requests without an outcome.
	votes map[*vdisk.Request][]Vote
	// outcomes wait for TakeOutcomes. The Data of a write is still its payload.
	outcomes     []Outcome
	outcomeBytes int
	onReady      func()
}

// Listen returns the Listener of the stopped session, or nil if there is none or
// another session runs. It must precede the ExportState for the receiver of the outcomes.
// onReady runs like the callbacks of Config, when TakeOutcomes has a new result.
func (a *Attachment) Listen(onReady func()) *Listener {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.session != nil || a.listener == nil {
		return nil
	}
	a.listener.onReady = onReady
	return a.listener
}

// ResignOwnership follows a handoff. The attachment cannot start again, and no longer
// vouches for a restarted replica, since the new owner has later positions.
func (l *Listener) ResignOwnership() {
	a := l.session.attachment
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.startErr = cmp.Or(a.startErr, fmt.Errorf("disk %s has moved to another host", a.grant.Disk))
}

func (a *Attachment) startListener(stopped *session) {
	a.listener = &Listener{session: stopped, votes: map[*vdisk.Request][]Vote{}}
}

// KeepOutcome takes back a request that a session has finished, and that its stopping
// device cannot complete. It stops that session. The request must not change afterwards.
func (a *Attachment) KeepOutcome(request *vdisk.Request) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if s := a.session; s != nil && s.epoch == request.Epoch {
		a.stopSession()
		a.startListener(s)
	}
	if l := a.listener; l != nil && l.session.epoch == request.Epoch && request.Err == nil && isForwardable(request) {
		testhook.MarkBranch("client.outcome-before-stop")
		l.addOutcome(request, request.Data)
		a.deferNotification()
	}
}

func isForwardable(request *vdisk.Request) bool {
	return request != nil && request.IsForwardable && (request.Operation != vdisk.OperationRead || request.BlockCount <= maxForwardedReadBlocks)
}

func (l *Listener) isAwaited(op *operation) bool {
	return op.isActive && !op.isFinished && isForwardable(op.request) && l.changedSegments&(1<<op.segment.index) == 0
}

// handleReply ignores every refusal, that of the next owner's fence too.
func (l *Listener) handleReply(seg *segment, slot int, reply *wire.Message) {
	if reply.Epoch != l.session.epoch || reply.Status != wire.StatusOK || !reply.Kind.IsData() {
		return
	}
	op := l.session.operations.findUnfinished(reply.ID)
	if op == nil || op.segment != seg || op.kind != reply.Kind || !l.isAwaited(op) || !l.session.attachment.storeReplyPosition(seg, slot, reply) {
		return
	}
	vote := Vote{SegmentIndex: uint32(seg.index), ConfigVersion: seg.version, Position: reply.Position, Tag: reply.GetPositionTag()}
	if op.kind != wire.KindRead {
		op.answered.add(slot)
	} else if reply.Blocks.Len() != int(op.blockCount) || !storeReadReply(op, slot, reply) {
		return
	}
	l.votes[op.request] = append(l.votes[op.request], vote)
	if !seg.isQuorum(op.answered) && !testhook.IsMutated(testhook.ForwardWithoutQuorum) {
		return
	}
	if op.kind != wire.KindRead {
		l.finishOperation(op, nil)
	} else if data, _ := assembleRead(op); data != nil {
		l.finishOperation(op, data)
	}
}

// finishOperation takes over the reference to the data of a read.
func (l *Listener) finishOperation(op *operation, data *buffer.Buffer) {
	op.isFinished = true
	for slot := range op.copies {
		op.copies[slot].release()
	}
	request := op.request
	if op.split != nil {
		if !op.split.addPart(request, l.session.attachment.layout.GetDiskBlock(op.segment.index, op.firstBlock), data) || op.split.err != nil {
			return
		}
		testhook.MarkBranch("client.outcome-spans-segments")
		data = op.split.data
	}
	if request.Operation == vdisk.OperationWrite {
		data = request.Data
	} else if testhook.IsMutated(testhook.CopyLateOutcome) {
		request.Data = data
		queueCallback(l.session.attachment, l.session.complete, []*vdisk.Request{request})
	}
	l.addOutcome(request, data)
}

// addOutcome leaves data, which is nil for a zero request, to the garbage collector.
func (l *Listener) addOutcome(request *vdisk.Request, data *buffer.Buffer) {
	outcome := Outcome{OutcomeName: newOutcomeName(l.session.epoch, request), Votes: l.votes[request]}
	delete(l.votes, request)
	if data != nil {
		outcome.Data = data.Retain().Bytes
	}
	if l.outcomeBytes+outcome.getMemoryBytes() > maxKeptOutcomeBytes {
		return
	}
	l.outcomes, l.outcomeBytes = append(l.outcomes, outcome), l.outcomeBytes+outcome.getMemoryBytes()
	if a := l.session.attachment; len(l.outcomes) == 1 && l.onReady != nil {
		a.callbacks = append(a.callbacks, l.onReady)
	}
}

// TakeOutcomes returns the next batch. Call it until the batch is empty, and again after
// onReady. isFinal is true with an empty batch if no request awaits a reply.
func (l *Listener) TakeOutcomes() (batch []Outcome, isFinal bool) {
	a := l.session.attachment
	a.mutex.Lock()
	for batchBytes := 0; len(l.outcomes) > 0 && batchBytes < maxOutcomeBatchBytes; l.outcomes = l.outcomes[1:] {
		next := &l.outcomes[0]
		batch, batchBytes = append(batch, *next), batchBytes+max(next.getMemoryBytes(), len(next.Data))
		l.outcomeBytes -= next.getMemoryBytes()
		*next = Outcome{}
	}
	isFinal = len(batch) == 0 && !slices.ContainsFunc(l.session.operations.all, l.isAwaited)
	a.mutex.Unlock()
	for index := range batch {
		if batch[index].Operation == vdisk.OperationWrite {
			batch[index].Data = computeDigest(batch[index].Data)
		}
	}
	return batch, isFinal
}

// forwardLocally is the onReady of a Listener whose attachment has started again.
func (l *Listener) forwardLocally() {
	for batch, _ := l.TakeOutcomes(); len(batch) > 0; batch, _ = l.TakeOutcomes() {
		testhook.MarkBranch("client.outcome-local")
		l.session.attachment.AcceptOutcomes(batch)
	}
}
