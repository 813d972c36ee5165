package client

import (
	"time"

	"drainless/internal/store/wire"
)

// firstDialReportDelay is how long a link is in linkConnecting before it is reported as down. A destination
// dials before its source stops, so its first report precedes the expiry of the source's last one.
const firstDialReportDelay = wire.OutageReportInterval

// getUnreachableSlots returns the members whose link is down, or has been connecting for firstDialReportDelay.
func (a *Attachment) getUnreachableSlots(seg *segment) slotSet {
	return seg.selectSlots(func(m *member) bool {
		return m.lane.state == linkDown || m.lane.state == linkConnecting && a.client.environment.Now() >= m.lane.peer.dialTime+firstDialReportDelay
	})
}

// scheduleOutageReport follows anything that can give a session a link that is not up.
func (a *Attachment) scheduleOutageReport() {
	if a.session == nil {
		return
	}
	delay, isNeeded := wire.OutageReportInterval, false
	for _, l := range a.lanes {
		if isNeeded = isNeeded || l.state != linkUp; l.state != linkConnecting {
			continue
		}
		if remaining := l.peer.dialTime + firstDialReportDelay - a.client.environment.Now(); remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	if isNeeded {
		a.armDeadline(&a.session.outageDeadline, delay)
	}
}

// reportOutages tells the other members which links are down. A member cannot tell by itself while the guest is idle.
func (s *session) reportOutages(now time.Duration) {
	a := s.attachment
	if now < s.outageDeadline {
		a.client.scheduleTick(s.outageDeadline)
		return
	}
	s.outageDeadline = noDeadline
	for index := range a.segments {
		if seg := &a.segments[index]; a.getUnreachableSlots(seg) != 0 {
			s.reportDownSlots(seg)
		}
	}
	a.scheduleOutageReport()
}

func (s *session) reportDownSlots(seg *segment) {
	if state := &s.segments[seg.index]; state.recovery == nil {
		state.reportedDownSlots = s.attachment.getUnreachableSlots(seg)
		s.attachment.queueControlToAll(seg, wire.KindFence)
	}
}

// getOutageMask returns the BlockCount of a KindFence.
func (s *session) getOutageMask(seg *segment) uint32 {
	slots := s.segments[seg.index].reportedDownSlots
	if slots != 0 {
		slots &= s.attachment.getUnreachableSlots(seg)
	}
	return uint32(slots)
}
