package transport

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"drainless/internal/platform/listeners"
	"drainless/internal/rpc/pki"
)

const (
	// maxPendingCount bounds the connections that Accept has not returned yet.
	// Above it the oldest is closed, so silent clients cannot lock others out.
	maxPendingCount  = 2048
	acceptRetryDelay = 50 * time.Millisecond
)

// Listener accepts authenticated connections. Handshakes run concurrently, so
// a slow one delays no other.
type Listener struct {
	transport *Transport
	socket    net.Listener
	config    *tls.Config
	slots     *semaphore.Weighted
	accepted  chan Conn
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	logLimit  rate.Sometimes

	mutex sync.Mutex
	// pending has the context.CancelFunc of each pending connection, oldest first.
	pending list.List
}

// Listen listens on a TCP address for peers with one of allowedRoles.
func (t *Transport) Listen(address string, allowedRoles ...pki.Role) (*Listener, error) {
	socket, err := listeners.Listen(address)
	if err != nil {
		return nil, err
	}
	l := &Listener{
		transport: t,
		socket:    socket,
		config:    t.credentials.NewServerTLSConfig(allowedRoles...),
		slots:     semaphore.NewWeighted(getHandshakeSlotCount()),
		accepted:  make(chan Conn),
		logLimit:  rate.Sometimes{Interval: time.Second},
	}
	l.config.NextProtos = t.protocols
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.workers.Go(l.acceptSockets)
	return l, nil
}

// Accept returns the next connection that completed its handshake. Its only
// error is net.ErrClosed.
func (l *Listener) Accept() (Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Addr returns the listening address.
func (l *Listener) Addr() net.Addr { return l.socket.Addr() }

// Close stops listening and closes the connections that Accept has not returned.
func (l *Listener) Close() error {
	l.cancel()
	err := l.socket.Close()
	l.workers.Wait()
	return err
}

func (l *Listener) acceptSockets() {
	for {
		socket, err := l.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			l.logFailure(err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		ctx, cancel := context.WithCancel(l.ctx)
		l.mutex.Lock()
		if l.pending.Len() == cmp.Or(l.transport.pendingLimit, maxPendingCount) {
			l.pending.Remove(l.pending.Front()).(context.CancelFunc)()
		}
		element := l.pending.PushBack(cancel)
		l.mutex.Unlock()
		l.workers.Go(func() {
			defer cancel()
			l.admit(ctx, socket)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.pending.Remove(element)
		})
	}
}

func (l *Listener) admit(ctx context.Context, socket net.Conn) {
	conn, err := l.transport.performHandshake(ctx, limitComputation(ctx, socket, l.slots), tls.Server, l.config)
	if err != nil {
		// EOF is a port probe or a client that timed out.
		if l.ctx.Err() == nil && !errors.Is(err, io.EOF) {
			l.logFailure(err)
		}
		return
	}
	select {
	case l.accepted <- conn:
	case <-ctx.Done():
		conn.Close()
	}
}

func (l *Listener) logFailure(err error) {
	l.logLimit.Do(func() { slog.Warn("connection not accepted", "address", l.Addr().String(), "error", err) })
}
