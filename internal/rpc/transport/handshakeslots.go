package transport

import (
	"context"
	"net"

	"golang.org/x/sync/semaphore"

	"drainless/internal/platform/processors"
)

// getHandshakeSlotCount bounds the handshakes of a Listener that compute at once. Go runs goroutines in order, so a request
// of an established connection would otherwise wait for a whole burst of them. See journal/decisions/handoff-cpu-time.md.
func getHandshakeSlotCount() int64 { return int64(max(1, processors.GetMaxCount()/2)) }

// limitComputation returns socket for one handshake, which holds one of slots from each
// read until it waits for the peer. A silent or slow peer thus delays no other.
func limitComputation(ctx context.Context, socket net.Conn, slots *semaphore.Weighted) net.Conn {
	// The handshake has one goroutine. releaseProcessors is nil while it has no slot.
	var releaseProcessors func()
	acquireSlot := func() error {
		if releaseProcessors != nil {
			return nil
		}
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		// The other processors serve the established connections, and one of them polls the network.
		releaseProcessors = processors.Reserve()
		processors.Yield()
		return nil
	}
	releaseSlot := func() {
		if releaseProcessors != nil {
			releaseProcessors()
			releaseProcessors = nil
			slots.Release(1)
		}
	}
	return &admittedConn{Conn: socket, acquirePermit: acquireSlot, releasePermit: releaseSlot, endHandshake: releaseSlot}
}
