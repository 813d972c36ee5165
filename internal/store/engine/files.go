package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
)

// maxSlotCount keeps the locations of the largest files below lostLocation.
const maxSlotCount = 1 << 28

// logFile is one preallocated file of the log. It is free, then in use while it
// is written and until compaction has emptied it, then retired until no crash
// and no reader can need its pages, and then free again.
type logFile struct {
	File
	slot    uint32
	isInUse bool
	// isWritten is set once its pages are known to have been written, so that
	// overwriting them changes no file metadata.
	isWritten bool
	// readFailureCount counts the failed attempts to compact the file. The next one waits until
	// scrubProgress.probeCount is retryProbeCount, or until repair releases one of its pages.
	readFailureCount uint8
	retryProbeCount  uint64
	// isCopyOnWrite marks a file that is removed instead of being reused.
	isCopyOnWrite bool
	// durablePageCount is the number of leading pages that are on the disk. Later
	// ones are in a batch.
	durablePageCount uint32
	// trackedPosition is one more than the position in fileTable.tracked, or zero.
	trackedPosition int
	// livePageCount counts owners. It is an estimate if the file is not tracked.
	livePageCount int
	// owners has the owner of each live page of a tracked file, once requiredScanCount scans are
	// complete. It may also name versions that have been dropped. It is nil until it has an owner.
	owners            []pageOwner
	requiredScanCount uint64
	// lastCommit is the latest commit with a batch in the file or, once it is
	// retired, the commit that must be durable before its reuse.
	lastCommit uint64
	// retiredGeneration is fileTable.generation at the file's retirement.
	retiredGeneration uint64
	// pinCount is the number of pages that readers are about to read.
	pinCount atomic.Int32
}

func (f *logFile) isTracked() bool { return f.trackedPosition > 0 }

func (f *logFile) getOwner(page uint32) pageOwner {
	if f.owners == nil {
		return 0
	}
	return f.owners[page]
}

// fileTable tracks the log files and their live pages.
type fileTable struct {
	system       FileSystem
	pagesPerFile uint32
	// slots has the files by slot. An unused slot is nil.
	slots       []*logFile
	unusedSlots []uint32
	// free is a stack with the files that have isWritten on top.
	free       []*logFile
	retired    []*logFile
	inUseCount int
	// tracked has the files in use whose owners are kept, and ownerListCount counts those that are not nil.
	tracked        []*logFile
	ownerListCount int
	// emptied has tracked files whose last live page was released at some time.
	emptied []*logFile
	// loadCounts has the number of pageLoad values that began in this generation and in the previous one.
	loadCounts [2]int
	generation uint64
	// isFull is set while files cannot be created.
	isFull bool
}

func (t *fileTable) getFileBytes() int64 { return int64(t.pagesPerFile) * pageBytes }

func (t *fileTable) getFileCount() int { return t.inUseCount + len(t.retired) + len(t.free) }

// getFile returns the file of a slot, or nil.
func (t *fileTable) getFile(slot uint32) *logFile {
	if int(slot) >= len(t.slots) {
		return nil
	}
	return t.slots[slot]
}

func (t *fileTable) getLocation(file *logFile, page uint32) location {
	return location(file.slot)*location(t.pagesPerFile) + location(page)
}

func (t *fileTable) splitLocation(l location) (slot, page uint32) {
	return uint32(min(l/location(t.pagesPerFile), maxSlotCount)), uint32(l % location(t.pagesPerFile))
}

func (t *fileTable) getSlot(l location) uint32 {
	slot, _ := t.splitLocation(l)
	return slot
}

func (t *fileTable) resolveLocation(l location) (file *logFile, page uint32) {
	slot, page := t.splitLocation(l)
	return t.getFile(slot), page
}

// claimPage adds a page that had no owner.
func (t *fileTable) claimPage(file *logFile, page uint32, owner pageOwner) {
	if file.livePageCount++; !file.isTracked() {
		return
	}
	t.ensureOwners(file)
	file.owners[page] = owner
}

func (t *fileTable) ensureOwners(file *logFile) {
	if file.owners == nil {
		file.owners = make([]pageOwner, t.pagesPerFile)
		t.ownerListCount++
	}
}

func (t *fileTable) claimLocation(l location, owner pageOwner) {
	file, page := t.resolveLocation(l)
	t.claimPage(file, page, owner)
}

// markPage records the owner of a live page that a scan has found.
func (t *fileTable) markPage(l location, owner pageOwner) {
	if file, page := t.resolveLocation(l); file.isTracked() {
		t.markFilePage(file, page, owner)
	}
}

func (t *fileTable) markFilePage(file *logFile, page uint32, owner pageOwner) {
	if file.getOwner(page) == 0 {
		t.claimPage(file, page, owner)
	}
}

// releasePage does nothing if the page is known to be dead or to have another owner.
func (t *fileTable) releasePage(l location, owner pageOwner) {
	file, page := t.resolveLocation(l)
	if file.isTracked() {
		if file.getOwner(page) != owner {
			return
		}
		if file.owners[page] = 0; file.livePageCount == 1 {
			t.emptied = append(t.emptied, file)
		}
	}
	file.livePageCount, file.retryProbeCount = max(file.livePageCount-1, 0), 0
}

// trackFile starts without owners.
func (t *fileTable) trackFile(file *logFile) {
	t.tracked = append(t.tracked, file)
	file.trackedPosition, file.livePageCount = len(t.tracked), 0
}

func (t *fileTable) untrackFile(file *logFile) {
	last := t.tracked[len(t.tracked)-1]
	t.tracked[file.trackedPosition-1], last.trackedPosition = last, file.trackedPosition
	t.tracked = t.tracked[:len(t.tracked)-1]
	t.ownerListCount -= int(encodeBool(file.owners != nil))
	file.trackedPosition, file.owners = 0, nil
}

func (t *fileTable) markInUse(file *logFile) {
	file.isInUse = true
	t.inUseCount++
	t.trackFile(file)
}

// resetUse undoes every markInUse of a recovery.
func (t *fileTable) resetUse() {
	for _, file := range t.slots {
		if file != nil {
			file.isInUse, file.trackedPosition, file.owners, file.livePageCount = false, 0, nil, 0
		}
	}
	t.inUseCount, t.tracked, t.ownerListCount = 0, nil, 0
}

// beginLoad keeps every file that is in use from being reused until endLoad.
func (t *fileTable) beginLoad() (generation uint64) {
	t.loadCounts[t.generation%2]++
	return t.generation
}

func (t *fileTable) endLoad(generation uint64) { t.loadCounts[generation%2]-- }

// takeFreeFile requires a free file.
func (t *fileTable) takeFreeFile() *logFile {
	file := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	file.durablePageCount, file.readFailureCount = 0, 0
	t.markInUse(file)
	return file
}

// retireFile schedules an empty file for reuse once commit is durable.
func (t *fileTable) retireFile(file *logFile, commit uint64) {
	file.isInUse, file.isWritten, file.lastCommit, file.retiredGeneration = false, true, commit, t.generation
	t.untrackFile(file)
	t.inUseCount--
	t.retired = append(t.retired, file)
}

// isReleased reports whether no crash and no reader can need the pages of a retired file.
func (t *fileTable) isReleased(file *logFile, durableCommit uint64) bool {
	return file.lastCommit <= durableCommit && file.pinCount.Load() == 0 && t.generation >= file.retiredGeneration+2
}

// recycleFiles frees the retired files that nothing needs, and reports whether
// there were any.
func (t *fileTable) recycleFiles(durableCommit uint64) bool {
	for range t.loadCounts {
		if t.loadCounts[(t.generation+1)%2] == 0 {
			t.generation++
		}
	}
	previousCount := len(t.retired)
	t.retired = slices.DeleteFunc(t.retired, func(file *logFile) bool {
		if file.isCopyOnWrite || !t.isReleased(file, durableCommit) {
			return false
		}
		t.free = append(t.free, file)
		return true
	})
	return len(t.retired) < previousCount
}

// createFile adds a free file. It calls runIO to run the file system operation,
// which lets the caller release its lock meanwhile.
func (t *fileTable) createFile(isZeroFilled bool, runIO func(func())) error {
	if len(t.unusedSlots) == 0 {
		if len(t.slots) == maxSlotCount {
			t.isFull = true
			return fmt.Errorf("%w: the log has its maximum of %d files", ErrFull, len(t.slots))
		}
		t.unusedSlots = append(t.unusedSlots, uint32(len(t.slots)))
		t.slots = append(t.slots, nil)
	}
	file := &logFile{slot: t.unusedSlots[len(t.unusedSlots)-1], isWritten: isZeroFilled}
	t.unusedSlots = t.unusedSlots[:len(t.unusedSlots)-1]
	var err error
	runIO(func() {
		file.File, err = t.system.Create(formatFileName(file.slot), t.getFileBytes(), isZeroFilled)
		file.isCopyOnWrite = t.system.IsCopyOnWrite(formatFileName(file.slot))
	})
	if t.isFull = err != nil; t.isFull {
		t.unusedSlots = append(t.unusedSlots, file.slot)
		return err
	}
	t.slots[file.slot] = file
	if isZeroFilled {
		t.free = append(t.free, file)
	} else {
		t.free = slices.Insert(t.free, 0, file)
	}
	return nil
}

// removeFreeFile deletes the least recently used free file.
func (t *fileTable) removeFreeFile(runIO func(func())) error {
	file := t.free[0]
	t.free = slices.Delete(t.free, 0, 1)
	return t.removeFile(file, runIO)
}

func (t *fileTable) removeFile(file *logFile, runIO func(func())) error {
	t.slots[file.slot] = nil
	var err error
	runIO(func() {
		if err = t.system.Remove(formatFileName(file.slot)); file.isShort() && errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		err = errors.Join(err, file.Close())
	})
	t.unusedSlots = append(t.unusedSlots, file.slot)
	return err
}

// ensureFreeFiles creates files until freeCount are free.
func (t *fileTable) ensureFreeFiles(freeCount int) error {
	for len(t.free) < freeCount {
		if t.isFull {
			return ErrFull
		}
		if err := t.createFile(false, runDirectly); errors.Is(err, ErrFull) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrFull, err)
		}
	}
	return nil
}

func runDirectly(operation func()) { operation() }

func (t *fileTable) closeFiles() error {
	var err error
	for _, file := range t.slots {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
