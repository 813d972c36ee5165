package client

import (
	"time"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// operation is the part of a request that lies in one segment.
type operation struct {
	// id has the index in the operationTable in its low 32 bits, and the number of
	// earlier uses of that index in the high 32 bits.
	id         uint64
	kind       wire.Kind
	class      priority
	isActive   bool
	isFinished bool
	// isRedundant marks a read that counts in session.redundantBlocks.
	isRedundant bool
	// isPooled marks a sparse operation that counts in lane.pooledCost.
	isPooled bool
	// isLost marks a zero request that stores its blocks as lost instead.
	isLost bool
	// answered has the members that have replied under the current configuration,
	// and deferred those that wait for a retry.
	answered, deferred slotSet
	// withheld has the members to which a write is sent only after older ones,
	// and refused those that have refused it.
	withheld, refused slotSet
	// omitted has the member that a read has not asked yet, if there is one.
	omitted slotSet
	// dataRequested and dataAnswered track the payload of a read.
	dataRequested, dataAnswered slotSet
	// hedged are the members that were asked for the payload at the budget's expense.
	hedged slotSet
	// repeated has the members in dataAnswered that a read asks again. Their replies count meanwhile.
	repeated slotSet

	segment    *segment
	firstBlock uint64
	blockCount uint32
	sequence   uint64
	startTime  time.Duration
	// sendTime is that of the latest hedge, if there was one. A latency sample that
	// included the hedge delay would raise that delay without bound.
	sendTime  time.Duration
	hedgeTime time.Duration

	// request is nil in the operations of a recovery. split is nil unless the
	// request spans segments.
	request *vdisk.Request
	split   *splitRequest

	// sends link the operation into the lanes of the members.
	sends [maxMemberCount]listNode
	// order links a write into its segment's unfinished writes, and a read into
	// the session's hedge queue.
	order listNode
	// copies has the replies to a read. A write keeps its payload in the first.
	copies [maxMemberCount]blockCopy
}

// blockCopy is one replica's view of an operation's blocks.
type blockCopy struct {
	blocks wire.BlockTable
	data   *buffer.Buffer
}

func (c *blockCopy) release() {
	c.blocks.Release()
	c.data.Release()
	c.data = nil
}

func (op *operation) getSlot(send *listNode) int {
	slot := 0
	for &op.sends[slot] != send {
		slot++
	}
	return slot
}

// getMemoryBytes estimates the memory that a write retains.
func (op *operation) getMemoryBytes() int64 {
	const overheadBytes = 512
	if op.kind == wire.KindWrite {
		return overheadBytes + int64(op.blockCount)*vdisk.BlockBytes
	}
	return overheadBytes
}

// getAwaitedSlots returns the members from which the operation still expects a reply.
func (op *operation) getAwaitedSlots() slotSet {
	return op.segment.dataSlots&^(op.answered|op.omitted) | op.dataRequested&^op.dataAnswered | op.repeated
}

// operationTable allocates operations and finds them by id.
type operationTable struct {
	all  []*operation
	free []*operation
}

func (t *operationTable) allocate() *operation {
	if len(t.free) == 0 {
		const minGrowth, maxGrowth = 4, 128
		added := make([]operation, min(max(len(t.all), minGrowth), maxGrowth))
		for index := range added {
			op := &added[index]
			op.id = uint64(len(t.all))
			op.order.operation = op
			for slot := range op.sends {
				op.sends[slot].operation = op
			}
			t.all = append(t.all, op)
			t.free = append(t.free, op)
		}
	}
	op := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	op.isActive = true
	return op
}

// findUnfinished returns nil if the operation has finished.
func (t *operationTable) findUnfinished(id uint64) *operation {
	if index := int(uint32(id)); index < len(t.all) {
		if op := t.all[index]; op.id == id && op.isActive && !op.isFinished {
			return op
		}
	}
	return nil
}

// freeIfUnqueued frees a finished operation that no lane holds.
func (t *operationTable) freeIfUnqueued(op *operation) {
	for slot := range op.sends {
		if op.sends[slot].isLinked() {
			return
		}
	}
	for slot := range op.copies {
		op.copies[slot].release()
	}
	op.id += 1 << 32
	op.isActive, op.isFinished, op.isRedundant, op.isLost = false, false, false, false
	op.answered, op.deferred, op.omitted, op.dataRequested, op.dataAnswered, op.hedged, op.repeated = 0, 0, 0, 0, 0, 0, 0
	op.withheld, op.refused = 0, 0
	t.free = append(t.free, op)
}

// listNode is an element of an operationList.
type listNode struct {
	next, previous *listNode
	operation      *operation
}

func (n *listNode) isLinked() bool { return n.next != nil }

// unlink removes the node from its list, if it is in one.
func (n *listNode) unlink() {
	if n.isLinked() {
		n.previous.next, n.next.previous = n.next, n.previous
		n.next, n.previous = nil, nil
	}
}

// operationList is an intrusive circular list. It needs reset before use.
type operationList struct{ head listNode }

func (l *operationList) reset() { l.head.next, l.head.previous = &l.head, &l.head }

func (l *operationList) pushBack(n *listNode) {
	n.next, n.previous = &l.head, l.head.previous
	n.previous.next, l.head.previous = n, n
}

// getFront returns nil if the list is empty.
func (l *operationList) getFront() *listNode {
	if l.head.next == &l.head {
		return nil
	}
	return l.head.next
}
