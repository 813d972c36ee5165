package virtqueue

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"drainless/internal/virtio/guestmem"
)

// Device is the device's side of a queue. It trusts nothing in guest memory.
type Device struct {
	queue
	nextAvailableIndex uint16
	// observedAvailableIndex is the last value read from avail.idx.
	observedAvailableIndex uint16
	nextUsedIndex          uint16
	// notifiedUsedIndex is used.idx at the last call of NeedsInterrupt.
	notifiedUsedIndex uint16
}

// NewDevice attaches to a queue without modifying it. Both rings continue at
// used.idx, until SetNextAvailableIndex.
func NewDevice(memory *guestmem.Memory, layout Layout, hasEventIndex bool) (*Device, error) {
	q, err := mapQueue(memory, layout, hasEventIndex)
	if err != nil {
		return nil, err
	}
	usedIndex := q.GetUsedIndex()
	device := &Device{queue: q, nextUsedIndex: usedIndex, notifiedUsedIndex: usedIndex}
	device.SetNextAvailableIndex(usedIndex)
	return device, nil
}

// Remap moves the queue to another memory table or dirty log and keeps its indexes.
func (d *Device) Remap(memory *guestmem.Memory) error {
	q, err := mapQueue(memory, d.layout, d.hasEventIndex)
	if err == nil {
		d.queue = q
	}
	return err
}

// Prefault maps the pages of the queue into this process.
func (d *Device) Prefault() {
	guestmem.Prefault(d.descriptors)
	guestmem.Prefault(d.available.elements)
	guestmem.Prefault(d.used.elements)
}

// GetChecksum covers the descriptor table, and the elements and indexes of both rings.
func (d *Device) GetChecksum() uint32 {
	checksum := uint32(d.GetAvailableIndex())<<16 | uint32(d.GetUsedIndex())
	for _, part := range [...][]byte{d.descriptors, d.available.elements, d.used.elements} {
		checksum = crc32.Update(checksum, crc32.IEEETable, part)
	}
	return checksum
}

// GetNextAvailableIndex returns the index of the first request that was not taken.
func (d *Device) GetNextAvailableIndex() uint16 { return d.nextAvailableIndex }

// SetNextAvailableIndex sets the index of the first request that was not taken.
func (d *Device) SetNextAvailableIndex(index uint16) {
	d.nextAvailableIndex, d.observedAvailableIndex = index, index
}

// PeekHead returns the head of the next request without consuming it. When it
// reports none, the driver will kick for the next request.
func (d *Device) PeekHead() (head uint16, isAvailable bool, err error) {
	if d.nextAvailableIndex == d.observedAvailableIndex {
		availableIndex := d.GetAvailableIndex()
		if availableIndex == d.nextAvailableIndex && d.hasEventIndex && d.used.event.Load() != availableIndex {
			// The driver may have published a request before it saw the new avail_event.
			d.used.event.Store(availableIndex)
			availableIndex = d.GetAvailableIndex()
		}
		if availableIndex == d.nextAvailableIndex {
			return 0, false, nil
		}
		if availableIndex-d.nextAvailableIndex > d.layout.Size {
			return 0, false, fmt.Errorf("avail.idx %d is more than the queue size %d ahead of index %d", availableIndex, d.layout.Size, d.nextAvailableIndex)
		}
		d.observedAvailableIndex = availableIndex
	}
	head = d.GetHead(d.nextAvailableIndex)
	if head >= d.layout.Size {
		return 0, false, fmt.Errorf("head %d is not below the queue size %d", head, d.layout.Size)
	}
	return head, true, nil
}

// GetHead returns the unvalidated element of the available ring at index.
func (d *Device) GetHead(index uint16) uint16 {
	return binary.LittleEndian.Uint16(d.available.elements[d.getElementOffset(index, availableElementBytes):])
}

// HasFilledUsedRing reports whether the last element of the used ring was written since the driver
// zeroed the ring. It requires a device that reports at least one written byte for each request.
func (d *Device) HasFilledUsedRing() bool {
	return binary.LittleEndian.Uint64(d.used.elements[d.getElementOffset(d.layout.Size-1, usedElementBytes):]) != 0
}

// ConsumeHead advances past the request that PeekHead returned.
func (d *Device) ConsumeHead() { d.nextAvailableIndex++ }

// AddUsed writes a used element. The driver sees it after PublishUsed.
func (d *Device) AddUsed(head uint16, writtenBytes uint32) {
	offset := d.getElementOffset(d.nextUsedIndex, usedElementBytes)
	binary.LittleEndian.PutUint64(d.used.elements[offset:], uint64(head)|uint64(writtenBytes)<<32)
	d.memory.MarkDirty(d.used.elementsAddress+offset, usedElementBytes)
	d.nextUsedIndex++
}

// PublishUsed advances used.idx over the added elements and returns its new
// value. It is a full memory barrier.
func (d *Device) PublishUsed() uint16 {
	d.used.index.Store(d.nextUsedIndex)
	return d.nextUsedIndex
}

// NeedsInterrupt reports whether the driver asked for an interrupt for an
// element that was published since the last call.
func (d *Device) NeedsInterrupt() bool {
	previous := d.notifiedUsedIndex
	d.notifiedUsedIndex = d.nextUsedIndex
	return d.needsNotification(&d.available, previous, d.nextUsedIndex)
}
