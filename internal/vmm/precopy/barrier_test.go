package precopy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm"
)

const (
	burstDuration       = 100 * time.Millisecond
	burstBytesPerSecond = 40 << 20
	linkBytesPerSecond  = 80 << 20
)

// burstingGuest is the Memory and the vmm.Stream of a guest that dirties memory in one burst.
type burstingGuest struct {
	vmm.Stream
	burstTime time.Time
	sentBytes uint64
}

func (g *burstingGuest) GetRemainingBytes() uint64 {
	return uint64(min(max(time.Since(g.burstTime), 0), burstDuration).Seconds()*burstBytesPerSecond) - g.sentBytes
}

func (g *burstingGuest) SendRound(context.Context) error {
	roundBytes := g.GetRemainingBytes()
	g.sentBytes += roundBytes
	time.Sleep(time.Millisecond + time.Duration(roundBytes)*time.Second/linkBytesPerSecond)
	return nil
}

func (g *burstingGuest) GetSentBytes() uint64                     { return g.sentBytes }
func (*burstingGuest) GetLargeReadBytes() uint64                  { return 0 }
func (*burstingGuest) SetThrottle(context.Context, float64) error { return nil }
func (*burstingGuest) WaitForChunkAck() ([]byte, error)           { return nil, nil }
func (*burstingGuest) ReportRound()                               {}

func TestBurstBeforeABarrierIsSentByItsTime(t *testing.T) {
	for lead := time.Duration(0); lead < time.Second; lead += 7 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			pauseTime := time.Now().Add(time.Second)
			guest := &burstingGuest{burstTime: pauseTime.Add(-lead)}
			require.NoError(t, NewCopier(guest, guest, 16<<20, 10*time.Millisecond).waitForBarrier(t.Context(), pauseTime))
			require.WithinRange(t, time.Now(), pauseTime, pauseTime.Add(2*minCheckInterval), "lead %s", lead)
			require.LessOrEqual(t, guest.GetRemainingBytes(), uint64(maxIdleBytes), "lead %s", lead)
		})
	}
}

// stalledGuest is a burstingGuest whose rounds last until their context ends.
type stalledGuest struct{ burstingGuest }

func (*stalledGuest) SendRound(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestRoundEndsAtTheTimeOfABarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pauseTime := time.Now().Add(time.Second)
		guest := &stalledGuest{burstingGuest{burstTime: pauseTime.Add(-burstDuration)}}
		require.NoError(t, NewCopier(guest, guest, 16<<20, 10*time.Millisecond).waitForBarrier(t.Context(), pauseTime))
		require.Zero(t, time.Since(pauseTime))
	})
}
