// Package inflight implements the in-flight log of a disk: the vhost-user
// in-flight region of each split queue, behind a header for the whole disk.
// The log is in shared memory and is consistent after every store, so it
// survives a crash of the process at any instruction. Every value read from it
// is bounds-checked.
//
// A Log is not safe for concurrent use.
package inflight

import (
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"drainless/internal/platform/testhook"
	"drainless/internal/virtio/guestmem"
)

// MaxQueueCount and MaxQueueSize bound the geometry of a log.
const (
	MaxQueueCount = 256
	MaxQueueSize  = 1024
)

const (
	logMagic = 0x4c494c44 // "DLIL"
	// FormatVersion is the version of the in-flight log.
	FormatVersion  = 1
	cacheLineBytes = 64
)

// Bits of logHeader.flags.
const (
	// flagAbandoned voids the contents of all queues after a device reset.
	flagAbandoned = 1 << iota
	// flagImporting is set while Import overwrites the queues.
	flagImporting
	// flagShared records that the front end holds an in-flight region.
	flagShared
	// flagStartPending is set from the first SetShared until the device has started.
	flagStartPending
)

// logHeader is at offset 0 and is padded to a cache line.
type logHeader struct {
	magic      atomic.Uint32
	version    uint32
	queueCount uint16
	queueSize  uint16
	flags      atomic.Uint32

	isRestorePending, isGuestPaused, needsMemorySlots atomic.Bool
}

// ErrIncompleteImport reports a log whose Import was interrupted.
var ErrIncompleteImport = errors.New("the import of the in-flight log was interrupted")

// Log is the in-flight log of one disk.
type Log struct {
	header *logHeader
	queues []Queue
	// queueSize is the disk's setting, and maxRingSize the largest ring that fits.
	queueSize, maxRingSize int
}

// GetBytes returns the size of a log.
func GetBytes(queueCount, queueSize int) int {
	return cacheLineBytes + queueCount*getQueueBytes(queueSize)
}

// GetFittingRingSize returns the largest ring size for a log of logBytes. Padding can make it exceed the argument of GetBytes.
func GetFittingRingSize(queueCount, logBytes int) int {
	ringSize := MaxQueueSize
	for ringSize > 1 && GetBytes(queueCount, ringSize) > logBytes {
		ringSize /= 2
	}
	return ringSize
}

// Open uses bytes, which must be 8-byte aligned, as a log. It formats a region
// of zeroes for the largest rings that fit, and refuses one of another version or geometry.
func Open(bytes []byte, queueCount, queueSize int) (*Log, error) {
	if queueCount < 1 || queueCount > MaxQueueCount {
		return nil, fmt.Errorf("queue count %d is not between 1 and %d", queueCount, MaxQueueCount)
	}
	if queueSize > MaxQueueSize || bits.OnesCount(uint(queueSize)) != 1 {
		return nil, fmt.Errorf("queue size %d is not a power of 2 of at most %d", queueSize, MaxQueueSize)
	}
	pointer := unsafe.Pointer(unsafe.SliceData(bytes))
	if expected := GetBytes(queueCount, queueSize); len(bytes) < expected || uintptr(pointer)%8 != 0 {
		return nil, fmt.Errorf("the in-flight log has %d bytes, expected at least %d with 8-byte alignment", len(bytes), expected)
	}
	guestmem.Prefault(bytes)
	header := (*logHeader)(pointer)
	fittingSize := GetFittingRingSize(queueCount, len(bytes))
	if header.magic.Load() == 0 {
		header.version, header.queueCount, header.queueSize = FormatVersion, uint16(queueCount), uint16(fittingSize)
		header.magic.Store(logMagic)
	}
	if err := checkFormat(header.magic.Load(), header.version); err != nil {
		return nil, err
	}
	log := &Log{header: header, queues: make([]Queue, queueCount), queueSize: queueSize, maxRingSize: int(header.queueSize)}
	if err := log.checkGeometry(uint64(header.queueCount), uint64(log.maxRingSize), fittingSize); err != nil {
		return nil, err
	}
	for index := range log.queues {
		log.queues[index] = newQueue(bytes[GetBytes(index, log.maxRingSize):], log.maxRingSize)
	}
	return log, nil
}

func checkFormat(magic, version uint32) error {
	if magic != logMagic || version != FormatVersion {
		return fmt.Errorf("the in-flight log has magic %#x and version %d, expected %#x and %d", magic, version, logMagic, FormatVersion)
	}
	return nil
}

func (l *Log) checkGeometry(queueCount, queueSize uint64, maxSize int) error {
	if queueCount != uint64(len(l.queues)) || queueSize < uint64(l.queueSize) || queueSize > uint64(maxSize) {
		return fmt.Errorf("the in-flight log has %d queues of size %d, expected %d of size %d to %d", queueCount, queueSize, len(l.queues), l.queueSize, maxSize)
	}
	return nil
}

// GetMaxRingSize returns the size of the largest ring that a queue can describe.
func (l *Log) GetMaxRingSize() int { return l.maxRingSize }

// GetQueue returns the part of the log for one queue.
func (l *Log) GetQueue(index int) *Queue { return &l.queues[index] }

func (l *Log) hasFlag(flag uint32) bool { return l.header.flags.Load()&flag != 0 }

// IsShared reports whether SetShared was ever called on this region.
func (l *Log) IsShared() bool { return l.hasFlag(flagShared) }

// SetShared records that the front end holds an in-flight region. It is local to the
// host: Export and Import ignore it.
func (l *Log) SetShared() {
	if !l.IsShared() {
		l.header.flags.Or(flagShared | flagStartPending)
	}
}

// NeedsMemorySlots reports whether RequireMemorySlots has been called. Export, Import and Clear leave that unchanged.
func (l *Log) NeedsMemorySlots() bool { return l.header.needsMemorySlots.Load() }

// RequireMemorySlots records that the guest's memory can have more regions than one table.
func (l *Log) RequireMemorySlots() { l.header.needsMemorySlots.Store(true) }

// IsStartPending reports whether neither SetStarted nor Clear has followed the first SetShared.
func (l *Log) IsStartPending() bool { return l.hasFlag(flagStartPending) }

// SetStarted records that the queues describe the rings of a start on this host.
func (l *Log) SetStarted() { l.header.flags.And(^uint32(flagStartPending)) }

// IsAbandoned reports whether Abandon was called after the last Clear.
func (l *Log) IsAbandoned() bool { return l.hasFlag(flagAbandoned) }

// Abandon voids the contents of all queues with one store.
func (l *Log) Abandon() { l.header.flags.Or(flagAbandoned) }

// CheckComplete returns ErrIncompleteImport if the queues hold a partial import.
func (l *Log) CheckComplete() error {
	if l.hasFlag(flagImporting) && !l.IsAbandoned() {
		return ErrIncompleteImport
	}
	return nil
}

// Clear makes every queue uninitialized. An interrupted Clear leaves the log abandoned.
func (l *Log) Clear() {
	l.Abandon()
	for index := range l.queues {
		testhook.ReachCrashPoint("inflight.clear")
		l.queues[index].invalidate()
	}
	l.header.flags.And(flagShared)
}

// CountMarked returns the number of marked requests. Before Queue.Repair, that
// includes a batch whose completion a crash interrupted.
func (l *Log) CountMarked() int {
	if l.IsAbandoned() {
		return 0
	}
	markedCount := 0
	for index := range l.queues {
		markedCount += l.queues[index].CountMarked()
	}
	return markedCount
}
