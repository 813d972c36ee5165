package spec

import (
	"drainless/internal/platform/intmath"
	"drainless/internal/virtio/virtqueue"
)

// LayoutVersion is the version of the migration stream. It covers the layout of
// guest memory and every structure that the guest keeps there.
const LayoutVersion = 1

// Sizes of the structures in guest memory.
const (
	StateBytes      = 128
	DiskStateBytes  = 128
	QueueStateBytes = 16
	SlotBytes       = 96
)

const (
	// BulkRequestBlocks is the size of the requests of prefill and read-back.
	BulkRequestBlocks = 32
	// preferredBufferPages lets a shallow workload keep several bulk requests in flight.
	preferredBufferPages = 32 * BulkRequestBlocks
	// The bitmaps of written blocks take at most 1/writtenBitmapDivisor of memory.
	writtenBitmapDivisor = 16
	// The data pages take at least 1/dataDivisor of the pages after the tables.
	dataDivisor    = 4
	cacheLineBytes = 64
)

// Area is a range of guest memory.
type Area struct {
	Address   uint64
	SizeBytes uint64
}

// Layout assigns guest addresses. The areas that every request modifies come
// first and are packed, so that a request dirties few pages.
type Layout struct {
	// Registers holds the guest's state and those of its disks and queues.
	Registers Area
	// BufferBitmap has one bit for each page of Buffers.
	BufferBitmap Area
	Disks        []DiskLayout
	Buffers      Area
	Data         Area
}

// DiskLayout is the part of a Layout that belongs to one disk.
type DiskLayout struct {
	StateAddress       uint64
	QueueStatesAddress uint64
	Rings              []virtqueue.Layout
	// SlotsAddress starts the request table. It is ordered by head and then by
	// queue, so that shallow queues share its first page.
	SlotsAddress uint64
	// WrittenBitmap has one bit for each 1<<GranuleShift blocks of the disk.
	WrittenBitmap Area
	GranuleShift  uint
}

// NewLayout returns the layout of a machine whose other fields are valid, or a
// *FieldError if its memory is too small.
func NewLayout(machine *Machine) (*Layout, error) {
	var nextAddress uint64
	reserve := func(sizeBytes uint64) Area {
		area := Area{Address: nextAddress, SizeBytes: sizeBytes}
		nextAddress += intmath.DivideRoundingUp(sizeBytes, cacheLineBytes) * cacheLineBytes
		return area
	}
	layout := &Layout{Disks: make([]DiskLayout, len(machine.Disks))}
	reserve(StateBytes)
	var slotCount uint64
	for index, disk := range machine.Disks {
		layout.Disks[index].StateAddress = reserve(DiskStateBytes).Address
		layout.Disks[index].QueueStatesAddress = reserve(uint64(disk.QueueCount) * QueueStateBytes).Address
		slotCount += disk.GetSlotCount()
	}
	layout.Registers = Area{SizeBytes: nextAddress}

	memoryPages := machine.MemoryBytes / PageBytes
	requestPages := uint64(machine.Workload.getMaxRequestBytes() / PageBytes)
	bufferPages := min(max(slotCount*requestPages, preferredBufferPages), memoryPages)
	layout.BufferBitmap = reserve(getBitmapBytes(bufferPages))

	maxBitmapBytes := max(machine.MemoryBytes/writtenBitmapDivisor/uint64(len(machine.Disks)), cacheLineBytes)
	for index, disk := range machine.Disks {
		diskLayout := &layout.Disks[index]
		ringSize := uint16(disk.GetRingSize())
		for range disk.QueueCount {
			diskLayout.Rings = append(diskLayout.Rings, virtqueue.NewLayout(reserve(virtqueue.GetLayoutBytes(ringSize)).Address, ringSize))
		}
		diskLayout.SlotsAddress = reserve(disk.GetSlotCount() * SlotBytes).Address
		getWrittenBytes := func() uint64 {
			return getBitmapBytes(intmath.DivideRoundingUp(disk.GetBlockCount(), 1<<diskLayout.GranuleShift))
		}
		for getWrittenBytes() > maxBitmapBytes {
			diskLayout.GranuleShift++
		}
		diskLayout.WrittenBitmap = reserve(getWrittenBytes())
	}

	tablePages := intmath.DivideRoundingUp(nextAddress, PageBytes)
	freePages := memoryPages - min(tablePages, memoryPages)
	bufferPages = min(bufferPages, freePages-intmath.DivideRoundingUp(freePages, dataDivisor))
	if minBufferPages := max(requestPages, BulkRequestBlocks); bufferPages < minBufferPages {
		return nil, newFieldError("memory", "%d bytes is too small: the queues and tables take %d bytes, and 3/4 of the rest must hold a buffer of %d bytes",
			machine.MemoryBytes, tablePages*PageBytes, minBufferPages*PageBytes)
	}
	layout.Buffers = Area{Address: tablePages * PageBytes, SizeBytes: bufferPages * PageBytes}
	layout.Data = Area{Address: (tablePages + bufferPages) * PageBytes, SizeBytes: (freePages - bufferPages) * PageBytes}
	return layout, nil
}

func getBitmapBytes(bitCount uint64) uint64 { return intmath.DivideRoundingUp(bitCount, 64) * 8 }
