package guest

import (
	"time"
	"unsafe"

	"drainless/internal/testing/guest/workload"
	"drainless/internal/testing/history"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// The types in this file live in guest memory, so they contain no pointers and
// any change to them needs a new spec.LayoutVersion. Their times are guest
// times, which start at the boot and keep running through pauses.

type machineState struct {
	// clockOffset is guest time minus the monotonic time of the machine that ran
	// the guest last.
	clockOffset time.Duration
	// arrivalEndTime is when the guest was told to finish.
	arrivalEndTime time.Duration
	stepCount      uint64
	// dirtyCredit is the number of page writes that the executed steps still owe.
	dirtyCredit       float64
	pageWriteCount    uint64
	verifiedPageCount uint64
	submittedCount    uint64
	completedCount    uint64
	errorCount        uint64
	bootGrantNumber   uint32
	// lastGrantNumber is the copy that ran last, and zero before the first step.
	lastGrantNumber     uint32
	phase               control.Phase
	isStartRequested    bool
	isShutdownRequested bool
}

type diskState struct {
	stream workload.Stream
	// due is a request that waits for a buffer, if its Operation is not zero.
	due             workload.Request
	dueTime         time.Duration
	nextArrivalTime time.Duration
	// bulkBlock is the next block of the prefill or the read-back.
	bulkBlock uint64
	// writtenGranuleCount is the number of bits set in the written bitmap.
	writtenGranuleCount uint64
	pendingCount        uint32
	nextQueueIndex      uint16
	// hasBases is true from an answered stop until the next start.
	hasBases bool
}

type queueState struct {
	// usedCursor belongs to virtqueue.Driver.
	usedCursor uint32
	// freeHead starts a LIFO list of free slots, which ends at the queue depth.
	freeHead uint16
	base     uint16
}

// slot is the entry of the request table for one head of one queue.
type slot struct {
	indirectTable [3 * virtqueue.DescriptorBytes]byte
	header        [virtioblk.HeaderBytes]byte
	// id is zero while the slot is free.
	id           history.RequestID
	request      workload.Request
	bufferPage   uint32
	nextFreeHead uint16
	status       uint8
}

// These fail to compile if a type outgrows its space in the layout.
const (
	_ = spec.StateBytes - unsafe.Sizeof(machineState{})
	_ = spec.DiskStateBytes - unsafe.Sizeof(diskState{})
	_ = spec.QueueStateBytes - unsafe.Sizeof(queueState{})
	_ = spec.SlotBytes - unsafe.Sizeof(slot{})
)

// getValue returns the value at an aligned guest address.
func getValue[T any](memory []byte, address uint64) *T {
	var value T
	return (*T)(unsafe.Pointer(&memory[address:][:unsafe.Sizeof(value)][0]))
}

// getArray returns the values that fill an aligned area.
func getArray[T any](memory []byte, area spec.Area) []T {
	var value T
	bytes := memory[area.Address:][:area.SizeBytes]
	return unsafe.Slice((*T)(unsafe.Pointer(&bytes[0])), uintptr(len(bytes))/unsafe.Sizeof(value))
}
