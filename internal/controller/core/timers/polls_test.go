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
		clock.SetTime(clock.Now().Add(time.Nanosecond))
		require.Empty(t, queued)
		schedule(0) // An object that inputs reconcile often gets no second entry.
	}
	require.Equal(t, 10, slices.Min(runCounts))
	require.Equal(t, 10, slices.Max(runCounts))
}

func TestSlowPollsLeaveTimeForOtherInputs(t *testing.T) {
	clock, runCount := timers.NewClock(time.Unix(1, 0)), 0
	queue := timers.NewPollQueue(clock)
	for range 3 * timers.MaxPollsPerPeriod {
		queue.Append(func() { runCount++ })
	}
	clock.SetTime(clock.Now().Add(5 * timers.PollPeriod)) // The first polls have taken that long.
	for range 100 {
		require.Equal(t, timers.MaxPollsPerPeriod, runCount)
		clock.SetTime(clock.Now().Add(timers.PollPeriod / 100))
	}
	require.Equal(t, 2*timers.MaxPollsPerPeriod, runCount)
}
