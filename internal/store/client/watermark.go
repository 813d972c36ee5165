package client

import (
	"slices"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// advanceWatermark raises the watermark to just below the oldest unfinished
// write. Any watermark of this epoch also settles the earlier epochs, so there
// is none until their writes are superseded by a replay or void by a seal, and
// until the session knows their cuts.
func (s *session) advanceWatermark(state *segmentSession) {
	watermark := vdisk.Version{Epoch: s.epoch, Sequence: state.lastSequence}
	if oldest := state.unfinishedWrites.getFront(); oldest != nil {
		watermark.Sequence = oldest.operation.sequence - 1
	}
	if !s.isReplayEnded || !state.cuts.isLearned || state.recovery != nil || watermark.Sequence < state.replaySequence || watermark == state.watermark {
		return
	}
	previous := state.watermark
	state.watermark, state.watermarkSent, state.watermarkTime = watermark, 0, s.now
	if state.cuts.pending.Snapshot != 0 {
		s.sendReachedCut(state, previous)
	}
	s.attachment.armDeadline(&s.watermarkDeadline, max(watermarkDelay, s.idleWatermarkRefillTime-(idleWatermarkBurst-1)*idleWatermarkInterval-s.now))
}

// isReplaying reports whether a replay holds back the first watermark of a segment. That never happens after a recovery.
func (s *session) isReplaying() bool {
	return s.unsealedCount == 0 && slices.ContainsFunc(s.segments, func(state segmentSession) bool { return state.watermark.Epoch == 0 })
}

// sendIdleWatermarks sends the watermarks that no request has carried.
func (s *session) sendIdleWatermarks(now time.Duration) {
	a := s.attachment
	if now < s.watermarkDeadline {
		a.client.scheduleTick(s.watermarkDeadline)
		return
	}
	s.watermarkDeadline = noDeadline
	refillTime := max(s.idleWatermarkRefillTime, now) + idleWatermarkInterval
	for index := range s.segments {
		state := &s.segments[index]
		for slot := range a.segments[index].members {
			if state.watermark.Epoch != 0 && !state.watermarkSent.has(slot) {
				a.queueControl(&a.segments[index], slot, wire.KindFence)
				s.idleWatermarkRefillTime = refillTime
			}
		}
	}
}

// settlement is one round of Settle.
type settlement struct {
	// id is below every epoch, so it differs from the ID of any other fence.
	id             uint64
	remainingCount int
	done           func()
}

// Settle makes the current watermarks durable on a quorum, so that the finished
// writes are repaired like any others and the next owner rewrites none. It requires
// a session that holds the disk, and supersedes an earlier call. done is not
// called after the session has stopped.
func (a *Attachment) Settle(done func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s := a.session
	if s == nil {
		return
	}
	a.lastRoundID++
	s.settlement = settlement{id: a.lastRoundID, remainingCount: len(s.segments), done: done}
	now := a.client.environment.Now()
	for index := range s.segments {
		state := &s.segments[index]
		state.isSettling, state.fenced, state.fenceTime, state.laggingSlots = true, 0, now, a.segments[index].dataSlots
		a.queueControlToAll(&a.segments[index], wire.KindFence)
	}
	a.scheduleStallCheck(now)
}

// HasLaggingMember reports whether a member outside getUnreachableSlots has yet to confirm
// that it has every write that had finished at the latest Settle.
func (a *Attachment) HasLaggingMember() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range a.segments {
		seg := &a.segments[index]
		if a.session != nil && a.session.segments[index].laggingSlots&seg.dataSlots&^a.getUnreachableSlots(seg) != 0 {
			return true
		}
	}
	return false
}

func (s *session) acknowledgeSettlement(seg *segment, slot int, reply *wire.Message) {
	state := &s.segments[seg.index]
	if reply.ID != s.settlement.id {
		return
	}
	if reply.Flags&wire.FlagMore == 0 {
		state.laggingSlots &^= 1 << slot
	} else if state.laggingSlots.has(slot) {
		s.attachment.deferControl(seg, slot, wire.KindFence)
	}
	if !state.isSettling {
		return
	}
	if state.fenced.add(slot); !seg.isQuorum(state.fenced) {
		return
	}
	state.isSettling = false
	if s.settlement.remainingCount--; s.settlement.remainingCount == 0 {
		s.attachment.callbacks = append(s.attachment.callbacks, s.settlement.done)
	}
}

// sendFinalWatermarks hands the links the watermarks that the last session had no
// time to send. Each is a message that the session could have sent before it
// stopped, so it is as safe as a delayed one.
func (a *Attachment) sendFinalWatermarks() {
	s := a.lastSession
	if s == nil {
		return
	}
	for index := range s.segments {
		seg, state := &a.segments[index], &s.segments[index]
		if state.watermark.Epoch == 0 {
			continue
		}
		for slot := range (seg.getSlotsInState(linkUp) &^ state.watermarkSent).iterate {
			var message wire.Message
			s.initializeRequest(&message, wire.KindFence, seg, slot)
			message.BlockCount = s.getOutageMask(seg)
			seg.members[slot].lane.peer.pushFinalMessage(message)
		}
	}
}
