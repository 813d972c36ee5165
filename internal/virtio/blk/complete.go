package blk

import (
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/virtioblk"
)

// finishOperations is the vdisk.Completer of the run's session.
func (r *run) finishOperations(finished []*vdisk.Request) {
	if !r.isOpen() {
		testhook.MarkBranch("blockdev.late-reply")
		if testhook.IsMutated(testhook.CopyLateOutcome) {
			copyLateOutcomes(finished)
		}
		r.keepOutcomes(finished...)
		return
	}
	if r.finishAndComplete(finished) {
		r.dispatch()
	}
}

// finishAndComplete returns true if the caller has become the dispatcher.
func (r *run) finishAndComplete(finished []*vdisk.Request) bool {
	defer r.device.unlockGuestMemory(r.device.lockGuestMemory())
	defer r.keepIfInterrupted(finished)
	for _, operation := range finished {
		if !r.isOpen() {
			return false
		}
		r.finishOperation(operation)
	}
	r.completeRequests(false)
	return r.claimDispatcher()
}

func (r *run) finishOperation(operation *vdisk.Request) {
	req := operation.Owner.(*request)
	if operation.Err != nil {
		req.status = virtioblk.StatusIOError
	}
	if req.outstandingCount--; req.outstandingCount > 0 {
		return
	}
	isOK := req.status == virtioblk.StatusOK
	switch {
	case req.isReadingPartialBlocks() && isOK:
		testhook.MarkBranch("blockdev.read-modify-write")
		req.hasPartialBlocks = true
		r.continued.pushRequest(req)
		return
	case req.isReadingPartialBlocks(), req.isWrite() && !isOK && !req.isLastWindow():
		r.recordSubmission(req)
	case req.operation == vdisk.OperationRead && isOK:
		// The driver may not use the data before used.idx advances, so it is copied
		// now. A read that waits for a write then holds no buffer that the write needs.
		if !r.copyWindow(req) {
			return
		}
		r.orderRead(req)
		if req.isLastWindow() {
			req.writtenBytes = uint32(req.length)
		}
	}
	if isOK && !req.isLastWindow() {
		req.advanceWindow()
		r.continued.pushRequest(req)
		return
	}
	r.dispatchedBytes -= req.getChargedBytes()
	r.updateAccount()
	r.releaseIfWaiting(req)
	r.finishRequest(req)
}

// finishRequest notes that req needs nothing more from storage.
func (r *run) finishRequest(req *request) {
	if req.isFinished = true; req.predecessorCount == 0 {
		r.completable = append(r.completable, req)
	}
}

// completeRequests completes everything that the overlap rule allows, and then
// interrupts. It works in rounds: a request that waits for a write joins the
// round after that write's used.idx was published, which orders completions
// across queues at every crash point.
func (r *run) completeRequests(mustInterrupt bool) {
	for len(r.completable) > 0 {
		round := r.completable
		r.completable, r.spareCompletable = r.spareCompletable[:0], round
		if !r.publishRound(round) {
			return
		}
		r.recordCompletions(round)
		for _, req := range round {
			if !r.isOpen() {
				return
			}
			r.retireRequest(req)
		}
	}
	for _, q := range r.queues {
		if !r.isOpen() {
			return
		}
		if q.hasPublished && q.ring.NeedsInterrupt() || mustInterrupt {
			q.hasSuppressedInterrupt = false
			r.interrupt(q.index)
		} else if q.hasPublished {
			q.hasSuppressedInterrupt = true
		}
		q.hasPublished = false
	}
	r.device.notifyWaiters()
}

// publishRound returns false if the run has stopped. Status bytes and used
// elements that it wrote without publishing mean nothing to the driver.
func (r *run) publishRound(round []*request) bool {
	for _, req := range round {
		status := [1]byte{byte(req.status)}
		if !r.copyToGuest(req, req.chain.ReadableBytes+req.chain.WritableBytes-1, status[:]) {
			return false
		}
		req.queue.addUsed(req)
		if testhook.IsMutated(testhook.CompleteTwice) && !r.hasCompletedTwice {
			r.hasCompletedTwice = true
			req.queue.addUsed(req)
		}
	}
	for _, q := range r.queues {
		if len(q.batch) == 0 {
			continue
		}
		if !r.isOpen() {
			return false
		}
		q.log.BeginBatch(q.batch)
		usedIndex := q.ring.PublishUsed() // the commit point
		q.log.EndBatch(q.batch, usedIndex)
		q.batch, q.hasPublished = q.batch[:0], true
	}
	return true
}

func (q *queue) addUsed(req *request) {
	testhook.ReachCrashPoint("blockdev.status-written")
	q.ring.AddUsed(req.head, req.writtenBytes+1)
	q.batch = append(q.batch, req.head)
}

func (r *run) retireRequest(req *request) {
	if req.isWrite() {
		r.retireWrite(req)
	}
	if req.isReplayed {
		r.replayCount--
	}
	r.pendingCount--
	r.segmentCount -= len(req.chain.Segments)
	r.releaseRetired(req)
	r.freeRequest(req)
}
