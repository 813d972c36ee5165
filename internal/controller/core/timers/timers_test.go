package timers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/timers"
)

func TestCallbacksRunByDeadlineAndThenInOrder(t *testing.T) {
	clock := timers.NewClock(time.Unix(1, 0))
	var fired []int
	for index, seconds := range []int64{3, 2, 2, 4} {
		clock.Schedule(time.Unix(seconds, 0), func() { fired = append(fired, index) })
	}
	clock.SetTime(time.Unix(3, 0))
	require.Equal(t, []int{1, 2, 0}, fired)
	require.Equal(t, 1, clock.GetTimerCount())
}

func TestAlarmKeepsItsEarliestFutureDeadline(t *testing.T) {
	clock := timers.NewClock(time.Unix(1, 0))
	var alarm timers.Alarm
	fireCount := 0
	for _, seconds := range []int64{5, 3, 4, 1} {
		clock.SetAlarm(&alarm, time.Unix(seconds, 0), func() { fireCount++ })
	}
	clock.SetTime(time.Unix(2, 0))
	require.Zero(t, fireCount)
	clock.SetTime(time.Unix(3, 0))
	require.Equal(t, 1, fireCount)
	require.Zero(t, clock.GetTimerCount())
}
