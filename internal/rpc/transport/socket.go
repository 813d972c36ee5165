package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/rawsocket"
)

const (
	socketReadBytes = 256 << 10
	// socketWriteBytes holds four full records. Larger writes measured slower:
	// see journal/decisions/transport.md.
	socketWriteBytes = 66 << 10
	// bulkWriteBytes replaces it for a Write of over twice that size, which is guest memory.
	bulkWriteBytes = 264 << 10
)

// errBufferEmpty is a temporary net.Error, which crypto/tls does not treat as
// the end of the connection.
var errBufferEmpty error = syscall.EAGAIN

// batchingSocket is the stream beneath crypto/tls, which reads and writes one
// record per call. It borrows its buffers only while they contain data.
type batchingSocket struct {
	net.Conn
	raw syscall.RawConn

	// The read fields are guarded by secureConn.readMutex.
	isBufferOnly, mustNotWait bool
	received                  *buffer.Buffer
	unread                    []byte
	readErr                   error
	// onReadWait, unless nil, runs before Read waits for the peer, and onReadEnd after it has received bytes.
	onReadWait func()
	onReadEnd  func() error
	// tryReadFunc is the method value of tryRead, allocated once.
	tryReadFunc func(descriptor uintptr) bool

	// writeMutex is needed because crypto/tls also writes from inside Read.
	writeMutex sync.Mutex
	batch      *buffer.Buffer
	batchBytes int
	unsent     []byte
	writeErr   error
	// tryWriteFunc is the method value of tryWrite.
	tryWriteFunc func(descriptor uintptr) bool
}

func newBatchingSocket(tcp net.Conn) (*batchingSocket, error) {
	descriptorConn, ok := tcp.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("connection of type %T has no file descriptor", tcp)
	}
	raw, err := descriptorConn.SyscallConn()
	socket := &batchingSocket{Conn: tcp, raw: raw}
	socket.tryReadFunc, socket.tryWriteFunc = socket.tryRead, socket.tryWrite
	return socket, err
}

func (s *batchingSocket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.isBufferOnly {
			return 0, errBufferEmpty
		}
		if err := s.raw.Read(s.tryReadFunc); err != nil {
			return 0, err
		}
		if s.readErr != nil {
			return 0, s.readErr
		}
		if s.onReadEnd != nil {
			if err := s.onReadEnd(); err != nil {
				return 0, err
			}
		}
		if len(s.unread) == 0 {
			return 0, errBufferEmpty
		}
	}
	count := copy(destination, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		s.received.Release()
		s.received, s.unread = nil, nil
	}
	return count, nil
}

// tryRead makes one non-blocking read and reports whether it has a result.
func (s *batchingSocket) tryRead(descriptor uintptr) bool {
	received := buffer.Get(socketReadBytes)
	count, err := rawsocket.Read(int(descriptor), received.Bytes)
	if count > 0 {
		s.received, s.unread = received, received.Bytes[:count]
		return true
	}
	received.Release()
	switch {
	case errors.Is(err, syscall.EAGAIN):
		if s.onReadWait != nil {
			s.onReadWait()
		}
		return s.mustNotWait
	case err == nil:
		s.readErr = io.EOF
	default:
		s.readErr = s.wrapError("read", err)
	}
	return true
}

func (s *batchingSocket) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(operation, err)}
}

// beginBatch makes Write collect records until endBatch.
func (s *batchingSocket) beginBatch(plaintextBytes int) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batchBytes = socketWriteBytes; plaintextBytes > 2*socketWriteBytes {
		s.batchBytes = bulkWriteBytes
	}
	s.batch = buffer.Get(s.batchBytes)
	s.batch.Bytes = s.batch.Bytes[:0]
}

func (s *batchingSocket) endBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.send(s.batch.Bytes)
	s.batch.Release()
	s.batch = nil
	return s.writeErr
}

func (s *batchingSocket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		s.send(record)
	} else {
		if len(s.batch.Bytes)+len(record) > s.batchBytes {
			s.send(s.batch.Bytes)
			s.batch.Bytes = s.batch.Bytes[:0]
		}
		s.batch.Bytes = append(s.batch.Bytes, record...)
	}
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	return len(record), nil
}

func (s *batchingSocket) send(data []byte) {
	if s.writeErr != nil {
		return
	}
	s.unsent = data
	if err := s.raw.Write(s.tryWriteFunc); err != nil {
		s.writeErr = err
	}
	s.unsent = nil
}

// tryWrite makes non-blocking writes and reports whether they have a result.
func (s *batchingSocket) tryWrite(descriptor uintptr) bool {
	for len(s.unsent) > 0 {
		count, err := rawsocket.Write(int(descriptor), s.unsent)
		if errors.Is(err, syscall.EAGAIN) {
			return false
		}
		if err != nil {
			s.writeErr = s.wrapError("write", err)
			break
		}
		s.unsent = s.unsent[count:]
	}
	return true
}
