package client

import (
	"time"

	"drainless/internal/store/wire"
)

// FenceRefreshInterval is the period at which a session repeats its fence to the members that have not answered
// it meanwhile. It thereby learns a new configuration, the position of a new member, and a later owner's fence.
const FenceRefreshInterval = 5 * time.Second

// scheduleFenceRefresh aligns the deadlines of all attachments, so that their fences share a batch per store node.
func (s *session) scheduleFenceRefresh(now time.Duration) {
	s.refreshDeadline = now.Truncate(FenceRefreshInterval) + FenceRefreshInterval
	s.attachment.client.scheduleTick(s.refreshDeadline)
}

// refreshFences causes no commit on a member that has the fence and the watermark already.
func (s *session) refreshFences(now time.Duration) {
	a := s.attachment
	if now < s.refreshDeadline {
		a.client.scheduleTick(s.refreshDeadline)
		return
	}
	for index := range s.segments {
		seg, state := &a.segments[index], &s.segments[index]
		for slot := range seg.members {
			if state.isHeld && !state.recentSlots.has(slot) {
				a.queueControl(seg, slot, wire.KindFence)
			}
		}
		state.recentSlots = 0
	}
	s.scheduleFenceRefresh(now)
}
