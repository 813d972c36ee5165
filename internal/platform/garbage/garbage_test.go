package garbage_test

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/garbage"
)

func TestPercentFallsAsTheHeapGrows(t *testing.T) {
	for liveBytes, expectedPercent := range map[uint64]int{0: 100, 512 << 20: 100, 2 << 30: 25, 1 << 40: 10} {
		require.Equal(t, expectedPercent, garbage.ComputePercent(liveBytes, 512<<20), "heap of %d bytes", liveBytes)
	}
}

func TestCollectorIsOffOnlyDuringAPause(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	waitForPercent := func(expected int64) {
		require.Eventually(t, func() bool {
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return int64(samples[0].Value.Uint64()) == expected
		}, time.Minute, time.Millisecond)
	}
	limiter := garbage.StartLimiter(t.Context(), 1<<30, func() uint64 { return 2 << 30 })
	waitForPercent(50)
	resume := limiter.Pause()
	waitForPercent(-1)
	resume()
	waitForPercent(50)
}
