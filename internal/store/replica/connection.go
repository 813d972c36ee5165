package replica

import (
	"fmt"
	"sync"
	"sync/atomic"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// Role is the role in the certificate of a connection's other side.
type Role uint8

// The roles that may connect.
const (
	RoleHost Role = iota
	RoleStore
)

// The reply queues of a connection, in the order in which Collect serves them.
// Replies that were not durable when they were queued have their own queues, so
// that a read never waits behind a write's commit.
const (
	queueControl = iota
	queueHeldControl
	queueHeldData
	queueData
	queueCount
)

// Connection is one incoming connection. It implements wire.Source.
type Connection struct {
	node *Node
	role Role
	name string
	// holder is the vdisk.Grant.Host of the grants that the other side may use.
	holder string
	wake   func()

	// queuedBytes is the memory of the queues, and readingBytes that of the
	// replies whose ReadJob has not finished.
	queuedBytes, readingBytes atomic.Int64
	hasLoggedUnprovenPosition atomic.Bool
	// isClosed is a separate allocation, so that a segment can keep it without the connection's memory.
	isClosed *atomic.Bool

	mutex  sync.Mutex
	queues [queueCount]replyQueue
}

// heldReply may leave once position is durable.
type heldReply struct {
	message  wire.Message
	position engine.Position
}

func (r *heldReply) getMemoryBytes() int64 {
	const overheadBytes = 256
	return overheadBytes + int64(r.message.GetPayloadBytes())
}

// handler has the reusable memory of one call of Handle.
type handler struct {
	*Connection
	// unhandled starts with the current request.
	unhandled  []wire.Message
	replies    []heldReply
	writeBatch writeBatch
	// readJobs have begun and not run. pendingReads has a field of each.
	readJobs     []*ReadJob
	pendingReads []*engine.PendingRead
	// loadJobs are those of readJobs that need I/O.
	loadJobs  []engine.ReadJob
	tagBuffer tagBuffer
}

var handlerPool = sync.Pool{New: func() any { return &handler{} }}

// Accept returns the state of a new incoming connection. wake announces that
// Collect has replies; like the functions of Config it must not block.
func (n *Node) Accept(role Role, name string, wake func()) *Connection {
	holder := name
	if role == RoleStore {
		holder = vdisk.GetOperatorHolder(vdisk.GetWorkerName(name))
	}
	return &Connection{node: n, role: role, name: name, holder: holder, wake: wake, isClosed: new(atomic.Bool)}
}

// Handle processes requests in any order, from any number of goroutines, and
// releases them. It also works after Close.
func (c *Connection) Handle(requests []wire.Message) {
	h := handlerPool.Get().(*handler)
	h.Connection = c
	for h.unhandled = requests; len(h.unhandled) > 0; h.unhandled = h.unhandled[1:] {
		h.handleRequest(&h.unhandled[0])
	}
	for index := range requests {
		requests[index].Release()
	}
	c.node.commitSegments()
	c.queueReplies(h.replies)
	clear(h.replies)
	h.Connection, h.unhandled, h.replies = nil, nil, h.replies[:0]
	handlerPool.Put(h)
}

func (h *handler) handleRequest(request *wire.Message) {
	switch {
	case request.IsReply():
	case request.Kind == wire.KindPing:
		reply := h.addReply(request, wire.StatusOK, nil, 0)
		reply.Blocks, reply.Data, request.Data = request.Blocks.Retain(), request.Data.Detach(), nil
	case h.role == RoleHost && !request.Kind.IsFromHost():
		h.denyRequest(request, fmt.Errorf("the role of node %q may not send %s", h.name, request.Kind))
	case request.Kind == wire.KindWitness:
		reply := h.addReply(request, wire.StatusOK, nil, 0)
		reply.SetPosition(h.node.witness.exchangePosition(h.name, request))
		reply.Flags |= h.node.succession.recordPeerReport(h.name, request.Position, reply.Position.Boot)
	case request.Context == nil:
		h.denyRequest(request, fmt.Errorf("%s has no context", request.Kind))
	case request.Kind.IsFromHost():
		h.handleHostRequest(request)
	default:
		h.handlePeerRequest(request)
	}
}

// addReply returns the new reply, which is valid until the next call.
func (h *handler) addReply(request *wire.Message, status wire.Status, body *wire.Body, position engine.Position) *wire.Message {
	h.replies = append(h.replies, heldReply{message: request.NewReply(status), position: position})
	reply := &h.replies[len(h.replies)-1].message
	reply.Body = body
	return reply
}

func (h *handler) denyRequest(request *wire.Message, err error) {
	h.addReply(request, wire.StatusDenied, wire.NewReasonBody(err), 0)
}

// queueReplies takes over the references of replies.
func (c *Connection) queueReplies(replies []heldReply) {
	var hasReady bool
	var heldPosition engine.Position
	var addedBytes int64
	c.mutex.Lock()
	for index := range replies {
		reply := &replies[index]
		if c.isClosed.Load() {
			reply.message.Release()
			continue
		}
		queue, heldQueue := queueControl, queueHeldControl
		if reply.message.Kind.IsData() || reply.message.Data != nil {
			queue, heldQueue = queueData, queueHeldData
		}
		if c.node.isDurable(reply.position) {
			hasReady = true
		} else {
			queue, heldPosition = heldQueue, max(heldPosition, reply.position)
		}
		addedBytes += reply.getMemoryBytes()
		c.queues[queue].push(reply)
	}
	c.queuedBytes.Add(addedBytes)
	c.mutex.Unlock()
	if hasReady {
		c.wake()
	}
	if heldPosition != 0 {
		c.node.runWhenDurable(durabilityWaiter{position: heldPosition, action: c.wake})
	}
}

// Collect appends the replies whose state is durable.
func (c *Connection) Collect(batch []wire.Message) []wire.Message {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var removedBytes int64
	for index := range c.queues {
		queue := &c.queues[index]
		for len(batch) < cap(batch) && removedBytes < wire.MaxBatchBytes {
			reply := queue.getFront()
			if reply == nil || !c.node.isDurable(reply.position) {
				break
			}
			removedBytes += reply.getMemoryBytes()
			batch = append(batch, reply.message)
			queue.pop()
		}
	}
	c.queuedBytes.Add(-removedBytes)
	return batch
}

// GetQueuedBytes returns the memory of the replies that have not been collected.
// The node stops reading from the socket while it is too high.
func (c *Connection) GetQueuedBytes() int { return int(c.queuedBytes.Load() + c.readingBytes.Load()) }

// Close discards the queued and all later replies.
func (c *Connection) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed.Store(true)
	c.queues = [queueCount]replyQueue{}
	c.queuedBytes.Store(0)
}

// replyQueue is a FIFO queue that reuses its memory.
type replyQueue struct {
	replies []heldReply
	front   int
}

func (q *replyQueue) push(reply *heldReply) {
	if length := len(q.replies); length == cap(q.replies) && q.front > length/2 {
		kept := copy(q.replies, q.replies[q.front:])
		clear(q.replies[kept:])
		q.replies, q.front = q.replies[:kept], 0
	}
	q.replies = append(q.replies, *reply)
}

// getFront returns nil if the queue is empty.
func (q *replyQueue) getFront() *heldReply {
	if q.front == len(q.replies) {
		return nil
	}
	return &q.replies[q.front]
}

func (q *replyQueue) pop() {
	const maxIdleCapacity = 2048
	q.replies[q.front] = heldReply{}
	if q.front++; q.front == len(q.replies) {
		q.replies, q.front = q.replies[:0], 0
		if cap(q.replies) > maxIdleCapacity {
			q.replies = nil
		}
	}
}
