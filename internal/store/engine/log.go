package engine

import (
	"math/bits"
	"sync"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/platform/intmath"
)

// maxIdleBatchCount bounds the batches, with their buffers, that are kept for reuse.
const maxIdleBatchCount = 3

// batch is the part of a commit that goes into one file with one write: a page
// with the header and the first records, the data pages, further records, and
// a parity page.
type batch struct {
	file      *logFile
	firstPage uint32
	header    batchHeader
	// pages has a power-of-two capacity, which the Go allocator aligns to a page.
	pages   []byte
	records []byte
	// copies counts the writers that are filling data pages without the engine's
	// mutex. Add requires that mutex. Whoever reads or moves pages waits first.
	copies sync.WaitGroup
}

func (b *batch) getPageCount() int {
	return b.header.countPages(len(b.records))
}

func (b *batch) getAddress() address { return address{b.file.slot, b.firstPage} }

func (b *batch) resizePages(pageCount int) {
	sizeBytes := pageCount * pageBytes
	if sizeBytes > cap(b.pages) {
		b.copies.Wait()
		b.pages = append(make([]byte, 0, 1<<bits.Len(uint(sizeBytes-1))), b.pages...)
	}
	b.pages = b.pages[:sizeBytes]
}

// logWriter collects mutations in the open commit. Its batches may span files;
// their records form one byte stream, which recovery applies whole or not at all.
type logWriter struct {
	files *fileTable
	logID uint64
	// commit is the number of the open commit.
	commit        uint64
	durableCommit uint64
	// open has the batches of the open commit, of which there is at least one.
	// flushing has those of the commit that is being written.
	open, flushing, idle []*batch
	// pendingBytes is the size of the data and records of the open commit.
	pendingBytes int
	// writtenPageCount counts the pages of all sealed commits.
	writtenPageCount uint64
	// previousChecksum is guarded by the commit mutex alone.
	previousChecksum uint64
}

func (w *logWriter) getCurrentBatch() *batch { return w.open[len(w.open)-1] }

// getLatestCommit returns the commit that has the latest mutation.
func (w *logWriter) getLatestCommit() uint64 {
	if w.pendingBytes == 0 {
		return w.commit - 1
	}
	return w.commit
}

func (w *logWriter) getFreePageCount(b *batch) int {
	return int(w.files.pagesPerFile-b.firstPage) - b.getPageCount()
}

func (w *logWriter) startBatch(file *logFile, firstPage uint32) *batch {
	var b *batch
	if last := len(w.idle) - 1; last >= 0 {
		b, w.idle = w.idle[last], w.idle[:last]
	} else {
		b = &batch{}
	}
	*b = batch{file: file, firstPage: firstPage, pages: b.pages[:0], records: b.records[:0]}
	// Only a log of minFormatVersion can continue on the last page of a file.
	if int(w.files.pagesPerFile-firstPage) >= minBatchPageCount {
		b.header.parity = parityMetadata
	}
	file.lastCommit = w.commit
	w.open = append(w.open, b)
	return b
}

// reserveSpace ensures that the pages and records can be appended and
// committed, and that keptFileCount files are still free afterwards.
func (w *logWriter) reserveSpace(dataPageCount, recordBytes, keptFileCount int) error {
	// The extra pages are the empty batch of the next commit.
	missingPageCount := dataPageCount + intmath.DivideRoundingUp(recordBytes, pageBytes) + minBatchPageCount - w.getFreePageCount(w.getCurrentBatch())
	if missingPageCount > 0 {
		keptFileCount += intmath.DivideRoundingUp(missingPageCount, int(w.files.pagesPerFile)-minBatchPageCount)
	}
	return w.files.ensureFreeFiles(keptFileCount)
}

// pageCopier has the data pages of one batch that a writer has yet to fill.
type pageCopier struct {
	batch  *batch
	copies []pageCopy
}

type pageCopy struct{ destination, source []byte }

// addCopy appends a page to b. It requires the engine's mutex.
func (c *pageCopier) addCopy(b *batch, source []byte) {
	// Growing b.pages waits for all of its copies, including those of c.
	if c.batch != b || len(b.pages) == cap(b.pages) {
		c.finishCopies()
	}
	b.resizePages(1 + int(b.header.dataPageCount))
	if c.batch == nil {
		c.batch = b
		b.copies.Add(1)
	}
	c.copies = append(c.copies, pageCopy{getPage(b.pages, int(b.header.dataPageCount)), source})
}

// finishCopies fills the pages. It needs no lock.
func (c *pageCopier) finishCopies() {
	if c.batch == nil {
		return
	}
	for _, pending := range c.copies {
		copy(pending.destination, pending.source)
	}
	c.batch.copies.Done()
	clear(c.copies)
	c.batch, c.copies = nil, c.copies[:0]
}

// appendPage adds a data page, for which space is reserved. The caller must
// finish the copies of copier.
func (w *logWriter) appendPage(data []byte, checksum uint32, owner pageOwner, copier *pageCopier) location {
	b := w.getCurrentBatch()
	if w.getFreePageCount(b) == 0 {
		b = w.startBatch(w.files.takeFreeFile(), 0)
	}
	b.header.dataPageCount++
	b.header.dataDigest = extendDataDigest(b.header.dataDigest, checksum)
	copier.addCopy(b, data)
	w.pendingBytes += pageBytes
	page := b.firstPage + b.header.dataPageCount
	w.files.claimPage(b.file, page, owner)
	return w.files.getLocation(b.file, page)
}

// appendRecords adds records, for which space is reserved.
func (w *logWriter) appendRecords(records []byte) {
	w.pendingBytes += len(records)
	for b := w.getCurrentBatch(); ; b = w.startBatch(w.files.takeFreeFile(), 0) {
		capacityBytes := (int(w.files.pagesPerFile-b.firstPage)-b.header.countPages(0))*pageBytes + inlineRecordBytes
		byteCount := min(len(records), capacityBytes-len(b.records))
		b.records = append(b.records, records[:byteCount]...)
		if records = records[byteCount:]; len(records) == 0 {
			return
		}
	}
}

// findPendingPage returns a data page that is not yet durable.
func (w *logWriter) findPendingPage(file *logFile, page uint32) []byte {
	for _, batches := range [...][]*batch{w.flushing, w.open} {
		for _, b := range batches {
			if b.file == file && page > b.firstPage && page <= b.firstPage+b.header.dataPageCount {
				b.copies.Wait()
				return getPage(b.pages, int(page-b.firstPage))
			}
		}
	}
	panic("engine: a page is neither durable nor in a batch")
}

// sealCommit turns the open commit into the flushing one and opens the next.
func (w *logWriter) sealCommit(position Position, hasFullParity bool) {
	last := w.getCurrentBatch()
	if hasFullParity {
		last.header.parity = parityFull
	}
	w.flushing, w.open = w.open, w.flushing[:0]
	sealedCommit := w.commit
	w.commit++
	w.pendingBytes = 0
	if w.getFreePageCount(last) < minBatchPageCount {
		w.startBatch(w.files.takeFreeFile(), 0)
	} else {
		w.startBatch(last.file, last.firstPage+uint32(last.getPageCount()))
	}
	for i, b := range w.flushing {
		next := w.open[0]
		if b != last {
			next = w.flushing[i+1]
		}
		b.header.commit, b.header.position, b.header.next = sealedCommit, position, next.getAddress()
		b.header.recordBytes, b.header.isFirst, b.header.isLast = uint32(len(b.records)), i == 0, b == last
		b.resizePages(b.getPageCount())
		w.writtenPageCount += uint64(b.getPageCount())
	}
}

// flushCommit writes and syncs the flushing commit. It runs without the
// engine's mutex, under which readers may copy the data pages meanwhile.
func (w *logWriter) flushCommit() error {
	for _, b := range w.flushing {
		b.copies.Wait()
		inlineBytes := copy(b.pages[batchHeaderBytes:pageBytes], b.records)
		clear(b.pages[batchHeaderBytes+inlineBytes : pageBytes])
		overflow := b.pages[(1+int(b.header.dataPageCount))*pageBytes:]
		clear(overflow[copy(overflow, b.records[inlineBytes:]):])
		b.header.previousChecksum, b.header.recordsChecksum = w.previousChecksum, xxhash.Sum64(b.records)
		b.header.encode(b.pages, w.logID)
		w.previousChecksum = b.header.checksum
		if b.header.parity != parityNone {
			b.header.addCoveredPages(getPage(b.pages, b.getPageCount()-1), b.pages)
		}
		if _, err := b.file.WriteAt(b.pages, int64(b.firstPage)*pageBytes); err != nil {
			return err
		}
	}
	for _, b := range w.flushing {
		if err := b.file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// finishCommit records that the flushing commit is durable.
func (w *logWriter) finishCommit() {
	w.durableCommit = w.commit - 1
	for _, b := range w.flushing {
		b.file.durablePageCount = b.firstPage + uint32(b.getPageCount())
		if len(w.idle) < maxIdleBatchCount {
			w.idle = append(w.idle, b)
		}
	}
	clear(w.flushing)
	w.flushing = w.flushing[:0]
}
