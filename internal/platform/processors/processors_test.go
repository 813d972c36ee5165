package processors

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCountFollowsTheLoad(t *testing.T) {
	p := policy{count: 1, maxCount: 12}
	for _, step := range []struct {
		usedCPUs                   float64
		sampleCount, expectedCount int
	}{
		{0.5, 100, 1},
		{0.8, 1, 2},
		{0.8, 100, 2},
		{1.9, 1, 3},
		{3, 1, 6},
		{3, 100, 4},
		{12, 100, 12},
		{0, lowSampleLimit - 1, 12},
		{10, 1, 12},
		{0, lowSampleLimit, 6},
		{0, 100, 1},
		{1, 1, 4},
	} {
		for range step.sampleCount {
			p.recordSample(step.usedCPUs, 0)
		}
		require.Equal(t, step.expectedCount, p.count, "after %+v", step)
	}
}

func TestBacklogRaisesTheCountOfAStarvedProcess(t *testing.T) {
	p := policy{count: 1, maxCount: 4}
	for index := range 100 {
		p.recordSample(0.1, 50*(index%2))
	}
	require.Equal(t, 1, p.count)
	for range 100 {
		p.recordSample(0.1, 50)
	}
	require.Equal(t, 4, p.count)
}

func TestSteadyLoadDoesNotOscillate(t *testing.T) {
	for usedCPUs := 0.0; usedCPUs < 32; usedCPUs += 0.01 {
		p := policy{count: 32, maxCount: 32}
		for range 100 {
			previousCount := p.count
			p.recordSample(usedCPUs, 0)
			require.LessOrEqual(t, p.count, previousCount, "at %.2f CPUs", usedCPUs)
		}
	}
}

func TestReservationAndBurstAddProcessors(t *testing.T) {
	const maxCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(maxCount))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { AdjustMaxProcs(ctx) })
	waitForOneProcessor := func() {
		require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, 10*time.Millisecond)
	}
	waitForOneProcessor()
	release := Reserve()
	require.Never(t, func() bool { return runtime.GOMAXPROCS(0) != maxCount }, 3*sampleInterval, 10*time.Millisecond)
	release()
	waitForOneProcessor()
	RaiseForBurst()
	require.Equal(t, burstCount, runtime.GOMAXPROCS(0))
	waitForOneProcessor()
	cancel()
	running.Wait()
	require.Equal(t, maxCount, runtime.GOMAXPROCS(0))
}
