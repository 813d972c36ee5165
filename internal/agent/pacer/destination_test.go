package pacer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each source has a pacer of its own, and link is the destination's. The later ones open their connections behind its queue.
func TestSourcesOfOneDestinationBuildNoLongQueue(t *testing.T) {
	const joinInterval = 50 * time.Millisecond
	for bytesPerSecond, sourceCounts := range map[float64][]int{gigabitRate: {2, 4, 16, 64}, 4 * gigabitRate: {2, 4, 16}} {
		for _, sourceCount := range sourceCounts {
			t.Run(fmt.Sprintf("%d sources at %g", sourceCount, bytesPerSecond), func(t *testing.T) {
				simulate(t, func(t *testing.T, _ context.Context, _ *Pacer) {
					duration := max(simulatedTime, time.Duration(sourceCount)*2*joinInterval)
					ctx, cancel := context.WithTimeout(t.Context(), duration)
					defer cancel()
					link := &simulatedLink{bytesPerSecond: bytesPerSecond, roundTrip: 100 * time.Microsecond, isQueueInRoundTrip: true}
					var flows []*Flow
					var group sync.WaitGroup
					var sentBytes atomic.Int64
					for range sourceCount {
						flow := New(4).NewFlow(1 << 40)
						flows = append(flows, flow)
						for _, other := range flows {
							other.SetSourceCount("destination", len(flows), other != flow)
						}
						group.Go(func() { sentBytes.Add(int64(link.sendChunks(ctx, flow))) })
						time.Sleep(joinInterval)
					}
					maxDelay := link.sendDiskRequests(ctx, 0.1)
					group.Wait()
					require.Less(t, maxDelay, 12*time.Millisecond)
					require.Greater(t, float64(sentBytes.Load())/duration.Seconds(), 0.8*bytesPerSecond)
				})
			})
		}
	}
}

func TestFullDestinationDelaysNoFlowToAnother(t *testing.T) {
	simulate(t, func(t *testing.T, ctx context.Context, pacer *Pacer) {
		toFull, toIdle := pacer.NewFlow(8<<40), pacer.NewFlow(1<<40)
		toFull.SetSourceCount("full", maxSourceCount, false)
		toIdle.SetSourceCount("idle", 1, false)
		go (&simulatedLink{bytesPerSecond: gigabitRate / 100}).sendChunks(ctx, toFull)
		require.Greater(t, (&simulatedLink{bytesPerSecond: gigabitRate}).runFlows(ctx, toIdle)[0], 0.9*gigabitRate)
	})
}

func TestIdleDestinationsAreForgotten(t *testing.T) {
	simulate(t, func(t *testing.T, _ context.Context, pacer *Pacer) {
		for index := range 10 {
			pacer.NewFlow(1<<30).SetSourceCount(fmt.Sprint("host-", index), 2, false)
			time.Sleep(2 * destinationIdleTime)
		}
		require.Len(t, pacer.destinations, 1)
	})
}
