// Package virtqueue implements the device side and the driver side of a split
// virtqueue, with indirect descriptors and event index. Neither side is safe
// for concurrent use, but the two may run concurrently with each other.
package virtqueue

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"drainless/internal/virtio/guestmem"
)

// Feature bits that are independent of the device type.
const (
	FeatureIndirectDescriptors uint64 = 1 << 28
	FeatureEventIndex          uint64 = 1 << 29
	FeatureVersion1            uint64 = 1 << 32
	FeaturePackedRing          uint64 = 1 << 34
)

// DescriptorBytes is the size of one entry of a descriptor table.
const DescriptorBytes = 16

// Descriptor flags.
const (
	FlagNext     = 1
	FlagWrite    = 2
	FlagIndirect = 4
)

const (
	ringHeaderBytes       = 4
	availableElementBytes = 2
	usedElementBytes      = 8
	eventIndexBytes       = 2
	// flagSuppress is NO_INTERRUPT in the available ring and NO_NOTIFY in the used ring.
	flagSuppress   = 1
	cacheLineBytes = 64
)

// Layout is the size of a queue and the guest addresses of its three parts.
type Layout struct {
	Size              uint16
	DescriptorAddress uint64
	AvailableAddress  uint64
	UsedAddress       uint64
}

// NewLayout lays out a queue in the GetLayoutBytes(size) bytes from address,
// which must be 16-byte aligned.
func NewLayout(address uint64, size uint16) Layout {
	availableAddress := address + alignToCacheLine(uint64(size)*DescriptorBytes)
	return Layout{
		Size:              size,
		DescriptorAddress: address,
		AvailableAddress:  availableAddress,
		UsedAddress:       availableAddress + alignToCacheLine(getRingBytes(size, availableElementBytes)),
	}
}

// GetLayoutBytes returns the memory that NewLayout uses, a multiple of 64 bytes.
func GetLayoutBytes(size uint16) uint64 {
	return NewLayout(0, size).UsedAddress + alignToCacheLine(getRingBytes(size, usedElementBytes))
}

func getRingBytes(size uint16, elementBytes uint64) uint64 {
	return ringHeaderBytes + uint64(size)*elementBytes + eventIndexBytes
}

func alignToCacheLine(length uint64) uint64 {
	return (length + cacheLineBytes - 1) &^ (cacheLineBytes - 1)
}

// Descriptor is one entry of a descriptor table.
type Descriptor struct {
	Address uint64
	Length  uint32
	Flags   uint16
	Next    uint16
}

// Encode writes the descriptor to the first DescriptorBytes of bytes.
func (d Descriptor) Encode(bytes []byte) {
	binary.LittleEndian.PutUint64(bytes, d.Address)
	binary.LittleEndian.PutUint32(bytes[8:], d.Length)
	binary.LittleEndian.PutUint16(bytes[12:], d.Flags)
	binary.LittleEndian.PutUint16(bytes[14:], d.Next)
}

func decodeDescriptor(bytes []byte) Descriptor {
	return Descriptor{
		Address: binary.LittleEndian.Uint64(bytes),
		Length:  binary.LittleEndian.Uint32(bytes[8:]),
		Flags:   binary.LittleEndian.Uint16(bytes[12:]),
		Next:    binary.LittleEndian.Uint16(bytes[14:]),
	}
}

// Segment is one contiguous buffer in guest memory.
type Segment struct {
	Address uint64
	Length  uint32
}

// ring is the available ring or the used ring. Its producer writes all of it.
type ring struct {
	flags guestmem.Uint16
	index guestmem.Uint16
	// event is the index of the opposite ring at which this ring's producer
	// expects a notification.
	event           guestmem.Uint16
	elements        []byte
	elementsAddress uint64
}

func mapRing(memory *guestmem.Memory, address uint64, size uint16, elementBytes uint64) (ring, error) {
	ringBytes := getRingBytes(size, elementBytes)
	bytes, err := memory.GetSlice(address, ringBytes)
	if err != nil {
		return ring{}, err
	}
	r := ring{elements: bytes[ringHeaderBytes : ringBytes-eventIndexBytes], elementsAddress: address + ringHeaderBytes}
	if r.flags, err = memory.GetUint16(address); err != nil {
		return ring{}, err
	}
	if r.index, err = memory.GetUint16(address + 2); err != nil {
		return ring{}, err
	}
	r.event, err = memory.GetUint16(address + ringBytes - eventIndexBytes)
	return r, err
}

// queue is a Layout resolved to host memory.
type queue struct {
	memory        *guestmem.Memory
	layout        Layout
	descriptors   []byte
	available     ring
	used          ring
	hasEventIndex bool
}

func mapQueue(memory *guestmem.Memory, layout Layout, hasEventIndex bool) (queue, error) {
	if bits.OnesCount16(layout.Size) != 1 {
		return queue{}, fmt.Errorf("queue size %d is not a power of 2", layout.Size)
	}
	q := queue{memory: memory, layout: layout, hasEventIndex: hasEventIndex}
	var err error
	if q.descriptors, err = memory.GetSlice(layout.DescriptorAddress, uint64(layout.Size)*DescriptorBytes); err != nil {
		return queue{}, fmt.Errorf("descriptor table: %w", err)
	}
	if q.available, err = mapRing(memory, layout.AvailableAddress, layout.Size, availableElementBytes); err != nil {
		return queue{}, fmt.Errorf("available ring: %w", err)
	}
	if q.used, err = mapRing(memory, layout.UsedAddress, layout.Size, usedElementBytes); err != nil {
		return queue{}, fmt.Errorf("used ring: %w", err)
	}
	return q, nil
}

// GetLayout returns the size and addresses of the queue.
func (q *queue) GetLayout() Layout { return q.layout }

// GetAvailableIndex returns avail.idx from guest memory.
func (q *queue) GetAvailableIndex() uint16 { return q.available.index.Load() }

// GetUsedIndex returns used.idx from guest memory.
func (q *queue) GetUsedIndex() uint16 { return q.used.index.Load() }

// ReadUsedIndex returns used.idx of a stopped queue, whose layout need not be valid.
func ReadUsedIndex(memory *guestmem.Memory, layout Layout) (uint16, error) {
	var header [ringHeaderBytes]byte
	err := memory.Read(layout.UsedAddress, header[:])
	return binary.LittleEndian.Uint16(header[2:]), err
}

func (q *queue) getElementOffset(index uint16, elementBytes uint64) uint64 {
	return uint64(index&(q.layout.Size-1)) * elementBytes
}

// needsNotification reports whether the consumer, which writes consumerRing,
// asked to be notified of the index change from previous to current.
func (q *queue) needsNotification(consumerRing *ring, previous, current uint16) bool {
	if q.hasEventIndex {
		return current-consumerRing.event.Load()-1 < current-previous
	}
	return current != previous && consumerRing.flags.Load()&flagSuppress == 0
}
