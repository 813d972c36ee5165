package client

import (
	"slices"

	"drainless/internal/store/wire"
)

const (
	// maxSparseBlocks is the size of the largest sparse operation.
	maxSparseBlocks = 16
	// maxSparseCost bounds the pending sparse operations of a disk, at 128 of one block.
	maxSparseCost = 1 << 20
	// guaranteedSparseCost is sparse whatever other disks do, while a disk's bulk operations cost at most maxGuaranteedBulkCost.
	// If a small excess ended the guarantee, the latency of bulk operations would keep a quiet disk busy.
	guaranteedSparseCost, maxGuaranteedBulkCost = 128 << 10, 512 << 10
	// sparsePoolCost bounds the other sparse operations on one link. It is well below the
	// 4 MiB of waiting requests at which a node stops reading a connection.
	sparsePoolCost = 2 * maxSparseCost
)

// priority selects one of a peer's queues of ready lanes.
type priority uint8

const (
	priorityControl priority = iota
	prioritySparse
	priorityBulk
	priorityCount
)

func (op *operation) getCost() int { return wire.GetCost(op.blockCount, true) }

// classifyOperation makes only the excess of a disk bulk. If all of a busy disk's operations
// were, their longer latency could keep it busy after its burst.
func (s *session) classifyOperation(op *operation) {
	op.class = priorityBulk
	switch sparseCost := s.pendingCosts[prioritySparse] + op.getCost(); {
	case op.blockCount > maxSparseBlocks || sparseCost > maxSparseCost:
	case sparseCost-s.pooledCost <= guaranteedSparseCost && s.pendingCosts[priorityBulk] <= maxGuaranteedBulkCost:
		op.class = prioritySparse
	case op.fitsSparsePools():
		op.class, op.isPooled = prioritySparse, true
		s.pooledCost += op.getCost()
		op.chargeSparsePools(1)
	}
	s.pendingCosts[op.class] += op.getCost()
}

// fitsSparsePools lets a disk hold as much of each link's pool as is free, so busy disks converge to equal shares.
func (op *operation) fitsSparsePools() bool {
	for slot := range op.segment.dataSlots.iterate {
		if l := op.segment.members[slot].lane; l.pooledCost+int64(op.getCost()) > sparsePoolCost-l.peer.pooledCost.Load() {
			return false
		}
	}
	return true
}

// chargeSparsePools adds the cost of a pooled operation to its members' links, or subtracts it if sign is -1.
func (op *operation) chargeSparsePools(sign int64) {
	if op.isPooled {
		for slot := range op.segment.dataSlots.iterate {
			op.segment.members[slot].lane.addPooledCost(sign * int64(op.getCost()))
		}
	}
}

func (l *lane) addPooledCost(delta int64) {
	l.pooledCost += delta
	l.peer.pooledCost.Add(delta)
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

// collectData gives the lane one turn. The excess of a
// write over wire.MaxBatchBytes costs later turns, so all lanes get an equal share of the bytes.
func (l *lane) collectData(batch []wire.Message, class priority, remainingBytes *int) []wire.Message {
	queue, deficitBytes := &l.queues[class], &l.deficitBytes[class]
	*deficitBytes = min(*deficitBytes, 0) + wire.MaxBatchBytes
	for send := queue.getFront(); send != nil; send = queue.getFront() {
		if len(batch) == cap(batch) || *deficitBytes <= 0 {
			l.markReady(class)
			break
		}
		batch = batch[:len(batch)+1]
		message := &batch[len(batch)-1]
		l.attachment.session.buildDataRequest(message, send.operation, send.operation.getSlot(send))
		*remainingBytes -= message.GetPayloadBytes()
		*deficitBytes -= message.GetPayloadBytes()
		l.dequeue(send)
	}
	return batch
}
