package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// throttlePeriod is the time from one stop to the next, unless minRunTime makes it longer.
	throttlePeriod = 4 * time.Millisecond
	// minRunTime is long enough for a thread to wake up and make progress.
	minRunTime = 200 * time.Microsecond
	// maxSleepTime bounds the delay until a throttle ends.
	maxSleepTime = 500 * time.Microsecond
)

// runAsTracer runs trace on a thread that then exits, which detaches and resumes its tracees.
func runAsTracer(trace func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // The runtime never ends the main thread.
			defer runtime.UnlockOSThread()
			result <- runAsTracer(trace)
			return
		}
		result <- trace()
	}()
	return <-result
}

// ThrottleThreads stops threads of another process for the fraction of the time that getFraction
// returns, which must be below 1, until ctx ends. It needs the permission to trace them. The kernel
// resumes them if the caller dies.
func ThrottleThreads(ctx context.Context, threadIDs []int, getFraction func() float64) error {
	return runAsTracer(func() error {
		sliceCounts := map[int]uint64{}
		for ctx.Err() == nil {
			fraction := getFraction()
			runTime := max(minRunTime, time.Duration((1-fraction)*float64(throttlePeriod)))
			if err := stopThreads(ctx, threadIDs, sliceCounts, time.Duration(fraction/(1-fraction)*float64(runTime))); err != nil {
				return err
			}
			sleepPrecisely(ctx, runTime)
		}
		return nil
	})
}

// getSliceCount returns how often the scheduler has given the thread a CPU, or zero if that is unknown.
func getSliceCount(id int) uint64 {
	thread, err := procfs.NewProc(id)
	if err != nil {
		return 0
	}
	statistics, _ := thread.Schedstat() // The thread may have exited.
	return statistics.RunTimeslices
}

// stopThreads attaches only for the duration, because a traced thread also stops at each signal. It
// stops a thread only once that has run since its entry in sliceCounts, or a busy host would starve it.
func stopThreads(ctx context.Context, threadIDs []int, sliceCounts map[int]uint64, duration time.Duration) error {
	isStopped := map[int]bool{}
	for endTime := time.Now().Add(duration); duration > 0 && ctx.Err() == nil; duration = time.Until(endTime) {
		for _, id := range threadIDs {
			if isStopped[id] || sliceCounts[id] != 0 && getSliceCount(id) == sliceCounts[id] {
				continue
			}
			if err := cmp.Or(unix.PtraceSeize(id), unix.PtraceInterrupt(id)); err != nil {
				return fmt.Errorf("stop thread %d with ptrace: %w", id, err)
			}
			isStopped[id] = true
		}
		sleepPrecisely(ctx, min(time.Until(endTime), maxSleepTime))
	}
	for id := range isStopped {
		if err := detachThread(id, sliceCounts); err != nil {
			return fmt.Errorf("resume thread %d with ptrace: %w", id, err)
		}
	}
	return nil
}

func detachThread(id int, sliceCounts map[int]uint64) error {
	var status unix.WaitStatus
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Wait4(id, &status, unix.WALL, nil)
	}
	if err != nil {
		return err
	}
	sliceCounts[id] = getSliceCount(id)
	// A stop without an event has intercepted a signal, which the thread must still get.
	var signal unix.Signal
	if event := status >> 16; status.Stopped() && event == 0 {
		signal = status.StopSignal()
	}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(id), 0, uintptr(signal), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// sleepPrecisely avoids the runtime's timers, which round up to a millisecond.
func sleepPrecisely(ctx context.Context, duration time.Duration) {
	for endTime := time.Now().Add(duration); duration > 0 && ctx.Err() == nil; duration = time.Until(endTime) {
		step := unix.NsecToTimespec(int64(min(duration, maxSleepTime)))
		_ = unix.Nanosleep(&step, nil) // The loop continues after an interruption.
	}
}
