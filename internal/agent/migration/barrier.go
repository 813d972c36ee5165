package migration

import (
	"context"
	"time"

	"drainless/internal/platform/garbage"
)

// See journal/decisions/work-order.md for the measurements behind these values.
const (
	// From a barrier's announcement until replayDuration after its time, the heap
	// may grow by replayAllowanceBytes without a collection.
	replayDuration       = 400 * time.Millisecond
	replayAllowanceBytes = 192 << 20
	// replayBytesPerRequest is the heap of one replay and its outcome, with 4 KiB of data.
	replayBytesPerRequest = 6 << 10
	// A smaller replay fits in the heap that an idle agent has.
	minReservedReplayCount = 128
	maxReservedReplayCount = 2048
)

// postponeCollection keeps the garbage collector out of the pauses that begin after lead, and out of their replays.
func postponeCollection(lead time.Duration) {
	if lead > leadUnit {
		garbage.Postpone(replayAllowanceBytes, lead+replayDuration)
	}
}

// reserveReplayHeap takes the page faults of a replay ahead of its pause. Those of several
// replays at once delay each other, and no request of a VM completes before its replay has begun.
func (s *stream) reserveReplayHeap(replayCount uint32) {
	if replayCount >= minReservedReplayCount {
		context.AfterFunc(s.openCtx, garbage.ReserveHeap(int(min(replayCount, maxReservedReplayCount))*replayBytesPerRequest))
	}
}
