package trace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/realtime"
)

const (
	// The arguments of helperName are the ids of a process and its threads. Its input is a socket,
	// on which it receives fractions and sends the text of an error that would repeat.
	helperName = "drainless-throttle"
	// schedulePollInterval is the time between two checks of a thread that is waiting for a CPU.
	schedulePollInterval = time.Millisecond
)

// errLeaseEnded ends the helper without a message.
var errLeaseEnded = errors.New("the lease has ended")

// The helper never reaches main. A tracer is a thread, and init is locked to the main one.
func init() {
	if len(os.Args) < 2 || os.Args[0] != helperName {
		return
	}
	if err := runSlices(os.Args[1], os.Args[2:]); !errors.Is(err, errLeaseEnded) {
		_, _ = unix.Write(unix.Stdin, []byte(err.Error())) // The agent may have exited.
	}
	os.Exit(0)
}

type throttledThread struct {
	id int
	// statistics is the thread's schedstat file, and resumedCount its number of time slices at the last resume.
	statistics   *os.File
	resumedCount []byte
	isStopped    bool
}

type slicer struct {
	threads     []throttledThread
	fraction    float64
	renewalTime time.Time
}

// runSlices returns only with an error. The exit of the process resumes the threads.
func runSlices(pid string, threadIDs []string) error {
	s := &slicer{renewalTime: time.Now()}
	for _, text := range threadIDs {
		statistics, err := os.Open("/proc/" + pid + "/task/" + text + "/schedstat")
		if err != nil {
			return err
		}
		id, _ := strconv.Atoi(text) // /proc has only numbers.
		s.threads = append(s.threads, throttledThread{id: id, statistics: statistics})
	}
	ownThreads, _ := realtime.ListThreads(os.Getpid())
	_ = ownThreads.Raise() // The agent reports a missing permission at its start.
	watchdog, err := createWatchdog()
	for err == nil {
		if err = watchdog.setTimeout(maxPeriodTime); err == nil {
			err = s.runPeriod()
		}
	}
	return err
}

func (s *slicer) runPeriod() error {
	stopTime := time.Duration(s.fraction * float64(Period))
	for endTime := time.Now().Add(stopTime); time.Now().Before(endTime); {
		isComplete, err := s.stopThreads()
		if err != nil {
			return err
		}
		sleepTime := time.Until(endTime)
		if !isComplete {
			sleepTime = min(sleepTime, schedulePollInterval)
		}
		if err := s.waitForRenewal(sleepTime); err != nil {
			return err
		}
	}
	for index := range s.threads {
		if thread := &s.threads[index]; thread.isStopped {
			thread.resumedCount, thread.isStopped = thread.readSliceCount(), false
			waitForTracee(thread.id, true)
		}
	}
	for endTime := time.Now().Add(Period - stopTime); time.Now().Before(endTime); {
		if err := s.waitForRenewal(time.Until(endTime)); err != nil {
			return err
		}
	}
	return nil
}

// stopThreads leaves out a thread that has had no CPU since its resume, which a busy host would
// otherwise starve. It attaches anew each time, because a traced thread also stops at each signal.
func (s *slicer) stopThreads() (isComplete bool, err error) {
	isComplete = true
	for index := range s.threads {
		thread := &s.threads[index]
		if thread.isStopped {
			continue
		}
		if len(thread.resumedCount) > 0 && bytes.Equal(thread.readSliceCount(), thread.resumedCount) {
			isComplete = false
			continue
		}
		if err := stopThread(thread.id); err != nil {
			return false, fmt.Errorf("stop thread %d with ptrace: %w", thread.id, err)
		}
		thread.isStopped = true
	}
	return isComplete, nil
}

// readSliceCount returns the digits of how often the thread has had a CPU, or none if it has exited.
func (t *throttledThread) readSliceCount() []byte {
	var text [64]byte
	count, _ := t.statistics.ReadAt(text[:], 0) // The file is shorter than text.
	return bytes.Clone(text[bytes.LastIndexByte(text[:count], ' ')+1 : count])
}

// waitForRenewal returns after timeout at the latest. The runtime's timers would round up to a millisecond.
func (s *slicer) waitForRenewal(timeout time.Duration) error {
	remaining := unix.NsecToTimespec(max(0, int64(timeout)))
	if count, _ := unix.Ppoll([]unix.PollFd{{Fd: int32(unix.Stdin), Events: unix.POLLIN}}, &remaining, nil); count > 0 {
		var renewal [8]byte
		if count, _ := unix.Read(unix.Stdin, renewal[:]); count != len(renewal) {
			return errLeaseEnded
		}
		s.fraction, s.renewalTime = math.Float64frombits(binary.NativeEndian.Uint64(renewal[:])), time.Now()
	}
	if time.Since(s.renewalTime) > leaseTime {
		return errLeaseEnded
	}
	return nil
}

// watchdog is a POSIX timer that sends SIGKILL, which also ends a stopped process.
type watchdog int32

func createWatchdog() (timer watchdog, err error) {
	// This is a struct sigevent, whose zero method is SIGEV_SIGNAL.
	event := struct {
		_      uint64
		signal int32
		_      [13]int32
	}{signal: int32(unix.SIGKILL)}
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer))); errno != 0 {
		return 0, os.NewSyscallError("timer_create", errno)
	}
	return timer, nil
}

func (w watchdog) setTimeout(timeout time.Duration) error {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(w), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		return os.NewSyscallError("timer_settime", errno)
	}
	return nil
}
