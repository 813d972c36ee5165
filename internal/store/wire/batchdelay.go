package wire

import (
	"math/bits"
	"time"
)

// BatchDelay is the time for which a link may hold a message, so that one packet
// carries several. It is zero or a power of two of milliseconds, up to 64.
type BatchDelay uint8

const (
	batchDelayEnd BatchDelay = 8
	// batchDelayDivisor bounds what holding a message adds to its latency.
	batchDelayDivisor = 64
)

// NewBatchDelay returns the batch delay of a message for which storage takes latency. It
// is zero below 64 ms.
func NewBatchDelay(latency time.Duration) BatchDelay {
	return min(BatchDelay(bits.Len64(uint64(max(latency, 0)/batchDelayDivisor/time.Millisecond))), batchDelayEnd-1)
}

// GetDuration returns the time that d encodes.
func (d BatchDelay) GetDuration() time.Duration { return time.Duration(1<<d>>1) * time.Millisecond }
