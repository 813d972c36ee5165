package wire

import (
	"math/bits"
	"time"
)

// Slack is the time for which a link may hold a message, so that one packet
// carries several. It is zero or a power of two of milliseconds, up to 64.
type Slack uint8

const (
	slackEnd Slack = 8
	// slackDivisor bounds what holding a message adds to its latency.
	slackDivisor = 64
)

// NewSlack returns the slack of a message for which storage takes latency. It
// is zero below 64 ms.
func NewSlack(latency time.Duration) Slack {
	return min(Slack(bits.Len64(uint64(max(latency, 0)/slackDivisor/time.Millisecond))), slackEnd-1)
}

// GetDuration returns the time that s stands for.
func (s Slack) GetDuration() time.Duration { return time.Duration(1<<s>>1) * time.Millisecond }
