package guest

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
	"drainless/internal/testing/guest/workload"
)

// maxBusyDuration is how long the loop may run before the runtime's monitor
// thread must be awake, to poll the vhost-user sockets in its stead.
const maxBusyDuration = time.Millisecond

// poller is the vCPU's epoll set, with a timerfd for its next deadline.
//
// It sleeps in the runtime's poller and otherwise makes only raw system calls.
// An ordinary system call after a sleep wakes the runtime's monitor thread, and
// so does a Go timer, which would multiply the cost of a mostly idle guest.
type poller struct {
	descriptor int
	file       *os.File
	raw        syscall.RawConn
	timer      int
	timerTime  time.Duration
	// busyStartTime is when the loop last returned from a sleep.
	busyStartTime time.Duration

	events     [8]unix.EpollEvent
	eventCount int
	pollCount  int
	pollOnce   func(uintptr) bool
}

func newPoller() (*poller, error) {
	p := &poller{timerTime: workload.Never}
	var err error
	if p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create an epoll set: %w", err)
	}
	if err := unix.SetNonblock(p.descriptor, true); err != nil {
		return nil, fmt.Errorf("make the epoll set non-blocking: %w", err)
	}
	p.file = os.NewFile(uintptr(p.descriptor), "epoll")
	if p.raw, err = p.file.SyscallConn(); err != nil {
		return nil, err
	}
	if p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	p.pollOnce = func(uintptr) bool {
		p.pollCount++
		p.collectEvents(unix.RawSyscall6)
		return p.eventCount > 0
	}
	return p, p.addDescriptor(p.timer, unix.EPOLLET)
}

// addDescriptor watches descriptor for input. An eventfd or a timerfd that is
// added with unix.EPOLLET never needs to be read.
func (p *poller) addDescriptor(descriptor int, flags uint32) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | flags, Fd: int32(descriptor)}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return fmt.Errorf("watch descriptor %d: %w", descriptor, err)
	}
	return nil
}

// waitForEvents returns when a descriptor is ready, or at the monotonic time
// wakeTime. The result is valid until the next call.
func (p *poller) waitForEvents(wakeTime time.Duration) ([]unix.EpollEvent, error) {
	now := clock.Now()
	isOverdue := now-p.busyStartTime > maxBusyDuration
	if wakeTime <= now {
		runtime.Gosched()
		if isOverdue {
			p.collectEvents(unix.Syscall6)
		} else {
			p.collectEvents(unix.RawSyscall6)
		}
		return p.events[:p.eventCount], nil
	}
	// A timer that is already set to an earlier time costs at most one wake-up.
	if wakeTime < p.timerTime || p.timerTime <= now {
		if err := p.setTimer(wakeTime); err != nil {
			return nil, err
		}
	}
	p.pollCount = 0
	err := p.raw.Read(p.pollOnce)
	if p.pollCount > 1 {
		p.busyStartTime = clock.Now()
	}
	return p.events[:p.eventCount], err
}

type systemCall func(number, a1, a2, a3, a4, a5, a6 uintptr) (uintptr, uintptr, syscall.Errno)

// collectEvents does not block, so it can fail only with EINTR.
func (p *poller) collectEvents(call systemCall) {
	count, _, errno := call(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if p.eventCount = int(count); errno != 0 {
		p.eventCount = 0
	}
}

func (p *poller) setTimer(wakeTime time.Duration) error {
	if p.timerTime = wakeTime; wakeTime == workload.Never {
		return nil
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wakeTime))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		return errors.Join(errors.New("set the timerfd"), errno)
	}
	return nil
}

func createEventfd() (int, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return 0, fmt.Errorf("create an eventfd: %w", err)
	}
	return descriptor, nil
}
