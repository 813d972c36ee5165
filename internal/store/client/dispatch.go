package client

import (
	"fmt"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// splitRequest joins the operations of a request that spans stripe units.
type splitRequest struct {
	remainingCount int
	// data receives the parts of a read.
	data *buffer.Buffer
	err  error
}

// addPart counts a finished operation that begins at diskBlock, and takes over the
// reference to its data, which may be nil. It reports whether that was the last one.
func (r *splitRequest) addPart(request *vdisk.Request, diskBlock uint64, data *buffer.Buffer) bool {
	if data != nil {
		if r.data == nil {
			r.data = buffer.Get(int(request.BlockCount) * vdisk.BlockBytes)
		}
		copy(r.data.Bytes[(diskBlock-request.FirstBlock)*vdisk.BlockBytes:], data.Bytes)
		data.Release()
	}
	r.remainingCount--
	return r.remainingCount == 0
}

func (a *Attachment) checkRequest(request *vdisk.Request) error {
	maxBlocks := uint32(vdisk.MaxDataBlocks)
	switch request.Operation {
	case vdisk.OperationRead:
	case vdisk.OperationZero:
		maxBlocks = vdisk.MaxZeroBlocks
	case vdisk.OperationWrite:
		if request.Data == nil || len(request.Data.Bytes) != int(request.BlockCount)*vdisk.BlockBytes {
			return fmt.Errorf("the data of a write does not match its block count %d", request.BlockCount)
		}
	default:
		return fmt.Errorf("storage request has the unknown operation %d", request.Operation)
	}
	blocks := wire.Range{FirstBlock: request.FirstBlock, BlockCount: uint64(request.BlockCount)}
	if request.BlockCount > maxBlocks || !a.hasBlocks(blocks) {
		return fmt.Errorf("storage request has %d blocks from block %d, expected 1 to %d blocks below block %d",
			request.BlockCount, request.FirstBlock, maxBlocks, a.layout.GetDiskBlocks())
	}
	return nil
}

// dispatchRequest starts the operations of a valid request. It takes over one reference to the data of a write.
func (s *session) dispatchRequest(request *vdisk.Request) {
	blockCount := uint64(request.BlockCount)
	if part := s.attachment.layout.LocateRange(request.FirstBlock, blockCount); part.BlockCount == blockCount {
		s.startOperation(request, nil, part, 0)
	} else {
		s.dispatchSplitRequest(request)
	}
	if request.Operation == vdisk.OperationWrite {
		request.Data.Release()
	}
}

// dispatchSplitRequest starts one operation per stripe unit. A zero request has no data to gather, so it needs only one per segment.
func (s *session) dispatchSplitRequest(request *vdisk.Request) {
	splitRange := s.attachment.layout.SplitByUnit
	if request.Operation == vdisk.OperationZero {
		splitRange = s.attachment.layout.SplitBySegment
	}
	split, offset := &splitRequest{}, uint32(0)
	for part := range splitRange(request.FirstBlock, uint64(request.BlockCount)) {
		s.startOperation(request, split, part, offset)
		offset += uint32(part.BlockCount)
	}
}

// startOperation starts one part of request. The payload of a write begins at block offset of its data.
func (s *session) startOperation(request *vdisk.Request, split *splitRequest, part vdisk.SegmentRange, offset uint32) {
	op := s.newOperation(&s.attachment.segments[part.SegmentIndex], part.FirstBlock, uint32(part.BlockCount))
	op.request, op.split = request, split
	s.registerReplay(op)
	if split != nil {
		split.remainingCount++
	}
	switch request.Operation {
	case vdisk.OperationRead:
		s.startRead(op)
	case vdisk.OperationWrite:
		s.startWrite(op, sliceBlocks(request.Data, offset, op.blockCount))
	case vdisk.OperationZero:
		s.startWrite(op, nil)
	}
}

// sliceBlocks returns a reference to a buffer with blockCount blocks of data,
// from block offset on.
func sliceBlocks(data *buffer.Buffer, offset, blockCount uint32) *buffer.Buffer {
	length := int(blockCount) * vdisk.BlockBytes
	if length == len(data.Bytes) {
		return data.Retain()
	}
	part := buffer.Get(length)
	copy(part.Bytes, data.Bytes[int(offset)*vdisk.BlockBytes:])
	return part
}

func (s *session) newOperation(seg *segment, firstBlock uint64, blockCount uint32) *operation {
	op := s.operations.allocate()
	op.segment, op.firstBlock, op.blockCount = seg, firstBlock, blockCount
	op.startTime, op.sendTime = s.now, s.now
	s.classifyOperation(op)
	return op
}

// sendOperation queues op for every member that it does not omit, and from which it is not withheld.
func sendOperation(op *operation) {
	for slot := range (op.getAwaitedSlots() &^ op.withheld).iterate {
		op.segment.members[slot].lane.enqueue(&op.sends[slot])
	}
}

// retireOperation ends the retries of op, which must not be used afterwards.
func (s *session) retireOperation(op *operation) {
	op.isFinished, op.request, op.split = true, nil, nil
	op.order.unlink()
	s.pendingCosts[op.class] -= op.getCost()
	if op.isPooled {
		op.chargeSparsePools(-1)
		s.pooledCost -= op.getCost()
		op.isPooled = false
	}
	if op.isRedundant {
		s.redundantBlocks -= op.blockCount
	}
	if op.kind == wire.KindRead {
		s.attachment.client.readBudget.recordCompletion(op.blockCount)
		if op.hedged != 0 && op.hedged&op.dataAnswered == 0 {
			s.attachment.client.readBudget.recordUselessHedge(op.blockCount)
		}
	}
	s.latency.recordSample(op.kind, s.now-op.sendTime)
	// A member that has refused the write copies it from its peers.
	for slot := range (op.withheld &^ op.refused).iterate {
		op.segment.members[slot].lane.enqueue(&op.sends[slot])
	}
	for slot := range op.sends {
		if send := &op.sends[slot]; send.isLinked() && (op.kind == wire.KindRead || !op.segment.members[slot].lane.keepTrailing(op)) {
			send.unlink()
		}
	}
	s.operations.freeIfUnqueued(op)
}

// finishOperation takes over the reference to the data of a successful read.
func (s *session) finishOperation(op *operation, data *buffer.Buffer, err error) {
	seg, firstBlock, blockCount, request, split := op.segment, op.firstBlock, op.blockCount, op.request, op.split
	s.retireOperation(op)
	switch {
	case request == nil:
		s.continueRecovery(seg, firstBlock, blockCount, data)
	case split == nil:
		s.finishRequest(request, data, err)
	default:
		if err != nil {
			split.err = err
		}
		if split.addPart(request, s.attachment.layout.GetDiskBlock(seg.index, firstBlock), data) {
			s.finishRequest(request, split.data, split.err)
		}
	}
}

func (s *session) finishRequest(request *vdisk.Request, data *buffer.Buffer, err error) {
	if request.Err, request.Epoch = err, s.epoch; err != nil {
		data.Release()
	} else if request.Operation == vdisk.OperationRead {
		request.Data = data
	}
	s.finished = append(s.finished, request)
}
