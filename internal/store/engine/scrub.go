package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"drainless/internal/platform/buffer"
)

const (
	// maxScrubCount bounds the versions that one call of Scrub reads.
	maxScrubCount = 1024
	// scrubSavePageCount is the most that a crash makes the scrub repeat.
	scrubSavePageCount = 1024
	// chargedDataPageCount of the data pages of a batch count as read, for reading ahead.
	chargedDataPageCount = 16
)

type blockAddress struct {
	key   SegmentKey
	block uint64
}

// scrubProgress is the state of one pass of the scrub: first the superblock and
// the commits that replay would read, then the segments in the order of their keys.
type scrubProgress struct {
	mutex sync.Mutex
	// missingBlocks has the blocks that Open found no file for. They go first.
	missingBlocks []missingVersion
	// logCursor is the next batch, if its commit is at most lastCommit and not zero.
	logCursor  logCursor
	lastCommit uint64
	// remaining has the segments of the pass, the first from nextBlock on.
	remaining        []SegmentKey
	nextBlock        uint64
	unsavedPageCount int
	// The remaining fields are guarded by the engine's mutex instead. probeCount counts the successful probes.
	metadataErrorCount, probeCount uint64
	probeSlot                      int
}

func (p *scrubProgress) isRunning() bool {
	return len(p.missingBlocks) > 0 || p.logCursor.commit != 0 || len(p.remaining) > 0
}

// ScrubStep is the outcome of one call of AdvanceScrub.
type ScrubStep struct {
	// Corrupt has versions of the segment Key.
	Key     SegmentKey
	Corrupt []CorruptBlock
	// MetadataError describes damaged metadata. Maintain replaces it.
	MetadataError error
	// PageCount is the number of pages that were verified.
	PageCount int
}

// StartScrub begins a pass over everything that the engine stores.
func (e *Engine) StartScrub() {
	e.scrub.mutex.Lock()
	defer e.scrub.mutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.scrub.logCursor, e.scrub.lastCommit = e.superblock.getStartCursor(), e.log.durableCommit
	e.scrub.remaining, e.scrub.nextBlock = e.index.listKeys(), 0
}

// IsScrubRunning reports whether a pass is incomplete, which it may be from Open on.
func (e *Engine) IsScrubRunning() bool {
	e.scrub.mutex.Lock()
	defer e.scrub.mutex.Unlock()
	return e.scrub.isRunning()
}

// AdvanceScrub verifies about maxCount pages of the running pass.
func (e *Engine) AdvanceScrub(maxCount int) ScrubStep {
	p := &e.scrub
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.missingBlocks) > 0:
		missing := p.missingBlocks[0]
		p.missingBlocks = p.missingBlocks[1:]
		return ScrubStep{Key: missing.key.getRoot(), Corrupt: e.Scrub(missing.key, missing.block, 1).Corrupt, PageCount: 1}
	case p.logCursor.commit != 0:
		step := e.scrubLog(maxCount)
		if p.logCursor.commit == 0 {
			e.saveScrubCursor()
		}
		return step
	case len(p.remaining) == 0:
		return ScrubStep{}
	}
	key := p.remaining[0]
	result := e.Scrub(key, p.nextBlock, maxCount)
	if p.nextBlock = result.NextBlock; result.IsDone {
		p.remaining, p.nextBlock = p.remaining[1:], 0
	}
	if p.unsavedPageCount += result.VerifiedCount; p.unsavedPageCount >= scrubSavePageCount || len(p.remaining) == 0 {
		e.saveScrubCursor()
	}
	return ScrubStep{Key: key.getRoot(), Corrupt: result.Corrupt, MetadataError: result.IndexError, PageCount: result.VerifiedCount}
}

// saveScrubCursor adds the position of the pass to the open commit. On a full disk
// the previous one stays. AdvanceScrub must not run meanwhile.
func (e *Engine) saveScrubCursor() {
	var cursor blockAddress
	if len(e.scrub.remaining) > 0 {
		cursor = blockAddress{e.scrub.remaining[0], e.scrub.nextBlock}
	}
	e.scrub.unsavedPageCount = 0
	e.mutex.Lock()
	defer e.mutex.Unlock()
	record := appendScrubCursorRecord(e.record[:0], cursor)
	if cursor != e.index.scrubCursor && e.reserveSpace(0, len(record), e.getMetadataReserve()) == nil {
		e.index.scrubCursor = cursor
		e.appendRecords(record)
	}
}

// resumeScrub continues the pass that a restart interrupted.
func (e *Engine) resumeScrub() {
	if cursor := e.index.scrubCursor; cursor != (blockAddress{}) {
		keys := e.index.listKeys()
		offset, isFound := slices.BinarySearchFunc(keys, cursor.key, SegmentKey.Compare)
		if e.scrub.remaining = keys[offset:]; isFound {
			e.scrub.nextBlock = cursor.block
		}
	}
}

// scrubLog verifies the metadata of the next batches.
func (e *Engine) scrubLog(maxCount int) (step ScrubStep) {
	cursor := &e.scrub.logCursor
	if cursor.isStart {
		step.MetadataError = e.verifySuperblock()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	reader := e.newLogReader(1)
	// A checkpoint frees the files before it, also while they are being read.
	isNeeded := func() bool { return e.superblock.startCommit <= cursor.commit && cursor.commit <= e.scrub.lastCommit }
	for step.MetadataError == nil && isNeeded() && step.PageCount < maxCount {
		file := e.files.getFile(cursor.slot)
		var b storedBatch
		var isIntact bool
		e.runUnlocked(func() {
			if file != nil {
				b, reader.spareRecords, isIntact = reader.readBatch(file, *cursor, reader.spareRecords[:0])
				isIntact = isIntact && reader.hasIntactParity(b)
			}
		})
		switch {
		case isIntact:
			*cursor = b.getNextCursor()
			step.PageCount += b.header.getPageCount() - max(0, int(b.header.dataPageCount)-chargedDataPageCount)
		case isResourceError(reader.readError):
			return ScrubStep{PageCount: maxCount} // The next call repeats the batch.
		case isNeeded():
			step.MetadataError = fmt.Errorf("commit %d is corrupt in the batch at page %d of %s", cursor.commit, cursor.page, formatFileName(cursor.slot))
		}
	}
	if step.MetadataError != nil {
		e.unprotectedCommit = e.log.durableCommit
		e.scrub.metadataErrorCount++
	}
	if step.MetadataError != nil || !isNeeded() {
		*cursor = logCursor{}
	}
	return step
}

// ProbeRead reads one page, of another file each time, and returns the I/O error. Its
// successes are the clock by which compaction retries the files that it could not read.
func (e *Engine) ProbeRead() error {
	e.mutex.Lock()
	var file *logFile
	for file == nil {
		e.scrub.probeSlot = (e.scrub.probeSlot + 1) % len(e.files.slots)
		file = e.files.slots[e.scrub.probeSlot]
	}
	e.mutex.Unlock()
	page := buffer.Get(pageBytes)
	defer page.Release()
	if _, err := file.ReadAt(page.Bytes, 0); !errors.Is(err, fs.ErrClosed) && !isResourceError(err) { // Maintain may have removed it.
		if err == nil {
			e.mutex.Lock()
			e.scrub.probeCount++
			e.mutex.Unlock()
		}
		return err
	}
	return nil
}

// Scrub reads and verifies the stored versions with data, settled or not, of the
// blocks from firstBlock on. It stops after about maxCount versions. It does
// I/O, but not under the engine's lock.
func (e *Engine) Scrub(key SegmentKey, firstBlock uint64, maxCount int) ScrubResult {
	e.mutex.Lock()
	maxCount = min(max(maxCount, 1), maxScrubCount)
	candidates, endBlock, indexError := e.selectSettledCandidates(key, firstBlock, maxCount)
	candidates, endBlock = e.index.addUnsettledCandidates(e.getSegment(key), candidates, firstBlock, endBlock, maxCount)
	data := buffer.Get(len(candidates) * pageBytes)
	defer data.Release()
	read := PendingRead{blocks: make([]Block, len(candidates)), data: data.Bytes}
	for i, candidate := range candidates {
		read.blocks[i] = candidate.Block
	}
	e.locatePages(&read)
	e.mutex.Unlock()

	e.finishInParallel(read)
	result := ScrubResult{IndexError: indexError, VerifiedCount: len(candidates), NextBlock: endBlock, IsDone: endBlock == MaxBlockCount}
	for i, block := range read.blocks {
		if block.State == BlockCorrupt {
			result.Corrupt = append(result.Corrupt, CorruptBlock{candidates[i].number, block.Version})
		}
	}
	return result
}

type scrubCandidate struct {
	Block
	number uint64
}

// selectSettledCandidates returns at most maxCount settled versions with data, which are all from
// firstBlock up to endBlock. They are in one chunk, whose index pages it verifies with the first of them.
func (e *Engine) selectSettledCandidates(key SegmentKey, firstBlock uint64, maxCount int) (candidates []scrubCandidate, endBlock uint64, indexError error) {
	s := e.getSegment(key)
	c := s.findNextChunk(firstBlock / ChunkBlocks)
	for skippedCount := 0; c != nil && c.detail == nil && skippedCount < maxScrubCount; skippedCount++ {
		c = s.findNextChunk(c.getEnd())
	}
	if c == nil {
		return nil, MaxBlockCount, nil
	}
	reference, endBlock := chunkReference{s, c.index}, c.getEnd()*ChunkBlocks
	if set := c.getPageSet(); set != nil && firstBlock <= c.getFirstBlock() {
		var load pageLoad
		load.addPages(reference, set, set.selectWithParity())
		e.loadPages(&load, e.finishInParallel)
		defer load.data.Release()
		if pages := &load.sets[0]; pages.hasFailed {
			return nil, endBlock, pages.getError()
		} else if e.cache.addPages(pages); pages.isDamaged {
			indexError = fmt.Errorf("an index page of chunk %d of segment %s is corrupt", reference.index, key)
		}
	}
	err := e.visitChunk(key, uint64(reference.index), func(c *chunk, pages *loadedPages) {
		if c == nil {
			return
		}
		for stored := range c.iterateEntries(pages) {
			if block := c.getBlock(stored.offset); len(candidates) == maxCount {
				endBlock = block
				return
			} else if block >= firstBlock {
				candidates = append(candidates, scrubCandidate{newBlock(stored, true), block})
			}
		}
	})
	return candidates, endBlock, cmp.Or(err, indexError)
}

// addUnsettledCandidates may lower endBlock, so that there are at most twice maxCount
// candidates, unless one block has more.
func (x *index) addUnsettledCandidates(s *segment, candidates []scrubCandidate, firstBlock, endBlock uint64, maxCount int) ([]scrubCandidate, uint64) {
	for _, reference := range s.unsettled.order {
		if node := x.nodes.get(reference); firstBlock <= node.block && node.block < endBlock {
			if candidates = append(candidates, scrubCandidate{newBlock(node.entry, false), node.block}); len(candidates)%(2*maxCount) == 0 {
				candidates, endBlock = truncateCandidates(candidates, maxCount)
			}
		}
	}
	return candidates, endBlock
}

// truncateCandidates keeps the maxCount lowest blocks, and every version of the last.
func truncateCandidates(candidates []scrubCandidate, maxCount int) (kept []scrubCandidate, endBlock uint64) {
	slices.SortStableFunc(candidates, func(a, b scrubCandidate) int { return cmp.Compare(a.number, b.number) })
	endBlock = candidates[maxCount-1].number + 1
	return slices.DeleteFunc(candidates, func(candidate scrubCandidate) bool { return candidate.number >= endBlock }), endBlock
}
