package link

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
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
	limitUnsent := transport.NewTCPOptionSetter(unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	d := &Dialer{transport: nodeTransport.WithProtocols(Protocol.ListNames()).WithSocketControl(limitUnsent).WithReno(), logger: cmp.Or(logger, slog.Default())}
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
	loss    lossDetector
	cancel  context.CancelFunc
	// needsEcho is true from a connection's end by errSilent until exchangeEcho succeeds.
	needsEcho bool
}

func (l *outgoingLink) Wake()  { signalWake(l.wakeSignal) }
func (l *outgoingLink) Close() { l.cancel() }

// maintain connects and reconnects until ctx ends.
func (l *outgoingLink) maintain(ctx context.Context) {
	logger := l.dialer.logger.With("store", l.node, "address", l.address)
	// Each delay is from half to all of a bound that doubles from minRedialDelay to maxRedialDelay.
	delays := backoff.ExponentialBackOff{InitialInterval: minRedialDelay * 3 / 4, MaxInterval: maxRedialDelay * 3 / 4, Multiplier: 2, RandomizationFactor: 1.0 / 3}
	isReportedDown, isEchoLossReported := false, false
	for {
		var connectTime time.Time
		err := l.runConnection(ctx, func() {
			if isReportedDown {
				logger.Info("store link is up")
			}
			connectTime, isReportedDown, isEchoLossReported = time.Now(), false, false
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
		isEchoLost := l.needsEcho && errors.Is(err, errSilent)
		if observer, isObserver := l.endpoint.(wire.EchoObserver); isObserver {
			observer.SetEchoLost(isEchoLost)
		}
		if isEchoLost && !isEchoLossReported {
			logger.Warn("store link connects, but returns no echo; check the path MTU", "echo_bytes", wire.EchoBlocks*vdisk.BlockBytes)
			isEchoLossReported = true
		}
		l.needsEcho = l.needsEcho || errors.Is(err, errSilent)
		if !connectTime.IsZero() && time.Since(connectTime) > maxRedialDelay {
			delays.Reset()
		}
		if clock.Sleep(ctx, delays.NextBackOff()) != nil {
			return
		}
	}
}

// runConnection makes one connection and returns the cause of its end.
func (l *outgoingLink) runConnection(ctx context.Context, onConnected func()) error {
	if l.needsEcho {
		if err := l.exchangeEcho(ctx); err != nil {
			return err
		}
		l.needsEcho = false
	}
	conn, err := l.connect(ctx, l.wakeSignal)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	onConnected()
	if endpoint, canSplit := l.endpoint.(wire.SplitEndpoint); canSplit {
		return l.runSplit(conn, endpoint)
	}
	return conn.run(l.endpoint, l.endpoint.Receive)
}

// exchangeEcho sends and receives full-size packets on a connection of its own. A handshake
// needs none, so a link that loses only those would otherwise be up again at once.
func (l *outgoingLink) exchangeEcho(ctx context.Context) error {
	conn, err := l.connect(ctx, make(chan struct{}, 1))
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	isSent, isAnswered := false, false
	err = conn.run(sourceFunc(func(batch []wire.Message) []wire.Message {
		if isSent {
			return batch
		}
		isSent = true
		echo := wire.Message{Kind: wire.KindPing, ID: 1, Blocks: wire.NewBlockTable(wire.EchoBlocks), Data: buffer.Get(wire.EchoBlocks * vdisk.BlockBytes)}
		clear(echo.Data.Bytes)
		return append(batch, echo)
	}), func(replies []wire.Message) {
		for index := range replies {
			replies[index].Release()
		}
		isAnswered = true
		conn.Close()
	})
	if isAnswered {
		return nil
	}
	return err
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
