package virtualtime_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

// With synctest.Test and -race, this crashes the process on a machine with several cores.
func TestGoroutinesReceiveFromExpiredTimersConcurrently(t *testing.T) {
	const goroutineCount, timerCount = 50, 1000
	virtualtime.RunTest(t, func(t *testing.T) {
		startTime := time.Now()
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(func() {
				for range timerCount {
					timer := time.NewTimer(time.Second)
					time.Sleep(2 * time.Second)
					<-timer.C
				}
			})
		}
		group.Wait()
		require.Equal(t, timerCount*2*time.Second, time.Since(startTime))
	})
}
