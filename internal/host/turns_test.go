package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureStarts returns when each of six pauses of pauseDuration starts in a 60 ms window.
func measureStarts(t *testing.T, pauseDuration time.Duration) (startsMs []int64) {
	synctest.Test(t, func(t *testing.T) {
		const pauseCount = 6
		turns, barrierTime, starts := newPauseTurns(), time.Now(), make(chan int64, pauseCount)
		for range pauseCount {
			turns.announcePause()
		}
		for range pauseCount {
			go func() {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				turns.waitForTurn(ctx, 60*time.Millisecond, time.Second)
				starts <- time.Since(barrierTime).Milliseconds()
				time.Sleep(pauseDuration)
			}()
			synctest.Wait()
		}
		time.Sleep(time.Second)
		for range pauseCount {
			startsMs = append(startsMs, <-starts)
		}
		require.Zero(t, turns.announcedCount+turns.queuedCount)
	})
	return startsMs
}

func TestShortPausesAreConsecutive(t *testing.T) {
	require.Equal(t, []int64{0, 1, 2, 3, 4, 5}, measureStarts(t, time.Millisecond))
}

func TestLongPausesStartEvenlySpaced(t *testing.T) {
	require.Equal(t, []int64{0, 12, 24, 36, 48, 60}, measureStarts(t, 100*time.Millisecond))
}
