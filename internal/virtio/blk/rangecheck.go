package blk

import (
	"fmt"

	"drainless/internal/virtio/inflight"
)

// A replay reads its request from guest memory again. If the driver has changed the range of a write,
// no replay covers the blocks of the earlier attempt, whose replicas may differ until a recovery.

// getRangeChecksum returns a multiplicative hash of a write's range. It is part of the log's format.
func (req *request) getRangeChecksum() uint32 {
	const multiplier, highBit = 0x9e3779b97f4a7c15, 1 << 31
	if !req.isWrite() {
		return inflight.NoRangeChecksum
	}
	return uint32((req.offset*multiplier+req.length)*multiplier>>33) | highBit
}

// checkReplayedRange stops the device and returns false if req is not the write that was logged.
func (r *run) checkReplayedRange(req *request, head uint16) bool {
	logged, actual := req.queue.log.GetRangeChecksum(head), req.getRangeChecksum()
	if logged == inflight.NoRangeChecksum {
		req.queue.log.SetRangeChecksum(head, actual)
	} else if logged != actual {
		r.device.failQueue(req.queue, fmt.Errorf("head %d: the driver has changed the type or the range of a pending write", head))
		return false
	}
	return true
}

// ExportRangeChecksums follows ExportLog.
func (d *Device) ExportRangeChecksums() []byte {
	d.mutex.Lock()
	defer d.unlock()
	return d.log.ExportRangeChecksums()
}

// ImportRangeChecksums follows ImportLog, with the result of ExportRangeChecksums.
func (d *Device) ImportRangeChecksums(exported []byte) {
	d.mutex.Lock()
	defer d.unlock()
	d.log.ImportRangeChecksums(exported)
}
