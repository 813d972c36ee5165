package client

import (
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// scheduleFences follows the start of a session, whose predecessor had the epoch previous.
func (s *session) scheduleFences(previous vdisk.Epoch) {
	a := s.attachment
	a.fenceDeadline = s.startTime
	if isHandoff := previous.GrantNumber() < a.grant.Number && !a.state.isRecoveryPending(); isHandoff && a.config.GetFenceDelay != nil {
		a.fenceDeadline += a.config.GetFenceDelay()
	}
	s.sendDueFences(s.startTime)
}

// sendDueFences sends the session's first fence to every member of every segment.
func (s *session) sendDueFences(now time.Duration) {
	a := s.attachment
	if now < a.fenceDeadline {
		a.client.scheduleTick(a.fenceDeadline)
		return
	}
	a.fenceDeadline = noDeadline
	for index := range a.segments {
		a.queueControlToAll(&a.segments[index], s.getFenceKind(index))
	}
}

// handleStoppedSessionReply takes the acknowledgement of the fence from a reply, and passes it to the listener.
func (a *Attachment) handleStoppedSessionReply(seg *segment, slot int, reply *wire.Message) {
	if !seg.isFenced && reply.Status == wire.StatusOK && reply.Epoch.GrantNumber() == a.grant.Number && a.storeReplyPosition(seg, slot, reply) {
		a.acknowledgeGrantFence(seg, slot)
	}
	if a.listener != nil {
		a.listener.handleReply(seg, slot, reply)
	}
}

// acknowledgeGrantFence records that a member rejects every epoch of an earlier grant.
func (a *Attachment) acknowledgeGrantFence(seg *segment, slot int) {
	if seg.isFenced {
		return
	}
	if seg.fenced.add(slot); !seg.isQuorum(seg.fenced) {
		return
	}
	seg.isFenced = true
	if a.unfencedCount--; a.unfencedCount == 0 {
		queueCallback(a, a.config.OnFenced, a.grant.Number)
	}
}

// getFenceKind returns the control request that fences a segment now.
func (s *session) getFenceKind(segmentIndex int) wire.Kind {
	if r := s.segments[segmentIndex].recovery; r != nil && !r.isCollected {
		return wire.KindCollect
	}
	return wire.KindFence
}

func (s *session) buildFenceRequest(message *wire.Message, seg *segment, slot int) {
	s.initializeRequest(message, s.getFenceKind(seg.index), seg, slot)
	state := &s.segments[seg.index]
	// The reply thereby tells which seal the replica has applied.
	message.ID, message.Body = uint64(state.seal.Epoch), state.inherited
	var flags wire.Flags
	if state.isSettling || state.laggingSlots.has(slot) {
		message.ID, flags = s.settlement.id, wire.FlagCatchUp
	}
	if message.Kind == wire.KindCollect {
		flags, message.Body = wire.FlagZeroExtents, &wire.Body{Cursor: state.recovery.partialReplies[slot].Limit}
	} else {
		message.BlockCount = s.getOutageMask(seg)
	}
	message.Flags |= flags
}

func (s *session) acknowledgeFence(seg *segment, slot int, reply *wire.Message) {
	state := &s.segments[seg.index]
	if state.isHeld || state.recovery != nil {
		return
	}
	// After a recovery, a late reply may answer a request from before the seal.
	if isOwnSeal := state.seal.Epoch == s.epoch; isOwnSeal && (reply.Kind != wire.KindFence || reply.ID != uint64(s.epoch)) {
		return
	}
	if state.fenced.add(slot); !seg.isQuorum(state.fenced) {
		return
	}
	state.isHeld = true
	if s.unheldCount--; s.unheldCount == 0 {
		s.attachment.state.markRecovered()
		s.attachment.endForwarding()
		queueCallback(s.attachment, s.attachment.config.OnHeld, s.epoch)
	}
}
