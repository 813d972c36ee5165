package link

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/store/wire"
)

const (
	// connectTimeout covers the TCP and TLS handshakes and the preambles. It is
	// above the silence limit because thousands of links may connect at once.
	connectTimeout = 12 * time.Second
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// maxUnsentBytes keeps the backlog of a slow link in the endpoint, which can still reorder it.
	maxUnsentBytes = 1 << 20
)

// Dialer keeps outgoing links to store nodes connected. It is safe for concurrent use.
type Dialer struct {
	transport *transport.Transport
	logger    *slog.Logger
	ctx       context.Context
	cancel    context.CancelFunc
	// mutex orders Dial before or after Close.
	mutex sync.Mutex
	links sync.WaitGroup
}

// NewDialer returns a Dialer. A nil logger selects the default one.
func NewDialer(nodeTransport *transport.Transport, logger *slog.Logger) *Dialer {
	d := &Dialer{transport: nodeTransport.WithProtocols(Protocol.ListNames()).WithUnsentLimit(maxUnsentBytes), logger: cmp.Or(logger, slog.Default())}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d
}

// Dial implements wire.Dialer.
func (d *Dialer) Dial(node, address string, endpoint wire.Endpoint) wire.Link {
	ctx, cancel := context.WithCancel(d.ctx)
	l := &outgoingLink{
		dialer: d, node: node, address: address, endpoint: endpoint, cancel: cancel,
		wakeSignal: make(chan struct{}, 1), bulkWakeSignal: make(chan struct{}, 1),
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if ctx.Err() == nil {
		d.links.Go(func() { l.maintain(ctx) })
	}
	return l
}

// Close ends every link, and returns once no endpoint will be called again.
func (d *Dialer) Close() {
	d.mutex.Lock()
	d.cancel()
	d.mutex.Unlock()
	d.links.Wait()
}

type outgoingLink struct {
	dialer        *Dialer
	node, address string
	endpoint      wire.Endpoint
	// The signals are shared by the successive connections.
	wakeSignal, bulkWakeSignal chan struct{}
	// isSplit is true once the current connection has a bulk connection.
	isSplit atomic.Bool
	cancel  context.CancelFunc
	version atomic.Uint32
}

func (l *outgoingLink) Wake()  { signalWake(l.wakeSignal) }
func (l *outgoingLink) Close() { l.cancel() }

func (l *outgoingLink) GetVersion() uint32 { return l.version.Load() }

// maintain connects and reconnects until ctx ends.
func (l *outgoingLink) maintain(ctx context.Context) {
	logger := l.dialer.logger.With("store", l.node, "address", l.address)
	delay, isReportedDown := minRedialDelay, false
	for {
		var connectTime time.Time
		err := l.runConnection(ctx, func() {
			if isReportedDown {
				logger.Info("store link is up")
			}
			connectTime, isReportedDown = time.Now(), false
			l.endpoint.SetConnected(true)
		})
		if ctx.Err() != nil {
			return
		}
		l.endpoint.SetConnected(false)
		if !isReportedDown {
			logger.Warn("store link is down", "error", err)
			isReportedDown = true
		}
		if !connectTime.IsZero() && time.Since(connectTime) > maxRedialDelay {
			delay = minRedialDelay
		}
		if clock.Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
			return
		}
		delay = min(2*delay, maxRedialDelay)
	}
}

// runConnection makes one connection and returns the cause of its end.
func (l *outgoingLink) runConnection(ctx context.Context, onConnected func()) error {
	conn, err := l.connect(ctx, l.wakeSignal)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	l.version.Store(conn.version)
	onConnected()
	if endpoint, canSplit := l.endpoint.(wire.SplitEndpoint); canSplit && conn.version > wire.MinProtocolVersion {
		return l.runSplit(conn, endpoint)
	}
	return conn.run(l.endpoint, l.endpoint.Receive)
}

// connect returns a connection that has exchanged its preambles. ctx bounds only the call.
func (l *outgoingLink) connect(ctx context.Context, wakeSignal chan struct{}) (*Conn, error) {
	deadline := time.Now().Add(connectTimeout)
	dialContext, cancel := context.WithDeadline(ctx, deadline)
	socket, err := l.dialer.transport.Dial(dialContext, l.address, pki.RoleStore, l.node)
	cancel()
	if err != nil {
		return nil, err
	}
	conn := newConn(socket, l.dialer.transport.Identity().Name, true, wakeSignal)
	defer context.AfterFunc(ctx, conn.Close)()
	if err := conn.exchangePreambles(deadline); err != nil {
		return nil, conn.fail(err)
	}
	return conn, nil
}
