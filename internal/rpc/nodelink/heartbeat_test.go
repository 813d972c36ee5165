package nodelink_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodelink"
	"drainless/internal/testing/virtualtime"
)

func TestHeartbeatTimersKeepRandomPhases(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const interval, bucketCount = nodelink.HeartbeatInterval, 10
		usedBuckets := map[time.Duration]bool{}
		for range 1000 {
			startTime, timer := time.Now(), nodelink.NewHeartbeatTimer()
			<-timer.C
			phase := time.Since(startTime)
			require.LessOrEqual(t, phase, interval)
			usedBuckets[(phase-1)*bucketCount/interval] = true

			timer.ScheduleNext()
			<-timer.C
			require.Equal(t, phase+interval, time.Since(startTime))

			time.Sleep(interval * 3 / 2)
			timer.ScheduleNext()
			<-timer.C
			require.Equal(t, phase+3*interval, time.Since(startTime))
		}
		require.Len(t, usedBuckets, bucketCount)
	})
}
