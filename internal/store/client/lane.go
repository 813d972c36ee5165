package client

import (
	"math/bits"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/store/wire"
)

// maxTrailingBytes bounds, per store node, the memory of writes that completed
// on the other two replicas and still wait to be sent. Beyond it the node misses
// writes, and later copies them from its peers.
const maxTrailingBytes = 32 << 20

// lane is what one attachment has to send to one store node. The attachment's
// mutex guards it.
type lane struct {
	attachment *Attachment
	peer       *peer
	state      linkState
	isClosed   bool
	// memberCount is the number of members on the node, in all segments.
	memberCount int
	// isReady is true while the lane is in the peer's queue of that priority.
	isReady [priorityCount]bool
	// controlSegments has bit i set if segment i has control messages to send.
	controlSegments uint64
	// queues have the unsent operations of each class. They are empty unless the link is up.
	queues        [priorityCount]operationList
	trailingBytes int64
	// pooledCost is the cost of the unfinished operations that count in the link's sparse pool.
	pooledCost int64
	// deficitBytes is what remains of each queue's turn. It is negative after a large write.
	deficitBytes [priorityCount]int
	// avoidUntil is the time until which reads prefer another node's payload.
	avoidUntil time.Duration
	// payloadLatency is a moving average of the node's replies with a read's payload, and lastPayloadLatency its latest sample. Both start at zero.
	payloadLatency, lastPayloadLatency time.Duration
	// disconnectTime is when the link last went down.
	disconnectTime   time.Duration
	echo             echoState
	lossProbeResults [priorityCount]lossProbeResult
}

func (l *lane) markReady(class priority) {
	if !l.isReady[class] {
		l.isReady[class] = true
		l.peer.pushReadyLane(l, class)
	}
}

// enqueue queues one of the sends of an unfinished operation. If the link is
// not up, a later connection sends it.
func (l *lane) enqueue(send *listNode) {
	if l.state == linkUp && !send.isLinked() {
		l.queues[send.operation.class].pushBack(send)
		l.markReady(send.operation.class)
	}
}

// keepTrailing reports whether a finished write may stay in the queue.
func (l *lane) keepTrailing(op *operation) bool {
	if l.peer.trailingBytes.Load()+op.getMemoryBytes() > maxTrailingBytes {
		testhook.MarkBranch("client.trailing-write-dropped")
		return false
	}
	l.addTrailingBytes(op.getMemoryBytes())
	return true
}

func (l *lane) addTrailingBytes(delta int64) {
	l.trailingBytes += delta
	l.peer.trailingBytes.Add(delta)
}

// dequeue removes a send from the queue, and frees a write that it kept alive.
func (l *lane) dequeue(send *listNode) {
	send.unlink()
	if op := send.operation; op.isFinished {
		l.addTrailingBytes(-op.getMemoryBytes())
		l.attachment.session.operations.freeIfUnqueued(op)
	}
}

func (l *lane) dequeueAll() {
	for class := range l.queues {
		for queue := &l.queues[class]; queue.getFront() != nil; {
			l.dequeue(queue.getFront())
		}
	}
}

// abandonQueue empties the queues in constant time, leaving their operations to
// the garbage collector.
func (l *lane) abandonQueue() {
	for class := range l.queues {
		l.queues[class].reset()
	}
	l.addTrailingBytes(-l.trailingBytes)
	l.addPooledCost(-l.pooledCost)
}

func (l *lane) collectControl(batch []wire.Message) []wire.Message {
	batch = l.collectEcho(batch)
	for l.controlSegments != 0 && !l.isClosed {
		index := bits.TrailingZeros64(l.controlSegments)
		seg := &l.attachment.segments[index]
		for slot := range seg.members {
			for m := &seg.members[slot]; m.lane == l && m.queuedKinds != 0; {
				if len(batch) == cap(batch) {
					l.markReady(priorityControl)
					return batch
				}
				batch = l.attachment.appendControlRequest(batch, seg, slot, m.queuedKinds.takeFirst())
			}
		}
		l.controlSegments &^= 1 << index
	}
	return batch
}
