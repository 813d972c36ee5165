package client

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"drainless/internal/store/wire"
)

const (
	// stallThreshold is the wait from which a disk is reported as stalled.
	stallThreshold = time.Second
	// stallCheckInterval aligns the checks of all attachments, so they share a tick.
	stallCheckInterval = time.Second
)

// StallReason classifies a Stall. Its values suit a metric's label.
type StallReason string

const (
	// StallNoQuorum means that too many members are unreachable or do not vote.
	StallNoQuorum StallReason = "no_quorum"
	// StallNoSpace means that a quorum needs a node that is full.
	StallNoSpace StallReason = "no_space"
	// StallDenied means that the members reject the disk for good, as after its deletion.
	StallDenied StallReason = "denied"
	// StallSlow means that a quorum is connected, and has not answered yet.
	StallSlow StallReason = "slow"
	// StallRecovery means that requests wait for a recovery that makes progress.
	StallRecovery StallReason = "recovery"
)

// Stall says why a disk waits. It is zero if the disk does not.
type Stall struct {
	Reason StallReason
	// Detail names the segment, and the state of each node that it waits for.
	Detail string
	// NeedsRecovery is true if a replay lacks space. Its writes free none until all of
	// them are stored, so the owner must repeat them after a vdisk.StartRecovery.
	NeedsRecovery bool
}

func (s Stall) String() string {
	if s.Reason == "" {
		return ""
	}
	return strings.ReplaceAll(string(s.Reason), "_", " ") + ": " + s.Detail
}

// refusal is a member's latest reply that was not a success.
type refusal struct {
	reason StallReason
	detail string
	// expiryTime is later than the refusal of the next retry would arrive.
	expiryTime time.Duration
}

func (a *Attachment) recordRefusal(m *member, reply *wire.Message) {
	m.refusal = refusal{reason: StallNoQuorum, detail: reply.Body.Reason, expiryTime: a.client.environment.Now() + stallThreshold}
	switch reply.Status {
	case wire.StatusDenied:
		m.refusal.reason = StallDenied
	case wire.StatusNoSpace:
		m.refusal.reason, m.refusal.detail = StallNoSpace, "full"
	}
}

// GetStall returns why the disk waits, and for how long its oldest request to the
// store has had no outcome.
func (a *Attachment) GetStall() (Stall, time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.client.environment.Now()
	oldest := a.findOldestWait()
	return a.explainWait(oldest, now), max(now-oldest.startTime, 0)
}

// wait is a request without an outcome. Its segment is nil if there is none.
type wait struct {
	segment   *segment
	answered  slotSet
	startTime time.Duration
}

func (a *Attachment) findOldestWait() wait {
	oldest := wait{startTime: noDeadline}
	addWait := func(seg *segment, answered slotSet, startTime time.Duration) {
		if startTime < oldest.startTime {
			oldest = wait{seg, answered, startTime}
		}
	}
	for index := range a.segments {
		seg := &a.segments[index]
		if r := a.registration; r != nil && len(r.waiters) > 0 && !seg.isQuorum(r.segments[index].accepted) {
			addWait(seg, r.segments[index].accepted, r.startTime)
		}
	}
	s := a.session
	if s == nil {
		return oldest
	}
	for index := range s.segments {
		switch seg, state := &a.segments[index], &s.segments[index]; {
		case state.recovery != nil && !state.recovery.isCollected:
			addWait(seg, state.recovery.collected&^state.recovery.fullSlots, state.fenceTime)
		case state.recovery == nil && (!state.isHeld || state.isSettling):
			addWait(seg, state.fenced, state.fenceTime)
		}
	}
	for _, op := range s.operations.all {
		if op.isActive && !op.isFinished {
			addWait(op.segment, ^op.getAwaitedSlots()|op.repeated, op.startTime)
		}
	}
	return oldest
}

func (a *Attachment) explainWait(oldest wait, now time.Duration) Stall {
	if now-oldest.startTime < stallThreshold {
		if s := a.session; s != nil && s.unsealedCount > 0 && now-s.startTime >= stallThreshold {
			return Stall{Reason: StallRecovery, Detail: "rewriting the unsettled writes of the previous owner"}
		}
		return Stall{}
	}
	seg := oldest.segment
	slotsByReason := map[StallReason]slotSet{}
	var details []string
	for slot := range (seg.dataSlots &^ oldest.answered).iterate {
		m := &seg.members[slot]
		reason, detail := StallSlow, "no answer"
		switch {
		case m.lane.peer.isEchoLost.Load():
			reason, detail = StallNoQuorum, "connects, but returns no echo; check the path MTU"
		case m.lane.state != linkUp:
			reason, detail = StallNoQuorum, "unreachable"
		case now < m.refusal.expiryTime:
			reason, detail = m.refusal.reason, fmt.Sprintf("%q", cmp.Or(m.refusal.detail, "unavailable"))
		case m.lane.disconnectTime > oldest.startTime:
			// A link that ends without a timeout reconnects without an echo.
			reason, detail = StallNoQuorum, "no answer, even after a reconnect; check the path MTU"
		}
		slotsByReason[reason] |= 1 << slot
		details = append(details, fmt.Sprintf("%s (%s)", m.lane.peer.node, detail))
	}
	stall := Stall{Reason: StallNoQuorum, Detail: fmt.Sprintf("segment %d waits for %s", seg.index, strings.Join(details, ", "))}
	switch usable := seg.dataSlots&oldest.answered | slotsByReason[StallSlow]; {
	case slotsByReason[StallSlow] != 0 && seg.isQuorum(usable):
		stall.Reason = StallSlow
	case slotsByReason[StallNoSpace] != 0 && seg.isQuorum(usable|slotsByReason[StallNoSpace]):
		stall.Reason, stall.NeedsRecovery = StallNoSpace, a.session != nil && a.session.isReplaying()
	case !seg.isQuorum(seg.dataSlots &^ slotsByReason[StallDenied]):
		stall.Reason = StallDenied
	}
	return stall
}

func (a *Attachment) scheduleStallCheck(now time.Duration) {
	if a.stallDeadline == noDeadline && a.config.OnStall != nil {
		a.stallDeadline = now.Truncate(stallCheckInterval) + stallCheckInterval
		a.client.scheduleTick(a.stallDeadline)
	}
}

// checkStall reports a change, and schedules the next check while anything is pending.
func (a *Attachment) checkStall(now time.Duration) {
	if now < a.stallDeadline {
		a.client.scheduleTick(a.stallDeadline)
		return
	}
	a.stallDeadline = noDeadline
	oldest := a.findOldestWait()
	if stall := a.explainWait(oldest, now); stall != a.reportedStall || stall.NeedsRecovery {
		a.reportedStall = stall
		queueCallback(a, a.config.OnStall, stall)
	}
	if oldest.segment != nil {
		a.scheduleStallCheck(now)
	}
}
