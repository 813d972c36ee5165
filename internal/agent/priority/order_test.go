package priority

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

func TestReplayWaitsForAnnouncedPausesForABoundedTime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var pauses Pauses
		measureReplayDelay := func() time.Duration {
			startTime, started := time.Now(), make(chan struct{})
			pauses.ScheduleReplay(func() { close(started) })
			<-started
			return time.Since(startTime)
		}
		pauses.AnnouncePause(time.Second)
		require.Equal(t, maxReplayDeferral, measureReplayDelay())
		time.Sleep(time.Second + maxDeferral - maxReplayDeferral - time.Millisecond)
		require.Equal(t, time.Millisecond, measureReplayDelay(), "the announcement has expired")
		require.Zero(t, measureReplayDelay())
	})
}

func TestTeardownsAreDeferredOnlyAfterAStorm(t *testing.T) {
	type pauseGroup struct {
		count int
		lead  time.Duration
	}
	for group, expectedDelays := range map[pauseGroup][]time.Duration{
		{minStormPauseCount - 1, time.Millisecond}: {0, 0},
		{minStormPauseCount, time.Millisecond}:     {stormTeardownDelay, stormTeardownDelay + (minStormPauseCount-1)*teardownInterval},
		{100, time.Millisecond}:                    {stormTeardownDelay, maxTeardownDelay},
		{100, 0}:                                   {0, 0},
	} {
		pauseCount := group.count
		virtualtime.RunTest(t, func(t *testing.T) {
			var pauses Pauses
			endTime, results := time.Now().Add(time.Millisecond), make(chan time.Duration)
			for range pauseCount {
				time.AfterFunc(time.Millisecond, pauses.AnnouncePause(group.lead))
			}
			for range pauseCount {
				go func() {
					pauses.WaitForTeardownTurn()
					results <- time.Since(endTime)
				}()
			}
			var delays []time.Duration
			for range pauseCount {
				delays = append(delays, <-results)
			}
			require.Equal(t, expectedDelays, []time.Duration{slices.Min(delays), slices.Max(delays)}, "%d pauses with a lead of %s", pauseCount, group.lead)
		})
	}
}

func TestFencesOfAStormShareOneBoundedTime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var pauses Pauses
		for range minStormPauseCount {
			require.Zero(t, pauses.GetFenceDelay())
			pauses.BeginPause()
		}
		delay := pauses.GetFenceDelay()
		require.InDelta(t, minFenceDelay+fenceDelayRange/2, delay, float64(fenceDelayRange/2))
		time.Sleep(time.Millisecond)
		require.Equal(t, delay-time.Millisecond, pauses.GetFenceDelay())
		time.Sleep(maxDeferral + delay)
		require.Zero(t, pauses.GetFenceDelay())
	})
}
