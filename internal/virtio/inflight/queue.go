package inflight

import (
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"unsafe"

	"drainless/internal/platform/testhook"
)

const queueVersion = 1

// queueHeader and entry have the layout of the vhost-user specification on a
// little-endian host. sync/atomic has no operations below 32 bits, so 16-bit
// fields are updated in pairs.
type queueHeader struct {
	_ uint64 // features
	// versionAndSize is version and desc_num.
	versionAndSize atomic.Uint32
	// batchHeadAndUsedIndex is last_batch_head and used_idx.
	batchHeadAndUsedIndex atomic.Uint32
}

type entry struct {
	isInflight atomic.Uint32
	_          uint16
	next       uint16
	counter    uint64
}

// queueTrailer follows the entries and extends the specification's layout.
type queueTrailer struct {
	descriptorAddress uint64
	// batchLength is non-zero from BeginBatch to EndBatch.
	batchLength  atomic.Uint32
	ringChecksum atomic.Uint32
}

func packUint16s(low, high uint16) uint32 { return uint32(low) | uint32(high)<<16 }

// Ring identifies the virtqueue that a Queue describes.
type Ring struct {
	Size              uint16
	DescriptorAddress uint64
}

// Queue is the log of one virtqueue, indexed by head descriptor.
type Queue struct {
	header  *queueHeader
	entries []entry
	trailer *queueTrailer
}

func getTrailerOffset(queueSize int) int {
	return int(unsafe.Sizeof(queueHeader{})) + queueSize*int(unsafe.Sizeof(entry{}))
}

func getQueueBytes(queueSize int) int {
	return (getTrailerOffset(queueSize) + int(unsafe.Sizeof(queueTrailer{})) + cacheLineBytes - 1) &^ (cacheLineBytes - 1)
}

func newQueue(bytes []byte, queueSize int) Queue {
	return Queue{
		header:  (*queueHeader)(unsafe.Pointer(&bytes[0])),
		entries: unsafe.Slice((*entry)(unsafe.Pointer(&bytes[unsafe.Sizeof(queueHeader{})])), queueSize),
		trailer: (*queueTrailer)(unsafe.Pointer(&bytes[getTrailerOffset(queueSize)])),
	}
}

// getSize returns the size of the ring, or 0 if the queue is uninitialized.
func (q *Queue) getSize() uint16 {
	word := q.header.versionAndSize.Load()
	if uint16(word) != queueVersion {
		return 0
	}
	return min(uint16(word>>16), uint16(len(q.entries)))
}

func (q *Queue) getUsedIndex() uint16 { return uint16(q.header.batchHeadAndUsedIndex.Load() >> 16) }

func (q *Queue) invalidate() { q.header.versionAndSize.Store(0) }

// IsInitialized reports whether the queue describes a ring.
func (q *Queue) IsInitialized() bool { return q.getSize() != 0 }

// Initialize makes the queue the empty log of ring, whose used.idx is usedIndex.
func (q *Queue) Initialize(ring Ring, usedIndex uint16) {
	q.invalidate()
	testhook.ReachCrashPoint("inflight.initialize")
	clear(q.entries[:ring.Size])
	q.trailer.descriptorAddress = ring.DescriptorAddress
	q.trailer.batchLength.Store(0)
	q.header.batchHeadAndUsedIndex.Store(packUint16s(0, usedIndex))
	q.header.versionAndSize.Store(packUint16s(queueVersion, ring.Size))
}

// IsMarked reports whether the request at head is in flight.
func (q *Queue) IsMarked(head uint16) bool { return q.entries[head].isInflight.Load() != 0 }

// Mark logs the request at head. counter orders it among the requests of the disk.
func (q *Queue) Mark(head uint16, counter uint64) {
	q.entries[head].counter = counter
	testhook.ReachCrashPoint("inflight.counter-stored")
	q.entries[head].isInflight.Store(NoRangeChecksum)
	testhook.ReachCrashPoint("inflight.marked")
}

// CountMarked returns the number of marked requests.
func (q *Queue) CountMarked() int {
	markedCount := 0
	for head := range q.getSize() {
		if q.IsMarked(head) {
			markedCount++
		}
	}
	return markedCount
}

// IterateMarked yields the head and counter of each marked request.
func (q *Queue) IterateMarked() iter.Seq2[uint16, uint64] {
	return func(yield func(uint16, uint64) bool) {
		for head := range q.getSize() {
			if q.IsMarked(head) && !yield(head, q.entries[head].counter) {
				return
			}
		}
	}
}

// BeginBatch records the heads that the next advance of used.idx completes.
func (q *Queue) BeginBatch(heads []uint16) {
	word := q.header.batchHeadAndUsedIndex.Load()
	lastHead := uint16(word)
	for _, head := range heads {
		q.entries[head].next, lastHead = lastHead, head
		testhook.ReachCrashPoint("inflight.linked")
	}
	q.header.batchHeadAndUsedIndex.Store(packUint16s(lastHead, uint16(word>>16)))
	testhook.ReachCrashPoint("inflight.batch-head-stored")
	q.trailer.batchLength.Store(uint32(len(heads)))
	testhook.ReachCrashPoint("inflight.batch-begun")
}

// EndBatch unmarks the heads of BeginBatch, after used.idx advanced to usedIndex.
func (q *Queue) EndBatch(heads []uint16, usedIndex uint16) {
	for _, head := range heads {
		testhook.ReachCrashPoint("inflight.unmark")
		q.entries[head].isInflight.Store(0)
	}
	testhook.ReachCrashPoint("inflight.unmarked")
	q.header.batchHeadAndUsedIndex.Store(packUint16s(uint16(q.header.batchHeadAndUsedIndex.Load()), usedIndex))
	testhook.ReachCrashPoint("inflight.used-index-stored")
	q.trailer.batchLength.Store(0)
}

// getOpenBatch returns the heads of a batch that was begun and not ended, last
// head first. It stops at a link that is out of range.
func (q *Queue) getOpenBatch() []uint16 {
	var heads []uint16
	size, head := q.getSize(), uint16(q.header.batchHeadAndUsedIndex.Load())
	for batchLength := min(q.trailer.batchLength.Load(), uint32(size)); batchLength > 0 && head < size; batchLength-- {
		heads = append(heads, head)
		head = q.entries[head].next
	}
	return heads
}

// Repair describes how a log differs from its ring after a crash.
type Repair struct {
	// PendingCount is the number of requests that were taken and not completed.
	PendingCount int

	usedIndex      uint16
	completedHeads []uint16
}

// IsCompleted reports whether the ring has the used element of head, which the log may still mark.
func (r Repair) IsCompleted(head uint16) bool { return slices.Contains(r.completedHeads, head) }

// Inspect compares an initialized queue with ring, whose used.idx is usedIndex.
// It modifies nothing, and fails if the log cannot belong to that ring.
func (q *Queue) Inspect(ring Ring, usedIndex uint16) (Repair, error) {
	if logged := (Ring{q.getSize(), q.trailer.descriptorAddress}); logged != ring {
		return Repair{}, fmt.Errorf("the in-flight log is for a ring of size %d at %#x, not of size %d at %#x", logged.Size, logged.DescriptorAddress, ring.Size, ring.DescriptorAddress)
	}
	repair := Repair{PendingCount: q.CountMarked(), usedIndex: usedIndex}
	if usedIndex == q.getUsedIndex() {
		return repair, nil
	}
	testhook.MarkBranch("inflight.repair")
	repair.completedHeads = q.getOpenBatch()
	if int(usedIndex-q.getUsedIndex()) != len(repair.completedHeads) {
		return Repair{}, fmt.Errorf("used.idx is %d, but the in-flight log has %d and an open batch of %d", usedIndex, q.getUsedIndex(), len(repair.completedHeads))
	}
	var isCompleted [MaxQueueSize]bool
	for _, head := range repair.completedHeads {
		if isCompleted[head] {
			return Repair{}, fmt.Errorf("the open batch of the in-flight log has head %d twice", head)
		}
		isCompleted[head] = true
		if q.IsMarked(head) {
			repair.PendingCount--
		}
	}
	return repair, nil
}

// Repair ends the batch that a crash interrupted, if any.
func (q *Queue) Repair(repair Repair) { q.EndBatch(repair.completedHeads, repair.usedIndex) }
