package engine

import (
	"crypto/subtle"
	"slices"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/platform/testhook"
)

// Every batch ends in a parity page, from which recovery restores any one page of
// its header and records. See journal/decisions/log-damage.md.
//
// Recovery discards a last commit with damaged data as torn, so Commit must not
// report a commit as durable while damage could have that effect. Every commit is
// therefore confirmed in the superblock, which costs a second sync. The parity of a
// small commit covers its data too. See journal/bugs/store/two-damaged-pages-lose-write.md.

const (
	// maxParityDataPageCount is 1 because damage to several blocks of guest data
	// must not discard a commit, and one parity page restores only one page.
	maxParityDataPageCount = 1
	halfPageBytes          = pageBytes / 2
	// maxSearchedRecordBytes bounds correctRecords, whose time is quadratic, to
	// about two minutes. It is enough for the checkpoints of a node under a light load.
	maxSearchedRecordBytes = 2*stepBytes + 64<<10
)

// canUseFullParity reports whether the parity page of the open commit can cover all of it.
func (e *Engine) canUseFullParity() bool {
	b := e.log.getCurrentBatch()
	return len(e.log.open) == 1 && b.header.parity != parityNone && b.header.dataPageCount <= maxParityDataPageCount && len(b.records) <= inlineRecordBytes
}

func (h *batchHeader) isDataPage(pageIndex int) bool {
	return pageIndex > 0 && pageIndex <= int(h.dataPageCount)
}

// isCovered reports whether the parity page is computed from the page at pageIndex.
func (h *batchHeader) isCovered(pageIndex int) bool {
	return pageIndex < h.getPageCount()-1 && (h.parity == parityFull || !h.isDataPage(pageIndex))
}

// addPage XORs page into sum. The halves of a header page are swapped, which keeps
// a parity page from starting with the log id, like a header.
func addPage(sum, page []byte, isHeaderPage bool) {
	first, second := page[:halfPageBytes], page[halfPageBytes:]
	if isHeaderPage {
		first, second = second, first
	}
	subtle.XORBytes(sum, sum[:halfPageBytes], first)
	subtle.XORBytes(sum[halfPageBytes:], sum[halfPageBytes:], second)
}

// addCoveredPages XORs the covered ones among the pages of the batch into sum.
func (h *batchHeader) addCoveredPages(sum, pages []byte) {
	for index := range h.getPageCount() {
		if h.isCovered(index) {
			addPage(sum, getPage(pages, index), index == 0)
		}
	}
}

// splitRecords returns the two parts of the records in the pages of the batch.
func (h *batchHeader) splitRecords(pages []byte) (inline, overflow []byte) {
	inline = pages[batchHeaderBytes:][:min(h.recordBytes, inlineRecordBytes)]
	return inline, pages[(1+int(h.dataPageCount))*pageBytes:][:int(h.recordBytes)-len(inline)]
}

func (h *batchHeader) hasIntactData(pages []byte) bool {
	var digest uint64
	for index := range int(h.dataPageCount) {
		digest = extendDataDigest(digest, ComputeChecksum(getPage(pages, 1+index)))
	}
	return digest == h.dataDigest
}

// hasIntactParity reports whether the parity page of b matches the pages that it covers.
func (r *logReader) hasIntactParity(b storedBatch) bool {
	if b.header.parity == parityNone {
		return true
	}
	var sum [pageBytes]byte
	for index := range b.header.getPageCount() {
		if b.header.isCovered(index) || index == b.header.getPageCount()-1 {
			addPage(sum[:], r.readPages(b.file, b.firstPage+uint32(index), 1), index == 0)
		}
	}
	return sum == [pageBytes]byte{}
}

// restoreBatch is readBatch for a batch with one damaged page or, if it has no
// parity page, one flipped bit. It changes no file.
func (r *logReader) restoreBatch(file *logFile, cursor logCursor, records []byte) (b storedBatch, _ []byte, isRestored bool) {
	encoded := slices.Clone(r.readPages(file, cursor.page, 1)[:batchHeaderBytes])
	correctChecksummedBytes(encoded)
	header, isValid := r.decodeHeaderAt(encoded, cursor)
	if !isValid {
		if header, isValid = r.findHeaderInParity(file, cursor); !isValid {
			return b, records, false
		}
	}
	pages := slices.Clone(r.readPages(file, cursor.page, header.getPageCount()))
	inline, overflow := header.splitRecords(pages)
	start := len(records)
	isIntact := func() bool {
		stored, _ := r.decodeHeaderAt(pages, cursor)
		records = append(append(records[:start], inline...), overflow...)
		return stored == header && xxhash.Sum64(records[start:]) == header.recordsChecksum && (header.parity != parityFull || header.hasIntactData(pages))
	}
	if !header.restorePage(pages, isIntact) {
		copy(pages, encoded)
		// A later commit may be torn, and the search would only waste time on it.
		canSearch := header.parity == parityNone && cursor.commit <= r.superblock.confirmedCommit
		if !isIntact() && (!canSearch || !correctRecords(records[start:], header.recordsChecksum)) {
			return b, records[:start], false
		}
	}
	testhook.MarkBranch("engine.commit-restored")
	return storedBatch{file: file, firstPage: cursor.page, header: header, restoredPages: pages}, records, true
}

// restorePage takes each covered page in turn for the damaged one, until isIntact
// accepts the result. Otherwise it leaves pages unchanged.
func (h *batchHeader) restorePage(pages []byte, isIntact func() bool) bool {
	if h.parity == parityNone {
		return false
	}
	difference := slices.Clone(getPage(pages, h.getPageCount()-1))
	h.addCoveredPages(difference, pages)
	for index := range h.getPageCount() {
		if h.isCovered(index) {
			if addPage(getPage(pages, index), difference, index == 0); isIntact() {
				return true
			}
			addPage(getPage(pages, index), difference, index == 0)
		}
	}
	return false
}

// findHeaderInParity computes the header at cursor without its page. The header is
// in the XOR of the parity page and the record pages before it, but only the header
// tells where those are. They are the run of pages whose XOR has the log id.
func (r *logReader) findHeaderInParity(file *logFile, cursor logCursor) (header batchHeader, isFound bool) {
	var sum, encoded [batchHeaderBytes]byte
	// earlierSums has the XOR of each prefix of the pages, by its first word.
	earlierSums := map[uint64][][batchHeaderBytes]byte{0: {sum}}
	for _, page := range r.iteratePages(file, cursor.page+1, r.superblock.pagesPerFile) {
		subtle.XORBytes(sum[:], sum[:], page[halfPageBytes:])
		word := littleEndian.Uint64(sum[:])
		for _, earlier := range earlierSums[word^r.superblock.logID] {
			subtle.XORBytes(encoded[:], sum[:], earlier[:])
			if header, isFound = r.decodeHeaderAt(encoded[:], cursor); isFound {
				return header, true
			}
		}
		earlierSums[word] = append(earlierSums[word], sum)
	}
	return header, false
}

// correctChecksummedBytes is hasValidChecksum after correcting at most one flipped bit.
func correctChecksummedBytes(encoded []byte) bool {
	for index := 0; !hasValidChecksum(encoded); index++ {
		if index == len(encoded) {
			return false
		}
		correctByte(&encoded[index], func() bool { return hasValidChecksum(encoded) })
	}
	return true
}

// correctRecords searches for the one flipped bit that keeps records from having checksum.
func correctRecords(records []byte, checksum uint64) bool {
	if len(records) > maxSearchedRecordBytes {
		return false
	}
	prefix := xxhash.New()
	for index := range records {
		isIntact := func() bool {
			digest := *prefix
			_, _ = digest.Write(records[index:])
			return digest.Sum64() == checksum
		}
		if correctByte(&records[index], isIntact) {
			return true
		}
		_, _ = prefix.Write(records[index : index+1])
	}
	return false
}

// correctByte flips the bit of target with which isIntact reports true, if there is one.
func correctByte(target *byte, isIntact func() bool) bool {
	original := *target
	for bit := range 8 {
		if *target = original ^ 1<<bit; isIntact() {
			return true
		}
	}
	*target = original
	return false
}
