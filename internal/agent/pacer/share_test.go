package pacer

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const diskWriteBytes = 256 << 10

// sendDiskWrites keeps one write in the link's queue while pendingCount is positive, and the others in its socket.
func (l *simulatedLink) sendDiskWrites(ctx context.Context, pacer *Pacer, pendingCount *atomic.Int64, onCompletion func()) {
	var acknowledgedBytes atomic.Uint64
	pacer.addDiskConnection(func() diskStatus {
		return diskStatus{backlogBytes: int(max(0, pendingCount.Load()-1)) * diskWriteBytes, acknowledgedBytes: acknowledgedBytes.Load()}
	})
	for ctx.Err() == nil {
		if pendingCount.Load() == 0 {
			time.Sleep(100 * time.Microsecond)
			continue
		}
		time.Sleep(time.Until(l.enqueue(diskWriteBytes)))
		acknowledgedBytes.Add(diskWriteBytes)
		onCompletion()
	}
}

func TestPrecopyKeepsAFifthOfTheLinkBesideABulkWriter(t *testing.T) {
	for _, bytesPerSecond := range []float64{gigabitRate, 2 * gigabitRate} {
		simulate(t, func(t *testing.T, _ context.Context, pacer *Pacer) {
			link, flow := &simulatedLink{bytesPerSecond: bytesPerSecond, roundTrip: 100 * time.Microsecond}, pacer.NewFlow(1<<40)
			measureShare := func(duration time.Duration) float64 {
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				return float64(link.sendChunks(ctx, flow)) / duration.Seconds() / bytesPerSecond
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var pendingCount atomic.Int64
			pendingCount.Store(32)
			go link.sendDiskWrites(ctx, pacer, &pendingCount, func() {})
			require.False(t, pacer.IsSaturatedByDisks())
			measureShare(1100 * time.Millisecond) // Pre-copy yields for this long, in case the writes are only a burst.
			require.True(t, pacer.IsSaturatedByDisks())
			require.InDelta(t, 0.2, measureShare(time.Second), 0.005, "at %g bytes per second", bytesPerSecond)
			flow.EndFirstRound()
			require.InDelta(t, 1.0/3, measureShare(time.Second), 0.01, "a later round at %g bytes per second", bytesPerSecond)
		})
	}
}

func TestPrecopyTakesNoShareFromDisksThatNeedMostOfTheLink(t *testing.T) {
	for _, testCase := range []struct{ bytesPerSecond, diskShare float64 }{{gigabitRate, 0.7}, {2 * gigabitRate, 0.8}, {4 * gigabitRate, 0.85}} {
		simulate(t, func(t *testing.T, _ context.Context, pacer *Pacer) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			link, flow := &simulatedLink{bytesPerSecond: testCase.bytesPerSecond, roundTrip: 100 * time.Microsecond}, pacer.NewFlow(1<<40)
			var pendingCount atomic.Int64
			var maxPendingCount int64
			flow.EndFirstRound()
			go link.sendDiskWrites(ctx, pacer, &pendingCount, func() { pendingCount.Add(-1) })
			go link.sendChunks(ctx, flow)
			writeInterval := diskWriteBytes / (testCase.diskShare * link.bytesPerSecond) * float64(time.Second)
			for random := rand.New(rand.NewPCG(3, 3)); ctx.Err() == nil; time.Sleep(time.Duration(random.ExpFloat64() * writeInterval)) {
				maxPendingCount = max(maxPendingCount, pendingCount.Add(1))
			}
			assert.Less(t, time.Duration(float64(maxPendingCount)*writeInterval), 150*time.Millisecond, "the longest backlog of %+v", testCase)
		})
	}
}
