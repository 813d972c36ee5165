package realtime

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func waitForPolicy(t *testing.T, expected uint32) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, map[uint32]bool{expected: true}, getPolicies(t, os.Getpid()))
	}, time.Minute, time.Millisecond)
}

func TestThreadsStartedWhileRaisedShareTheClass(t *testing.T) {
	requireRaised(t, SetProcessRaised(true))
	waitForPolicy(t, unix.SCHED_RR)
	time.Sleep(2 * repeatDelay)

	threads, err := ListThreads(os.Getpid())
	require.NoError(t, err)
	var locked sync.WaitGroup
	for range 2 * len(threads) {
		locked.Add(1)
		go func() {
			runtime.LockOSThread()
			locked.Done()
			<-t.Context().Done()
		}()
	}
	locked.Wait()
	require.Equal(t, map[uint32]bool{unix.SCHED_RR: true}, getPolicies(t, os.Getpid()))

	require.NoError(t, SetProcessRaised(false))
	waitForPolicy(t, unix.SCHED_NORMAL)
}

// BenchmarkRaiseDuringCollections reports the longest raise of 1 ms, with its lowering.
// A priority inversion needs every CPU busy with another session's process.
func BenchmarkRaiseDuringCollections(b *testing.B) {
	var garbage atomic.Pointer[[128]*int]
	ctx := b.Context()
	for range 3 {
		go func() {
			for ctx.Err() == nil {
				for range 200 {
					garbage.Store(new([128]*int))
				}
				time.Sleep(200 * time.Microsecond)
			}
		}()
	}
	var longest time.Duration
	for b.Loop() {
		startTime := time.Now()
		requireRaised(b, SetProcessRaised(true))
		time.Sleep(time.Millisecond)
		require.NoError(b, SetProcessRaised(false))
		longest = max(longest, time.Since(startTime))
		time.Sleep(2 * time.Millisecond)
	}
	b.ReportMetric(longest.Seconds()*1e3, "max-ms")
}
