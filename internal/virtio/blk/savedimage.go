package blk

import (
	"encoding/binary"
	"errors"
	"fmt"

	"drainless/internal/virtio/inflight"
)

// A saved image has the guest's memory and no in-flight log. The device's saved state completes it:
// one ring checksum for each queue, then the exported log.

const (
	ringChecksumBytes = 4
	// noRingChecksum is for a queue that no front end has stopped, as after a crash of the agent.
	noRingChecksum = 0
)

// ErrOutdatedImage reports rings that are not those of the imported saved state.
var ErrOutdatedImage = errors.New("the restored image is not the one that was saved last")

// savedImage is guarded by Device.mutex.
type savedImage struct {
	// ringChecksums is nil until EnableSaves. It is indexed by queue, and describes a stopped device.
	ringChecksums []uint32
	// onOutdated is not nil from ImportSavedState until the next start.
	onOutdated func()
}

// EnableSaves makes SuspendForFrontEnd record the checksums of the rings.
func (d *Device) EnableSaves() {
	d.mutex.Lock()
	defer d.unlock()
	d.image.ringChecksums = make([]uint32, d.config.QueueCount)
}

// SuspendForFrontEnd is Suspend for a front end that is connected, and may save its guest afterwards.
func (d *Device) SuspendForFrontEnd() {
	r := d.current.Load()
	d.closeGateAndLock()
	defer d.unlock()
	if r != nil && d.image.ringChecksums != nil {
		for _, q := range r.queues {
			d.image.ringChecksums[q.index] = q.ring.GetChecksum()
		}
	}
}

// ExportSavedState suspends the device.
func (d *Device) ExportSavedState() []byte {
	d.closeGateAndLock()
	defer d.unlock()
	state := make([]byte, ringChecksumBytes*d.config.QueueCount)
	for index, checksum := range d.image.ringChecksums {
		binary.LittleEndian.PutUint32(state[ringChecksumBytes*index:], checksum)
	}
	return append(state, d.log.Export()...)
}

// ImportSavedState follows EnableSaves, and precedes the first start. If that start has other
// rings than the state, it calls onOutdated and then returns ErrOutdatedImage.
func (d *Device) ImportSavedState(state []byte, onOutdated func()) error {
	logOffset := min(len(state), ringChecksumBytes*d.config.QueueCount)
	if err := d.ImportLog(state[logOffset:]); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.unlock()
	d.image.onOutdated = onOutdated
	for index := range d.image.ringChecksums {
		d.image.ringChecksums[index] = binary.LittleEndian.Uint32(state[ringChecksumBytes*index:])
	}
	return nil
}

// checkRestoredRings precedes every start. It accepts unused rings, since their driver has read nothing that could be outdated.
func (d *Device) checkRestoredRings(queues []*queue, configs []QueueConfig) error {
	d.mutex.Lock()
	defer d.unlock()
	if d.image.onOutdated != nil && !areUnused(queues, configs) {
		if err := d.compareSavedRings(queues); err != nil {
			d.callbacks = append(d.callbacks, d.image.onOutdated)
			return fmt.Errorf("%w: %w", ErrOutdatedImage, err)
		}
	}
	d.image.onOutdated = nil
	clear(d.image.ringChecksums)
	return nil
}

func (d *Device) compareSavedRings(queues []*queue) error {
	for _, q := range queues {
		if q.ring.GetUsedIndex() != 0 && (d.log.IsAbandoned() || !q.log.IsInitialized()) {
			return fmt.Errorf("queue %d has completed requests, expected an unused one", q.index)
		}
		if actual, expected := q.ring.GetChecksum(), d.image.ringChecksums[q.index]; expected != noRingChecksum && actual != expected {
			return fmt.Errorf("queue %d has the checksum %#x, expected %#x", q.index, actual, expected)
		}
	}
	return inspectLogs(queues, make([]inflight.Repair, len(queues)))
}
