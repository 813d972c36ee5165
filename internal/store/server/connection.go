package server

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/fairqueue"
	"drainless/internal/store/link"
	"drainless/internal/store/replica"
	"drainless/internal/store/wire"
)

// The node stops reading a connection whose requests in the schedulers take maxWaitingBytes,
// or minWaitingBytes once those of all connections take maxNodeWaitingBytes.
const (
	minWaitingBytes     = 256 << 10
	maxWaitingBytes     = 4 << 20
	maxNodeWaitingBytes = 256 << 20
)

// burstRequestCount requests in one read of a socket announce more, such as a replay.
const burstRequestCount = 48

// connection is one incoming connection from a host or a peer. Its reader waits only
// for its own requests and replies to drain, never for another connection.
type connection struct {
	daemon  *daemon
	link    *link.Conn
	replica *replica.Connection
	// requestTime is the clock.Now of its last request, or of its start.
	requestTime atomic.Int64
	// waitingBytes is the memory of its requests in the schedulers.
	waitingBytes atomic.Int64
	// drained fires when replies have been collected or waiting requests handled.
	drained broadcast
}

// acceptConnections returns after ctx has ended and all connections have.
func (d *daemon) acceptConnections(ctx context.Context, listener *transport.Listener, maxOpenCount int) {
	d.hostLinks.listenTime.Store(int64(clock.Now()))
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	var openCount atomic.Int64
	logLimit := rate.Sometimes{Interval: time.Second}
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		if openCount.Load() >= int64(maxOpenCount) {
			logLimit.Do(func() {
				d.logger.Error("connection refused, because connections have half of the descriptor limit; raise LimitNOFILE", "peer", socket.Peer().Name, "connection_count", maxOpenCount)
			})
			connections.Go(func() { socket.Close() })
			continue
		}
		openCount.Add(1)
		connections.Go(func() {
			defer openCount.Add(-1)
			d.serveConnection(ctx, socket)
		})
	}
}

func (d *daemon) serveConnection(ctx context.Context, socket transport.Conn) {
	peer, role := socket.Peer(), replica.RoleHost
	switch peer.Role {
	case pki.RoleStore:
		role = replica.RoleStore
	case pki.RoleOperator:
		peer.Name = vdisk.GetOperatorHolder(peer.Name)
	}
	c := &connection{daemon: d, link: link.Accept(socket)}
	c.replica = d.replicas.Accept(role, peer.Name, c.link.Wake)
	hasFailed := false
	if peer.Role == pki.RoleHost {
		d.hostLinks.addLink(c, peer.Name)
		defer func() { d.hostLinks.removeLink(c, hasFailed) }()
	}
	defer d.reads.notifyCapacity()
	defer c.replica.Close()
	defer context.AfterFunc(ctx, c.link.Close)()
	err := c.link.Serve(c, func(requests []wire.Message) { c.receive(ctx, requests) })
	if hasFailed = !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed); hasFailed {
		d.logger.Info("connection ended", "peer", peer.Name, "error", err)
	}
}

// Collect implements wire.Source.
func (c *connection) Collect(batch []wire.Message) []wire.Message {
	previousCount := len(batch)
	if batch = c.replica.Collect(batch); len(batch) > previousCount {
		c.drained.notifyAll()
		c.daemon.reads.notifyCapacity()
	}
	return batch
}

func (c *connection) receive(ctx context.Context, requests []wire.Message) {
	if c.requestTime.Store(int64(clock.Now())); len(requests) >= burstRequestCount {
		processors.RaiseForBurst()
	}
	if delayer := c.daemon.config.Hooks.Delayer; delayer != nil {
		requests = delayer.HoldRequests(ctx, c, requests)
	}
	controlCount := moveControlFirst(requests)
	if controlCount > 0 {
		c.replica.Handle(requests[:controlCount])
	}
	c.scheduleData(requests[controlCount:])
	c.drained.waitWhile(c.link.Done(), c.isBacklogged)
}

func (c *connection) getReplyCapacity() fairqueue.Capacity {
	return replyLimits.getCapacity(c.replica.GetQueuedBytes(), false)
}

func (c *connection) isBacklogged() bool {
	limitBytes := int64(maxWaitingBytes)
	if c.daemon.waitingBytes.Load() >= maxNodeWaitingBytes {
		limitBytes = minWaitingBytes
	}
	return c.waitingBytes.Load() >= limitBytes || c.getReplyCapacity().Sparse <= 0
}

func (c *connection) addWaitingBytes(delta int64) {
	c.waitingBytes.Add(delta)
	c.daemon.waitingBytes.Add(delta)
}

// moveControlFirst moves fences and the other requests without host data to the
// front, and returns their number. Both parts keep their order.
func moveControlFirst(requests []wire.Message) (controlCount int) {
	for i := range requests {
		if requests[i].Kind.IsData() {
			continue
		}
		if i > controlCount {
			control := requests[i]
			copy(requests[controlCount+1:i+1], requests[controlCount:i])
			requests[controlCount] = control
		}
		controlCount++
	}
	return controlCount
}

// scheduleData handles the reads and writes that need not wait, and queues the others.
func (c *connection) scheduleData(requests []wire.Message) {
	d := c.daemon
	isCPUBound := d.isCPUBound.Load()
	requests, readCost := d.reads.admitRequests(c, requests, isCPUBound)
	requests, writeCost := d.writes.admitRequests(c, requests, isCPUBound)
	if len(requests) > 0 {
		c.replica.Handle(requests)
	}
	d.reads.finishAdmitted(readCost)
	d.writes.finishAdmitted(writeCost)
}

// handleQueued handles requests that have left a scheduler.
func (c *connection) handleQueued(requests []wire.Message) {
	memoryBytes := countMemoryBytes(requests)
	c.omitUnusedPayloads(requests)
	c.replica.Handle(requests)
	c.addWaitingBytes(-memoryBytes)
	c.drained.notifyAll()
}

// omitUnusedPayloads makes the reads of an ended connection skip the disk. They
// still raise the fence.
func (c *connection) omitUnusedPayloads(requests []wire.Message) {
	select {
	case <-c.link.Done():
		for i := range requests {
			requests[i].Flags &^= wire.FlagData
		}
	default:
	}
}

// HandleDelayed implements DelayedConnection. Its caller serves
// all connections, so it does not wait for anything to drain: the reader of a
// backlogged connection has stopped admitting requests.
func (c *connection) HandleDelayed(_ context.Context, requests []wire.Message) {
	if !requests[0].Kind.IsData() {
		c.replica.Handle(requests)
		return
	}
	c.omitUnusedPayloads(requests)
	c.scheduleData(requests)
}
