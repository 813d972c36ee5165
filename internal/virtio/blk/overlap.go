package blk

import "drainless/internal/platform/testhook"

// overlapState links a request to the pending writes that overlap it, at block
// granularity. A request waits only for the latest pending write of each of its
// blocks, which in turn waits for the earlier ones.
type overlapState struct {
	// predecessorCount counts the writes that must complete before this request does.
	predecessorCount  int
	completionWaiters []*request

	// isDeferred is true for a write that could not join the ready queue when it
	// was admitted or has several windows, until all of it is submitted. Writes take
	// versions in submission order, so each later overlapping write is deferred behind it.
	// A partial write stays deferred until it completes: its replay reads its blocks
	// again, and must not find a later write there.
	isDeferred               bool
	deferredPredecessorCount int
	submissionWaiters        []*request

	// extents includes every extent of the overlap index that this write owns.
	extents       []*extent
	inlineExtents [1]*extent
}

// waitForCompletion makes req complete after write. It returns false if it
// found that dependency already recorded.
func (req *request) waitForCompletion(write *request) bool {
	if waiterCount := len(write.completionWaiters); waiterCount > 0 && write.completionWaiters[waiterCount-1] == req {
		return false
	}
	write.completionWaiters = append(write.completionWaiters, req)
	req.predecessorCount++
	return true
}

// orderWrite puts a newly admitted write behind the pending writes that overlap
// it. A whole-block write is dispatched at once and only completes in order. A
// partial write must read the result of its predecessors, so it is dispatched
// after they have completed.
func (r *run) orderWrite(req *request) {
	isPartial := req.isPartialWrite()
	if !testhook.IsMutated(testhook.DropOverlapOrder) {
		r.writes.insertWrite(req, func(predecessor *request) {
			if req.waitForCompletion(predecessor) && predecessor.isDeferred && !isPartial {
				testhook.MarkBranch("blockdev.deferred-write")
				predecessor.submissionWaiters = append(predecessor.submissionWaiters, req)
				req.deferredPredecessorCount++
			}
		})
	}
	req.isDeferred = isPartial || req.deferredPredecessorCount > 0 || !req.isLastWindow()
	if req.deferredPredecessorCount == 0 && (!isPartial || req.predecessorCount == 0) {
		r.ready.pushRequest(req)
	}
}

// orderRead puts a read behind the pending writes that overlap the window that has arrived.
func (r *run) orderRead(req *request) {
	first, end := req.getWindow()
	for e := r.writes.findExtent(first); e != nil && e.first < end; e = r.writes.findExtent(e.end) {
		testhook.MarkBranch("blockdev.read-waits")
		req.waitForCompletion(e.owner)
	}
}

// recordSubmission notes that every write submitted from now on gets a higher
// version than the write req, or that req has failed and will get none.
func (r *run) recordSubmission(req *request) {
	if req.isReplayed {
		r.unsubmittedReplayCount--
	}
	if !req.isPartialWrite() {
		r.releaseDeferredWrites(req)
	}
}

// releaseDeferredWrites lets the writes that are deferred behind req be dispatched.
func (r *run) releaseDeferredWrites(req *request) {
	req.isDeferred = false
	for _, waiter := range req.submissionWaiters {
		if waiter.deferredPredecessorCount--; waiter.deferredPredecessorCount == 0 {
			r.ready.pushRequest(waiter)
		}
	}
	req.submissionWaiters = req.submissionWaiters[:0]
}

// retireWrite releases the requests that waited for the completed write req.
func (r *run) retireWrite(req *request) {
	r.writes.removeWrite(req)
	r.releaseDeferredWrites(req)
	for _, waiter := range req.completionWaiters {
		switch waiter.predecessorCount--; {
		case waiter.predecessorCount > 0:
		case waiter.isFinished:
			r.completable = append(r.completable, waiter)
		case waiter.isPartialWrite():
			r.ready.pushRequest(waiter)
		}
	}
	req.completionWaiters = req.completionWaiters[:0]
}
