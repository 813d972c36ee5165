package storehooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/wire"
	"drainless/internal/testing/fault"
)

func TestDelayQueueReleasesControlThenDataByDeadline(t *testing.T) {
	injector := fault.NewInjector("store-0")
	queue := NewDelayQueue(injector)
	hold := func(latency time.Duration, kind wire.Kind, id uint64) []wire.Message {
		require.NoError(t, injector.Apply(fault.Settings{Storage: fault.StorageLatency{Latency: latency}}))
		return queue.HoldRequests(t.Context(), nil, []wire.Message{{Kind: kind, ID: id}})
	}
	require.Empty(t, hold(time.Hour, wire.KindWrite, 3))
	require.Empty(t, hold(time.Nanosecond, wire.KindRead, 2))
	require.Empty(t, hold(time.Nanosecond, wire.KindFence, 1))
	require.Len(t, hold(time.Nanosecond, wire.KindCompare, 0), 1, "repair is not delayed")
	for id := range uint64(3) {
		if id == 2 {
			due, remaining := queue.takeDue(nil)
			require.Empty(t, due)
			require.Greater(t, remaining, 30*time.Minute)
			queue.limitDeadlines()
		}
		due, _ := queue.takeDue(nil)
		require.Len(t, due, 1)
		require.Equal(t, id+1, due[0].message.ID)
	}
}
