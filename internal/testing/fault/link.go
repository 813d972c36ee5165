package fault

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/transport"
)

const (
	// maxHeldBytes bounds the delayed bytes of one connection. Above it the
	// sender sees TCP backpressure.
	maxHeldBytes = 64 << 20
	chunkBytes   = 64 << 10
)

// WaitForLink blocks for the delay from peer, and while peer is partitioned.
func (i *Injector) WaitForLink(ctx context.Context, peer string) error {
	if i == nil {
		return nil
	}
	if delay := i.state.Load().links[peer].Delay; delay > 0 {
		if clock.Sleep(ctx, delay) != nil {
			return ctx.Err()
		}
	}
	for {
		current := i.state.Load()
		if !current.links[peer].IsPartitioned {
			return nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// WrapConn returns conn with the present and future faults of its peer applied
// to the bytes that it receives.
func (i *Injector) WrapConn(conn transport.Conn) transport.Conn {
	if i == nil {
		return conn
	}
	return &faultyConn{Conn: conn, injector: i, peer: conn.Peer().Name, changed: make(chan struct{})}
}

// chunk is the result of one read, held until releaseTime.
type chunk struct {
	data        []byte
	err         error
	releaseTime time.Time
}

// faultyConn reads directly while its peer has no fault. The first read that
// returns under a fault starts a receiver goroutine, which timestamps arrivals
// and holds them in memory, where a reset from a dead sender cannot discard them.
type faultyConn struct {
	transport.Conn
	injector *Injector
	peer     string
	// isHolding is true while there are chunks or the receiver runs.
	isHolding atomic.Bool
	// readMutex serializes Read.
	readMutex sync.Mutex

	mutex        sync.Mutex
	chunks       []chunk
	heldBytes    int
	isReceiving  bool
	isClosed     bool
	readDeadline time.Time
	// changed is closed and replaced when a field above changes.
	changed chan struct{}
}

func (c *faultyConn) getFault() LinkFault { return c.injector.state.Load().links[c.peer] }

func (c *faultyConn) Read(destination []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if !c.isHolding.Load() {
		count, err := c.Conn.Read(destination)
		if c.getFault() == (LinkFault{}) || count == 0 && isLocalError(err) {
			return count, err
		}
		c.isHolding.Store(true)
		if c.hold(destination[:count], err) {
			go c.receive()
		}
	}
	return c.readHeld(destination)
}

// TryRead leaves the bytes of a peer with a fault to Read.
func (c *faultyConn) TryRead(destination []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.isHolding.Load() || c.getFault() != (LinkFault{}) {
		return 0, nil
	}
	return c.Conn.TryRead(destination)
}

// isLocalError reports whether err comes from this side, not from the network.
func isLocalError(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed)
}

// hold queues the result of a read, and reports whether the receiver must read again.
func (c *faultyConn) hold(data []byte, err error) bool {
	fault := c.getFault()
	releaseTime := time.Now().Add(fault.Delay)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chunks = append(c.chunks, chunk{data: slices.Clone(data), releaseTime: releaseTime})
	c.heldBytes += len(data)
	if err != nil {
		c.chunks = append(c.chunks, chunk{err: err, releaseTime: releaseTime})
	}
	// The receiver continues after the fault while older chunks wait, because
	// the sender may die before they are released.
	c.isReceiving = err == nil && (fault != LinkFault{} || len(c.chunks) > 1)
	_ = c.updateSocketDeadline() // It fails only after Close, which the next read reports.
	c.signalChange()
	return c.isReceiving
}

func (c *faultyConn) receive() {
	scratch := buffer.Get(chunkBytes)
	defer scratch.Release()
	for {
		c.mutex.Lock()
		for c.heldBytes >= maxHeldBytes && !c.isClosed {
			changed := c.changed
			c.mutex.Unlock()
			<-changed
			c.mutex.Lock()
		}
		c.mutex.Unlock()
		count, err := c.Conn.Read(scratch.Bytes)
		if !c.hold(scratch.Bytes[:count], err) {
			return
		}
	}
}

func (c *faultyConn) readHeld(destination []byte) (int, error) {
	for {
		current := c.injector.state.Load()
		now := time.Now()
		c.mutex.Lock()
		wakeTime, changed := c.readDeadline, c.changed
		switch {
		case c.isClosed:
			c.mutex.Unlock()
			return 0, net.ErrClosed
		case !wakeTime.IsZero() && !now.Before(wakeTime):
			c.mutex.Unlock()
			return 0, os.ErrDeadlineExceeded
		case len(c.chunks) == 0 || current.links[c.peer].IsPartitioned:
		case !now.Before(c.chunks[0].releaseTime):
			defer c.mutex.Unlock()
			return c.releaseChunks(destination, now)
		case wakeTime.IsZero() || c.chunks[0].releaseTime.Before(wakeTime):
			wakeTime = c.chunks[0].releaseTime
		}
		c.mutex.Unlock()
		var timeout <-chan time.Time
		if !wakeTime.IsZero() {
			timeout = time.After(wakeTime.Sub(now))
		}
		select {
		case <-changed:
		case <-current.replaced:
		case <-timeout:
		}
	}
}

// releaseChunks moves the bytes that are due at now to destination. An error
// chunk stays queued, so every later Read returns it.
func (c *faultyConn) releaseChunks(destination []byte, now time.Time) (total int, err error) {
	for len(c.chunks) > 0 && total < len(destination) && !now.Before(c.chunks[0].releaseTime) {
		first := &c.chunks[0]
		if first.err != nil {
			if total == 0 {
				err = first.err
			}
			break
		}
		count := copy(destination[total:], first.data)
		total += count
		if first.data = first.data[count:]; len(first.data) == 0 {
			*first = chunk{}
			c.chunks = c.chunks[1:]
		}
	}
	c.heldBytes -= total
	c.isHolding.Store(c.isReceiving || len(c.chunks) > 0)
	c.signalChange()
	return total, err
}

// Write hides the peer's death while its bytes are held, as a slow network
// would. Otherwise the caller would close the connection and lose them.
func (c *faultyConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	if err != nil && !isLocalError(err) && (c.isHolding.Load() || c.getFault() != LinkFault{}) {
		return len(data), nil
	}
	return count, err
}

func (c *faultyConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.signalChange()
	return c.Conn.Close()
}

func (c *faultyConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *faultyConn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	if c.isHolding.Load() {
		c.signalChange()
	}
	return c.updateSocketDeadline()
}

// updateSocketDeadline keeps the caller's deadline away from the receiver's reads.
func (c *faultyConn) updateSocketDeadline() error {
	if c.isReceiving {
		return c.Conn.SetReadDeadline(time.Time{})
	}
	return c.Conn.SetReadDeadline(c.readDeadline)
}

func (c *faultyConn) signalChange() {
	close(c.changed)
	c.changed = make(chan struct{})
}
