package engine

import (
	"slices"

	"drainless/internal/platform/testhook"
)

// This file has the part of recovery that derives the files' state from the replayed index.

// rebuildFileTable reads the index pages only if something is damaged.
func (e *Engine) rebuildFileTable(reader *logReader, end logCursor) {
	if end.address != lostAddress {
		head := e.files.slots[end.slot]
		head.lastCommit, head.durablePageCount = end.commit, end.page
	}
	if e.damage.LostCommitCount > 0 || e.superblock.isIndexSuspect || !e.claimKnownPages() {
		e.verifyIndex(reader, end.commit)
		e.claimKnownPages()
	}
	for _, file := range e.files.slots {
		if file != nil && !file.isInUse && e.isInTail(file) {
			e.files.markInUse(file)
		}
	}
	e.listDamagedSegments()
}

// claimKnownPages claims the pages whose location is in memory. It reports false if
// one is missing, unwritten or claimed twice, or if a paged file is incomplete.
func (e *Engine) claimKnownPages() (isConsistent bool) {
	t := &e.files
	t.resetUse()
	isConsistent = true
	useFile := func(slot uint32) *logFile {
		file := t.ensureRecoveredFile(slot)
		if file == nil {
			isConsistent = false
		} else if !file.isInUse {
			_, isShort := file.File.(shortFile)
			isConsistent = isConsistent && !isShort
			if t.markInUse(file); e.index.pagedSlots.hasSlot(slot) {
				t.untrackFile(file)
			}
		}
		return file
	}
	for slot := range uint32(8 * len(e.index.pagedSlots)) {
		if e.index.pagedSlots.hasSlot(slot) {
			useFile(slot)
		}
	}
	for s := range e.index.iterateSegments() {
		claimPage := func(block uint64, l location) {
			slot, page := t.splitLocation(l)
			if file := useFile(slot); file == nil || page >= file.durablePageCount || file.getOwner(page) != 0 {
				isConsistent = false
			} else {
				t.claimPage(file, page, s.getOwner(block))
			}
		}
		e.index.visitUnsettledPages(s, claimPage)
		for c := range s.iterateChunks(0, maxChunkCount) {
			c.visitKnownPages(claimPage)
		}
	}
	return isConsistent
}

// activateIndex ends replay: it counts the live pages, and fills the queues of Maintain.
func (e *Engine) activateIndex() {
	x := &e.index
	x.files, x.livePageCount, x.rewriteQueue = &e.files, 0, nil
	for s := range x.iterateSegments() {
		s.livePageCount = 0
		x.visitUnsettledPages(s, func(uint64, location) { x.addLivePages(s, 1) })
		for c := range s.iterateChunks(0, maxChunkCount) {
			x.beginChange(c)
			x.endChange(s, c)
			x.addLivePages(s, c.countDataPages())
			if set := c.getPageSet(); set != nil {
				e.scan.hasUncountedSets = true
				set.isDamaged = set.isDamaged || slices.ContainsFunc(set.pages, func(page entry) bool { return page.location == lostLocation })
				if set.isDamaged {
					x.rewriteQueue = append(x.rewriteQueue, chunkReference{s, c.index})
				}
			}
		}
	}
	e.merge.minQueuedWeight = x.queuedWeight
}

// countDataPages counts both versions of a contested block.
func (c *chunk) countDataPages() (pageCount int) {
	if c.detail == nil {
		return 0
	}
	for i := range c.detail.entries {
		pageCount += int(encodeBool(c.detail.entries[i].location.hasPage()))
	}
	if set := c.detail.paged; set != nil {
		pageCount += set.current.countBelow(ChunkBlocks)
	}
	return pageCount
}

// indexVerifier checks every reference to a page, including those in index pages.
type indexVerifier struct {
	*Engine
	reader  *logReader
	hasLoss bool
}

// referenceFilter reports whether a stored version or an index page keeps its page.
type referenceFilter func(s *segment, block uint64, stored entry, isIndexPage bool) bool

// verifyIndex drops the entries of lost index pages, and the versions whose page has been reused
// because the record that freed or moved it is lost. Of two claims, the checksum decides.
func (e *Engine) verifyIndex(reader *logReader, endCommit uint64) {
	testhook.MarkBranch("engine.index-verified")
	e.mutex.Lock()
	defer e.mutex.Unlock()
	v := indexVerifier{Engine: e, reader: reader}
	// claimed has one bit for each page of a slot.
	claimed, isUndecided := map[uint32][]byte{}, map[location]bool{}
	v.filterReferences(func(s *segment, block uint64, stored entry, isIndexPage bool) bool {
		slot, page := e.files.splitLocation(stored.location)
		file := e.files.ensureRecoveredFile(slot)
		if file == nil || page >= file.durablePageCount {
			return false
		}
		pages := claimed[slot]
		if pages == nil {
			pages = make([]byte, e.files.pagesPerFile/8+1)
			claimed[slot] = pages
		}
		if pages[page/8]>>(page%8)&1 != 0 {
			isUndecided[stored.location] = true
		}
		pages[page/8] |= 1 << (page % 8)
		if short, isShort := file.File.(shortFile); isShort && page >= short.pageCount && !isIndexPage {
			e.scrub.missingBlocks = append(e.scrub.missingBlocks, blockAddress{s.key, block})
		}
		return true
	})
	if len(isUndecided) > 0 {
		v.filterReferences(func(_ *segment, _ uint64, stored entry, _ bool) bool {
			isOpen, isConflict := isUndecided[stored.location]
			if file, page := e.files.resolveLocation(stored.location); isOpen && ComputeChecksum(reader.loadPages(file, page, 1)) == stored.checksum {
				isUndecided[stored.location] = false
				return true
			}
			return !isConflict
		})
	}
	if e.superblock.isIndexSuspect = false; v.hasLoss && e.damage.LostCommitCount == 0 {
		e.recordLoss(endCommit-1, 1)
	}
}

// filterReferences also recomputes index.pagedSlots.
func (v *indexVerifier) filterReferences(isKept referenceFilter) {
	x := &v.index
	x.pagedSlots = nil
	var load pageLoad
	for s := range x.iterateSegments() {
		x.dropNodes(s, func(node *unsettledNode) bool { return v.isDropped(s, node.block, node.entry, false, isKept) })
		for c := range s.iterateChunks(0, maxChunkCount) {
			if c.detail == nil {
				continue
			}
			x.beginChange(c)
			x.dropEntries(s, c, func(stored entry) bool { return v.isDropped(s, c.getBlock(stored.offset), stored, true, isKept) })
			x.endChange(s, c)
			if set := c.getPageSet(); set != nil {
				for i, page := range set.pages {
					if page.location.hasPage() && !isKept(s, c.getFirstBlock(), page, true) {
						set.pages[i].location = lostLocation
						v.recordDrop(s, c.getFirstBlock(), true)
					}
				}
				load.addPages(chunkReference{s, c.index}, set, set.selectWithParity())
			}
			if len(load.sets) == scanStepChunkCount {
				v.filterPaged(&load, isKept)
			}
		}
	}
	v.filterPaged(&load, isKept)
}

func (v *indexVerifier) isDropped(s *segment, block uint64, stored entry, isSettled bool, isKept referenceFilter) bool {
	if !stored.location.hasPage() || isKept(s, block, stored, false) {
		return false
	}
	v.recordDrop(s, block, isSettled)
	return true
}

func (v *indexVerifier) recordDrop(s *segment, block uint64, isSettled bool) {
	if v.hasLoss = true; v.index.replayed.hasImage(s, block, isSettled) {
		v.index.replayed = nil // No record drops the entry, so the checkpoint would restore it.
	}
}

// filterPaged empties load.
func (v *indexVerifier) filterPaged(load *pageLoad, isKept referenceFilter) {
	defer func() {
		load.data.Release()
		*load = pageLoad{}
	}()
	if v.reader.checkDevice() != nil {
		return
	}
	v.tryLoadPages(load, v.finishInParallel)
	for i := range load.sets {
		pages := &load.sets[i]
		x, s, c := &v.index, pages.segment, pages.findChunk()
		x.beginChange(c)
		for offset := range pages.set.current.iterateOffsets() {
			if pages.isLost {
				x.dropPaged(s, c, offset)
			} else if stored := pages.getEntry(offset); v.isDropped(s, c.getBlock(offset), stored, true, isKept) {
				x.dropPaged(s, c, offset)
			} else {
				x.pagedSlots.setSlot(v.files.getSlot(stored.location), true)
			}
		}
		if pages.isLost {
			v.countUnreadablePages(pages.set)
			v.recordDrop(s, c.getFirstBlock(), true)
			c.detail.paged = nil
		}
		x.endChange(s, c)
	}
}

// countUnreadablePages lets checkDevice tell a failing device from damage.
func (v *indexVerifier) countUnreadablePages(set *pageSet) {
	for _, page := range set.pages {
		if page.location.hasPage() {
			file, page := v.files.resolveLocation(page.location)
			v.reader.loadPages(file, page, 1)
		}
	}
}
