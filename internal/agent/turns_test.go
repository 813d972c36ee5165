package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureStarts returns when each of six pauses of pauseDuration starts in a 60 ms window.
// All become urgent after urgencyDelay.
func measureStarts(t *testing.T, pauseDuration, urgencyDelay time.Duration) (startsMs []int64) {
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
				turns.waitForTurn(ctx, 60*time.Millisecond, time.Second, func() bool { return time.Since(barrierTime) >= urgencyDelay })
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
	require.Equal(t, []int64{0, 1, 2, 3, 4, 5}, measureStarts(t, time.Millisecond, time.Hour))
}

func TestLongPausesStartEvenlySpaced(t *testing.T) {
	require.Equal(t, []int64{0, 12, 24, 36, 48, 60}, measureStarts(t, 100*time.Millisecond, time.Hour))
}

func TestUrgentPauseStopsWaitingAtTheNextCheck(t *testing.T) {
	require.Equal(t, []int64{0, 12, 20, 20, 20, 20}, measureStarts(t, 100*time.Millisecond, 15*time.Millisecond))
	require.Equal(t, []int64{0, 0, 0, 0, 0, 0}, measureStarts(t, 100*time.Millisecond, 0))
}
