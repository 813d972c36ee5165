package realtime

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func raiseProcess(t *testing.T) {
	err := SetProcessRaised(true)
	if errors.Is(err, unix.EPERM) {
		t.Skip("needs CAP_SYS_NICE or an RLIMIT_RTPRIO of 2")
	}
	require.NoError(t, err)
	t.Cleanup(func() {
		// A pending repetition would change the next test's threads.
		if !process.repeat.Stop() {
			time.Sleep(repeatDelay)
		}
	})
}

func TestThreadsStartedWhileRaisedShareTheClass(t *testing.T) {
	threads := listTestThreads(t)
	raiseProcess(t)
	requirePolicy(t, threads, unix.SCHED_RR)
	time.Sleep(2 * repeatDelay)

	var locked sync.WaitGroup
	lockedThreads := make(Threads, len(threads)+4)
	for index := range lockedThreads {
		locked.Add(1)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			lockedThreads[index] = unix.Gettid()
			locked.Done()
			<-t.Context().Done()
		}()
	}
	locked.Wait()
	requirePolicy(t, lockedThreads, unix.SCHED_RR)

	threads = listTestThreads(t)
	require.NoError(t, SetProcessRaised(false))
	requirePolicy(t, threads, unix.SCHED_NORMAL)
}

func TestLoweringNeedsNoFreeDescriptor(t *testing.T) {
	threads := listTestThreads(t)
	raiseProcess(t)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	require.NoError(t, errors.Join(SetProcessRaised(false), unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)))
	requirePolicy(t, threads, unix.SCHED_NORMAL)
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
		require.NoError(b, SetProcessRaised(true))
		time.Sleep(time.Millisecond)
		require.NoError(b, SetProcessRaised(false))
		longest = max(longest, time.Since(startTime))
		time.Sleep(2 * time.Millisecond)
	}
	b.ReportMetric(longest.Seconds()*1e3, "max-ms")
}
