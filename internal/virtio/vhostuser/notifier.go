package vhostuser

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/rawsocket"
)

// kickPoller watches all kick descriptors of a device with one goroutine. They
// are in an edge-triggered epoll instance that the runtime's poller watches, so
// no thread blocks on them and their counters are never read.
type kickPoller struct {
	epollFD int
	file    *os.File
	fds     []int
	stopped chan struct{}
}

// newKickPoller calls onKick after each batch of kicks.
func newKickPoller(queueCount int, onKick func()) (*kickPoller, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	// os.NewFile registers only a non-blocking descriptor with the runtime.
	nonblockErr := unix.SetNonblock(epollFD, true)
	p := &kickPoller{epollFD: epollFD, file: os.NewFile(uintptr(epollFD), "kicks"), fds: slices.Repeat([]int{noFD}, queueCount), stopped: make(chan struct{})}
	rawFile, err := p.file.SyscallConn()
	if err = errors.Join(nonblockErr, err); err != nil {
		return nil, errors.Join(err, p.file.Close())
	}
	go func() {
		defer close(p.stopped)
		events := make([]unix.EpollEvent, queueCount)
		// Read waits for the next edge each time the function returns false, and
		// ends when the file is closed.
		_ = rawFile.Read(func(fd uintptr) bool {
			if eventCount, err := rawsocket.PollEvents(int(fd), events); eventCount > 0 || err != nil {
				onKick()
			}
			return false
		})
	}()
	return p, nil
}

// setFD takes ownership of fd and replaces the descriptor of a queue.
func (p *kickPoller) setFD(queueIndex, fd int) error {
	if previous := p.fds[queueIndex]; previous != noFD {
		// The front end keeps the file open, so close alone would leave it registered.
		_ = unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_DEL, previous, nil)
		closeFDs(previous)
	}
	p.fds[queueIndex] = fd
	if err := unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}); err != nil {
		return fmt.Errorf("the kick descriptor cannot be polled: %w", err)
	}
	return nil
}

func (p *kickPoller) close() {
	_ = p.file.Close()
	<-p.stopped
	closeFDs(p.fds...)
}

// callTable holds the call descriptors, which the front end may replace while
// the device interrupts.
type callTable struct {
	mutex sync.Mutex
	fds   []int
}

// setFD takes ownership of fd, which may be noFD, and replaces the descriptor of a queue.
func (t *callTable) setFD(queueIndex, fd int) error {
	if fd != noFD {
		// An interrupt is sent inside the completion gate and must never block.
		if err := unix.SetNonblock(fd, true); err != nil {
			closeFDs(fd)
			return fmt.Errorf("call descriptor: %w", err)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	closeFDs(t.fds[queueIndex])
	t.fds[queueIndex] = fd
	return nil
}

func (t *callTable) interruptQueue(queueIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if fd := t.fds[queueIndex]; fd != noFD {
		rawsocket.SignalEventfd(fd)
	}
}
