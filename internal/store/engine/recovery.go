package engine

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
)

// scanPageCount is the size of the reads that search for headers.
const scanPageCount = 64

// logCursor identifies a commit in the chain of batches.
type logCursor struct {
	address
	commit           uint64
	previousChecksum uint64
}

type storedBatch struct {
	file      *logFile
	firstPage uint32
	header    batchHeader
	// restoredPages is the whole batch if the file has a damaged page of it.
	restoredPages []byte
}

type storedCommit struct {
	batches []storedBatch
	records []byte
	// next is the cursor of the following commit.
	next logCursor
}

// recoverLog replays the log from the latest checkpoint.
//
// A commit is written only after its predecessor is durable. So only the last
// commit can be torn, and damage to an earlier one is corruption: a header of
// commit n, or the superblock's confirmedCommit, proves which ones were durable.
// A commit that Commit has reported has such a proof or a parity page.
func (e *Engine) recoverLog(names []string, validCopy int) error {
	e.files.pagesPerFile, e.log.logID = e.superblock.pagesPerFile, e.superblock.logID
	incompleteNames, err := e.openLogFiles(names)
	if err != nil {
		return err
	}
	end, unconfirmed, err := e.replayCommits()
	if err != nil {
		return err
	}
	if err := e.rebuildFileTable(end); err != nil {
		return err
	}

	// After a process crash or a failed sync, what was read may be in a cache
	// only. Writing it again makes it durable before anything depends on it.
	if err := e.rewriteCommit(unconfirmed); err != nil {
		return err
	}
	if err := e.superblockFile.Sync(); err != nil {
		return err
	}
	e.superblock.confirmedCommit, e.olderCopy = end.commit-1, (validCopy+1)%superblockCopyCount
	if err := e.writeSuperblock(e.superblock, superblockCopyCount); err != nil {
		return err
	}
	for _, name := range incompleteNames {
		if err := e.files.system.Remove(name); err != nil {
			return err
		}
	}
	e.resumeDestination()
	e.resumeCheckpoint()
	e.log.commit, e.log.durableCommit, e.log.previousChecksum = end.commit, end.commit-1, end.previousChecksum
	e.log.startBatch(e.files.slots[end.slot], end.page)
	e.durablePosition.Store(e.appliedPosition)
	return nil
}

// openLogFiles fills the file table, and returns the names of the files that a
// crash left with the wrong size.
func (e *Engine) openLogFiles(names []string) (incompleteNames []string, err error) {
	for _, name := range names {
		slot, isLogFile := parseFileName(name)
		if !isLogFile || slot >= e.files.getMaxSlotCount() {
			continue
		}
		file, sizeBytes, err := e.files.system.Open(name)
		if err != nil {
			return nil, err
		}
		if sizeBytes != e.files.getFileBytes() {
			incompleteNames = append(incompleteNames, name)
			if err := file.Close(); err != nil {
				return nil, err
			}
			continue
		}
		for len(e.files.slots) <= int(slot) {
			e.files.slots = append(e.files.slots, nil)
		}
		e.files.slots[slot] = &logFile{File: file, slot: slot, durablePageCount: e.files.pagesPerFile}
	}
	return incompleteNames, nil
}

// replayCommits applies every intact commit and returns the end of the log, and
// the last commit if nothing proves that it is durable.
func (e *Engine) replayCommits() (end logCursor, unconfirmed *storedCommit, err error) {
	end = logCursor{address: e.superblock.start, commit: e.superblock.startCommit}
	// last is read but not applied, and end is its cursor.
	var last *storedCommit
	cursor := end
	var breakAddress address
	var reader replayReader
	for {
		var next *storedCommit
		if next, breakAddress, err = e.readCommit(&reader, cursor); err == nil && next == nil {
			next, err = e.restoreCommit(cursor)
		}
		if err != nil {
			return end, nil, err
		} else if next == nil {
			break
		}
		if last != nil {
			if err := e.applyCommit(last); err != nil {
				return end, nil, err
			}
			reader.spareRecords = last.records[:0]
		}
		end, last, cursor = cursor, next, next.next
	}

	highestCommit, err := e.findHighestCommit(breakAddress, cursor.commit)
	if err != nil {
		return end, nil, err
	}
	durableCommit := max(e.superblock.confirmedCommit, max(highestCommit, 1)-1)
	if cursor.commit <= durableCommit {
		return end, nil, fmt.Errorf("%w: commit %d is damaged at page %d of %s, but commit %d was durable",
			ErrCorruptLog, cursor.commit, breakAddress.page, formatFileName(breakAddress.slot), durableCommit)
	}
	if last == nil {
		return end, nil, nil
	}
	if end.commit > durableCommit {
		isIntact, err := e.verifyCommitData(last)
		if err == nil && !isIntact {
			last, err = e.restoreCommit(end)
		}
		if err != nil || last == nil {
			testhook.MarkBranch("engine.torn-data")
			return end, nil, err
		}
		unconfirmed = last
	}
	return last.next, unconfirmed, e.applyCommit(last)
}

// readCommit returns the commit at cursor, or nil and the address of its first
// batch that is absent or damaged.
func (e *Engine) readCommit(reader *replayReader, cursor logCursor) (*storedCommit, address, error) {
	commit := &storedCommit{records: reader.spareRecords}
	reader.spareRecords = nil
	for {
		file := e.files.getFile(cursor.slot)
		if file == nil || cursor.page >= e.files.pagesPerFile {
			return nil, cursor.address, fmt.Errorf("%w: commit %d is at page %d of %s, which is missing or truncated",
				ErrCorruptLog, cursor.commit, cursor.page, formatFileName(cursor.slot))
		}
		header, isValid, err := e.readBatch(reader, file, cursor, commit)
		if err != nil || !isValid {
			return nil, cursor.address, err
		}
		commit.batches = append(commit.batches, storedBatch{file: file, firstPage: cursor.page, header: header})
		cursor.address, cursor.previousChecksum = header.next, header.checksum
		if header.isLast {
			cursor.commit++
			commit.next = cursor
			return commit, cursor.address, nil
		}
	}
}

// readBatch appends the records of the batch at cursor to commit.
func (e *Engine) readBatch(reader *replayReader, file *logFile, cursor logCursor, commit *storedCommit) (header batchHeader, isValid bool, err error) {
	firstPage, err := reader.readPages(file, cursor.page, 1)
	if err != nil {
		return header, false, err
	}
	if header, isValid = e.decodeHeaderAt(firstPage, cursor, len(commit.batches) == 0); !isValid {
		return header, false, nil
	}
	reader.recordBatchSize(header.getPageCount())
	start, inlineBytes := len(commit.records), min(int(header.recordBytes), inlineRecordBytes)
	commit.records = append(commit.records, firstPage[batchHeaderBytes:][:inlineBytes]...)
	if overflowBytes := int(header.recordBytes) - inlineBytes; overflowBytes > 0 {
		overflow, err := reader.readPages(file, cursor.page+1+header.dataPageCount, divideRoundingUp(overflowBytes, pageBytes))
		if err != nil {
			return header, false, err
		}
		commit.records = append(commit.records, overflow[:overflowBytes]...)
	}
	return header, xxhash.Sum64(commit.records[start:]) == header.recordsChecksum, nil
}

// decodeHeaderAt accepts only a header that continues the log at cursor.
func (e *Engine) decodeHeaderAt(page []byte, cursor logCursor, isFirstBatch bool) (header batchHeader, isValid bool) {
	header, isValid = decodeBatchHeader(page, e.log.logID)
	isChained := header.previousChecksum == cursor.previousChecksum || cursor.commit == e.superblock.startCommit && isFirstBatch
	return header, isValid && isChained && header.commit == cursor.commit && int(cursor.page)+header.getPageCount() <= int(e.files.pagesPerFile)
}

// readFilePages returns a buffer to release, with an error too.
func readFilePages(file *logFile, firstPage uint32, pageCount int) (*buffer.Buffer, error) {
	pages := buffer.Get(pageCount * pageBytes)
	_, err := file.ReadAt(pages.Bytes, int64(firstPage)*pageBytes)
	return pages, err
}

func (e *Engine) applyCommit(commit *storedCommit) error {
	for _, b := range commit.batches {
		b.file.lastCommit = b.header.commit
		e.appliedPosition = b.header.position
		e.log.writtenPageCount += uint64(b.header.getPageCount())
	}
	if err := e.index.applyRecords(commit.records); err != nil {
		return fmt.Errorf("%w: commit %d: %w", ErrCorruptLog, commit.next.commit-1, err)
	}
	if replayed := e.index.replayed; replayed != nil && replayed.start.commit == 0 {
		first := commit.batches[0]
		replayed.start = logCursor{address: address{first.file.slot, first.firstPage}, commit: first.header.commit}
		replayed.startPageCount = e.log.writtenPageCount
	}
	return nil
}

// findHighestCommit returns the highest commit number in any header that may
// have been written after the batch at breakAddress, which belongs to commit.
func (e *Engine) findHighestCommit(breakAddress address, commit uint64) (highestCommit uint64, err error) {
	for _, file := range e.files.slots {
		if file == nil {
			continue
		}
		firstPage := breakAddress.page
		if file.slot != breakAddress.slot {
			if firstCommit, err := e.scanHeaders(file, 0, 1); err != nil {
				return 0, err
			} else if firstCommit < commit {
				continue
			}
			firstPage = 0
		}
		fileCommit, err := e.scanHeaders(file, firstPage, e.files.pagesPerFile)
		if err != nil {
			return 0, err
		}
		highestCommit = max(highestCommit, fileCommit)
	}
	return highestCommit, nil
}

// scanHeaders returns the highest commit number among the headers in a range of pages.
func (e *Engine) scanHeaders(file *logFile, firstPage, endPage uint32) (highestCommit uint64, err error) {
	err = visitPages(file, firstPage, endPage, func(page []byte) {
		if header, isValid := decodeBatchHeader(page, e.log.logID); isValid {
			highestCommit = max(highestCommit, header.commit)
		}
	})
	return highestCommit, err
}

func visitPages(file *logFile, firstPage, endPage uint32, visit func(page []byte)) error {
	for ; firstPage < endPage; firstPage += scanPageCount {
		pageCount := int(min(scanPageCount, endPage-firstPage))
		pages, err := readFilePages(file, firstPage, pageCount)
		if err != nil {
			return err
		}
		for i := range pageCount {
			visit(getPage(pages.Bytes, i))
		}
		pages.Release()
	}
	return nil
}

func (e *Engine) verifyCommitData(commit *storedCommit) (isIntact bool, err error) {
	for _, b := range commit.batches {
		var digest uint64
		err := visitPages(b.file, b.firstPage+1, b.firstPage+1+b.header.dataPageCount, func(page []byte) {
			digest = extendDataDigest(digest, ComputeChecksum(page))
		})
		if err != nil || digest != b.header.dataDigest {
			return false, err
		}
	}
	return true, nil
}

func (e *Engine) rewriteCommit(commit *storedCommit) error {
	if commit == nil {
		return nil
	}
	for _, b := range commit.batches {
		pages, err := readFilePages(b.file, b.firstPage, b.header.getPageCount())
		if err == nil {
			copy(pages.Bytes, b.restoredPages)
			_, err = b.file.WriteAt(pages.Bytes, int64(b.firstPage)*pageBytes)
		}
		pages.Release()
		if err != nil {
			return err
		}
		if err := b.file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// rebuildFileTable derives the live pages and the free files from the index.
func (e *Engine) rebuildFileTable(end logCursor) error {
	head := e.files.slots[end.slot]
	head.lastCommit, head.durablePageCount = end.commit, end.page
	for _, s := range e.index.handles {
		if s == nil {
			continue
		}
		for block, stored := range e.index.iterateEntries(s) {
			if !stored.location.hasPage() {
				continue
			}
			file, page := e.files.resolveLocation(stored.location)
			if file != nil && !file.isInUse {
				e.files.markInUse(file)
			}
			if file == nil || page >= file.durablePageCount || file.owners[page] != 0 {
				return fmt.Errorf("%w: block %d of segment %s is at page %d of %s, which is missing or holds other data",
					ErrCorruptLog, block, s.key, page, formatFileName(uint32(stored.location)/e.files.pagesPerFile))
			}
			e.files.claimPage(file, page, s.getOwner(block))
		}
	}
	for slot, file := range e.files.slots {
		switch {
		case file == nil:
			e.files.unusedSlots = append(e.files.unusedSlots, uint32(slot))
		case file.isInUse:
		case e.isInTail(file):
			e.files.markInUse(file)
		default:
			e.files.free = append(e.files.free, file)
		}
	}
	return nil
}
