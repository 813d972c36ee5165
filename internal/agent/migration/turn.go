package migration

import (
	"sync"
	"time"

	"drainless/internal/platform/processors"
)

const (
	// A call that lasts longer than maxTurnTime waits for the network, and needs no CPU.
	maxTurnTime = time.Millisecond
	// A call for less than minTurnBytes, such as an acknowledgement, needs no turn.
	minTurnBytes = 16 << 10
)

// beginTurn precedes a channel's read or write of byteCount, and endTurn follows it. Until
// the attempt's own pause, it waits for the host's pauses and for one of its channelSlots.
// With every processor busy, the Go runtime would poll the disks' sockets only every 10 ms.
func (s *stream) beginTurn(byteCount int) (endTurn func()) {
	if byteCount < minTurnBytes || s.yieldCtx.Err() != nil {
		return func() {}
	}
	s.endpoint.config.Pauses.WaitForPausesUntil(s.yieldCtx.Done())
	processors.Yield()
	slots := s.endpoint.channelSlots
	if slots.Acquire(s.yieldCtx, 1) != nil {
		return func() {}
	}
	release := sync.OnceFunc(func() { slots.Release(1) })
	timeout := time.AfterFunc(maxTurnTime, release)
	return func() {
		timeout.Stop()
		release()
	}
}
