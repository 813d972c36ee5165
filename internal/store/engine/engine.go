// Package engine is the storage engine of a store node: a durable multi-version
// block map per segment. Each block has one settled version and any number of
// unsettled ones.
//
// A mutation changes the index in memory at once and joins the open commit of a
// log. Commit writes that commit and syncs it. Maintain merges settled entries into
// index pages on the disk, appends checkpoints of the rest to the log, and moves live
// pages out of mostly dead files so that they can be reused. An open engine has no
// goroutine and no clock, and is deterministic; its owner decides when Commit and Maintain run.
//
// All methods are safe for concurrent use, and none holds the index's lock
// during I/O unless Maintain has fallen behind with creating files.
//
// docs/internals/engine.md describes the disk format.
package engine

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"drainless/internal/rpc/vdisk"
)

const (
	// MinFileBytes suits the simulation.
	MinFileBytes = 16 * pageBytes
	// The default file size is the power of two in this range that divides the free space into
	// about defaultFileCount files.
	minDefaultFileBytes, maxDefaultFileBytes = 8 << 20, 256 << 20
	defaultFileCount                         = 1 << 15
	// DefaultIndexCacheBytes buffers the entries of 8 GiB of data, and caches the pages of about 16 GiB.
	DefaultIndexCacheBytes = 128 << 20
	// MaxFileBytes bounds Options.FileBytes.
	MaxFileBytes = 1 << 30
)

var errClosed = errors.New("engine is closed")

// Options configures Open.
type Options struct {
	// FileBytes is the size of the files of a new log. Zero selects one that
	// suits the file system. An existing log keeps its size.
	FileBytes int64
	// IndexCacheBytes is the memory for the index beyond what grows with the data. Half
	// buffers entries, and half caches pages. Zero selects DefaultIndexCacheBytes.
	IndexCacheBytes int64
	// ReadQueue, if it is not nil, lets Open, Maintain and the scrub read many pages at once.
	ReadQueue *ReadQueue
	// ReplayWorkerCount is the number of goroutines among which Open divides the segments. Below 2 it starts none.
	ReplayWorkerCount int
	// Random supplies the incarnation and the secret id of a new log, and the
	// incarnation of one that has lost commits.
	Random func() uint64
}

// ValidateFileBytes checks a value of Options.FileBytes.
func ValidateFileBytes(fileBytes int64) error {
	if fileBytes < MinFileBytes || fileBytes > MaxFileBytes || fileBytes%pageBytes != 0 {
		return fmt.Errorf("log file size of %d bytes is not a multiple of %d from %d to %d", fileBytes, pageBytes, MinFileBytes, MaxFileBytes)
	}
	return nil
}

// Engine is the block map of one store node.
type Engine struct {
	// Lock order: scrub.mutex, maintenanceMutex, commitMutex, superblockMutex, mutex.
	maintenanceMutex sync.Mutex
	commitMutex      sync.Mutex
	superblockMutex  sync.Mutex
	mutex            spinningMutex

	options Options
	index   index
	cache   pageCache
	files   fileTable
	log     logWriter
	// record is the buffer in which the next records are encoded.
	record          []byte
	appliedPosition Position
	// deletePosition is that of the latest DeleteSegment.
	deletePosition  Position
	durablePosition atomic.Uint64
	recovered       NodeState
	damage          Damage
	scrub           scrubProgress
	// failure is set for good once the log on the disk may differ from the index.
	failure error

	// replay is nil except while Open divides the segments among goroutines.
	replay       *parallelReplay
	verification verification
	unreadable   unreadableSets

	space space
	maintenance
}

// Statistics describes the space and the work of an engine.
type Statistics struct {
	// LiveBytes is the data of all stored versions, and FileBytes the size of all files.
	LiveBytes, FileBytes uint64
	// UsedBytes is LiveBytes and the space that checkpoints need. It has no garbage.
	// CapacityBytes is FileBytes and the free space, without the fixed reserve.
	UsedBytes, CapacityBytes uint64
	// RefusedRepairCount counts the writes with PurposeRepair that got ErrFull, and
	// RefusedWriteCount the others.
	RefusedWriteCount, RefusedRepairCount uint64
	// CorruptMetadataCount is the number of damaged parts that Open and the scrub found.
	CorruptMetadataCount uint64
	// WrittenBytes counts everything written since Open, of which
	// compaction moved MovedBytes.
	WrittenBytes, MovedBytes uint64
	CheckpointCount          uint64
	// IndexBytes is the memory of the structures that grow with the data.
	IndexBytes uint64
	// IndexReadBytes and IndexWrittenBytes count the transfers of index pages since Open.
	IndexReadBytes, IndexWrittenBytes uint64
}

// GetStatistics returns the current statistics.
func (e *Engine) GetStatistics() Statistics {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	fileCount := e.files.getFileCount()
	return Statistics{
		CorruptMetadataCount: uint64(e.damage.RestoredBatchCount+e.damage.LostCommitCount) + e.scrub.metadataErrorCount,
		UsedBytes:            e.getUsedBytes(),
		CapacityBytes:        e.space.capacityBytes,
		RefusedWriteCount:    e.space.refusedWriteCount,
		RefusedRepairCount:   e.space.refusedRepairCount,
		LiveBytes:            uint64(e.index.livePageCount) * pageBytes,
		FileBytes:            uint64(fileCount) * uint64(e.files.getFileBytes()),
		WrittenBytes:         (e.log.writtenPageCount + e.movedPageCount + e.indexWriteCount) * pageBytes,
		MovedBytes:           e.movedPageCount * pageBytes,
		CheckpointCount:      e.checkpointCount,
		IndexReadBytes:       e.indexReadCount * pageBytes,
		IndexWrittenBytes:    e.indexWriteCount * pageBytes,
		IndexBytes:           uint64(e.index.memoryBytes + len(e.cache.pages)*pageBytes + e.files.ownerListCount*int(e.files.pagesPerFile)*int(unsafe.Sizeof(pageOwner(0)))),
	}
}

// Close makes all mutations durable and closes the files. No read may be pending.
func (e *Engine) Close() error {
	e.saveScrubCursor()
	e.logUnreadableSetsIfPossible()
	_, err := e.Commit()
	for copyCount := 0; err == nil && copyCount < superblockCopyCount; copyCount++ {
		err = e.Confirm()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.failure = errClosed
	return errors.Join(err, e.closeFiles())
}

func (e *Engine) closeFiles() error {
	err := e.files.closeFiles()
	if e.superblockFile != nil {
		err = errors.Join(err, e.superblockFile.Close())
	}
	return err
}

// Commit makes all earlier mutations durable, with one write and one sync per
// file touched, and returns the durable position. It takes
// one more of each to confirm the commit in the superblock. It does no I/O if nothing is
// pending. After an error every call fails: a failed sync cannot be retried, so
// the process must exit and recover from the disk.
func (e *Engine) Commit() (Position, error) { return e.CommitAndNotify(func(int) {}, func() {}) }

// CommitAndNotify is Commit. If anything is pending, it calls onSealed with the size of the writes
// once mutations join the next commit, and onSynced before the confirmation. Neither may commit.
func (e *Engine) CommitAndNotify(onSealed func(writeBytes int), onSynced func()) (Position, error) {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.failure != nil || e.log.pendingBytes == 0 {
		return e.durablePosition.Load(), e.failure
	}
	position := e.appliedPosition
	e.recordCommitSize(e.log.pendingBytes)
	commit := e.log.commit
	e.log.sealCommit(position, e.canUseFullParity())
	e.publishWriteLoad()
	writeBytes := e.previousWriteBytes
	e.mutex.Unlock()
	onSealed(writeBytes)
	err := e.log.flushCommit()
	onSynced()
	e.mutex.Lock()
	if err == nil {
		err = e.confirmCommit(commit)
	}
	if err != nil {
		e.failure = fmt.Errorf("commit log position %d: %w", position, err)
		return e.durablePosition.Load(), e.failure
	}
	e.log.finishCommit()
	e.durablePosition.Store(position)
	return position, nil
}

// GetAppliedPosition returns the position of the latest mutation.
func (e *Engine) GetAppliedPosition() Position {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.appliedPosition
}

// GetDurablePosition returns the position of the latest Commit. It takes no lock.
func (e *Engine) GetDurablePosition() Position { return e.durablePosition.Load() }

// GetNodeState returns the incarnation, the boot count and the durable position.
func (e *Engine) GetNodeState() NodeState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return NodeState{e.index.incarnation, e.index.bootCount, e.durablePosition.Load()}
}

// GetRecoveredState returns what Open found on the disk, before it raised the
// boot count. For a new log the boot count and the position are zero.
func (e *Engine) GetRecoveredState() NodeState { return e.recovered }

// SetIncarnation replaces the incarnation. It deletes nothing.
func (e *Engine) SetIncarnation(incarnation uint64) (Position, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.mutate(appendNodeRecord(e.record[:0], incarnation, e.index.bootCount, e.index.nodeMetadata), e.getMetadataReserve())
}

// SetNodeMetadata replaces the node's blob.
func (e *Engine) SetNodeMetadata(metadata []byte) (Position, error) {
	return e.setNodeMetadata(metadata, false)
}

// SetBootMetadata is SetNodeMetadata for the one call without which a process cannot start. Like
// Open, it may use every reserve, unless the log has no blob yet or no checkpoint after lost commits.
func (e *Engine) SetBootMetadata(metadata []byte) (Position, error) {
	return e.setNodeMetadata(metadata, true)
}

func (e *Engine) setNodeMetadata(metadata []byte, isBoot bool) (Position, error) {
	if err := validateMetadata(metadata); err != nil {
		return 0, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	keptFileCount := e.getMetadataReserve()
	if isBoot && len(e.index.nodeMetadata) > 0 && !e.superblock.hasLostCommits {
		keptFileCount = 0
	}
	return e.mutate(appendNodeRecord(e.record[:0], e.index.incarnation, e.index.bootCount, metadata), keptFileCount)
}

// GetNodeMetadata returns the node's blob, which the caller must not modify.
func (e *Engine) GetNodeMetadata() []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.index.nodeMetadata
}

// SetMetadata replaces the segment's blob.
func (e *Engine) SetMetadata(key SegmentKey, metadata []byte) (Position, error) {
	if err := validateMetadata(metadata); err != nil {
		return 0, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.mutateSegment(key, appendBlob(appendPrefix(e.record[:0], recordMetadata, key), metadata), e.getMetadataReserve(), true)
}

func validateMetadata(metadata []byte) error {
	if len(metadata) > MaxMetadataBytes {
		return fmt.Errorf("metadata has %d bytes, expected at most %d", len(metadata), MaxMetadataBytes)
	}
	return nil
}

// Settle raises the segment's durable watermark and folds the unsettled versions
// at or below it: the highest version of a block wins, and the data of the
// others is freed. A watermark that is not higher logs nothing. A large backlog takes
// several mutations, so a crash or an error may leave a lower watermark of the same epoch.
func (e *Engine) Settle(key SegmentKey, watermark vdisk.Version) (Position, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for ; ; e.mutex.yield() {
		s := e.getSegment(key)
		if !s.watermark.Less(watermark) {
			return max(s.lastPosition, e.deletePosition), e.failure
		}
		next := e.index.selectNextWatermark(s, watermark)
		position, err := e.mutateSegment(key, appendVersion(appendPrefix(e.record[:0], recordSettle, key), next), e.getMetadataReserve(), false)
		if err != nil || next == watermark {
			return position, err
		}
	}
}

// Void drops the unsettled versions v with low < v < high. It does not refuse
// later writes in that interval.
func (e *Engine) Void(key SegmentKey, low, high vdisk.Version) (Position, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	record := appendVersion(appendVersion(appendPrefix(e.record[:0], recordVoid, key), low), high)
	return e.mutateSegment(key, record, e.getMetadataReserve(), true)
}

// DeleteSegment drops the segment's blocks, watermark and metadata. It takes constant
// time for the settled blocks, whose space Maintain frees, and may use every reserve.
func (e *Engine) DeleteSegment(key SegmentKey) (Position, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.index.segments[key] == nil {
		return e.deletePosition, e.failure
	}
	position, err := e.mutate(appendPrefix(e.record[:0], recordDelete, key), 0)
	e.deletePosition = max(e.deletePosition, position)
	return position, err
}

// mutateSegment is mutate for a record that may create its segment. With
// isReadAffected, later reads of the segment depend on its position.
func (e *Engine) mutateSegment(key SegmentKey, record []byte, keptFileCount int, isReadAffected bool) (Position, error) {
	if err := e.checkSegmentCount(key); err != nil {
		return 0, err
	}
	position, err := e.mutate(record, keptFileCount)
	if err != nil {
		return 0, err
	}
	s := e.index.segments[key]
	s.lastPosition = position
	if isReadAffected {
		s.statePosition = position
	}
	return position, nil
}

// mutate logs a record without data pages and applies it as recovery would.
func (e *Engine) mutate(record []byte, keptFileCount int) (Position, error) {
	if err := e.reserveSpace(0, len(record), keptFileCount); err != nil {
		return 0, err
	}
	if err := e.index.applyRecords(record, FormatVersion); err != nil {
		panic(err) // The caller has validated the fields.
	}
	e.appendRecords(record)
	e.appliedPosition++
	return e.appliedPosition, nil
}

func (e *Engine) checkSegmentCount(key SegmentKey) error {
	if len(e.index.segments) >= maxSegmentCount && e.index.segments[key] == nil {
		return fmt.Errorf("%w: the node has its maximum of %d segments", ErrFull, maxSegmentCount)
	}
	return nil
}

func (e *Engine) reserveSpace(dataPageCount, recordBytes, keptFileCount int) error {
	if e.failure != nil {
		return e.failure
	}
	return e.log.reserveSpace(dataPageCount, recordBytes, keptFileCount)
}

// appendRecords logs records that were encoded into e.record, and keeps the buffer.
func (e *Engine) appendRecords(records []byte) {
	e.log.appendRecords(records)
	e.record = records
}

// runUnlocked runs a file operation while the caller's hold on e.mutex is released.
func (e *Engine) runUnlocked(operation func()) {
	e.mutex.Unlock()
	defer e.mutex.Lock()
	operation()
}
