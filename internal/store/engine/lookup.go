package engine

import "drainless/internal/rpc/vdisk"

// pendingLookup has the blocks of a read whose index page was not cached. The pages never
// change, so the versions are still those of the instant at which the read began.
type pendingLookup struct {
	engine *Engine
	view   View
	load   pageLoad
	// blocks is empty once the lookup is complete.
	blocks []deferredBlock
	// isLayered is set if a block may have several of them.
	isLayered bool
}

// deferredBlock is what memory had about a paged block when its read began.
type deferredBlock struct {
	// position is that in the read, and setPosition that in pageLoad.sets.
	position, setPosition int
	pageIndex             int
	moved                 location
	buffered              entry
	unsettledVersion      vdisk.Version
}

// selectVersions fills the blocks of read, as far as memory has their versions.
func (e *Engine) selectVersions(s *segment, view View, read *PendingRead) {
	for i := range read.blocks {
		read.blocks[i] = Block{IsSettled: true}
	}
	if !view.isSettledOnly {
		e.index.selectUnsettled(s, view, read.firstBlock, read.blocks)
	}
	if len(s.layers) > 0 {
		e.selectLayeredVersions(s, view, read)
		return
	}
	var c *chunk
	for i := range read.blocks {
		block := read.firstBlock + uint64(i)
		if i == 0 || getOffset(block) == 0 {
			c = s.findChunk(block / ChunkBlocks)
		}
		settled := c.getBuffered(getOffset(block))
		if c.isPaged(getOffset(block)) {
			settled = e.lookUpPaged(chunkReference{s, c.index}, c.detail.paged, view, read, i, settled)
		}
		view.offerVersion(&read.blocks[i], settled, true)
	}
}

func (x *index) selectUnsettled(s *segment, view View, firstBlock uint64, blocks []Block) {
	for i := range blocks {
		for node := range x.iterateVersions(s, firstBlock+uint64(i)) {
			view.offerVersion(&blocks[i], node.entry, false)
		}
	}
	for _, zero := range s.unsettled.zeros {
		for block := max(firstBlock, zero.FirstBlock); block < min(firstBlock+uint64(len(blocks)), zero.getEnd()); block++ {
			view.offerVersion(&blocks[block-firstBlock], entry{version: zero.Version}, false)
		}
	}
}

// offerVersion replaces selected if the view prefers stored, and reports that. Of
// equal versions it prefers the settled one.
func (v View) offerVersion(selected *Block, stored entry, isSettled bool) bool {
	order := stored.version.Compare(selected.Version)
	isPreferred := (order > 0 || order == 0 && isSettled) && (isZeroVersion(v.version) || v.version == stored.version)
	if isPreferred {
		*selected = newBlock(stored, isSettled)
	}
	return isPreferred
}

// lookUpPaged returns the settled version of the block at position of read. If that needs
// a page which is not cached, it returns buffered and adds the block to read.lookup.
func (e *Engine) lookUpPaged(reference chunkReference, set *pageSet, view View, read *PendingRead, position int, buffered entry) entry {
	offset, unsettledVersion := getOffset(read.firstBlock+uint64(position)), read.blocks[position].Version
	pageIndex := set.findPage(offset)
	if set.pages[pageIndex].version.Less(unsettledVersion) {
		return buffered
	}
	if contents := e.cache.findPage(set, pageIndex); contents != nil {
		if paged := contents.getEntry(offset, set.findMove(offset)); !buffered.replaces(&paged) {
			return paged
		}
		return buffered
	}
	if read.lookup == nil {
		read.lookup = &pendingLookup{engine: e, view: view}
	}
	setPosition := read.lookup.load.addPages(reference, set, 1<<pageIndex)
	read.lookup.blocks = append(read.lookup.blocks, deferredBlock{position, setPosition, pageIndex, set.findMove(offset), buffered, unsettledVersion})
	return buffered
}

func (r PendingRead) isLookupPending() bool { return r.lookup != nil && len(r.lookup.blocks) > 0 }

// finishLookup completes the selection of versions, and reports whether it was pending. It
// waits for the index pages, unless a ReadQueue has loaded the runs.
func (r PendingRead) finishLookup() bool {
	if !r.isLookupPending() {
		return false
	}
	l, e := r.lookup, r.lookup.engine
	defer l.load.data.Release()
	l.load.read.Finish()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.endLoad(&l.load)
	for i := range l.blocks {
		r.applyPaged(&l.blocks[i])
	}
	for i := range l.load.sets {
		e.cache.addPages(&l.load.sets[i])
	}
	l.blocks = nil
	return true
}

// applyPaged corrects a block that was selected as if its buffered version were the settled one.
func (r PendingRead) applyPaged(deferred *deferredBlock) {
	pages, block := &r.lookup.load.sets[deferred.setPosition], &r.blocks[deferred.position]
	pinnedFile := block.file
	if pages.hasFailed {
		if block.State, block.file = BlockUnavailable, nil; pinnedFile != nil {
			pinnedFile.pinCount.Add(-1)
		}
		return
	}
	paged := pages.contents[deferred.pageIndex].getEntry(getOffset(r.firstBlock+uint64(deferred.position)), deferred.moved)
	if deferred.buffered.replaces(&paged) {
		return
	}
	if r.lookup.isLayered {
		r.applyLayeredPaged(deferred, paged)
		return
	}
	if isZeroVersion(block.Version) || block.Version != deferred.unsettledVersion {
		*block = Block{IsSettled: true}
	} else {
		block.IsSettled = false
	}
	r.lookup.view.offerVersion(block, paged, true)
	if block.IsSettled {
		if pinnedFile != nil {
			pinnedFile.pinCount.Add(-1)
		}
		r.lookup.engine.locatePage(&r, deferred.position)
	}
}
