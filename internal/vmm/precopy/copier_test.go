package precopy

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm"
)

// readingGuest has all of its memory dirty until its disk reads are limited.
type readingGuest struct {
	vmm.Stream
	memoryBytes, sentBytes, readLimit uint64
	maxThrottle                       float64
}

func (g *readingGuest) SendRound(context.Context) error {
	g.sentBytes += g.memoryBytes
	return nil
}

func (g *readingGuest) GetRemainingBytes() uint64 {
	if g.readLimit > 0 {
		return 0
	}
	return g.memoryBytes
}

func (*readingGuest) SetThrottle(context.Context, float64) error { return nil }
func (g *readingGuest) GetSentBytes() uint64                     { return g.sentBytes }
func (*readingGuest) WaitForChunkAck() ([]byte, error)           { return nil, nil }
func (*readingGuest) BeginRound(uint64, uint64)                  {}
func (g *readingGuest) GetMaxThrottle() float64                  { return g.maxThrottle }
func (*readingGuest) ReportRound()                               {}
func (*readingGuest) ReportThrottle(float64)                     {}
func (g *readingGuest) LimitDiskReads(bytesPerSecond uint64)     { g.readLimit = bytesPerSecond }

func TestThrottleAlsoLimitsDiskReads(t *testing.T) {
	const memoryBytes = 256 << 20
	guest := &readingGuest{memoryBytes: memoryBytes, maxThrottle: maxThrottle}
	copier := NewCopier(guest, guest, memoryBytes, 0)
	copier.policy.recordRound(memoryBytes, memoryBytes, time.Now(), time.Second)
	require.NoError(t, copier.Converge(t.Context(), false))
	require.InDelta(t, float64(memoryBytes)*minThrottleFactor, guest.readLimit, 2)
	require.Less(t, copier.throttle, maxThrottle)
}

func TestGuestThatNeedsMoreThanItsThrottleLimitIsNotPaused(t *testing.T) {
	guest := &readingGuest{memoryBytes: 256 << 20}
	copier := NewCopier(guest, guest, guest.memoryBytes, 0)
	require.ErrorIs(t, copier.Converge(t.Context(), false), vmm.ErrCannotConverge)
	require.Zero(t, copier.throttle)
	require.LessOrEqual(t, guest.sentBytes, 3*guest.memoryBytes)
}
