package engine

import (
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// Without its index pages, the engine cannot tell which versions of a chunk it has acknowledged, so it refuses the
// reads of its paged blocks. It gives up nothing by itself, since a later read may succeed. The owner stores
// the chunk again from elsewhere, and then calls DiscardIndexPages.

// UnreadableChunk names one period in which the index pages of a chunk fail.
type UnreadableChunk struct {
	Key       SegmentKey
	Chunk     uint32
	failureID uint32
	layerKey  SegmentKey
}

// unreadableSets is guarded by the engine's mutex.
type unreadableSets struct {
	// chunks may include periods that have ended.
	chunks        []UnreadableChunk
	lastFailureID uint32
	// unlogged has the chunks whose failure a restart would forget.
	unlogged []chunkReference
}

// recordLoadResult follows a load whose result depended only on the disk.
func (e *Engine) recordLoadResult(pages *loadedPages) {
	x, set, c := &e.index, pages.set, pages.findChunk()
	if c.getPageSet() != set {
		return
	}
	hasRecovered := set.isUnreadable() && !pages.hasFailed && pages.selection&set.selectEntryPages() == set.selectEntryPages()
	if pages.isDamaged && !set.isDamaged {
		e.scrub.metadataErrorCount++
	}
	if !pages.hasFailed && (pages.isDamaged && !set.isDamaged || hasRecovered && set.isDamaged) {
		x.rewriteQueue = append(x.rewriteQueue, pages.chunkReference)
	}
	set.isDamaged = set.isDamaged || pages.isDamaged
	switch {
	case hasRecovered:
		x.beginChange(c)
		set.failureID = 0
		x.endChange(pages.segment, c)
	case pages.hasFailed && !set.isUnreadable():
		testhook.MarkBranch("engine.index-unreadable")
		e.unreadable.lastFailureID = max(e.unreadable.lastFailureID+1, 1)
		set.failureID = e.unreadable.lastFailureID
		e.unreadable.chunks = append(e.unreadable.chunks, UnreadableChunk{pages.segment.key.getRoot(), pages.index, set.failureID, pages.segment.key})
		e.unreadable.unlogged = append(e.unreadable.unlogged, pages.chunkReference)
	}
}

// logUnreadableSets logs pageSet.isDamaged, so that the next start loads the set and reports its failure again.
func (e *Engine) logUnreadableSets() (hasProgressed bool, err error) {
	for queue := &e.unreadable.unlogged; len(*queue) > 0; popFront(queue) {
		reference := (*queue)[0]
		if c := reference.findChunk(); !reference.segment.isDeleted && c.getPageSet().isUnreadable() {
			if err := e.reserveSpace(0, chunkImageBytes+c.detail.getImageBytes(), e.getMetadataReserve()); err != nil {
				return hasProgressed, err
			}
			e.appendMaintenanceRecords(appendChunkRecord(e.record[:0], recordChunkUpdate, reference.segment.key, c))
			hasProgressed = true
		}
	}
	return hasProgressed, nil
}

// logUnreadableSetsIfPossible takes the mutex. Without space, the sets are left to Maintain or to the next checkpoint.
func (e *Engine) logUnreadableSetsIfPossible() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, _ = e.logUnreadableSets()
}

// loadDamagedSets follows activateIndex, so that ListUnreadableChunks is complete when Open returns.
func (e *Engine) loadDamagedSets() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.loadEntryPages(slices.Clone(e.index.rewriteQueue))
	e.index.rewriteQueue = slices.DeleteFunc(e.index.rewriteQueue, func(reference chunkReference) bool { return reference.findChunk().getPageSet().isUnreadable() })
}

// CheckIndexPages reads the index pages of a segment and of its layers, so that ListUnreadableChunks has
// their failures. Like the scrub, it waits for the disk, and its caller must hold no lock.
func (e *Engine) CheckIndexPages(key SegmentKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	keys := []SegmentKey{key}
	for _, l := range e.getSegment(key).layers {
		keys = append(keys, l.key)
	}
	for _, key := range keys {
		var references []chunkReference
		s := e.getSegment(key)
		for c := range s.iterateChunks(0, maxChunkCount) {
			if c.getPageSet() != nil {
				references = append(references, chunkReference{s, c.index})
			}
		}
		e.loadEntryPages(references)
	}
}

// loadEntryPages releases the mutex during each read, so it skips the chunks that have lost their pages meanwhile.
func (e *Engine) loadEntryPages(references []chunkReference) {
	for batch := range slices.Chunk(references, scanStepChunkCount) {
		var load pageLoad
		for _, reference := range batch {
			if set := reference.findChunk().getPageSet(); set != nil && !reference.segment.isDeleted {
				load.addPages(reference, set, set.selectEntryPages())
			}
		}
		e.loadPages(&load, e.finishInParallel)
		load.data.Release()
	}
}

// findUnreadableSet returns nil if the period has ended.
func (e *Engine) findUnreadableSet(unreadable UnreadableChunk) *pageSet {
	set := e.getSegment(unreadable.layerKey).findChunk(uint64(unreadable.Chunk)).getPageSet()
	if set == nil || set.failureID != unreadable.failureID || set.current.isEmpty() {
		return nil
	}
	return set
}

// ListUnreadableChunks returns the chunks whose index pages have failed beyond their parity.
func (e *Engine) ListUnreadableChunks() []UnreadableChunk {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.unreadable.chunks = slices.DeleteFunc(e.unreadable.chunks, func(unreadable UnreadableChunk) bool { return e.findUnreadableSet(unreadable) == nil })
	return slices.Clone(e.unreadable.chunks)
}

// ListUnreadableExtents returns the blocks that have a version in the chunk's index pages, unless memory has data for them.
// That version is unknown, so each extent has the highest that may show without it: a zero range's, or the cut of a lower layer.
func (e *Engine) ListUnreadableExtents(unreadable UnreadableChunk) (extents []Extent) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	set := e.findUnreadableSet(unreadable)
	if set == nil {
		return nil
	}
	var cut vdisk.Version
	for _, l := range e.getSegment(unreadable.Key).layers {
		if l.key == unreadable.layerKey {
			cut = l.cut.Version
		}
	}
	c := e.getSegment(unreadable.layerKey).findChunk(uint64(unreadable.Chunk))
	for offset := range set.current.iterateOffsets() {
		if c.findEntry(offset) == nil {
			beneath := slices.MaxFunc([]vdisk.Version{cut, c.getZeroRun(offset).version}, vdisk.Version.Compare)
			extents = appendExtent(extents, Extent{Version: beneath, FirstBlock: c.getBlock(offset), BlockCount: 1})
		}
	}
	return extents
}

// HasRestoredVersions reports whether memory has exactly the versions of the chunk's index pages, as
// their digest shows. It cannot tell once one of those has been overwritten.
func (e *Engine) HasRestoredVersions(unreadable UnreadableChunk) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	set := e.findUnreadableSet(unreadable)
	if set == nil || !set.stale.isEmpty() {
		return false
	}
	c, digest := e.getSegment(unreadable.layerKey).findChunk(uint64(unreadable.Chunk)), uint64(0)
	for offset := range set.current.iterateOffsets() {
		digest += blockWeights[offset] * hashVersion(c.getBuffered(offset).version)
	}
	return digest == set.digest
}

// DiscardIndexPages drops the versions in a chunk's index pages, unless those have been readable since
// ListUnreadableChunks. The caller must have stored, since then, every version that the node may have acknowledged.
func (e *Engine) DiscardIndexPages(unreadable UnreadableChunk) (Position, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.findUnreadableSet(unreadable) == nil {
		return 0, e.failure
	}
	s := e.getSegment(unreadable.layerKey)
	c := e.index.ensureChunk(s, uint64(unreadable.Chunk))
	if err := e.reserveSpace(0, chunkImageBytes+c.detail.getImageBytes(), e.getMetadataReserve()); err != nil {
		return 0, err
	}
	testhook.MarkBranch("engine.index-discarded")
	e.index.dropAllPaged(s, c)
	e.appendRecords(appendChunkRecord(e.record[:0], recordChunkUpdate, s.key, c))
	e.appliedPosition++
	s = e.getSegment(unreadable.Key)
	s.lastPosition, s.statePosition = e.appliedPosition, e.appliedPosition
	return e.appliedPosition, nil
}

func (x *index) dropAllPaged(s *segment, c *chunk) {
	x.beginChange(c)
	for offset := range c.detail.paged.current.iterateOffsets() {
		x.dropPaged(s, c, offset)
	}
	c.detail.paged.isContested = false
	x.endChange(s, c)
}

// forgetStaleEntries replaces resolveStale for unreadable pages. Any file that index pages refer to may have
// an owner from them, so the next scan finds those owners again. It overestimates the files' live pages until then.
func (e *Engine) forgetStaleEntries(set *pageSet) {
	if set.stale = (blockMask{}); !set.isCounted {
		return
	}
	for _, file := range slices.Clone(e.files.tracked) {
		if e.index.pagedSlots.hasSlot(file.slot) {
			e.files.untrackFile(file)
		}
	}
	if victim := e.compaction.victim; victim != nil && !victim.isTracked() {
		e.compaction.victim = nil
	}
}
