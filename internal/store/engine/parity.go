package engine

import (
	"crypto/subtle"
	"slices"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/platform/testhook"
)

// Recovery discards a damaged last commit as torn, so Commit must not report a
// commit as durable while one damaged page could have that effect. A small commit
// ends in a parity page, from which recovery restores any one of its pages. Every
// other commit is confirmed in the superblock, which costs a second sync. See
// journal/last-commit.md.

// maxParityDataPageCount is 1 because damage to several blocks of guest data
// must not discard a commit, and one parity page restores only one page.
const maxParityDataPageCount = 1

// canUseParity reports whether the open commit can end in a parity page.
func (e *Engine) canUseParity() bool {
	b := e.log.getCurrentBatch()
	isSmall := len(e.log.open) == 1 && b.header.dataPageCount <= maxParityDataPageCount && len(b.records) <= inlineRecordBytes
	// reserveSpace does not count the parity page, so it must take neither the
	// header page of the next commit nor the reserve of a full disk.
	return isSmall && e.log.getFreePageCount(b) >= 2 && len(e.files.free) >= e.getDataReserve()
}

// restorePage computes the page at pageIndex of a batch with parity from its other
// pages. The parity page is the XOR of the data and of the header page with its
// halves swapped. The swap keeps it from starting with the log id, like a header.
func restorePage(pages []byte, pageIndex int) {
	const halfBytes = pageBytes / 2
	target := getPage(pages, pageIndex)
	clear(target)
	for sourceIndex := range len(pages) / pageBytes {
		switch source := getPage(pages, sourceIndex); {
		case sourceIndex == pageIndex:
		case sourceIndex == 0 || pageIndex == 0:
			subtle.XORBytes(target[:halfBytes], target[:halfBytes], source[halfBytes:])
			subtle.XORBytes(target[halfBytes:], target[halfBytes:], source[:halfBytes])
		default:
			subtle.XORBytes(target, target, source)
		}
	}
}

// restoreCommit returns the commit at cursor if it has a parity page and at most
// one damaged page, and otherwise nil. It changes no file.
func (e *Engine) restoreCommit(cursor logCursor) (*storedCommit, error) {
	file := e.files.getFile(cursor.slot)
	pageCount := min(maxParityDataPageCount+2, int(e.files.pagesPerFile-cursor.page))
	stored, err := readFilePages(file, cursor.page, pageCount)
	defer stored.Release()
	if err != nil {
		return nil, err
	}
	// The header may be the damaged page, so the size of the batch is unknown.
	for parityIndex := 1; parityIndex < pageCount; parityIndex++ {
		for damagedIndex := range parityIndex {
			pages := slices.Clone(stored.Bytes[:(parityIndex+1)*pageBytes])
			restorePage(pages, damagedIndex)
			if header, records, isIntact := e.verifyParityBatch(pages, cursor); isIntact {
				testhook.MarkBranch("engine.commit-restored")
				return &storedCommit{
					batches: []storedBatch{{file: file, firstPage: cursor.page, header: header, restoredPages: pages}},
					records: slices.Clone(records),
					next:    logCursor{header.next, cursor.commit + 1, header.checksum},
				}, nil
			}
		}
	}
	return nil, nil
}

// verifyParityBatch reports whether pages is the whole commit at cursor.
func (e *Engine) verifyParityBatch(pages []byte, cursor logCursor) (header batchHeader, records []byte, isIntact bool) {
	header, isValid := e.decodeHeaderAt(pages, cursor, true)
	if !isValid || !header.hasParity || !header.isLast || header.recordBytes > inlineRecordBytes || header.getPageCount()*pageBytes != len(pages) {
		return header, nil, false
	}
	var digest uint64
	for index := range int(header.dataPageCount) {
		digest = extendDataDigest(digest, ComputeChecksum(getPage(pages, 1+index)))
	}
	records = pages[batchHeaderBytes:][:header.recordBytes]
	return header, records, digest == header.dataDigest && xxhash.Sum64(records) == header.recordsChecksum
}
