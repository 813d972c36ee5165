package blk

// A read of more than maxSmallReadBytes is large. A database's page reads are small.
const maxSmallReadBytes = 16 << 10

// admitRead queues a read for storage, or for ReleaseLargeRead.
func (r *run) admitRead(req *request) {
	if r.isHoldingReads && req.length > maxSmallReadBytes {
		r.heldReads.pushRequest(req)
	} else {
		r.ready.pushRequest(req)
	}
}

func (r *run) countRead(req *request) {
	if req.length > maxSmallReadBytes {
		r.device.largeReadBytes.Add(req.length)
	}
}

// GetLargeReadBytes returns how much guest memory large reads have written so far.
func (d *Device) GetLargeReadBytes() uint64 { return d.largeReadBytes.Load() }

// ReleaseLargeRead makes the running device hold each new large read, until
// ReleaseAllLargeReads or its stop. It sends the oldest held one to storage and returns
// its size, or zero. A held read is pending and in the log, and delays no other request.
func (d *Device) ReleaseLargeRead() (sizeBytes uint64) {
	d.updateHeldReads(func(r *run) {
		if r.isHoldingReads = true; r.heldReads.first != nil {
			sizeBytes = r.heldReads.first.length
			r.ready.pushRequest(r.heldReads.popRequest())
		}
	})
	return sizeBytes
}

// ReleaseAllLargeReads undoes ReleaseLargeRead.
func (d *Device) ReleaseAllLargeReads() {
	d.updateHeldReads(func(r *run) {
		for r.isHoldingReads = false; r.heldReads.first != nil; {
			r.ready.pushRequest(r.heldReads.popRequest())
		}
	})
}

func (d *Device) updateHeldReads(update func(*run)) {
	d.mutex.Lock()
	r, isDispatcher := d.current.Load(), false
	if r != nil {
		update(r)
		isDispatcher = r.canDispatchReady() && r.claimDispatcher()
	}
	if d.unlock(); isDispatcher {
		r.dispatch()
	}
}
