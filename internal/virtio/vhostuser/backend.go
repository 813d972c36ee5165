package vhostuser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"drainless/internal/virtio/blk"
)

const (
	// acceptRetryInterval is the delay after accept failed for lack of descriptors.
	acceptRetryInterval = 100 * time.Millisecond
	// A back end logs logBurstCount lines at once, and then one per logInterval.
	logBurstCount = 10
	logInterval   = time.Minute
)

// Backend serves one block device to one front end at a time. A front end may
// reconnect, and a disconnect suspends the device.
type Backend struct {
	device *blk.Device
	logger *slog.Logger
	// logLimiter bounds the log lines that a front end or its guest can cause.
	logLimiter *rate.Limiter
	// droppedLineCount is used only by the goroutine that serves a socket.
	droppedLineCount int
	closing          context.Context
	cancel           context.CancelFunc
	// socket is the latest connection, which may be closed.
	socket atomic.Pointer[net.UnixConn]
	// serving is held for the duration of Serve.
	serving sync.Mutex
	// requests belongs to the current connection.
	requests requestChannel
	// inherited is the argument of Inherit until Serve has restored it.
	inherited *InheritedConnection

	pauseMutex sync.Mutex
	// pause is nil outside a Pause, and disconnected without a connection, whose end closes it.
	pause        *Pause
	disconnected chan struct{}
}

// NewBackend returns a back end for device. A nil logger selects slog.Default.
func NewBackend(device *blk.Device, logger *slog.Logger) *Backend {
	if logger == nil {
		logger = slog.Default()
	}
	b := &Backend{device: device, logger: logger, logLimiter: rate.NewLimiter(rate.Every(logInterval), logBurstCount)}
	b.requests.fd = noFD
	device.SetGrowthHandler(b.requests.sendConfigChange)
	b.closing, b.cancel = context.WithCancel(context.Background())
	return b
}

// Serve accepts front ends on a Unix stream listener, which it closes before it
// returns. It returns nil after Close.
func (b *Backend) Serve(listener net.Listener) error {
	b.serving.Lock()
	defer b.serving.Unlock()
	defer listener.Close()
	defer context.AfterFunc(b.closing, func() { _ = listener.Close() })()
	if b.inherited != nil {
		b.serveInherited()
	}
	for b.closing.Err() == nil {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			b.serveSocket(accepted)
		case b.closing.Err() != nil:
		case errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE):
			b.logProblem(slog.LevelWarn, "cannot accept a vhost-user front end", err)
			time.Sleep(acceptRetryInterval)
		default:
			return fmt.Errorf("accept of a vhost-user front end: %w", err)
		}
	}
	return nil
}

func (b *Backend) serveSocket(accepted net.Conn) {
	defer accepted.Close()
	defer context.AfterFunc(b.closing, func() { _ = accepted.Close() })()
	err := fmt.Errorf("network %q is not a Unix socket", accepted.LocalAddr().Network())
	if socket, isUnix := accepted.(*net.UnixConn); isUnix {
		if b.inherited == nil && !b.device.AdmitConnection(socket) {
			return
		}
		defer b.beginConnection(func() { b.socket.Store(socket) })()
		err = serveConnection(b, socket)
		_, _ = socket.CloseRead(), socket.CloseWrite() // A duplicate would keep the front end waiting.
	}
	isDisconnect := errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE)
	if !isDisconnect && b.closing.Err() == nil {
		b.logProblem(slog.LevelError, "closed the vhost-user connection", err)
	}
}

// DuplicateSocket returns a new descriptor of the current connection, or nil.
func (b *Backend) DuplicateSocket() (duplicate *os.File) {
	socket := b.socket.Load()
	if socket == nil {
		return nil
	}
	// The result of UnixConn.File would make the connection blocking when it is passed on.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(original uintptr) {
			if descriptor, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0); err == nil {
				duplicate = os.NewFile(uintptr(descriptor), "vhost-user")
			}
		})
	}
	return duplicate
}

func (b *Backend) logProblem(level slog.Level, text string, cause error) {
	if !b.logLimiter.Allow() {
		b.droppedLineCount++
		return
	}
	b.logger.Log(b.closing, level, text, "error", cause, "dropped_line_count", b.droppedLineCount)
	b.droppedLineCount = 0
}

// Close disconnects the front end and waits for Serve. Afterwards the device is
// suspended and guest memory is unmapped. It must not be called from a callback
// of the device or of its storage.
func (b *Backend) Close() error {
	b.cancel()
	b.serving.Lock()
	defer b.serving.Unlock()
	return nil
}
