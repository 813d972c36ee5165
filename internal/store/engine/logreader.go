package engine

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/intmath"
)

const (
	// smallBatchPageCount is the mean number of data pages up to which reading ahead pays.
	smallBatchPageCount = 64
	// These limits separate bad sectors, which recovery skips, from a failing device,
	// whose data may be readable again later. A file counts if its first page does.
	maxUnreadablePageCount, maxUnreadableFileCount = 256, 3
)

// logCursor identifies a batch in the chain of batches.
type logCursor struct {
	address
	commit           uint64
	previousChecksum uint64
	// isStart is true where replay starts, and previousChecksum is unknown.
	isStart bool
}

type storedBatch struct {
	file      *logFile
	firstPage uint32
	header    batchHeader
	// restoredPages is the whole batch if the file has a damaged page of it.
	restoredPages []byte
}

func (b *storedBatch) getNextCursor() logCursor {
	return logCursor{address: b.header.next, commit: b.header.commit + uint64(encodeBool(b.header.isLast)), previousChecksum: b.header.checksum}
}

// logReader reads the headers and records of the log. Where batches are small it
// reads ahead, data pages included, instead of waiting for the disk per batch. An
// unreadable page reads as zeros, so that it counts as damaged.
type logReader struct {
	superblock superblock

	ahead readAhead
	pages []byte
	// meanDataBytes is a moving average over the latest batches.
	meanDataBytes int
	// spareRecords is the buffer of a commit that has been applied. Without reuse,
	// garbage would double the heap while the index is loaded.
	spareRecords []byte

	unreadablePages     map[address]bool
	unreadableFileCount int
	readError           error
}

// newLogReader requires a call of ahead.dropWindows if pendingReadCount exceeds 1.
func (e *Engine) newLogReader(pendingReadCount int) *logReader {
	ahead := readAhead{pagesPerFile: e.files.pagesPerFile, maxWindowCount: pendingReadCount}
	return &logReader{superblock: e.superblock, ahead: ahead, unreadablePages: map[address]bool{}}
}

// checkDevice returns an error if too many reads have failed.
func (r *logReader) checkDevice() error {
	if isResourceError(r.readError) { // It must not pass for damage.
		return r.readError
	}
	if len(r.unreadablePages) >= maxUnreadablePageCount || r.unreadableFileCount >= maxUnreadableFileCount {
		return fmt.Errorf("%d pages of the log are unreadable: %w", len(r.unreadablePages), r.readError)
	}
	return nil
}

// readPages returns pages that are valid until the next call.
func (r *logReader) readPages(file *logFile, firstPage uint32, pageCount int) []byte {
	if r.meanDataBytes > smallBatchPageCount*pageBytes {
		return r.loadPages(file, firstPage, pageCount)
	}
	return r.streamPages(file, firstPage, pageCount)
}

func (r *logReader) resizePages(pageCount int) {
	if cap(r.pages) < pageCount*pageBytes {
		r.pages = allocateAligned(pageCount * pageBytes)
	}
	r.pages = r.pages[:pageCount*pageBytes]
}

// streamPages is readPages that always reads ahead.
func (r *logReader) streamPages(file *logFile, firstPage uint32, pageCount int) []byte {
	if r.resizePages(pageCount); r.ahead.readPages(file, r.pages, firstPage) == nil {
		return r.pages
	}
	return r.loadPages(file, firstPage, pageCount)
}

// loadPages is readPages without reading ahead.
func (r *logReader) loadPages(file *logFile, firstPage uint32, pageCount int) []byte {
	r.resizePages(pageCount)
	if _, err := file.ReadAt(r.pages, int64(firstPage)*pageBytes); err == nil {
		return r.pages
	}
	clear(r.pages)
	for index := 0; index < pageCount && r.checkDevice() == nil; index++ {
		page := firstPage + uint32(index)
		if _, err := file.ReadAt(getPage(r.pages, index), int64(page)*pageBytes); err != nil {
			clear(getPage(r.pages, index))
			if page == 0 && !r.unreadablePages[address{file.slot, page}] {
				r.unreadableFileCount++
			}
			r.unreadablePages[address{file.slot, page}], r.readError = true, err
		}
	}
	return r.pages
}

// iteratePages yields the pages of a range. The caller must not read meanwhile.
func (r *logReader) iteratePages(file *logFile, firstPage, endPage uint32) iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		for start := firstPage; start < endPage; start += windowPageCount {
			pageCount := min(windowPageCount, endPage-start)
			pages := r.streamPages(file, start, int(pageCount))
			for index := range pageCount {
				if !yield(start+index, getPage(pages, int(index))) {
					return
				}
			}
		}
	}
}

// decodeHeaderAt accepts only a header that continues the log at cursor.
func (r *logReader) decodeHeaderAt(page []byte, cursor logCursor) (header batchHeader, isValid bool) {
	header, isValid = decodeBatchHeader(page, r.superblock.logID)
	isChained := header.previousChecksum == cursor.previousChecksum || cursor.isStart
	return header, isValid && isChained && header.commit == cursor.commit && int(cursor.page)+header.getPageCount() <= int(r.superblock.pagesPerFile)
}

// readBatch appends the records of the batch at cursor to records, if its header
// and its records are intact.
func (r *logReader) readBatch(file *logFile, cursor logCursor, records []byte) (b storedBatch, _ []byte, isIntact bool) {
	firstPage := r.readPages(file, cursor.page, 1)
	header, isValid := r.decodeHeaderAt(firstPage, cursor)
	if !isValid {
		return b, records, false
	}
	r.meanDataBytes += (int(header.dataPageCount)*pageBytes - r.meanDataBytes) / 4
	start, inlineBytes := len(records), min(int(header.recordBytes), inlineRecordBytes)
	records = append(records, firstPage[batchHeaderBytes:][:inlineBytes]...)
	if overflowBytes := int(header.recordBytes) - inlineBytes; overflowBytes > 0 {
		overflow := r.readPages(file, cursor.page+1+header.dataPageCount, intmath.DivideRoundingUp(overflowBytes, pageBytes))
		records = append(records, overflow[:overflowBytes]...)
	}
	if xxhash.Sum64(records[start:]) != header.recordsChecksum {
		return b, records[:start], false
	}
	return storedBatch{file: file, firstPage: cursor.page, header: header}, records, true
}

func (r *logReader) hasIntactData(b storedBatch) bool {
	if b.restoredPages != nil {
		return b.header.hasIntactData(b.restoredPages)
	}
	return b.header.hasIntactData(r.readPages(b.file, b.firstPage, b.header.getPageCount()))
}

// listFirstBatches returns the batches on the first page of each of files, which may be nil.
func (r *logReader) listFirstBatches(files []*logFile) []storedBatch {
	batches, errs := make([]storedBatch, len(files)), make([]error, len(files))
	decodePage := func(index int, page []byte) {
		if header, isValid := decodeBatchHeader(page, r.superblock.logID); isValid {
			batches[index] = storedBatch{file: files[index], header: header}
		}
	}
	runInParallel(len(files), func(index int) {
		if files[index] == nil {
			return
		}
		page := buffer.Get(pageBytes)
		defer page.Release()
		if _, errs[index] = files[index].ReadAt(page.Bytes, 0); errs[index] == nil {
			decodePage(index, page.Bytes)
		}
	})
	for index, err := range errs {
		if err != nil {
			decodePage(index, r.loadPages(files[index], 0, 1))
		}
	}
	return slices.DeleteFunc(batches, func(b storedBatch) bool { return b.file == nil })
}

// listHeaders returns the batches whose headers are in a range of pages.
func (r *logReader) listHeaders(file *logFile, firstPage, endPage uint32) (batches []storedBatch) {
	for page, contents := range r.iteratePages(file, firstPage, endPage) {
		if header, isValid := decodeBatchHeader(contents, r.superblock.logID); isValid {
			// A commit continues only at the start of a file.
			header.isFirst = header.isFirst || page > 0
			batches = append(batches, storedBatch{file: file, firstPage: page, header: header})
		}
	}
	return batches
}

// loadIntactBatch returns the pages of a batch that was found intact, with a new parity page, since
// that may be unreadable or torn. It verifies them again: a page may have become unreadable since.
func (r *logReader) loadIntactBatch(b storedBatch) ([]byte, error) {
	pages := slices.Clone(r.readPages(b.file, b.firstPage, b.header.getPageCount()))
	header, _ := decodeBatchHeader(pages, r.superblock.logID)
	if header != b.header || !header.hasIntactData(pages) || xxhash.Sum64(slices.Concat(header.splitRecords(pages))) != header.recordsChecksum {
		return nil, errors.Join(fmt.Errorf("commit %d differs between two reads of %s", b.header.commit, formatFileName(b.file.slot)), r.readError)
	}
	if header.parity != parityNone {
		parityPage := getPage(pages, header.getPageCount()-1)
		clear(parityPage)
		header.addCoveredPages(parityPage, pages)
	}
	return pages, nil
}
