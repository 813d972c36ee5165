package server

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/link"
	"drainless/internal/store/replica"
	"drainless/internal/store/wire"
)

const (
	// maxQueuedBytes is the memory of a connection's unsent replies from which the
	// node stops reading its requests.
	maxQueuedBytes = 8 << 20
	// maxGroupBytes bounds the payload that is read or written between two checks
	// of the limits.
	maxGroupBytes = 1 << 20
)

// connection is one incoming connection from a host or a peer. It waits only for
// its own replies to drain and for the engine, never for another connection.
type connection struct {
	daemon  *daemon
	link    *link.Conn
	replica *replica.Connection
	// drained fires when replies have been collected.
	drained broadcast
}

// acceptConnections returns after ctx has ended and all connections have.
func (d *daemon) acceptConnections(ctx context.Context, listener *transport.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		connections.Go(func() { d.serveConnection(ctx, socket) })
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
	defer c.replica.Close()
	defer context.AfterFunc(ctx, c.link.Close)()
	err := c.link.Serve(c, func(requests []wire.Message) { c.receive(ctx, requests) })
	if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
		d.logger.Info("connection ended", "peer", peer.Name, "error", err)
	}
}

// Collect implements wire.Source.
func (c *connection) Collect(batch []wire.Message) []wire.Message {
	batch = c.replica.Collect(batch)
	c.drained.notifyAll()
	return batch
}

func (c *connection) receive(ctx context.Context, requests []wire.Message) {
	if delayer := c.daemon.config.Hooks.Delayer; delayer != nil {
		requests = delayer.HoldRequests(ctx, c, requests)
	}
	controlCount := moveControlFirst(requests)
	if controlCount > 0 {
		c.replica.Handle(requests[:controlCount])
	}
	for requests = requests[controlCount:]; ; {
		c.drained.waitWhile(c.link.Done(), c.isBacklogged)
		if len(requests) == 0 {
			return
		}
		requests = c.handleDataGroup(ctx, requests)
	}
}

func (c *connection) isBacklogged() bool { return c.replica.GetQueuedBytes() >= maxQueuedBytes }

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

// handleDataGroup handles about maxGroupBytes of reads and writes, once the
// engine has room for the writes, and returns the remaining requests.
func (c *connection) handleDataGroup(ctx context.Context, requests []wire.Message) []wire.Message {
	count, groupBytes, hasWrite := 0, 0, false
	for ; count < len(requests) && groupBytes < maxGroupBytes; count++ {
		request := &requests[count]
		hasWrite = hasWrite || request.Kind != wire.KindRead
		if request.Kind != wire.KindZero {
			groupBytes += int(request.BlockCount) * vdisk.BlockBytes
		}
	}
	select {
	case <-c.link.Done():
		omitPayloads(requests[:count])
	default:
	}
	if hasWrite {
		c.daemon.progress.waitWhile(ctx.Done(), c.daemon.engine.IsCongested)
	}
	c.replica.Handle(requests[:count])
	return requests[count:]
}

// omitPayloads makes reads whose replies will be discarded skip the disk. They
// still raise the fence.
func omitPayloads(requests []wire.Message) {
	for i := range requests {
		requests[i].Flags &^= wire.FlagData
	}
}

// HandleDelayed implements DelayedConnection. Its caller serves
// all connections, so it does not wait for replies to drain: the reader of a
// backlogged connection has stopped admitting requests.
func (c *connection) HandleDelayed(ctx context.Context, requests []wire.Message) {
	if !requests[0].Kind.IsData() {
		c.replica.Handle(requests)
		return
	}
	for len(requests) > 0 {
		requests = c.handleDataGroup(ctx, requests)
	}
}
