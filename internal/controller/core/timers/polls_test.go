package timers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/timers"
)

func TestPollsShareAQuotaFairly(t *testing.T) {
	const objectCount, tickCount = 20 * timers.MaxPollsPerPeriod, 200
	clock := timers.NewClock(time.Unix(1, 0))
	queue, polls, runCounts := timers.NewPollQueue(clock), make([]timers.Poll, objectCount), make([]int, objectCount)
	var queued []int
	schedule := func(index int) {
		queue.Schedule(&polls[index], timers.PollPeriod, func() { queued = append(queued, index) })
	}
	for index := range objectCount {
		schedule(index)
	}
	for range tickCount {
		clock.SetTime(clock.Now().Add(timers.PollPeriod))
		require.Len(t, queued, timers.MaxPollsPerPeriod)
		for _, index := range queued {
			runCounts[index]++
			schedule(index)
		}
		queued = nil
		schedule(0) // An object that inputs reconcile often gets no second entry.
	}
	require.Equal(t, 10, slices.Min(runCounts))
	require.Equal(t, 10, slices.Max(runCounts))
}
