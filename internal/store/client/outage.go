package client

import (
	"slices"
	"time"

	"drainless/internal/store/wire"
)

// scheduleOutageReport follows anything that can give a session a link that is down.
func (a *Attachment) scheduleOutageReport() {
	if a.session != nil && slices.ContainsFunc(a.lanes, func(l *lane) bool { return l.state == linkDown }) {
		a.armDeadline(&a.session.outageDeadline, wire.OutageReportInterval)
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
		if seg := &a.segments[index]; seg.getSlotsInState(linkDown) != 0 {
			s.reportDownSlots(seg)
		}
	}
	a.scheduleOutageReport()
}

func (s *session) reportDownSlots(seg *segment) {
	if state := &s.segments[seg.index]; state.recovery == nil {
		state.reportedDownSlots = seg.getSlotsInState(linkDown)
		s.attachment.queueControlToAll(seg, wire.KindFence)
	}
}
