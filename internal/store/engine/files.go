package engine

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
)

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
	// isUnreadable keeps compaction away from a file that returned a read error,
	// until repair releases one of its pages.
	isUnreadable bool
	// isCopyOnWrite marks a file that is removed instead of being reused.
	isCopyOnWrite bool
	// durablePageCount is the number of leading pages that are on the disk. Later
	// ones are in a batch.
	durablePageCount uint32
	livePageCount    int
	// owners has the owner of each live page.
	owners []pageOwner
	// lastCommit is the latest commit with a batch in the file or, once it is
	// retired, the commit that must be durable before its reuse.
	lastCommit uint64
	// pinCount is the number of pages that readers are about to read.
	pinCount atomic.Int32
}

// fileTable tracks the log files and their live pages.
type fileTable struct {
	system       FileSystem
	pagesPerFile uint32
	// slots has the files by slot. An unused slot is nil.
	slots       []*logFile
	unusedSlots []uint32
	// free is a stack with the files that have isWritten on top.
	free          []*logFile
	retired       []*logFile
	inUseCount    int
	livePageCount int
	// segmentPageCounts divides livePageCount by segment handle.
	segmentPageCounts []int
	// extraReferenceCounts has, for each shared page, the number of its versions beyond the first.
	extraReferenceCounts map[location]int
	// isFull is set while files cannot be created.
	isFull bool
}

func (t *fileTable) getFileBytes() int64 { return int64(t.pagesPerFile) * pageBytes }

func (t *fileTable) getMaxSlotCount() uint32 { return math.MaxUint32 / t.pagesPerFile }

func (t *fileTable) getFileCount() int { return t.inUseCount + len(t.retired) + len(t.free) }

// getFile returns the file of a slot, or nil.
func (t *fileTable) getFile(slot uint32) *logFile {
	if int(slot) >= len(t.slots) {
		return nil
	}
	return t.slots[slot]
}

func (t *fileTable) getLocation(file *logFile, page uint32) location {
	return location(file.slot*t.pagesPerFile + page)
}

func (t *fileTable) resolveLocation(l location) (file *logFile, page uint32) {
	return t.getFile(uint32(l) / t.pagesPerFile), uint32(l) % t.pagesPerFile
}

func (t *fileTable) claimPage(file *logFile, page uint32, owner pageOwner) {
	file.owners[page] = owner
	file.livePageCount++
	t.livePageCount++
	for len(t.segmentPageCounts) <= int(owner/MaxBlockCount) {
		t.segmentPageCounts = append(t.segmentPageCounts, 0)
	}
	t.segmentPageCounts[owner/MaxBlockCount]++
}

func (t *fileTable) releasePage(l location) {
	if t.dropExtraReference(l) {
		return
	}
	file, page := t.resolveLocation(l)
	t.segmentPageCounts[file.owners[page]/MaxBlockCount]--
	file.owners[page] = 0
	file.isUnreadable = false
	file.livePageCount--
	t.livePageCount--
}

func (t *fileTable) markInUse(file *logFile) {
	file.isInUse = true
	t.inUseCount++
	if file.owners == nil {
		file.owners = make([]pageOwner, t.pagesPerFile)
	}
}

// takeFreeFile requires a free file.
func (t *fileTable) takeFreeFile() *logFile {
	file := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	file.durablePageCount = 0
	t.markInUse(file)
	return file
}

// retireFile schedules an empty file for reuse once commit is durable.
func (t *fileTable) retireFile(file *logFile, commit uint64) {
	file.isInUse, file.isWritten, file.lastCommit = false, true, commit
	t.inUseCount--
	t.retired = append(t.retired, file)
}

// isReleased reports whether no crash and no reader can need the pages of a retired file.
func (f *logFile) isReleased(durableCommit uint64) bool {
	return f.lastCommit <= durableCommit && f.pinCount.Load() == 0
}

// recycleFiles frees the retired files that nothing needs, and reports whether
// there were any.
func (t *fileTable) recycleFiles(durableCommit uint64) bool {
	previousCount := len(t.retired)
	t.retired = slices.DeleteFunc(t.retired, func(file *logFile) bool {
		if file.isCopyOnWrite || !file.isReleased(durableCommit) {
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
		if len(t.slots) == int(t.getMaxSlotCount()) {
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
	runIO(func() { err = errors.Join(file.Close(), t.system.Remove(formatFileName(file.slot))) })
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
