package engine

import (
	"fmt"
	"sync"

	"drainless/internal/rpc/vdisk"
)

// Write stores an unsettled version; one at or below the segment's watermark is
// settled at once. Repeating a write replaces the stored copy, so it also
// repairs a corrupt unsettled version.
func (e *Engine) Write(key SegmentKey, write Write) (Position, error) {
	position, _, err := e.storeWrites(key, []Write{write}, false)
	return position, err
}

// WriteBatch is Write for each of writes, with one acquisition of the engine's
// mutex. It stops at the first error, which is that of writes[storedCount].
// position is that of the last stored write, or zero.
func (e *Engine) WriteBatch(key SegmentKey, writes []Write) (position Position, storedCount int, err error) {
	return e.storeWrites(key, writes, false)
}

// WriteSettled stores a settled version in each block whose settled version is
// not higher. It replaces a copy of the same version, which may be corrupt.
func (e *Engine) WriteSettled(key SegmentKey, write Write) (Position, error) {
	write.Purpose = max(write.Purpose, PurposeRepair)
	position, _, err := e.storeWrites(key, []Write{write}, true)
	return position, err
}

var pageCopierPool = sync.Pool{New: func() any { return &pageCopier{} }}

// storeWrites verifies the data before it takes the mutex, and copies it after
// releasing it.
func (e *Engine) storeWrites(key SegmentKey, writes []Write, isSettled bool) (position Position, storedCount int, err error) {
	equalVersions := map[int][]vdisk.Version{}
	for index := range writes {
		if err = writes[index].validate(); err != nil {
			writes = writes[:index]
			break
		}
		if versions := e.findEqualVersions(key, &writes[index]); versions != nil {
			equalVersions[index] = versions
		}
	}
	copier := pageCopierPool.Get().(*pageCopier)
	defer pageCopierPool.Put(copier)
	defer copier.finishCopies()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer e.publishWriteLoad()
	for index := range writes {
		if err := e.storeWrite(key, &writes[index], isSettled, equalVersions[index], copier); err != nil {
			e.space.countRefusal(&writes[index], err)
			return position, index, err
		}
		position = e.appliedPosition
	}
	return position, len(writes), err
}

func (e *Engine) storeWrite(key SegmentKey, write *Write, isSettled bool, equalVersions []vdisk.Version, copier *pageCopier) error {
	extent := write.getExtent()
	record := appendExtentRecord(e.record[:0], key, extent, isSettled)
	if s := e.index.segments[key]; write.IsBulk && s != nil {
		s.updateBulkAllowance(write.Version)
	}
	if extent.IsZero {
		if err := e.checkZeroLimit(e.getSegment(key), write); err != nil {
			return err
		}
		// A discard is how a guest frees space, so it may use the reserve.
		_, err := e.mutateSegment(key, record, e.getDiscardReserve(), true)
		return err
	}
	if len(write.Data) == 0 {
		for range write.BlockCount {
			record = appendBlockReference(record, entry{location: lostLocation})
		}
		_, err := e.mutateSegment(key, record, e.getDiscardReserve(), true)
		return err
	}
	if err := e.checkSegmentCount(key); err != nil {
		return err
	}
	if err := e.checkDataLimit(e.getSegment(key), write); err != nil {
		return err
	}
	if !isSettled {
		if err := e.checkUnsettledRepairLimit(e.getSegment(key), write); err != nil {
			return err
		}
	}
	allowanceBlockCount, err := e.checkRecoveryLimit(e.getSegment(key), write)
	if err != nil {
		return err
	}
	if write.isUnshared || len(e.getSegment(key).layers) > 0 {
		equalVersions = nil
	}
	sharedPages, sharedCount := e.index.locateSharedPages(e.getSegment(key), write.FirstBlock, equalVersions)
	if err := e.reserveDataSpace(key, write, len(write.Checksums)-sharedCount, len(record)+len(write.Checksums)*blockReferenceBytes); err != nil {
		return err
	}
	s := e.index.ensureSegment(key)
	if epoch := write.Version.Epoch; allowanceBlockCount > 0 {
		s.recoveryAllowance = recoveryAllowance{epoch, s.recoveryAllowance.getUsedCount(epoch) + allowanceBlockCount}
	}
	for i, checksum := range write.Checksums {
		block := write.FirstBlock + uint64(i)
		stored := entry{version: write.Version, checksum: checksum}
		if sharedCount > 0 && sharedPages[i].hasPage() {
			stored.location = sharedPages[i]
			e.index.sharePage(stored.location)
		} else {
			stored.location = e.log.appendPage(getPage(write.Data, i), checksum, s.getOwner(block), copier)
			e.index.addLivePages(s, 1)
		}
		record = appendBlockReference(record, stored)
		e.index.putBlock(s, block, stored, isSettled)
	}
	e.appendRecords(record)
	e.appliedPosition++
	s.lastPosition = e.appliedPosition
	return nil
}

func (e *Engine) reserveDataSpace(key SegmentKey, write *Write, pageCount, recordBytes int) error {
	err := e.reserveSpace(pageCount, recordBytes, e.getDataReserve())
	if err != nil && write.Purpose == PurposeRecovery {
		// Dead pages that compaction leaves can exhaust the files below the limits, and no
		// guest can discard before its disk has recovered. A quarter of a file remains for that.
		err = e.reserveSpace(pageCount, recordBytes+int(e.files.getFileBytes()/4), e.getDiscardReserve())
	}
	if err != nil && e.index.isOffsetByDiscards(e.getSegment(key), write) {
		// Half a file remains for the watermark that frees the blocks.
		err = e.reserveSpace(pageCount, recordBytes+int(e.files.getFileBytes()/2), e.getMetadataReserve())
	}
	return err
}

func (w *Write) getExtent() Extent {
	return Extent{w.Version, w.FirstBlock, w.BlockCount, len(w.Data) == 0 && !w.IsLost}
}

func (w *Write) validate() error {
	if err := w.getExtent().validate(); err != nil || len(w.Data) == 0 {
		return err
	}
	if len(w.Data) != int(w.BlockCount)*pageBytes || len(w.Checksums) != int(w.BlockCount) {
		return fmt.Errorf("write of %d blocks has %d bytes and %d checksums", w.BlockCount, len(w.Data), len(w.Checksums))
	}
	for i, checksum := range w.Checksums {
		if ComputeChecksum(getPage(w.Data, i)) != checksum {
			return fmt.Errorf("block %d of version %s: %w", w.FirstBlock+uint64(i), w.Version, ErrChecksum)
		}
	}
	return nil
}
