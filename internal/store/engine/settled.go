package engine

import (
	"iter"
	"slices"
	"unsafe"

	"drainless/internal/rpc/vdisk"
)

// A settled entry is buffered in memory, or paged: stored in an index page. A block has
// a buffered version, which is its entry or else the zero range beneath it, and may have
// a paged one. No mutation reads a page. See journal/decisions/paged-index.md.

// chunkDetail has the versions of a chunk that differ from its base.
type chunkDetail struct {
	// entries has the buffered entries, one for each offset in mask, in order.
	entries []entry
	// paged is nil if the chunk has no index pages.
	paged *pageSet
	// highest is at least the version of every run, entry and page.
	highest vdisk.Version
	// isMergeQueued is set while index.mergeQueue has the chunk.
	isMergeQueued bool
	// runs is ordered and has no overlaps. A buffered entry is higher than the run beneath it.
	runs []zeroRun
	mask blockMask
}

// ensureDetail prepares for a run or an entry with version.
func (c *chunk) ensureDetail(version vdisk.Version) *chunkDetail {
	if c.detail == nil {
		c.detail = &chunkDetail{}
	}
	if c.detail.highest.Less(version) {
		c.detail.highest = version
	}
	return c.detail
}

// beginChange and endChange enclose every change to the size of a chunk's detail.
// They keep the index's counters and queues current.
func (x *index) beginChange(c *chunk) { x.addDetailUsage(c.detail, -1) }

func (x *index) endChange(s *segment, c *chunk) {
	d := c.detail
	if d == nil || len(d.entries) == 0 && len(d.runs) == 0 && d.paged == nil {
		c.detail = nil
		return
	}
	if x.files != nil && !d.isMergeQueued && d.getMergeWeight() >= x.minMergeWeight && !d.paged.isUnreadable() {
		d.isMergeQueued, x.mergeQueue = true, append(x.mergeQueue, chunkReference{s, c.index})
	}
	if set := d.paged; x.files != nil && set != nil && !set.isResolveQueued && set.needsResolution() && (!set.isUnreadable() || set.current.isEmpty()) {
		set.isResolveQueued, x.resolveQueue = true, append(x.resolveQueue, chunkReference{s, c.index})
	}
	x.addDetailUsage(d, 1)
}

func (x *index) addDetailUsage(d *chunkDetail, sign int) {
	if d == nil {
		return
	}
	memoryBytes := unsafe.Sizeof(*d) + uintptr(cap(d.entries))*unsafe.Sizeof(entry{}) + uintptr(cap(d.runs))*unsafe.Sizeof(zeroRun{})
	if set := d.paged; set != nil {
		memoryBytes += unsafe.Sizeof(*set) + uintptr(cap(set.pages))*unsafe.Sizeof(entry{}) + uintptr(cap(set.moves))*unsafe.Sizeof(pageMove(0))
		if set.zeros != nil {
			memoryBytes += maskBytes
		}
		x.indexPageCount += sign * len(set.pages)
	}
	x.memoryBytes += sign * int(memoryBytes)
	x.imageBytes += sign * d.getImageBytes()
	if d.isMergeQueued {
		x.queuedWeight += sign * d.getMergeWeight()
	}
}

// getMergeWeight returns the memory that a merge would free, in entries.
func (d *chunkDetail) getMergeWeight() int {
	if d.paged == nil {
		return len(d.entries) + len(d.runs)
	}
	return len(d.entries) + len(d.runs) + len(d.paged.moves)/movesPerEntry
}

// findEntry returns the buffered entry at offset without reading it, or nil. The chunk may be nil.
func (c *chunk) findEntry(offset uint16) *entry {
	if c == nil || c.detail == nil {
		return nil
	}
	switch d := c.detail; {
	case len(d.entries) == ChunkBlocks:
		return &d.entries[offset]
	case d.mask.hasOffset(offset):
		return &d.entries[d.mask.countBelow(offset)]
	}
	return nil
}

// getBuffered returns the buffered version at offset. The chunk may be nil.
func (c *chunk) getBuffered(offset uint16) entry {
	if stored := c.findEntry(offset); stored != nil {
		return *stored
	}
	if c == nil {
		return entry{}
	}
	return entry{version: c.getZeroRun(offset).version}
}

// replaces reports whether e wins against an earlier version of its block. Of equal
// versions a zero range wins, and data always wins against a lost version.
func (e *entry) replaces(previous *entry) bool {
	if order := e.version.Compare(previous.version); order != 0 {
		return order > 0
	}
	return e.location == zeroLocation || previous.location == lostLocation || e.isReplacement && previous.location.hasPage() && e.location.hasPage()
}

// putSettled stores an entry if it replaces the buffered version. The loser's page is released.
func (x *index) putSettled(s *segment, block uint64, stored entry, isReplacement bool) {
	c, offset := x.ensureChunk(s, block/ChunkBlocks), getOffset(block)
	stored.offset, stored.isReplacement = offset, isReplacement
	previous := c.getBuffered(offset)
	if !stored.replaces(&previous) {
		x.releasePage(s, block, stored.location)
		return
	}
	if previous.location == zeroLocation || c.isPaged(offset) {
		x.beginChange(c)
		defer x.endChange(s, c)
	}
	if x.challengePaged(s, c, offset, &stored) {
		c.digest += blockWeights[offset] * (hashVersion(stored.version) - hashVersion(previous.version))
	}
	if d := c.ensureDetail(stored.version); previous.location == zeroLocation {
		d.mask.addOffset(offset)
		d.entries = insertCompactly(d.entries, d.mask.countBelow(offset), stored)
	} else {
		*c.findEntry(offset) = stored
	}
	x.releasePage(s, block, previous.location)
}

// insertCompactly is slices.Insert for the lists that make up most of the index's memory.
// It grows the short ones by a quarter, and none beyond one element per block of a chunk.
func insertCompactly[T any](values []T, position int, value T) []T {
	if len(values) == cap(values) {
		addedCount := len(values)/4 + 2
		if position == len(values) && position >= 2*defaultMergeWeight {
			addedCount = position // Sequential writes are about to fill the chunk.
		}
		values = append(make([]T, 0, min(len(values)+addedCount, ChunkBlocks)), values...)
	}
	return slices.Insert(values, position, value)
}

// dropEntries removes buffered entries and releases their pages. It requires beginChange.
func (x *index) dropEntries(s *segment, c *chunk, isDropped func(entry) bool) {
	c.detail.entries = slices.DeleteFunc(c.detail.entries, func(stored entry) bool {
		if !isDropped(stored) {
			return false
		}
		if !c.isPaged(stored.offset) {
			c.digest += blockWeights[stored.offset] * (hashVersion(c.getZeroRun(stored.offset).version) - hashVersion(stored.version))
		}
		c.detail.mask.removeOffset(stored.offset)
		x.releasePage(s, c.getBlock(stored.offset), stored.location)
		return true
	})
}

// eraseSettled drops the buffered entry of block if isErased accepts its version.
func (x *index) eraseSettled(s *segment, block uint64, isErased func(vdisk.Version) bool) {
	if stored := s.findChunk(block / ChunkBlocks).findEntry(getOffset(block)); stored != nil && isErased(stored.version) {
		c := x.ensureChunk(s, block/ChunkBlocks)
		x.beginChange(c)
		x.dropEntries(s, c, func(stored entry) bool { return stored.offset == getOffset(block) })
		x.endChange(s, c)
	}
}

// countEntries returns the number of blocks from offset start to before end that have a
// buffered entry, or a paged one with data. The chunk may be nil.
func (c *chunk) countEntries(start, end uint16) int {
	if c == nil || c.detail == nil {
		return 0
	}
	mask := c.getEntryMask()
	return mask.countBelow(end) - mask.countBelow(start)
}

func (c *chunk) getEntryMask() blockMask {
	mask := c.detail.mask
	if set := c.detail.paged; set != nil {
		for i, word := range set.getDataMask() {
			mask[i] |= word
		}
	}
	return mask
}

// iterateEntries yields the settled versions that are no zero range, in the order of
// their blocks. pages has all index pages of the chunk, or is nil to leave the paged versions out.
func (c *chunk) iterateEntries(pages *loadedPages) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for stored := range c.iterateWinners(pages) {
			if stored.location != zeroLocation && !yield(stored) {
				return
			}
		}
	}
}

// iterateWinners is iterateEntries with the zero version, if that wins, of each block that has a paged entry.
func (c *chunk) iterateWinners(pages *loadedPages) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		if c.detail == nil {
			return
		}
		mask := c.detail.mask
		if set := c.detail.paged; set != nil {
			mask.addMask(&set.current)
		}
		for offset := range mask.iterateOffsets() {
			stored := c.getBuffered(offset)
			if pages != nil && c.isPaged(offset) {
				if paged := pages.getEntry(offset); !stored.replaces(&paged) {
					stored = paged
				}
			}
			if stored.offset = offset; !isZeroVersion(stored.version) && !yield(stored) {
				return
			}
		}
	}
}

// listExtents returns the settled versions. The chunk's count must be 1.
func (c *chunk) listExtents(pages *loadedPages) []Extent {
	// Growing the list step by step would take most of the hold on the engine's mutex.
	extents := slices.Grow([]Extent(nil), c.countEntries(0, ChunkBlocks))
	var next uint16
	appendZeros := func(end uint16) {
		for next < end {
			run := c.getZeroRun(next)
			if run.end = min(run.end, end); !isZeroVersion(run.version) {
				extents = appendExtent(extents, c.getExtent(run))
			}
			next = run.end
		}
	}
	for stored := range c.iterateWinners(pages) {
		appendZeros(stored.offset)
		extents = appendExtent(extents, Extent{stored.version, c.getBlock(stored.offset), 1, stored.location == zeroLocation})
		next++
	}
	appendZeros(ChunkBlocks)
	return extents
}
