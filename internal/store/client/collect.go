package client

import (
	"slices"

	"drainless/internal/store/wire"
)

// maxSparseCost is the pending cost above which the requests of a disk are bulk. It is that
// of 128 requests of one block.
const maxSparseCost = 1 << 20

// priority selects one of a peer's queues of ready lanes.
type priority uint8

const (
	priorityControl priority = iota
	prioritySparse
	priorityBulk
	priorityCount
)

func (op *operation) getCost() int { return wire.GetCost(op.blockCount, true) }

// getDataPriority requires a session.
func (l *lane) getDataPriority() priority {
	if l.attachment.session.pendingCost > maxSparseCost || l.trailingBytes > maxSparseCost {
		return priorityBulk
	}
	return prioritySparse
}

func (p *peer) pushReadyLane(l *lane, class priority) {
	p.mutex.Lock()
	p.readyLanes[class] = append(p.readyLanes[class], l)
	p.mutex.Unlock()
	p.wakeLink(class)
}

func (p *peer) wakeLink(class priority) {
	if link, isSplit := p.link.(wire.SplitLink); isSplit && class == priorityBulk {
		link.WakeBulk()
	} else {
		p.link.Wake()
	}
}

func (p *peer) popReadyLane(classes []priority) (*lane, priority) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, class := range classes {
		if ready := p.readyLanes[class]; len(ready) > 0 {
			l := ready[0]
			p.readyLanes[class] = slices.Delete(ready, 0, 1)
			return l, class
		}
	}
	return nil, 0
}

// Collect implements wire.Source. Sparse and bulk lanes lead alternate batches, so neither class starves.
func (p *peer) Collect(batch []wire.Message) []wire.Message {
	previousCount := len(batch)
	if p.isBulkTurn {
		batch = p.collectLanes(batch, priorityControl, priorityBulk, prioritySparse)
	} else {
		batch = p.collectLanes(batch, priorityControl, prioritySparse, priorityBulk)
	}
	p.isBulkTurn = !p.isBulkTurn && len(batch) > previousCount
	return p.collectFinalMessages(batch)
}

// CollectSparse implements wire.SplitEndpoint.
func (p *peer) CollectSparse(batch []wire.Message) []wire.Message {
	return p.collectFinalMessages(p.collectLanes(batch, priorityControl, prioritySparse))
}

// CollectBulk implements wire.SplitEndpoint.
func (p *peer) CollectBulk(batch []wire.Message) []wire.Message {
	return p.collectLanes(batch, priorityBulk)
}

// collectLanes serves the classes in the given order, and the lanes of each in turn.
func (p *peer) collectLanes(batch []wire.Message, classes ...priority) []wire.Message {
	firstIndex, remainingBytes := len(batch), wire.MaxBatchBytes
	for len(batch) < cap(batch) && remainingBytes > 0 {
		l, class := p.popReadyLane(classes)
		if l == nil {
			break
		}
		l.attachment.mutex.Lock()
		l.isReady[class] = false
		if class == priorityControl {
			batch = l.collectControl(batch)
		} else {
			batch = l.collectData(batch, class, &remainingBytes)
		}
		l.attachment.mutex.Unlock()
	}
	for index := firstIndex; index < len(batch); index++ {
		if batch[index].Kind == wire.KindWrite {
			addChecksums(&batch[index])
		}
	}
	return batch
}

// collectData gives the lane one turn, unless it has changed its class. The excess of a
// write over wire.MaxBatchBytes costs later turns, so all lanes get an equal share of the bytes.
func (l *lane) collectData(batch []wire.Message, class priority, remainingBytes *int) []wire.Message {
	if l.queue.getFront() == nil {
		return batch
	}
	if current := l.getDataPriority(); current != class {
		l.markReady(current)
		return batch
	}
	l.deficitBytes = min(l.deficitBytes, 0) + wire.MaxBatchBytes
	for send := l.queue.getFront(); send != nil; send = l.queue.getFront() {
		if len(batch) == cap(batch) || l.deficitBytes <= 0 {
			l.markReady(class)
			break
		}
		batch = batch[:len(batch)+1]
		message := &batch[len(batch)-1]
		l.attachment.session.buildDataRequest(message, send.operation, send.operation.getSlot(send))
		*remainingBytes -= message.GetPayloadBytes()
		l.deficitBytes -= message.GetPayloadBytes()
		l.dequeue(send)
	}
	return batch
}
