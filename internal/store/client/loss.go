package client

import (
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// lossCheckAgeDivisor spaces the checks of a session by its oldest operation's age, so slow storage causes few.
const lossCheckAgeDivisor = 4

// scheduleLossCheck aligns the deadlines of all attachments, so that they share a tick.
func (s *session) scheduleLossCheck(earliestTime time.Duration) {
	if s.lossDeadline == noDeadline {
		s.lossDeadline = earliestTime.Truncate(wire.LossProbeInterval) + wire.LossProbeInterval
		s.attachment.client.scheduleTick(s.lossDeadline)
	}
}

// resendLostOperations repeats overdue operations on a link's other connection if their own waits
// for a retransmission. That takes 200 ms, and a segment with a member down needs both other links.
func (s *session) resendLostOperations(now time.Duration) {
	if now < s.lossDeadline {
		s.attachment.client.scheduleTick(s.lossDeadline)
		return
	}
	s.lossDeadline = noDeadline
	oldestTime := noDeadline
	for _, op := range s.operations.all {
		if !op.isActive || op.isFinished {
			continue
		}
		oldestTime = min(oldestTime, op.startTime)
		if now-op.sendTime >= s.latency.floor+wire.LossProbeInterval/2 && resendIfLost(op, now) {
			op.sendTime = now
		}
	}
	if oldestTime != noDeadline {
		s.scheduleLossCheck(now + (now-oldestTime)/lossCheckAgeDivisor)
	}
}

func resendIfLost(op *operation, now time.Duration) (isResent bool) {
	otherClass := priorityBulk
	if op.class == priorityBulk {
		otherClass = prioritySparse
	}
	for slot := range (op.getAwaitedSlots() &^ (op.deferred | op.withheld)).iterate {
		if l := op.segment.members[slot].lane; l.state == linkUp && l.isConnectionBlocked(op.class, now) && l.peer.permitRepetition(op, now) {
			op.sends[slot].unlink()
			l.queues[otherClass].pushBack(&op.sends[slot])
			l.markReady(otherClass)
			isResent = true
		}
	}
	return isResent
}

// permitRepetition spends the link's budget. A connection that a busy node has stopped
// reading looks blocked too, and its backlog must not move ahead of the other one's requests.
func (p *peer) permitRepetition(op *operation, now time.Duration) bool {
	return p.repetitionBudget.spendBlocks(int64(op.getCost()/vdisk.BlockBytes), maxExtraBlocks-maxSparseCost/vdisk.BlockBytes, now)
}

// lossProbeResult is the result of a lane's latest wire.SplitLink.ProbeLoss.
type lossProbeResult struct {
	time      time.Duration
	isBlocked bool
}

// isConnectionBlocked asks the link once per check and class.
func (l *lane) isConnectionBlocked(class priority, now time.Duration) bool {
	result := &l.lossProbeResults[class]
	if link, isSplit := l.peer.link.(wire.SplitLink); isSplit && result.time != now {
		*result = lossProbeResult{now, link.ProbeLoss(class == priorityBulk)}
	}
	return result.isBlocked
}
