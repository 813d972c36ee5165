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
	// noRingChecksum is for a queue that no front end has stopped while an agent served it.
	noRingChecksum = 0
)

// ErrOutdatedImage reports rings that are not those of the imported saved state.
var ErrOutdatedImage = errors.New("the restored image is not the one that was saved last")

// savedImage is guarded by Device.mutex. The log has the checksums, so that they outlast the agent.
type savedImage struct {
	// onOutdated is nil until EnableSaves.
	onOutdated func()
	isOutdated bool
	// isImported is set from ImportSavedState until the next start or FinishResume. The front end is then connected when it resumes.
	isImported bool
}

// EnableSaves makes SuspendForFrontEnd record the checksums of the rings. onOutdated
// follows each start that returns ErrOutdatedImage, also one that has preceded this call.
func (d *Device) EnableSaves(onOutdated func()) {
	d.mutex.Lock()
	defer d.unlock()
	if d.image.onOutdated = onOutdated; d.image.isOutdated {
		d.callbacks = append(d.callbacks, onOutdated)
	}
}

// SuspendForFrontEnd is Suspend for a front end that is connected, and may save its guest afterwards.
func (d *Device) SuspendForFrontEnd() {
	r := d.current.Load()
	d.closeGateAndLock()
	defer d.unlock()
	if r != nil && d.image.onOutdated != nil {
		for _, q := range r.queues {
			q.log.SetRingChecksum(q.ring.GetChecksum())
		}
	}
}

// RecordPause follows a stop of the vCPUs that lasts until BeginResume. The checksums then outlast the agent.
func (d *Device) RecordPause() {
	d.mutex.Lock()
	defer d.unlock()
	d.log.SetGuestPaused(true)
}

// BeginResume precedes a start of the vCPUs. A guest that runs before its front end has reconnected changes its rings.
func (d *Device) BeginResume() {
	d.mutex.Lock()
	defer d.unlock()
	if d.log.IsRestorePending() && d.log.IsGuestPaused() && d.hasHandshake.Load() {
		d.image.isImported = true // The agent that has imported the state has passed its connection on.
	}
	if d.log.SetGuestPaused(false); !d.image.isImported {
		d.log.ClearRingChecksums()
	}
}

// FinishResume follows a start of the vCPUs. If that has not started a restored device, its driver may do so with new rings.
func (d *Device) FinishResume() {
	d.mutex.Lock()
	defer d.unlock()
	if d.image.isImported {
		d.image.isImported = false
		d.log.ClearRingChecksums()
	}
}

// ExportSavedState suspends the device.
func (d *Device) ExportSavedState() (state []byte) {
	d.closeGateAndLock()
	defer d.unlock()
	for index := range d.config.QueueCount {
		state = binary.LittleEndian.AppendUint32(state, d.log.GetQueue(index).GetRingChecksum())
	}
	return append(state, d.log.Export()...)
}

// ImportSavedState precedes the first start. If that start has other rings than the state, it returns ErrOutdatedImage.
func (d *Device) ImportSavedState(state []byte) error {
	logOffset := min(len(state), ringChecksumBytes*d.config.QueueCount)
	if err := d.ImportLog(state[logOffset:]); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.unlock()
	for index := range d.config.QueueCount {
		d.log.GetQueue(index).SetRingChecksum(binary.LittleEndian.Uint32(state[ringChecksumBytes*index:]))
	}
	d.log.SetRestorePending(true)
	d.log.SetGuestPaused(true)
	d.image.isImported = true
	return nil
}

// mayHaveNewRings reports whether the rings are either those of an older image, or have been created since the restore.
func (d *Device) mayHaveNewRings(queues []*queue, configs []QueueConfig) bool {
	d.mutex.Lock()
	defer d.unlock()
	return d.image.isImported && !d.image.isOutdated && areUnused(queues, configs) && d.compareSavedRings(queues, configs) != nil
}

// checkRestoredRings precedes every start.
func (d *Device) checkRestoredRings(queues []*queue, configs []QueueConfig) error {
	d.mutex.Lock()
	defer d.unlock()
	if d.log.IsRestorePending() {
		if err := d.compareSavedRings(queues, configs); err != nil {
			if d.image.isOutdated = true; d.image.onOutdated != nil {
				d.callbacks = append(d.callbacks, d.image.onOutdated)
			}
			return fmt.Errorf("%w: %w", ErrOutdatedImage, err)
		}
	}
	d.log.SetRestorePending(false)
	d.log.ClearRingChecksums() // One that outlasted the start would match the older image.
	d.image.isImported = false
	return nil
}

// compareSavedRings checks only the checksums of unused rings. A guest has those after a reset, but it may also keep a cache across that.
func (d *Device) compareSavedRings(queues []*queue, configs []QueueConfig) error {
	for _, q := range queues {
		if q.ring.GetUsedIndex() != 0 && (d.log.IsAbandoned() || !q.log.IsInitialized()) {
			return fmt.Errorf("queue %d has completed requests, expected an unused one", q.index)
		}
		if actual, expected := q.ring.GetChecksum(), q.log.GetRingChecksum(); expected != noRingChecksum && actual != expected {
			return fmt.Errorf("queue %d has the checksum %#x, expected %#x", q.index, actual, expected)
		}
	}
	if areUnused(queues, configs) {
		return nil
	}
	return inspectLogs(queues, make([]inflight.Repair, len(queues)))
}
