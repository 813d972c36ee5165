package blk

import (
	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
)

const (
	// maxWindowBlockCount bounds the part of one read or write that is in storage at once.
	maxWindowBlockCount = 4 * vdisk.MaxDataBlocks
	// A zero request has no payload, but its work in storage grows with its range. It
	// counts as a write of at most maxChargedZeroBlockCount.
	maxChargedZeroBlockCount = vdisk.MaxDataBlocks
	// maxReusedCapacity bounds the slices of a request that is kept for reuse.
	maxReusedCapacity = 256
)

// request is one pending virtio-blk request. "Write" in this package includes
// discard and write-zeroes.
type request struct {
	queue *queue
	chain virtqueue.Chain
	// next links the one requestList that the request is in, if any.
	next *request
	// operation is 0 for a request that needs no storage. offset and length are
	// its range on the disk, in bytes.
	operation      vdisk.Operation
	offset, length uint64
	// A read or a write with data goes to storage in windows of windowBlockCount
	// blocks, one at a time. windowFirst is the first block of the current one.
	windowFirst, windowBlockCount uint64
	head                          uint16
	status                        virtioblk.Status
	isReplayed                    bool
	acceptsOutcome                bool
	writtenBytes                  uint32
	counter                       uint64

	// operations are the storage requests that carry out the request, and
	// partialReads those that first fetch its partly covered blocks.
	operations       []vdisk.Request
	partialReads     []vdisk.Request
	outstandingCount int
	// hasPartialBlocks is true once all partialReads have succeeded.
	hasPartialBlocks bool
	// isFinished is true once the request needs nothing more from storage.
	isFinished bool

	overlapState
	// The usual request needs no allocation beyond these.
	inlineSegments   [3]virtqueue.Segment
	inlineOperations [1]vdisk.Request
}

// requestList is an intrusive FIFO queue.
type requestList struct {
	first, last *request
}

func (l *requestList) pushRequest(req *request) {
	if l.first == nil {
		l.first = req
	} else {
		l.last.next = req
	}
	l.last = req
}

func (l *requestList) popRequest() *request {
	req := l.first
	l.first, req.next = req.next, nil
	return req
}

func (r *run) allocateRequest(q *queue, head uint16) *request {
	if r.freeRequests.first == nil {
		req := &request{queue: q, head: head}
		req.chain.Segments, req.operations, req.extents = req.inlineSegments[:0], req.inlineOperations[:0], req.inlineExtents[:0]
		return req
	}
	req := r.freeRequests.popRequest()
	req.queue, req.head = q, head
	req.operation, req.status, req.writtenBytes = 0, virtioblk.StatusOK, 0
	req.isReplayed, req.isFinished = false, false
	return req
}

func (r *run) freeRequest(req *request) {
	if cap(req.chain.Segments)+cap(req.completionWaiters)+cap(req.submissionWaiters)+cap(req.extents) <= maxReusedCapacity {
		r.freeRequests.pushRequest(req)
		return
	}
	// The spare capacity of other slices may still point to req.
	req.chain.Segments, req.overlapState = nil, overlapState{}
}

func (req *request) isWrite() bool {
	return req.operation == vdisk.OperationWrite || req.operation == vdisk.OperationZero
}

// getBlocks returns the half-open range of the blocks that the request touches.
func (req *request) getBlocks() (first, end uint64) {
	return req.offset / vdisk.BlockBytes, (req.offset + req.length + vdisk.BlockBytes - 1) / vdisk.BlockBytes
}

// getWholeBlocks returns the range of the blocks that the request covers
// entirely. first may exceed end.
func (req *request) getWholeBlocks() (first, end uint64) {
	return (req.offset + vdisk.BlockBytes - 1) / vdisk.BlockBytes, (req.offset + req.length) / vdisk.BlockBytes
}

// isPartialWrite reports whether the request needs a read-modify-write.
func (req *request) isPartialWrite() bool {
	return req.isWrite() && (req.offset|req.length)%vdisk.BlockBytes != 0
}

// isReadingPartialBlocks reports whether the request is in the first stage of a
// read-modify-write, or has yet to enter it.
func (req *request) isReadingPartialBlocks() bool {
	return req.isPartialWrite() && !req.hasPartialBlocks
}

// getWindow returns the half-open range of the blocks of the current stage of a read
// or a write with data.
func (req *request) getWindow() (first, end uint64) {
	_, end = req.getBlocks()
	return req.windowFirst, min(end, req.windowFirst+req.windowBlockCount)
}

func (req *request) isLastWindow() bool {
	_, end := req.getBlocks()
	return req.operation == vdisk.OperationZero || req.windowFirst+req.windowBlockCount >= end
}

func (req *request) advanceWindow() {
	req.operations = releaseOperations(req.operations)
	req.windowFirst += req.windowBlockCount
}

// getChargedBytes returns the request's share of Config.MaxDispatchedBytes.
func (req *request) getChargedBytes() uint64 {
	first, end := req.getBlocks()
	if req.operation == vdisk.OperationZero {
		return min(end-first, maxChargedZeroBlockCount) * vdisk.BlockBytes
	}
	return min(end-first, req.windowBlockCount) * vdisk.BlockBytes
}

func (req *request) newOperation(operation vdisk.Operation, first, end uint64) vdisk.Request {
	storageRequest := vdisk.Request{Operation: operation, FirstBlock: first, BlockCount: uint32(end - first), Owner: req}
	storageRequest.Counter, storageRequest.IsForwardable, storageRequest.AcceptsOutcome = req.counter, !req.isPartialWrite(), req.acceptsOutcome
	if operation == vdisk.OperationWrite {
		storageRequest.Data = buffer.Get(int(end-first) * vdisk.BlockBytes)
	}
	return storageRequest
}

// buildOperations returns the storage requests of the next stage, complete
// except for the guest's payload. It does not access guest memory.
func (req *request) buildOperations() []vdisk.Request {
	first, end := req.getBlocks()
	firstWhole, endWhole := req.getWholeBlocks()
	if req.isReadingPartialBlocks() {
		if first < firstWhole {
			req.partialReads = append(req.partialReads, req.newOperation(vdisk.OperationRead, first, firstWhole))
		}
		if firstWhole <= endWhole && endWhole < end {
			req.partialReads = append(req.partialReads, req.newOperation(vdisk.OperationRead, endWhole, end))
		}
		return req.partialReads
	}
	if req.operation != vdisk.OperationZero {
		return req.buildWindowOperations()
	}
	for _, read := range req.partialReads {
		write := req.newOperation(vdisk.OperationWrite, read.FirstBlock, read.FirstBlock+1)
		copy(write.Data.Bytes, read.Data.Bytes)
		blockOffset := read.FirstBlock * vdisk.BlockBytes
		clear(write.Data.Bytes[max(req.offset, blockOffset)-blockOffset : min(req.offset+req.length-blockOffset, vdisk.BlockBytes)])
		req.operations = append(req.operations, write)
	}
	if firstWhole < endWhole {
		req.operations = append(req.operations, req.newOperation(vdisk.OperationZero, firstWhole, endWhole))
	}
	return req.operations
}

func (req *request) buildWindowOperations() []vdisk.Request {
	for first, end := req.getWindow(); first < end; first += vdisk.MaxDataBlocks {
		operation := req.newOperation(req.operation, first, min(end, first+vdisk.MaxDataBlocks))
		for _, read := range req.partialReads {
			if blockIndex := read.FirstBlock - first; blockIndex < uint64(operation.BlockCount) {
				copy(operation.Data.Bytes[blockIndex*vdisk.BlockBytes:], read.Data.Bytes)
			}
		}
		req.operations = append(req.operations, operation)
	}
	return req.operations
}

func (req *request) releaseBuffers() {
	req.operations, req.partialReads = releaseOperations(req.operations), releaseOperations(req.partialReads)
	req.hasPartialBlocks = false
}

func releaseOperations(operations []vdisk.Request) []vdisk.Request {
	for index := range operations {
		operations[index].Data.Release()
	}
	clear(operations)
	return operations[:0]
}
