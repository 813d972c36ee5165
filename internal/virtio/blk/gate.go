package blk

import (
	"sync/atomic"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/virtioblk"
)

// copyChunkBytes is the most payload that is copied between two checks of the gate.
const copyChunkBytes = 32 << 10

// gate is the completion gate. Guest memory is accessed only with Device.mutex
// held and after a check of the gate. Every loop under that mutex repeats the
// check, so Suspend waits for at most one request or one chunk of a copy. A
// loop that finds the gate closed abandons its work: the log is consistent
// between requests, and the rest of the run is discarded.
type gate struct {
	isClosed atomic.Bool
}

func (g *gate) isOpen() bool { return !g.isClosed.Load() }

// copyFromGuest fills destination from the chain of req at offset. It returns
// false if the run has stopped.
func (r *run) copyFromGuest(req *request, offset uint64, destination []byte) bool {
	return r.copyPayload(req, offset, destination, false)
}

// copyToGuest writes source to the chain of req at offset. It returns false if
// the run has stopped.
func (r *run) copyToGuest(req *request, offset uint64, source []byte) bool {
	return r.copyPayload(req, offset, source, true)
}

// copyWindow copies the payload of a read's operations to the guest, or that of a
// write's operations from it. It returns false if the run has stopped.
func (r *run) copyWindow(req *request) bool {
	isRead, chainOffset := req.operation == vdisk.OperationRead, uint64(virtioblk.HeaderBytes)
	if isRead {
		chainOffset = req.chain.ReadableBytes
	}
	for index := range req.operations {
		operation := &req.operations[index]
		bufferOffset, bytes := operation.FirstBlock*vdisk.BlockBytes, operation.Data.Bytes
		start, end := max(req.offset, bufferOffset), min(req.offset+req.length, bufferOffset+uint64(operation.BlockCount)*vdisk.BlockBytes)
		if !r.copyPayload(req, chainOffset+start-req.offset, bytes[start-bufferOffset:end-bufferOffset], isRead) {
			return false
		}
	}
	return true
}

func (r *run) copyPayload(req *request, offset uint64, bytes []byte, isToGuest bool) bool {
	for r.isOpen() {
		chunk := bytes[:min(len(bytes), copyChunkBytes)]
		var err error
		if isToGuest {
			err = req.queue.ring.CopyToChain(&req.chain, offset, chunk)
		} else {
			err = req.queue.ring.CopyFromChain(&req.chain, offset, chunk)
		}
		if err != nil {
			r.device.failQueue(req.queue, err)
			return false
		}
		if bytes, offset = bytes[len(chunk):], offset+uint64(len(chunk)); len(bytes) == 0 {
			return true
		}
	}
	return false
}
