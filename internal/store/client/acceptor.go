package client

import (
	"bytes"
	"cmp"
	"slices"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// acceptor finishes replays with the outcomes of the disk's previous session. A
// replay never depends on it, so it may drop any outcome.
type acceptor struct {
	// sourceEpoch is that of the previous session, or zero while no replay takes an outcome.
	sourceEpoch vdisk.Epoch
	replays     map[OutcomeName]*replay
	// earlyOutcomes wait for their replays to start, which gives a write its version.
	earlyOutcomes map[OutcomeName]Outcome
	earlyBytes    int
	// lateReplays belongs to the mutation ForwardBeforeVersion.
	lateReplays []func()
}

// replay is a dispatched request that may take an outcome.
type replay struct {
	session      *session
	operationIDs []uint64
}

// match is a replay with its outcome. payload is a reference to the data of a write.
type match struct {
	replay  *replay
	outcome *Outcome
	payload *buffer.Buffer
}

// startAcceptor follows the start of a session. Only the outcomes of the epoch just
// before it count: a start in between may have written other data at higher versions,
// and has reused counters. A recovery may void the earlier writes, so it takes none.
func (a *Attachment) startAcceptor(previous vdisk.Epoch) {
	if testhook.IsMutated(testhook.ForwardToLaterStart) {
		previous = cmp.Or(a.acceptor.sourceEpoch, previous)
	}
	if a.state.isRecoveryPending() {
		a.endForwarding()
		return
	}
	a.acceptor.sourceEpoch, a.acceptor.replays = previous, map[OutcomeName]*replay{}
	if l := a.listener; l != nil {
		l.onReady = l.forwardLocally
		a.callbacks = append(a.callbacks, l.onReady)
		a.deferNotification()
	}
}

// endForwarding drops the previous session and its outcomes.
func (a *Attachment) endForwarding() {
	for _, start := range a.acceptor.lateReplays {
		start()
	}
	if !slices.ContainsFunc(endlessMutations, testhook.IsMutated) {
		a.acceptor, a.listener = acceptor{}, nil
	}
}

// endlessMutations also keep forwarding from ending. No safety rule depends on that end,
// but it makes the defects of these rare.
var endlessMutations = []testhook.Mutation{
	testhook.ForwardAnyEpoch, testhook.ForwardToLaterStart, testhook.ForwardToNewRequest, testhook.CopyLateOutcome,
}

// registerReplay lets an operation take an outcome, if its request may.
func (s *session) registerReplay(op *operation) {
	a, c := s.attachment, &s.attachment.acceptor
	if c.sourceEpoch == 0 || !op.request.AcceptsOutcome {
		return
	}
	key := newOutcomeName(c.sourceEpoch, op.request).getKey()
	if op.split == nil || op.split.remainingCount == 0 {
		c.replays[key] = &replay{session: s}
	}
	c.replays[key].operationIDs = append(c.replays[key].operationIDs, op.id)
	if outcome, exists := c.earlyOutcomes[key]; exists {
		testhook.MarkBranch("client.outcome-before-replay")
		delete(c.earlyOutcomes, key)
		c.earlyBytes -= outcome.getMemoryBytes()
		queueCallback(a, a.AcceptOutcomes, []Outcome{outcome})
	}
}

// AcceptOutcomes finishes the replays that outcomes name, now or when they start, until
// the session holds the disk. It may call the session's Completer.
func (a *Attachment) AcceptOutcomes(outcomes []Outcome) {
	for batch := range slices.Chunk(outcomes, maxRepliesPerLock) {
		matches := slices.DeleteFunc(a.matchOutcomes(batch), match.hasChangedPayload)
		results := make([]*buffer.Buffer, len(matches))
		for index, m := range matches {
			if m.outcome.Operation == vdisk.OperationRead {
				results[index] = buffer.Copy(m.outcome.Data)
			}
		}
		a.mutex.Lock()
		for index, m := range matches {
			if m.replay.session != a.session || a.acceptor.sourceEpoch == 0 || !m.replay.finish(m.outcome, results[index]) {
				results[index].Release()
			}
		}
		a.unlockAndNotify(nil)
	}
}

func (a *Attachment) matchOutcomes(outcomes []Outcome) (matches []match) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.startErr != nil || a.acceptor.sourceEpoch == 0 && a.lastSession != nil {
		return nil
	}
	for index := range outcomes {
		outcome := &outcomes[index]
		if !outcome.hasValidLength() {
			continue
		}
		if r := a.acceptor.replays[outcome.getKey()]; r == nil {
			a.acceptor.keepEarlyOutcome(outcome)
		} else if operations := r.listUnfinished(); len(operations) > 0 {
			m := match{replay: r, outcome: outcome}
			if request := operations[0].request; request.Operation == vdisk.OperationWrite {
				m.payload = request.Data.Retain()
			}
			matches = append(matches, m)
		}
	}
	return matches
}

func (c *acceptor) keepEarlyOutcome(outcome *Outcome) {
	if c.earlyOutcomes == nil {
		c.earlyOutcomes = map[OutcomeName]Outcome{}
	}
	if totalBytes := c.earlyBytes + outcome.getMemoryBytes(); totalBytes <= maxKeptOutcomeBytes {
		c.earlyOutcomes[outcome.getKey()], c.earlyBytes = *outcome, totalBytes
	}
}

// hasChangedPayload reports whether the guest has modified a write since the source
// copied it. The replay could then land after the completion, and change the block. It
// releases m.payload.
func (m match) hasChangedPayload() bool {
	defer m.payload.Release()
	if m.payload == nil || bytes.Equal(computeDigest(m.payload.Bytes), m.outcome.Data) {
		return false
	}
	testhook.MarkBranch("client.outcome-of-changed-payload")
	return !testhook.IsMutated(testhook.ForwardChangedBytes)
}

func (r *replay) listUnfinished() (operations []*operation) {
	for _, id := range r.operationIDs {
		if op := r.session.operations.findUnfinished(id); op != nil {
			operations = append(operations, op)
		}
	}
	return operations
}

// finish ends the replay as a quorum would, and takes over the reference to the data of
// a read. It returns false if the replay has finished already, or the outcome does not count.
func (r *replay) finish(outcome *Outcome, data *buffer.Buffer) bool {
	s, a, operations := r.session, r.session.attachment, r.listUnfinished()
	if len(operations) == 0 || !a.storeVotes(outcome.Votes) ||
		testhook.IsMutated(testhook.ForwardAfterOverlapEnds) && slices.ContainsFunc(operations, s.hasUnfinishedPredecessor) {
		return false
	}
	// The time until an outcome is no sample of the store's latency.
	request, latency := operations[0].request, s.latency
	for _, op := range operations {
		if testhook.IsMutated(testhook.ForwardBeforeVersion) && op.kind == wire.KindWrite {
			s.addLateReplay(op)
		}
		state := &s.segments[op.segment.index]
		s.retireOperation(op)
		s.advanceWatermark(state)
	}
	s.finishRequest(request, data, nil)
	request.Epoch, s.latency = outcome.Epoch, latency
	a.forwardedCount++
	a.client.forwardedCount.Add(1)
	return true
}

// storeVotes reports whether every vote counts, and stores their positions. A node that
// has restarted since its vote may have been checked without it, which would hide a
// rollback of its disk. A vote therefore needs the boot of the current connection.
func (a *Attachment) storeVotes(votes []Vote) bool {
	for _, vote := range votes {
		if int64(vote.SegmentIndex) >= int64(len(a.segments)) {
			return false
		}
		seg := &a.segments[vote.SegmentIndex]
		slots := seg.findIncarnation(vote.Position.Incarnation) & seg.dataSlots
		if vote.ConfigVersion != seg.version || slots == 0 {
			testhook.MarkBranch("client.outcome-of-other-configuration")
			return false
		}
		if boot := seg.members[slots.getFirst()].connectionBoot; (boot == 0 || boot != vote.Position.Boot) && !testhook.IsMutated(testhook.ForwardAnyBoot) {
			testhook.MarkBranch("client.outcome-of-other-boot")
			return false
		}
		var reply wire.Message
		reply.SetPosition(vote.Position, vote.Tag)
		if !testhook.IsMutated(testhook.ForwardWithoutPositions) && !a.storeReplyPosition(seg, slots.getFirst(), &reply) {
			return false
		}
		if seg.sharedSlots != 0 {
			testhook.MarkBranch("client.outcome-in-joint-configuration")
		}
	}
	return true
}

func (a *Attachment) forgetConnectionBoots(l *lane) {
	for index := range a.segments {
		for slot := range a.segments[index].findSlots(l).iterate {
			a.segments[index].members[slot].connectionBoot = 0
		}
	}
}

// GetForwardedCount returns the number of replays that an outcome has finished.
func (a *Attachment) GetForwardedCount() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.forwardedCount
}

// GetForwardedCount returns the sum over all attachments, closed ones too.
func (c *Client) GetForwardedCount() uint64 { return c.forwardedCount.Load() }

// hasUnfinishedPredecessor is the weaker overlap rule of the mutation ForwardAfterOverlapEnds.
func (s *session) hasUnfinishedPredecessor(op *operation) bool {
	return op.kind != wire.KindRead && s.segments[op.segment.index].unfinishedWrites.getFront() != &op.order
}

// addLateReplay is the mutation ForwardBeforeVersion: the write takes a version after its outcome has counted.
func (s *session) addLateReplay(op *operation) {
	a, original, data := s.attachment, *op, op.copies[0].data.Retain()
	a.acceptor.lateReplays = append(a.acceptor.lateReplays, func() {
		if a.session == s {
			late := s.newOperation(original.segment, original.firstBlock, original.blockCount)
			late.request, late.split = original.request, &splitRequest{remainingCount: 2}
			s.startWrite(late, data)
		}
	})
}
