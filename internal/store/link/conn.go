// Package link carries store messages over TLS connections, for hosts and for
// store nodes. A connection has one reader, which delivers batches, and one
// writer, which pulls from a wire.Source: the order and the bounds of the send
// queue are the source's. Liveness is handled here, beneath storage latency.
package link

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"drainless/internal/platform/processors"
	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/transport"
	"drainless/internal/store/wire"
)

// Protocol has the versions of the store protocol. A store node listens with its names.
var Protocol = frame.Protocol{Name: wire.ProtocolName, MinVersion: wire.MinProtocolVersion, MaxVersion: wire.ProtocolVersion}

// maxBatchCount bounds the messages of one Collect or one delivery.
const maxBatchCount = 256

// batchPool lends batches to busy connections, so that an idle one holds none.
var batchPool = sync.Pool{New: func() any { return new([maxBatchCount]wire.Message) }}

// Conn is one connection of the store protocol.
type Conn struct {
	socket   transport.Conn
	version  uint32
	stream   observedStream
	reader   *frame.Reader
	writer   *frame.Writer
	liveness liveness
	delivery deliveryTracker
	schedule *flushSchedule
	// largeRequests is nil on a dialer's side.
	largeRequests *processorReservation
	// processID is that of the acceptor. A dialer knows it once identified is closed.
	processID  uint64
	identified chan struct{}
	// wakeSignal has capacity 1, so any number of calls of Wake cost one wake-up.
	wakeSignal chan struct{}
	ctx        context.Context
	cancel     context.CancelCauseFunc
}

func newConn(socket transport.Conn, dialerName string, isDialer bool, wakeSignal chan struct{}) *Conn {
	c := &Conn{socket: socket, wakeSignal: wakeSignal, identified: make(chan struct{}), liveness: liveness{isDialer: isDialer}}
	c.version = Protocol.SelectVersion(socket.NegotiatedProtocol())
	c.schedule = newFlushSchedule(dialerName, c.Wake)
	c.stream = observedStream{socket: socket, liveness: &c.liveness}
	c.reader, c.writer = frame.NewReader(&c.stream, wire.MaxFrameBytes), frame.NewWriter(&c.stream)
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c
}

// Accept returns the store node's side of an incoming connection. It does no
// I/O. The caller must call Serve or Close.
func Accept(socket transport.Conn) *Conn {
	c := newConn(socket, socket.Peer().Name, false, make(chan struct{}, 1))
	c.processID, c.largeRequests = processID, &processorReservation{reserve: processors.Reserve}
	return c
}

// Serve sends the replies of source and passes requests to receive, until the
// connection ends. It returns the cause: io.EOF if the peer has closed it, and
// net.ErrClosed after Close.
//
// receive is called from one goroutine. It owns the messages, but must neither
// retain the slice nor, without Detach, their Data. It never sees a
// wire.KindPing without an ID. It may block to apply backpressure, until Done is
// closed; the peer still sees the node as live.
func (c *Conn) Serve(source wire.Source, receive func(requests []wire.Message)) error {
	if err := c.exchangePreambles(time.Now().Add(acceptorSilenceTicks * tickInterval)); err != nil {
		return c.fail(err)
	}
	return c.run(source, receive)
}

// GetVersion returns the protocol version of the connection.
func (c *Conn) GetVersion() uint32 { return c.version }

// Wake announces that the source has messages. It never blocks.
func (c *Conn) Wake() { signalWake(c.wakeSignal) }

func signalWake(wakeSignal chan<- struct{}) {
	select {
	case wakeSignal <- struct{}{}:
	default:
	}
}

// Close ends the connection. It never blocks.
func (c *Conn) Close() { _ = c.fail(net.ErrClosed) }

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.ctx.Done() }

// fail ends the connection and returns the first cause.
func (c *Conn) fail(err error) error {
	c.cancel(err)
	c.socket.Close()
	c.Wake()
	return context.Cause(c.ctx)
}

// exchangePreambles has the acceptor answer only after it has read, so the
// dialer knows that both directions work.
func (c *Conn) exchangePreambles(deadline time.Time) error {
	if err := c.socket.SetDeadline(deadline); err != nil {
		return err
	}
	var readErr error
	if !c.liveness.isDialer {
		// The acceptor also answers a wrong version, so that both sides can report it.
		readErr = c.reader.ReadPreamble(wire.ProtocolName, c.version)
	}
	writeErr := cmp.Or(c.writer.WritePreamble(wire.ProtocolName, c.version), c.writer.Flush())
	if c.liveness.isDialer && writeErr == nil {
		readErr = c.reader.ReadPreamble(wire.ProtocolName, c.version)
	}
	return cmp.Or(readErr, writeErr, c.socket.SetDeadline(time.Time{}))
}

// run returns once the connection has ended and neither argument will be called again.
func (c *Conn) run(source wire.Source, receive func([]wire.Message)) error {
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { _ = c.fail(c.writeMessages(source)) })
	tickedConns.add(c)
	defer tickedConns.remove(c)
	return c.fail(c.readMessages(receive))
}

func (c *Conn) writeMessages(source wire.Source) error {
	encoder := wire.Encoder{}
	for c.ctx.Err() == nil {
		if err := c.writePending(&encoder, source); err != nil {
			return err
		}
		<-c.wakeSignal
	}
	return nil
}

// writePending writes until source is empty, and then flushes if that is due.
func (c *Conn) writePending(encoder *wire.Encoder, source wire.Source) (err error) {
	storage := batchPool.Get().(*[maxBatchCount]wire.Message)
	defer batchPool.Put(storage)
	for err == nil {
		batch := storage[:0]
		if c.liveness.isPingDue.Swap(false) {
			batch = append(batch, c.newPing())
		}
		pingCount := len(batch)
		if batch = source.Collect(batch); len(batch) == 0 {
			if !c.schedule.shouldFlush() {
				return nil
			}
			return c.writer.Flush()
		}
		c.liveness.unansweredCount.Add(int64(len(batch) - pingCount))
		for index := range batch {
			c.schedule.addMessage(batch[index].MaxBatchDelay)
			kind, header, data := encoder.Encode(&batch[index])
			err = c.writer.Write(kind, header, data) // A frame.Writer repeats its first error.
			batch[index].Release()
		}
	}
	return err
}

func (c *Conn) readMessages(receive func([]wire.Message)) error {
	decoder := wire.Decoder{BorrowsData: !c.liveness.isDialer}
	for {
		kind, payload, err := c.reader.Next()
		if err != nil {
			return err
		}
		if err := c.deliverBatch(&decoder, kind, payload, receive); err != nil {
			return err
		}
	}
}

// deliverBatch passes one frame, and those already buffered behind it, to receive.
func (c *Conn) deliverBatch(decoder *wire.Decoder, kind byte, payload []byte, receive func([]wire.Message)) (err error) {
	batch := batchPool.Get().(*[maxBatchCount]wire.Message)
	defer batchPool.Put(batch)
	count := 0
	for err == nil {
		message := &batch[count]
		if err = decoder.Decode(kind, payload, message); err != nil {
			break
		}
		if message.Kind == wire.KindPing && message.ID == 0 {
			c.handlePing(message)
			message.Release()
		} else {
			count++
		}
		if count == maxBatchCount || !c.reader.HasBuffered() {
			break
		}
		kind, payload, err = c.reader.Next()
	}
	if count > 0 {
		c.liveness.unansweredCount.Add(-int64(count))
		if c.largeRequests != nil {
			c.largeRequests.addLargeRequests(batch[:count])
		}
		c.liveness.isDelivering.Store(true)
		receive(batch[:count])
		c.liveness.isDelivering.Store(false)
	}
	return err
}
