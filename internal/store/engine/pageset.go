package engine

import "slices"

// movesPerEntry is the number of pageMove values in the memory of one entry.
const movesPerEntry = 4

// pageSet describes the index pages of one chunk. Their contents never change: a
// merge writes a new set. Only Maintain replaces or drops a set.
type pageSet struct {
	// pages ends with the parity pages. Each has the first offset and the highest version
	// of its entries, and belongs to the chunk's first block, so compaction moves it like data.
	pages []entry
	// moves has the current entries whose data has left the location in the page, in order.
	moves []pageMove
	// digest is the part of the chunk's digest that the entries in current and stale have.
	digest uint64
	// isContested is set if a block in current may have a buffered version that wins.
	isContested bool
	// isResolveQueued is set while index.resolveQueue has the chunk.
	isResolveQueued bool
	// isDamaged is set once a page has failed its checksum, and index.rewriteQueue has the chunk. It is logged.
	isDamaged bool
	// isCounted is set if the files' livePageCount include the entries. After Open they do not.
	isCounted bool
	// failureID is not zero from a failure to read or restore a page until a read of all pages succeeds.
	failureID uint32
	// current has the paged blocks. stale has those whose entry in the pages has
	// lost, and has not been read yet to free its data and correct the digest.
	current, stale blockMask
	// zeros has the blocks of current whose entry has zeroLocation. It is nil instead of empty.
	zeros *blockMask
}

// pageMove is an offset above a location.
type pageMove uint64

func newPageMove(offset uint16, l location) pageMove {
	return pageMove(offset)<<locationBits | pageMove(l)
}

func (m pageMove) getOffset() uint16     { return uint16(m >> locationBits) }
func (m pageMove) getLocation() location { return location(m) & lostLocation }

func (p *pageSet) searchMoves(offset uint16) (int, bool) {
	position, _ := slices.BinarySearch(p.moves, newPageMove(offset, 0))
	return position, position < len(p.moves) && p.moves[position].getOffset() == offset
}

// findMove returns the location that replaces the one in the page, or zeroLocation.
func (p *pageSet) findMove(offset uint16) location {
	if position, isFound := p.searchMoves(offset); isFound {
		return p.moves[position].getLocation()
	}
	return zeroLocation
}

func (p *pageSet) countEntryPages() int { return len(p.pages) - parityPageCount }

// isUnreadable accepts nil.
func (p *pageSet) isUnreadable() bool { return p != nil && p.failureID != 0 }

// isLost reports whether more pages have lostLocation than the parity restores. No
// read can reach the data of such a set again, so compaction need not keep it.
func (p *pageSet) isLost() bool {
	var lostCounts [parityPageCount]int
	for pageIndex := 0; p.isDamaged && pageIndex < len(p.pages); pageIndex++ {
		lostCounts[pageIndex%parityPageCount] += int(encodeBool(p.pages[pageIndex].location == lostLocation))
	}
	return slices.Max(lostCounts[:]) > 1
}

// findPage returns the index of the page for offset.
func (p *pageSet) findPage(offset uint16) (pageIndex int) {
	for p.pages[pageIndex+1].offset <= offset {
		pageIndex++
	}
	return pageIndex
}

func (p *pageSet) needsResolution() bool {
	return p.isContested || !p.stale.isEmpty() || p.current.isEmpty()
}

// getPageSet returns nil for a chunk that is nil or has no index pages.
func (c *chunk) getPageSet() *pageSet {
	if c == nil || c.detail == nil {
		return nil
	}
	return c.detail.paged
}

// isPaged reports whether the block at offset has a paged entry. The chunk may be nil.
func (c *chunk) isPaged(offset uint16) bool {
	set := c.getPageSet()
	return set != nil && set.current.hasOffset(offset)
}

// challengePaged prepares for a new buffered version at offset, and reports whether the block is
// without a paged entry afterwards. A version above all of a page wins unseen, as nearly every write
// does. Any other is contested: both stay, and reads compare them. It requires beginChange.
func (x *index) challengePaged(s *segment, c *chunk, offset uint16, arriving *entry) bool {
	if !c.isPaged(offset) {
		return true
	}
	set := c.detail.paged
	if order := arriving.version.Compare(set.pages[set.findPage(offset)].version); order < 0 || order == 0 && (arriving.location != zeroLocation || set.isZero(offset)) {
		set.isContested = true
		return false
	}
	x.dropPaged(s, c, offset)
	return true
}

// markPaged makes stored, which is the buffered version of its block and is in the set's pages, the paged one.
func (c *chunk) markPaged(stored entry) {
	set, digest := c.detail.paged, blockWeights[stored.offset]*hashVersion(stored.version)
	c.digest, set.digest = c.digest-digest, set.digest+digest
	set.current.addOffset(stored.offset)
}

// dropPaged makes the paged entry at offset stale. It requires beginChange.
func (x *index) dropPaged(s *segment, c *chunk, offset uint16) {
	set := c.detail.paged
	set.current.removeOffset(offset)
	set.stale.addOffset(offset)
	c.digest += blockWeights[offset] * hashVersion(c.getBuffered(offset).version)
	if set.isZero(offset) {
		set.removeZero(offset)
		return
	}
	x.addLivePages(s, -1)
	if position, isFound := set.searchMoves(offset); isFound {
		x.releaseFilePage(s, c.getBlock(offset), set.moves[position].getLocation())
		set.moves = slices.Delete(set.moves, position, position+1)
	}
}

// movePaged gives the paged entry of block another location, and reports whether it exists.
func (x *index) movePaged(s *segment, block uint64, to location) bool {
	c, offset := s.findChunk(block/ChunkBlocks), getOffset(block)
	if !c.hasPagedData(offset) {
		return false
	}
	x.beginChange(c)
	set := c.detail.paged
	if position, isFound := set.searchMoves(offset); isFound {
		set.moves[position] = newPageMove(offset, to)
	} else {
		set.moves = insertCompactly(set.moves, position, newPageMove(offset, to))
	}
	x.endChange(s, c)
	return true
}

// resolveStale frees the data of the stale entries that are in pages, and subtracts them from the
// digest. Replay need not repeat it, so it has no record.
func (x *index) resolveStale(c *chunk, pages *loadedPages) {
	set := pages.set
	for offset := range set.stale.iterateOffsets() {
		if pages.contents[set.findPage(offset)] == nil {
			continue // It became stale during the read.
		}
		stored := pages.getEntry(offset)
		set.stale.removeOffset(offset)
		set.digest -= blockWeights[offset] * hashVersion(stored.version)
		if set.isCounted && stored.location.hasPage() {
			x.releaseStalePage(pages.segment, c.getBlock(offset), stored.location)
		}
	}
}

// resolveContests keeps the winner of each contested block. pages has all index pages of the chunk.
// It requires beginChange, and the caller must log the chunk.
func (x *index) resolveContests(c *chunk, pages *loadedPages) {
	for offset := range pages.set.current.iterateOffsets() {
		if buffered, paged := c.getBuffered(offset), pages.getEntry(offset); buffered.replaces(&paged) {
			x.dropPaged(pages.segment, c, offset)
		}
	}
	x.dropEntries(pages.segment, c, func(buffered entry) bool { return c.isPaged(buffered.offset) })
	pages.set.isContested, pages.set.failureID = false, 0
}

// releaseIndexPages frees the pages of the chunk's set.
func (x *index) releaseIndexPages(s *segment, c *chunk) {
	for _, page := range c.detail.paged.pages {
		x.releaseFilePage(s, c.getFirstBlock(), page.location)
	}
}
