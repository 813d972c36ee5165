package blk

import (
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// These bound the reads that keep their data while they wait for a write.
const (
	maxRetainedReadCount = 64
	maxRetainedReadBytes = 64 << 10
)

// nameRequest gives an admitted request its counter, and decides whether an outcome of
// the previous start may finish it. No outcome may finish a write that overlaps an
// earlier one in the log, whose replay can land at a higher version. All replays are
// admitted before any completes, so predecessorCount describes the log at the stop.
func (req *request) nameRequest(counter uint64) {
	isOrdered := req.predecessorCount == 0 || testhook.IsMutated(testhook.ForwardOverlappingWrite) || testhook.IsMutated(testhook.ForwardAfterOverlapEnds)
	isCarried := req.isReplayed || testhook.IsMutated(testhook.ForwardToNewRequest)
	req.counter, req.acceptsOutcome = counter, isCarried && isOrdered && !req.isPartialWrite()
}

// releaseIfWaiting releases the buffers of a finished request that waits for a write,
// unless it is a read whose outcome is worth keeping for a stop. releaseRetired does the rest.
func (r *run) releaseIfWaiting(req *request) {
	switch {
	case req.predecessorCount == 0:
	case req.operation == vdisk.OperationRead && req.length <= maxRetainedReadBytes && len(r.retainedReads) < maxRetainedReadCount:
		r.retainedReads = append(r.retainedReads, req)
	default:
		req.releaseBuffers()
	}
}

func (r *run) releaseRetired(req *request) {
	if index := slices.Index(r.retainedReads, req); index >= 0 {
		r.retainedReads = slices.Delete(r.retainedReads, index, index+1)
	}
	req.releaseBuffers()
}

// stopSession runs without Device.mutex, after the gate has closed.
func (r *run) stopSession() {
	r.session.Stop()
	for _, req := range r.retainedReads {
		for index := range req.operations {
			r.keepOutcomes(&req.operations[index])
		}
	}
}

// keepIfInterrupted keeps the outcomes of a batch during which the gate has closed.
// Those of the retired requests have been cleared.
func (r *run) keepIfInterrupted(finished []*vdisk.Request) {
	if !r.isOpen() {
		kept := slices.DeleteFunc(slices.Clone(finished), func(operation *vdisk.Request) bool { return operation.Operation == 0 })
		r.device.callbacks = append(r.device.callbacks, func() { r.keepOutcomes(kept...) })
	}
}

// keepOutcomes runs without Device.mutex, after the gate has closed.
func (r *run) keepOutcomes(finished ...*vdisk.Request) {
	if keep := r.device.config.KeepOutcome; keep != nil {
		for _, operation := range finished {
			keep(operation)
		}
	}
}

// copyLateOutcomes is the mutation CopyLateOutcome: the data of a read passes the closed gate.
func copyLateOutcomes(finished []*vdisk.Request) {
	for _, operation := range finished {
		if req := operation.Owner.(*request); req.operation == vdisk.OperationRead && operation.Data != nil && req.length == uint64(len(operation.Data.Bytes)) {
			_ = req.queue.ring.CopyToChain(&req.chain, req.chain.ReadableBytes, operation.Data.Bytes)
		}
	}
}
