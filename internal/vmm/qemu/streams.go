package qemu

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm"
)

const (
	// socketBufferBytes, which the kernel doubles, is less than a multifd packet. QEMU therefore
	// cannot finish a round while a channel waits for a slot.
	socketBufferBytes = 192 << 10
	// connectTimeout bounds the wait for one of QEMU's connections.
	connectTimeout = 15 * time.Second
)

// localStream is the agent's end of a FIFO or a socket to which QEMU writes a migration.
type localStream interface {
	syscall.Conn
	io.ReadCloser
	SetReadDeadline(deadline time.Time) error
}

// streamSet has the streams of one outgoing migration. QEMU has the agent's end of each open too. Its
// writes therefore never fail, which would make it resume the guest, even if the agent dies.
type streamSet struct {
	// streams starts with the main stream. Without a listener, that is a FIFO and the only one.
	streams  []localStream
	listener *net.UnixListener
	// heldCount is the number of names under which QEMU may hold a socket.
	heldCount int
	// readers are the goroutines of startDiscarding.
	readers sync.WaitGroup
}

// removeStreamFiles keeps the bytes of an earlier migration out of the next one.
func removeStreamFiles(directory string) error {
	for _, name := range []string{streamFileName, listenerFileName} {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func openFIFOReader(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
}

// migrateToFIFO starts a migration with one stream.
func (s *streamSet) migrateToFIFO(ctx context.Context, i *instance) error {
	path := filepath.Join(i.directory, streamFileName)
	if err := createFIFO(path); err != nil {
		return err
	}
	stream, err := openFIFOReader(path)
	if err != nil {
		return err
	}
	s.streams = append(s.streams, stream)
	remote, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer remote.Close()
	return i.startStream(ctx, "migrate", remote)
}

// migrateToSockets starts a migration with multifd, which needs an address to connect to.
func (s *streamSet) migrateToSockets(ctx context.Context, i *instance, channelCount int) (err error) {
	path := filepath.Join(i.directory, listenerFileName)
	if s.listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: path}); err != nil {
		return err
	}
	s.listener.SetUnlinkOnClose(false)
	if err := s.holdSocket(ctx, i, s.listener); err != nil {
		return err
	}
	if err := i.qmp.execute(ctx, "migrate", object{"uri": "unix:" + path}, nil); err != nil {
		return err
	}
	for len(s.streams) <= channelCount {
		if err := s.listener.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
			return err
		}
		socket, err := s.listener.AcceptUnix()
		if err != nil {
			return fmt.Errorf("accept QEMU's migration stream %d of %d: %w", len(s.streams)+1, channelCount+1, err)
		}
		s.streams = append(s.streams, socket)
		if err := s.holdSocket(ctx, i, socket); err != nil {
			return err
		}
	}
	return visitSockets(i.threads.pid, unix.Getpeername, path, func(socket *os.File) error {
		return useDescriptor(socket, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferBytes)
		})
	})
}

func getHeldSocketName(index int) string { return fmt.Sprint("held-", index) }

// holdSocket makes QEMU keep socket open until release.
func (s *streamSet) holdSocket(ctx context.Context, i *instance, socket interface{ File() (*os.File, error) }) error {
	file, err := socket.File()
	if err != nil {
		return err
	}
	defer file.Close()
	s.heldCount++
	// The command clears O_NONBLOCK, which all descriptors of the socket share, so it cannot be abandoned.
	err = i.qmp.executeWithFile(context.WithoutCancel(ctx), "getfd", object{"fdname": getHeldSocketName(s.heldCount - 1)}, file, nil)
	return errors.Join(err, useDescriptor(file, func(descriptor int) error { return unix.SetNonblock(descriptor, true) }))
}

// recoverStreams returns the streams that an earlier agent has left to the QEMU in directory, in any
// order. It does not use the monitor, which is blocked while QEMU writes its last state.
func recoverStreams(directory string) (*streamSet, error) {
	stream, err := openFIFOReader(filepath.Join(directory, streamFileName))
	if !errors.Is(err, fs.ErrNotExist) {
		return &streamSet{streams: []localStream{stream}}, err
	}
	path := filepath.Join(directory, listenerFileName)
	if _, err := os.Lstat(path); err != nil || !canTrace(readPID(directory)) {
		return &streamSet{}, nil
	}
	s := &streamSet{heldCount: vmm.MaxChannelCount + 2}
	if err := visitSockets(readPID(directory), unix.Getsockname, path, s.addSocket); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *streamSet) addSocket(socket *os.File) error {
	var isListening int
	if err := useDescriptor(socket, func(descriptor int) (err error) {
		isListening, err = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
		return err
	}); err != nil {
		return err
	}
	if isListening != 0 {
		listener, err := net.FileListener(socket)
		s.listener, _ = listener.(*net.UnixListener)
		return err
	}
	connection, err := net.FileConn(socket)
	if err == nil {
		s.streams = append(s.streams, connection.(*net.UnixConn))
	}
	return err
}

// startDiscarding reads every stream until QEMU has closed it. In the final phase QEMU
// takes no command while a write is blocked.
func (s *streamSet) startDiscarding() {
	for _, stream := range s.streams {
		s.readers.Go(func() { discardStream(stream) })
	}
	if s.listener == nil || s.listener.SetDeadline(time.Time{}) != nil {
		return
	}
	s.readers.Go(func() {
		for socket, err := s.listener.AcceptUnix(); err == nil; socket, err = s.listener.AcceptUnix() {
			s.readers.Go(func() { discardStream(socket) })
		}
	})
}

func discardStream(stream localStream) {
	defer stream.Close()
	for err := os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); {
		_ = stream.SetReadDeadline(time.Time{}) // The read reports a closed file.
		_, err = io.Copy(io.Discard, stream)
	}
}

// release follows startDiscarding and the migration's last status. It returns once QEMU has closed its streams.
func (s *streamSet) release(ctx context.Context, i *instance) error {
	if s.listener != nil {
		s.listener.Close()
	}
	discarded := make(chan struct{})
	go func() {
		s.readers.Wait()
		close(discarded)
	}()
	select {
	case <-discarded:
	case <-ctx.Done():
		return ctx.Err()
	}
	for ; s.heldCount > 0; s.heldCount-- {
		if err := i.closeNamedFile(ctx, getHeldSocketName(s.heldCount-1)); err != nil {
			return err
		}
	}
	return nil
}

// close closes the agent's descriptors, which may be closed already.
func (s *streamSet) close() {
	for _, stream := range s.streams {
		stream.Close()
	}
	if s.listener != nil {
		s.listener.Close()
	}
}
