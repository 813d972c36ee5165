package qemu

import (
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// multifdSocket is the agent's end of a multifd channel. It stays outside Go's poller,
// which would wake a thread for every 32 KiB that QEMU writes. One goroutine uses it.
type multifdSocket struct {
	// socket is non-blocking. stop becomes readable once the socket is to be closed.
	socket, stop int
	// Discarded bytes are spliced through pipe to null, which touches none of them.
	pipe [2]int
	null int
}

// newMultifdSocket duplicates socket and stop.
func newMultifdSocket(socket, stop syscall.Conn) (*multifdSocket, error) {
	s := &multifdSocket{socket: -1, stop: -1, pipe: [2]int{-1, -1}, null: -1}
	var errs [4]error
	s.socket, errs[0] = duplicateDescriptor(socket)
	s.stop, errs[1] = duplicateDescriptor(stop)
	s.null, errs[2] = unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	errs[3] = unix.Pipe2(s.pipe[:], unix.O_CLOEXEC)
	if err := errors.Join(errs[:]...); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// waitUntilReadable also returns at the end of the socket.
func (s *multifdSocket) waitUntilReadable() error {
	for {
		events := []unix.PollFd{{Fd: int32(s.socket), Events: unix.POLLIN}, {Fd: int32(s.stop), Events: unix.POLLIN}}
		switch _, err := unix.Poll(events, -1); {
		case errors.Is(err, unix.EINTR):
		case events[1].Revents != 0:
			return os.ErrClosed
		default:
			return os.NewSyscallError("poll", err)
		}
	}
}

// receiveBytes repeats receive until it has a result.
func (s *multifdSocket) receiveBytes(receive func() (int, error)) (int, error) {
	for {
		count, err := receive()
		switch {
		case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
			err = s.waitUntilReadable()
		case count > 0:
			return count, nil
		case err == nil:
			err = io.EOF
		}
		if err != nil {
			return 0, err
		}
	}
}

func (s *multifdSocket) Read(buffer []byte) (int, error) {
	return s.receiveBytes(func() (int, error) { return unix.Read(s.socket, buffer) })
}

func (s *multifdSocket) discardBytes(sizeBytes int) error {
	for sizeBytes > 0 {
		count, err := s.receiveBytes(func() (int, error) {
			count, err := unix.Splice(s.socket, nil, s.pipe[1], nil, sizeBytes, unix.SPLICE_F_NONBLOCK)
			return int(count), err
		})
		if err != nil {
			return err
		}
		if _, err := unix.Splice(s.pipe[0], nil, s.null, nil, count, unix.SPLICE_F_NONBLOCK); err != nil {
			return os.NewSyscallError("splice", err)
		}
		sizeBytes -= count
	}
	return nil
}

func (s *multifdSocket) close() {
	for _, descriptor := range []int{s.socket, s.stop, s.pipe[0], s.pipe[1], s.null} {
		_ = unix.Close(descriptor) // It may be -1.
	}
}
