package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// This file has the part of recovery that continues past damage which no parity
// page restores. See journal/decisions/log-damage.md.

// maxMissingFileCount bounds how far beyond the last file a missing one can be.
const maxMissingFileCount = 1 << 16

// lostAddress is the end of a log whose last commits are lost.
var lostAddress = address{math.MaxUint32, math.MaxUint32}

// Damage is what Open found wrong with the log.
type Damage struct {
	// RestoredBatchCount is the number of damaged batches that were reconstructed.
	RestoredBatchCount int
	// LostCommitCount is not zero if the index may lack acknowledged mutations. The
	// log then has a new incarnation.
	LostCommitCount int
	// MissingBlockCount is the number of stored versions whose file was absent or
	// truncated. They read as corrupt, and the scrub reports them first.
	MissingBlockCount int
	// Segments has the segments that lost commits or missing blocks may have touched.
	Segments []SegmentKey
}

// GetDamage returns what Open found.
func (e *Engine) GetDamage() Damage { return e.damage }

func (e *Engine) listDamagedSegments() {
	e.index.highestBeforeLoss, e.damage.MissingBlockCount = nil, len(e.scrub.missingBlocks)
	if e.damage.LostCommitCount > 0 {
		e.damage.Segments = e.index.listKeys()
		return
	}
	for _, missing := range e.scrub.missingBlocks {
		e.damage.Segments = append(e.damage.Segments, missing.key)
	}
	e.damage.Segments = slices.Clone(slices.Compact(e.damage.Segments))
}

// recordLoss notes that commitCount commits up to lastCommit are lost. The mark in
// the superblock keeps a crash of this boot from hiding that.
func (e *Engine) recordLoss(lastCommit uint64, commitCount int) {
	testhook.MarkBranch("engine.commit-lost")
	e.damage.LostCommitCount += commitCount
	e.unprotectedCommit = max(e.unprotectedCommit, lastCommit)
	e.superblock.hasLostCommits = true
}

// skipLostCommits returns the cursor of the first commit among later that follows
// lostCommit. If there is none, the cursor has lostAddress and an unused number.
func (e *Engine) skipLostCommits(lostCommit, durableCommit uint64, later []storedBatch) logCursor {
	next := logCursor{address: lostAddress, commit: durableCommit + 2}
	for _, b := range later {
		if b.header.isFirst && lostCommit < b.header.commit && b.header.commit < next.commit {
			next = logCursor{address: address{b.file.slot, b.firstPage}, commit: b.header.commit, previousChecksum: b.header.previousChecksum}
		}
	}
	e.recordLoss(next.commit-1, int(min(next.commit-1, durableCommit)-lostCommit+1))
	e.index.replayed = nil // The checkpoint lacks images, so it cannot be resumed.
	e.index.highestBeforeLoss = map[*segment]vdisk.Version{}
	for _, s := range e.index.segments {
		if unsettled := e.index.listUnsettled(s); len(unsettled) > 0 {
			e.index.highestBeforeLoss[s] = unsettled[len(unsettled)-1].Version
		}
	}
	return next
}

// dropPossiblyVoid keeps watermark from settling a version that a lost commit may
// have voided. Only versions of an earlier epoch can be void. Those that were not
// are on a quorum, so a peer has them.
func (x *index) dropPossiblyVoid(s *segment, watermark vdisk.Version) {
	highest, isAffected := x.highestBeforeLoss[s]
	if !isAffected {
		return
	}
	x.dropUnsettled(s, func(version vdisk.Version) bool { return version.Epoch < watermark.Epoch && !highest.Less(version) })
	if !watermark.Less(highest) {
		delete(x.highestBeforeLoss, s)
	}
}

// canHideCommit reports whether an acknowledged commit may be at breakAddress
// although none could be read there.
func (e *Engine) canHideCommit(reader *logReader, breakAddress address) bool {
	file := e.files.getFile(breakAddress.slot)
	if file == nil || breakAddress.page >= e.files.pagesPerFile {
		return true
	}
	return file.isShort() || reader.unreadablePages[breakAddress]
}

// shortFile stands in for a file that is truncated or, with a nil
// File, absent. Its missing pages read as zeros.
type shortFile struct {
	File
	pageCount uint32
}

func (f shortFile) ReadAt(data []byte, offset int64) (int, error) {
	storedBytes := min(int64(len(data)), max(0, int64(f.pageCount)*pageBytes-offset))
	clear(data[storedBytes:])
	if storedBytes == 0 {
		return len(data), nil
	}
	_, err := f.File.ReadAt(data[:storedBytes], offset)
	return len(data), err
}

func (f shortFile) Close() error {
	if f.File == nil {
		return nil
	}
	return f.File.Close()
}

// ensureRecoveredFile returns the file of a slot that the log refers to, or nil if
// no file can have that slot.
func (t *fileTable) ensureRecoveredFile(slot uint32) *logFile {
	if t.getFile(slot) == nil && slot < maxSlotCount && int(slot) < len(t.slots)+maxMissingFileCount {
		t.addRecoveredFile(slot, shortFile{})
	}
	return t.getFile(slot)
}

// repairShortFiles extends the short file in which the log ends, and removes the unused ones,
// which a crash leaves. It then lists the free files and slots. storeMissingAsLost extends the others.
func (e *Engine) repairShortFiles(end logCursor) error {
	for slot, file := range e.files.slots {
		if file != nil && (!file.isInUse || file.slot == end.slot) {
			if err := e.files.repairFile(file); err != nil {
				return err
			}
		}
		if e.files.slots[slot] == nil {
			e.files.unusedSlots = append(e.files.unusedSlots, uint32(slot))
		} else if !file.isInUse {
			e.files.free = append(e.files.free, file)
		}
	}
	return nil
}

func (t *fileTable) repairFile(file *logFile) error {
	short, isShort := file.File.(shortFile)
	if !isShort {
		return nil
	}
	name := formatFileName(file.slot)
	if !file.isInUse {
		if t.slots[file.slot] = nil; short.File == nil {
			return nil
		}
		return errors.Join(short.Close(), t.system.Remove(name))
	}
	if err := t.system.Extend(name, t.getFileBytes()); err != nil {
		return err
	}
	extended, _, err := t.system.Open(name)
	if err != nil {
		return err
	}
	file.File = extended
	return short.Close()
}

// identifyLog takes the log id and the file size of a log without a superblock from
// the first pages of its files. No guest can forge a header there.
func (e *Engine) identifyLog(names []string) error {
	var readError error
	for _, name := range names {
		if _, isLogFile := parseFileName(name); !isLogFile {
			continue
		}
		page, sizeBytes, err := e.readFirstPage(name)
		if err != nil {
			readError = err // Another file may do, and the replay judges the device.
			continue
		}
		logID := littleEndian.Uint64(page)
		if _, isValid := decodeBatchHeader(page, logID); isValid && ValidateFileBytes(sizeBytes) == nil {
			e.superblock.logID, e.superblock.pagesPerFile = logID, max(e.superblock.pagesPerFile, uint32(sizeBytes/pageBytes))
		}
	}
	if e.superblock.pagesPerFile == 0 && readError != nil {
		return readError
	}
	if e.superblock.pagesPerFile == 0 {
		return fmt.Errorf("%w: the superblock and the first page of every file are invalid", ErrCorruptLog)
	}
	return nil
}

// findReplayStart points the superblock at the oldest commit from which the files
// continue each other up to the newest. That is at or before the latest checkpoint
// unless files are damaged too, which nothing would show. So it counts as a loss.
func (e *Engine) findReplayStart(reader *logReader) {
	firstBatches := reader.listFirstBatches(e.files.slots)
	slices.SortStableFunc(firstBatches, func(a, b storedBatch) int { return cmp.Compare(b.header.commit, a.header.commit) })
	e.superblock.start, e.superblock.startCommit = address{}, math.MaxUint64
	var batches []storedBatch
	var laterCommit uint64
	for index, first := range firstBatches {
		// Several files start with a commit that spans them, and only the last of those has later commits.
		batches = append(batches, reader.listHeaders(first.file, 0, e.files.pagesPerFile)...)
		if index+1 < len(firstBatches) && firstBatches[index+1].header.commit == first.header.commit {
			continue
		}
		if !slices.ContainsFunc(batches, func(b storedBatch) bool { return b.header.commit+1 >= laterCommit }) {
			break
		}
		for _, b := range batches {
			if b.header.isFirst && first.header.commit <= b.header.commit && b.header.commit < e.superblock.startCommit {
				e.superblock.start, e.superblock.startCommit = address{b.file.slot, b.firstPage}, b.header.commit
			}
		}
		batches, laterCommit = batches[:0], first.header.commit
	}
	if e.superblock.startCommit == math.MaxUint64 {
		e.superblock.startCommit = 1
	}
	e.recordLoss(e.superblock.startCommit, 1)
}

// advanceReplayStart corrects the result of findReplayStart, which may lie in files that were free.
// A full disk needs those for the checkpoint that follows the loss.
func (e *Engine) advanceReplayStart() {
	e.index.updateCompleteStart()
	if start := e.index.completeStart; start.commit > e.superblock.startCommit {
		e.superblock.start, e.superblock.startCommit = start.address, start.commit
		e.unprotectedCommit = max(e.unprotectedCommit, start.commit)
	}
}
