package virtqueue

import (
	"encoding/binary"
	"fmt"

	"drainless/internal/virtio/guestmem"
)

// Driver is the guest's side of a queue. After Publish all of its state is in
// guest memory, so NewDriver on a copy of that memory continues the queue.
// Every write goes to the memory's dirty log. The caller allocates descriptors.
type Driver struct {
	queue
	nextUsedIndex    guestmem.Uint16
	unpublishedCount uint16
}

// UsedElement is one completion.
type UsedElement struct {
	Head         uint32
	WrittenBytes uint32
}

// NewDriver attaches to a queue without modifying it; zeroed memory is an empty
// queue. cursorAddress is a 4-byte aligned, 4-byte area of guest memory, outside
// the layout, where the driver keeps the index of the next used element.
func NewDriver(memory *guestmem.Memory, layout Layout, cursorAddress uint64, hasEventIndex bool) (*Driver, error) {
	q, err := mapQueue(memory, layout, hasEventIndex)
	if err != nil {
		return nil, err
	}
	nextUsedIndex, err := memory.GetUint16(cursorAddress)
	if err != nil {
		return nil, fmt.Errorf("used ring cursor: %w", err)
	}
	return &Driver{queue: q, nextUsedIndex: nextUsedIndex}, nil
}

// SetIndexes moves all indexes of an empty, stopped queue to index.
func (d *Driver) SetIndexes(index uint16) {
	for _, field := range []*guestmem.Uint16{&d.available.index, &d.available.event, &d.used.index, &d.used.event, &d.nextUsedIndex} {
		field.Store(index)
	}
}

// SetDescriptor writes one entry of the queue's descriptor table.
func (d *Driver) SetDescriptor(index uint16, descriptor Descriptor) {
	offset := uint64(index) * DescriptorBytes
	descriptor.Encode(d.descriptors[offset:])
	d.memory.MarkDirty(d.layout.DescriptorAddress+offset, DescriptorBytes)
}

// AddHead appends head to the available ring. The device sees it after Publish.
func (d *Driver) AddHead(head uint16) {
	offset := d.getElementOffset(d.GetAvailableIndex()+d.unpublishedCount, availableElementBytes)
	binary.LittleEndian.PutUint16(d.available.elements[offset:], head)
	d.memory.MarkDirty(d.available.elementsAddress+offset, availableElementBytes)
	d.unpublishedCount++
}

// AddIndirect adds a request that uses only the descriptor head. It writes an
// indirect table of DescriptorBytes per segment at tableAddress.
func (d *Driver) AddIndirect(head uint16, tableAddress uint64, readable, writable []Segment) error {
	segmentCount := len(readable) + len(writable)
	table, err := d.memory.GetSlice(tableAddress, uint64(segmentCount)*DescriptorBytes)
	if err != nil {
		return fmt.Errorf("indirect table: %w", err)
	}
	for index := range segmentCount {
		descriptor := describeSegment(index, readable, writable)
		descriptor.Next = uint16(index + 1)
		descriptor.Encode(table[index*DescriptorBytes:])
	}
	d.memory.MarkDirty(tableAddress, uint64(len(table)))
	d.SetDescriptor(head, Descriptor{Address: tableAddress, Length: uint32(len(table)), Flags: FlagIndirect})
	d.AddHead(head)
	return nil
}

// AddDirect adds a request that uses one of descriptorIndexes for each segment.
// Its head is descriptorIndexes[0].
func (d *Driver) AddDirect(descriptorIndexes []uint16, readable, writable []Segment) {
	for index := range len(readable) + len(writable) {
		descriptor := describeSegment(index, readable, writable)
		if descriptor.Flags&FlagNext != 0 {
			descriptor.Next = descriptorIndexes[index+1]
		}
		d.SetDescriptor(descriptorIndexes[index], descriptor)
	}
	d.AddHead(descriptorIndexes[0])
}

func describeSegment(index int, readable, writable []Segment) Descriptor {
	var descriptor Descriptor
	if index < len(readable) {
		descriptor = Descriptor{Address: readable[index].Address, Length: readable[index].Length}
	} else {
		segment := writable[index-len(readable)]
		descriptor = Descriptor{Address: segment.Address, Length: segment.Length, Flags: FlagWrite}
	}
	if index+1 < len(readable)+len(writable) {
		descriptor.Flags |= FlagNext
	}
	return descriptor
}

// Publish advances avail.idx over the added requests and reports whether the
// device must be kicked.
func (d *Driver) Publish() (needsKick bool) {
	if d.unpublishedCount == 0 {
		return false
	}
	previous := d.GetAvailableIndex()
	current := previous + d.unpublishedCount
	d.unpublishedCount = 0
	d.available.index.Store(current)
	return d.needsNotification(&d.used, previous, current)
}

// GetKickIndex returns avail_event, the index of the request for which the device
// expects the next kick.
func (d *Driver) GetKickIndex() uint16 { return d.used.event.Load() }

// HasUsed reports whether PopUsed would return an element.
func (d *Driver) HasUsed() bool { return d.nextUsedIndex.Load() != d.GetUsedIndex() }

// PopUsed returns the next completion, if any. It does not validate the element.
func (d *Driver) PopUsed() (UsedElement, bool) {
	if !d.HasUsed() {
		return UsedElement{}, false
	}
	index := d.nextUsedIndex.Load()
	bytes := d.used.elements[d.getElementOffset(index, usedElementBytes):]
	element := UsedElement{Head: binary.LittleEndian.Uint32(bytes), WrittenBytes: binary.LittleEndian.Uint32(bytes[4:])}
	d.nextUsedIndex.Store(index + 1)
	return element, true
}

// EnableInterrupts asks for an interrupt at the next completion. If it returns
// true, a completion is already waiting and may cause no interrupt.
func (d *Driver) EnableInterrupts() (hasUsed bool) {
	if d.hasEventIndex {
		d.available.event.Store(d.nextUsedIndex.Load())
	} else {
		d.available.flags.Store(0)
	}
	return d.HasUsed()
}

// DisableInterrupts asks the device not to interrupt.
func (d *Driver) DisableInterrupts() {
	if d.hasEventIndex {
		d.available.event.Store(d.nextUsedIndex.Load() - 1)
	} else {
		d.available.flags.Store(flagSuppress)
	}
}
