package garbage

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

func TestPostponementRaisesTheGoalUntilItsLatestEnd(t *testing.T) {
	const allowanceBytes, initialPercent = 1 << 30, 150
	defer debug.SetGCPercent(debug.SetGCPercent(initialPercent))
	virtualtime.RunTest(t, func(t *testing.T) {
		for range 2 {
			Postpone(allowanceBytes, time.Second)
			time.Sleep(time.Second / 2)
			Postpone(allowanceBytes, 2*time.Second)
			Postpone(allowanceBytes, time.Second)
			time.Sleep(2*time.Second - time.Millisecond)
			require.GreaterOrEqual(t, readMetric("/gc/heap/goal:bytes"), uint64(allowanceBytes/2))
			time.Sleep(2 * time.Millisecond)
			require.EqualValues(t, initialPercent, readMetric("/gc/gogc:percent"))
		}
	})
}

func TestReservationEndsWithItsCancellationOrAPostponement(t *testing.T) {
	const sizeBytes = 32 << 20
	countReservations := func() uint64 {
		runtime.GC()
		return GetLiveBytes() / sizeBytes
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		cancelFirst, cancelSecond := ReserveHeap(sizeBytes), ReserveHeap(sizeBytes)
		defer cancelSecond()
		require.EqualValues(t, 2, countReservations())
		cancelFirst()
		require.EqualValues(t, 1, countReservations())
		Postpone(sizeBytes, time.Second)
		time.Sleep(time.Second / 2)
		require.Less(t, GetLiveBytes(), uint64(sizeBytes), "the postponement has collected the second")
		time.Sleep(time.Second)
	})
}
