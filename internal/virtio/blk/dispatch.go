package blk

import (
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// A batch is the work of one Session.Submit call. Device.mutex is released
// between batches, so that completions pass a long replay.
const (
	maxBatchRequests     = 256
	maxBatchPayloadBytes = 512 << 10
)

// dispatcher is the part of a run that feeds the storage session. One goroutine
// at a time has the dispatcher role, which keeps submissions in order without
// holding a lock during Session.Submit.
type dispatcher struct {
	isDispatching bool
	// ready holds the requests that wait only for Config.MaxDispatchedBytes or ReadCredit, and
	// continued those that hold their share and have another stage.
	ready, continued requestList
	dispatchedBytes  uint64
	accountedBytes   int64
	// unsubmittedReplayCount counts the replayed writes that EndReplay waits for.
	unsubmittedReplayCount int
	hasEndedReplay         bool

	// The holder of the role uses these without Device.mutex.
	batch      []*request
	operations []*vdisk.Request
}

// claimDispatcher gives the caller the dispatcher role if it is free and needed.
// The caller then calls dispatch without Device.mutex.
func (r *run) claimDispatcher() bool {
	if r.isDispatching || !r.isOpen() {
		return false
	}
	r.isDispatching = r.continued.first != nil || r.canDispatchReady() || r.canEndReplay() || r.canTakeBacklog()
	return r.isDispatching
}

func (r *run) canDispatchReady() bool {
	req := r.ready.first
	return req != nil && r.device.config.ReadCredit.canDispatch(req) && (r.dispatchedBytes == 0 || r.hasBudgetFor(r.dispatchedBytes+req.getChargedBytes()))
}

func (r *run) canEndReplay() bool { return !r.hasEndedReplay && r.unsubmittedReplayCount == 0 }

func (r *run) dispatch() {
	for r.dispatchBatch() {
		if r.schedule != nil {
			r.schedule(r.dispatch)
			return
		}
	}
}

// dispatchBatch submits one batch and reports whether the caller keeps the role.
func (r *run) dispatchBatch() bool {
	endsReplay := r.selectBatch()
	// Buffers are allocated outside the gate: an allocation can wait for the
	// garbage collector, and Suspend must not.
	r.operations = r.operations[:0]
	for _, req := range r.batch {
		operations := req.buildOperations()
		req.outstandingCount = len(operations)
		for index := range operations {
			r.operations = append(r.operations, &operations[index])
		}
	}
	if !r.copyBatchPayloads() {
		return false
	}
	if len(r.operations) > 0 {
		testhook.ReachCrashPoint("blockdev.submit")
		r.session.Submit(r.operations)
	}
	if endsReplay {
		r.session.EndReplay()
	}
	r.device.mutex.Lock()
	defer r.device.unlock()
	r.isDispatching = false
	return r.claimDispatcher()
}

// selectBatch fills r.batch and reports whether EndReplay follows its submission.
func (r *run) selectBatch() (endsReplay bool) {
	defer r.device.unlockGuestMemory(r.device.lockGuestMemory())
	if r.canTakeBacklog() {
		r.takeBacklog()
	}
	r.batch = r.batch[:0]
	for payloadBytes := uint64(0); r.isOpen() && len(r.batch) < maxBatchRequests && payloadBytes < maxBatchPayloadBytes; {
		req := r.popDispatchable()
		if req == nil {
			break
		}
		r.batch = append(r.batch, req)
		if req.isWrite() && !req.isReadingPartialBlocks() {
			if req.operation == vdisk.OperationWrite {
				payloadBytes += req.getChargedBytes()
			}
			if req.isLastWindow() {
				r.recordSubmission(req)
			}
		}
	}
	endsReplay = r.canEndReplay()
	r.hasEndedReplay = r.hasEndedReplay || endsReplay
	return endsReplay
}

func (r *run) popDispatchable() *request {
	if r.continued.first != nil {
		return r.continued.popRequest()
	}
	if !r.canDispatchReady() {
		return nil
	}
	req := r.ready.popRequest()
	r.device.config.ReadCredit.chargeRequest(req)
	r.dispatchedBytes += req.getChargedBytes()
	r.updateAccount()
	return req
}

// copyBatchPayloads copies each write's payload out of guest memory, once for
// this attempt. It returns false if the run has stopped.
func (r *run) copyBatchPayloads() bool {
	defer r.device.unlockGuestMemory(r.device.lockGuestMemory())
	for _, req := range r.batch {
		if req.operation == vdisk.OperationWrite && !req.isReadingPartialBlocks() && !r.copyWindow(req) {
			return false
		}
	}
	return r.isOpen()
}
