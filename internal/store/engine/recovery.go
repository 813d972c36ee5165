package engine

import (
	"cmp"
	"fmt"
	"slices"

	"drainless/internal/platform/testhook"
)

type storedCommit struct {
	batches []storedBatch
	records []byte
	// cursor is that of this commit, and next that of the following one.
	cursor, next logCursor
}

// recoverLog replays the log from the latest checkpoint. validCopy is the result
// of loadSuperblock.
//
// A commit is written only after its predecessor is durable. So only the last
// commit can be torn, and damage to an earlier one is a loss: a header of commit n,
// or the superblock's confirmedCommit, proves which ones were durable. A commit
// that Commit has reported has such a proof or, in the log of an earlier release, parityFull.
func (e *Engine) recoverLog(names []string, validCopy int) error {
	if validCopy < 0 {
		if err := e.identifyLog(names); err != nil {
			return err
		}
	}
	if err := e.openLogFiles(names); err != nil {
		return err
	}
	reader := e.newLogReader(recoveryReadCount)
	if validCopy < 0 {
		e.findReplayStart(reader)
	} else if e.superblock.hasLostCommits {
		e.recordLoss(e.superblock.startCommit, 1)
	}
	if validCopy >= 0 {
		e.startParallelReplay()
	}
	end, unconfirmed, err := e.replayCommits(reader)
	reader.ahead.dropWindows()
	if err = cmp.Or(e.finishParallelReplay(), err); err != nil {
		return err
	}
	if validCopy < 0 {
		e.advanceReplayStart()
	}
	e.rebuildFileTable(reader, end)
	if err := cmp.Or(reader.checkDevice(), e.checkSpaceForKeptFiles()); err != nil {
		return err
	}

	// No file has changed up to here.
	if err := e.replaceCopyOnWriteFiles(end); err != nil {
		return err
	}
	// After a process crash or a failed sync, what was read may be in a cache
	// only. Writing it again makes it durable before anything depends on it.
	if err := rewriteCommit(reader, unconfirmed); err != nil {
		return err
	}
	if validCopy < 0 {
		err = e.createSuperblock()
	} else {
		err = e.superblockFile.Sync()
	}
	if err != nil {
		return err
	}
	e.superblock.confirmedCommit, e.olderCopy = end.commit-1, (validCopy+1)%superblockCopyCount
	if err := e.writeSuperblock(e.superblock, superblockCopyCount); err != nil {
		return err
	}
	if err := e.repairShortFiles(end); err != nil {
		return err
	}
	if e.resumeDestination(); e.compaction.destination.file != nil {
		if err := e.files.reallocateLogFile(e.compaction.destination.file); err != nil {
			return err
		}
	}
	e.resumeCheckpoint()
	e.resumeScrub()
	return e.resumeLog(end)
}

// resumeLog opens the commit at end, in a free file if end has lostAddress.
func (e *Engine) resumeLog(end logCursor) error {
	e.log.commit, e.log.durableCommit, e.log.previousChecksum = end.commit, end.commit-1, end.previousChecksum
	e.durablePosition.Store(e.appliedPosition)
	if end.address != lostAddress {
		e.log.startBatch(e.files.slots[end.slot], end.page)
		return nil
	}
	if err := e.files.ensureFreeFiles(1); err != nil {
		return err
	}
	e.log.startBatch(e.files.takeFreeFile(), 0)
	return nil
}

// openLogFiles fills the file table.
func (e *Engine) openLogFiles(names []string) error {
	e.files.pagesPerFile, e.log.logID = e.superblock.pagesPerFile, e.superblock.logID
	files, errs := make([]File, len(names)), make([]error, len(names))
	runInParallel(len(names), func(index int) {
		if slot, isLogFile := parseFileName(names[index]); isLogFile && slot < maxSlotCount {
			var sizeBytes int64
			if files[index], sizeBytes, errs[index] = e.files.system.Open(names[index]); sizeBytes < e.files.getFileBytes() {
				files[index] = shortFile{files[index], uint32(sizeBytes / pageBytes)}
			}
		}
	})
	for index, file := range files {
		if slot, _ := parseFileName(names[index]); file != nil && errs[index] == nil {
			e.files.addRecoveredFile(slot, file)
		}
	}
	return cmp.Or(errs...)
}

func (t *fileTable) addRecoveredFile(slot uint32, file File) {
	for len(t.slots) <= int(slot) {
		t.slots = append(t.slots, nil)
	}
	t.slots[slot] = &logFile{File: file, slot: slot, durablePageCount: t.pagesPerFile}
}

// replayCommits applies every intact commit and returns the end of the log, and
// the last commit if nothing proves that it is durable or its parity covers its data.
func (e *Engine) replayCommits(reader *logReader) (end logCursor, unconfirmed *storedCommit, err error) {
	for end = e.superblock.getStartCursor(); end.address != lostAddress; {
		last, breakAddress, err := e.replayChain(reader, end)
		if err != nil {
			return end, nil, err
		}
		if last != nil {
			end = last.next
		}
		later := e.listLaterBatches(reader, breakAddress, end.commit)
		durableCommit := e.superblock.confirmedCommit
		for _, b := range later {
			durableCommit = max(durableCommit, b.header.commit-1)
		}
		if e.canHideCommit(reader, breakAddress) {
			durableCommit = max(durableCommit, end.commit)
		}
		if last != nil && last.cursor.commit > durableCommit {
			if unconfirmed = verifyLastCommit(reader, last); unconfirmed == nil {
				testhook.MarkBranch("engine.torn-data")
				return last.cursor, nil, nil
			}
			return end, unconfirmed, e.applyCommit(unconfirmed)
		}
		if last != nil && last.cursor.commit == durableCommit && last.batches[0].header.parity == parityFull && verifyLastCommit(reader, last) != nil {
			// The parity page may have restored the block of a confirmed commit, which must then be written again.
			return end, last, e.applyCommit(last)
		}
		if err := e.applyCommit(last); err != nil || end.commit > durableCommit {
			return end, nil, err
		}
		if err := e.finishParallelReplay(); err != nil {
			return end, nil, err
		}
		end = e.skipLostCommits(end.commit, durableCommit, later)
	}
	return end, nil, nil
}

// replayChain reads the commits from cursor up to the batch at breakAddress, which
// is absent or damaged. It applies all but the last, which may be nil.
func (e *Engine) replayChain(reader *logReader, cursor logCursor) (last *storedCommit, breakAddress address, err error) {
	for {
		next, breakAddress := e.readCommit(reader, cursor)
		if next == nil {
			return last, breakAddress, reader.checkDevice()
		}
		if last != nil {
			if err := e.applyCommit(last); err != nil {
				return nil, breakAddress, err
			}
			reader.spareRecords = last.records[:0]
		}
		last, cursor = next, next.next
	}
}

// readCommit returns the commit at cursor, or nil and the address of its first
// batch that is absent or cannot be restored.
func (e *Engine) readCommit(reader *logReader, cursor logCursor) (*storedCommit, address) {
	commit := &storedCommit{cursor: cursor, records: reader.spareRecords}
	reader.spareRecords = nil
	for isLast := false; !isLast; {
		file := e.files.ensureRecoveredFile(cursor.slot)
		if file == nil || cursor.page >= e.files.pagesPerFile {
			return nil, cursor.address
		}
		b, records, isIntact := reader.readBatch(file, cursor, commit.records)
		if !isIntact {
			if b, records, isIntact = reader.restoreBatch(file, cursor, records); !isIntact {
				return nil, cursor.address
			}
		}
		commit.batches, commit.records = append(commit.batches, b), records
		cursor, isLast = b.getNextCursor(), b.header.isLast
	}
	commit.next = cursor
	return commit, cursor.address
}

// applyCommit accepts nil.
func (e *Engine) applyCommit(commit *storedCommit) error {
	if commit == nil {
		return nil
	}
	for _, b := range commit.batches {
		b.file.lastCommit = b.header.commit
		e.appliedPosition = b.header.position
		e.log.writtenPageCount += uint64(b.header.getPageCount())
		if b.restoredPages != nil || b.header.parity == parityNone {
			e.unprotectedCommit = max(e.unprotectedCommit, b.header.commit)
		}
		// Damage to an unconfirmed commit is usually a torn write.
		if b.restoredPages != nil && b.header.commit <= e.superblock.confirmedCommit {
			e.damage.RestoredBatchCount++
		}
	}
	records, formatVersion := commit.records, commit.batches[0].header.formatVersion
	e.verification.isRequired = formatVersion == uncheckedFormatVersion
	if commit.cursor.isStart && formatVersion >= firstPagedFormatVersion && !e.superblock.hasLostCommits {
		records = skipToCheckpoint(records, formatVersion)
	}
	if err := e.replayRecords(records, formatVersion); err != nil {
		return fmt.Errorf("%w: commit %d: %w", ErrCorruptLog, commit.cursor.commit, err)
	}
	if replayed := e.index.replayed; replayed != nil && replayed.start.commit == 0 {
		replayed.start, replayed.startPageCount = commit.cursor, e.log.writtenPageCount
	}
	return nil
}

// listLaterBatches returns the batches that may have been written after the one at
// breakAddress, which belongs to commit.
func (e *Engine) listLaterBatches(reader *logReader, breakAddress address, commit uint64) (batches []storedBatch) {
	isEarlier := func(b storedBatch) bool { return b.header.commit < commit }
	if file := e.files.getFile(breakAddress.slot); file != nil {
		batches = reader.listHeaders(file, breakAddress.page, e.files.pagesPerFile)
	}
	for _, first := range reader.listFirstBatches(e.files.slots) {
		if first.file.slot != breakAddress.slot && !isEarlier(first) {
			batches = append(batches, reader.listHeaders(first.file, 0, e.files.pagesPerFile)...)
		}
	}
	return slices.DeleteFunc(batches, isEarlier)
}

// verifyLastCommit returns commit with intact data, or nil if it is torn.
func verifyLastCommit(reader *logReader, commit *storedCommit) *storedCommit {
	for index, b := range commit.batches {
		isIntact := reader.hasIntactData(b)
		if !isIntact && b.header.parity == parityFull {
			if b, _, isIntact = reader.restoreBatch(b.file, commit.cursor, nil); isIntact {
				commit.batches[index] = b
			}
		}
		if !isIntact {
			return nil
		}
	}
	return commit
}

// rewriteCommit accepts nil.
func rewriteCommit(reader *logReader, commit *storedCommit) error {
	if commit == nil {
		return nil
	}
	for _, b := range commit.batches {
		pages := b.restoredPages
		if pages == nil {
			var err error
			if pages, err = reader.loadIntactBatch(b); err != nil {
				return err
			}
		}
		if _, err := b.file.WriteAt(pages, int64(b.firstPage)*pageBytes); err != nil {
			return err
		}
		if err := b.file.Sync(); err != nil {
			return err
		}
	}
	return nil
}
