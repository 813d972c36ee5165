package blk

import (
	"errors"
	"fmt"
	"math/bits"
	"runtime/debug"

	"drainless/internal/platform/testhook"
	"drainless/internal/virtio/guestmem"
)

const maxReportedFailureCount = 8

// ErrMalformedRing marks a start that has failed for something that the guest controls.
var ErrMalformedRing = errors.New("malformed ring")

// failQueue stops the device because the driver broke the rules of a queue.
func (d *Device) failQueue(q *queue, cause error) {
	testhook.MarkBranch("blockdev.malformed-ring")
	d.failRun(fmt.Errorf("queue %d is malformed: %w", q.index, cause))
}

func (d *Device) failRun(cause error) {
	d.stopRun()
	d.hasFailed = true
	d.failureCount++
	if onFailure, count := d.config.OnFailure, d.failureCount; onFailure != nil && (count <= maxReportedFailureCount || bits.OnesCount64(count) == 1) {
		d.callbacks = append(d.callbacks, func() { onFailure(fmt.Errorf("failure %d: %w", count, cause)) })
	}
	d.notifyWaiters()
}

// lockGuestMemory takes Device.mutex for an access to guest memory, whose file the
// front end can truncate. The caller defers unlockGuestMemory with the result.
func (d *Device) lockGuestMemory() (wasPanicOnFault bool) {
	d.mutex.Lock()
	return debug.SetPanicOnFault(true)
}

// unlockGuestMemory turns a memory fault into a failure of this device.
func (d *Device) unlockGuestMemory(wasPanicOnFault bool) {
	defer d.unlock()
	debug.SetPanicOnFault(wasPanicOnFault)
	if err := guestmem.ConvertFault(recover()); err != nil {
		d.failRun(err)
	}
}
