package engine

import (
	"slices"

	"drainless/internal/platform/testhook"
)

// The layer of a deleted cut is folded into the one beneath it, a chunk at a time. The higher version of
// a block wins and the other's page is freed. No data moves, and the cost follows the size of the upper layer.

const (
	// foldStepBlockCount entries take about a millisecond to move.
	foldStepBlockCount = 2048
	// maxFoldBacklog is the result of getMergeBacklog above which folding waits, so that no writer has to.
	maxFoldBacklog = 0.25
)

// queueFolding does nothing during replay, after which activateIndex calls it.
func (x *index) queueFolding(s *segment) {
	if x.files != nil && slices.ContainsFunc(s.layers, layer.isFolding) && !slices.Contains(x.foldQueue, s) {
		x.foldQueue = append(x.foldQueue, s)
	}
}

// foldLayers advances the lowest folding layer of the next segment, in turn.
func (e *Engine) foldLayers() (hasProgressed bool, err error) {
	if len(e.index.foldQueue) == 0 || !e.hasCommitBudget() || e.getMergeBacklog() > maxFoldBacklog {
		return false, nil
	}
	s := popFront(&e.index.foldQueue)
	defer e.index.queueFolding(s)
	position := slices.IndexFunc(s.layers, layer.isFolding)
	if position < 0 {
		return true, nil
	}
	source := s.layers[position].segment
	for workCount := 0; workCount < foldStepBlockCount && !source.isDeleted && err == nil; e.mutex.yield() {
		c := source.findNextChunk(source.foldedChunkCount)
		if c == nil || testhook.IsMutated(testhook.DiscardDeletedLayer) {
			remaining := slices.DeleteFunc(slices.Clone(s.layers), func(l layer) bool { return l.segment == source })
			err = e.applyMaintenanceRecords(appendLayerTable(e.record[:0], s, s.key, remaining), 0)
			continue
		}
		if workCount += 1 + c.countEntries(0, ChunkBlocks); c.getPageSet() != nil && c.detail.paged.zeros != nil {
			workCount += c.detail.paged.zeros.countBelow(ChunkBlocks)
		}
		err = e.foldChunk(s, chunkReference{source, c.index})
	}
	return err == nil, err
}

// foldChunk releases the engine's mutex if it has to read index pages.
func (e *Engine) foldChunk(s *segment, reference chunkReference) error {
	source := reference.segment
	var pages *loadedPages
	if set := reference.findChunk().getPageSet(); set != nil {
		var load pageLoad
		load.addPages(reference, set, set.selectEntryPages())
		e.loadPages(&load, e.finishInParallel)
		defer load.data.Release()
		if source.isDeleted {
			return nil
		}
		if err := e.resolveChunk(&load.sets[0]); err != nil {
			return err
		}
		if c := reference.findChunk(); c.getPageSet() != nil {
			pages = &load.sets[0]
			e.visitPagedEntries(c, pages)
		}
	}
	c := reference.findChunk()
	if c.detail != nil || !isZeroVersion(c.base) {
		if err := e.moveChunk(s, source, c, pages); err != nil {
			return err
		}
	}
	source.foldedChunkCount = c.getEnd()
	return nil
}

// moveChunk logs the versions of c as settled writes of s, and empties c. pages has its index pages, if there are any.
func (e *Engine) moveChunk(s, source *segment, c *chunk, pages *loadedPages) error {
	x := &e.index
	var zeros []Extent
	if !isZeroVersion(c.base) {
		zeros = append(zeros, Extent{c.base, c.getFirstBlock(), c.count * ChunkBlocks, true})
	}
	zeros = append(zeros, c.listZeroExtents(pages)...)
	entries := slices.Collect(c.iterateEntries(pages))
	recordBytes := chunkImageBytes + len(zeros)*writeRecordBytes + len(entries)*(writeRecordBytes+blockReferenceBytes)
	if err := e.reserveSpace(0, recordBytes, e.getMetadataReserve()); err != nil {
		return err
	}
	testhook.MarkBranch("engine.fold")
	records := e.record[:0]
	for _, zero := range zeros {
		records = appendExtentRecord(records, s.key, zero, true)
		x.putZero(s, zero, true)
	}
	for _, stored := range entries {
		extent := Extent{Version: stored.version, FirstBlock: c.getBlock(stored.offset), BlockCount: 1}
		block, target := extent.FirstBlock, x.selectLayer(s, extent)
		// Of two copies of a version, the target's is from a repair.
		previous := target.findChunk(uint64(c.index)).getBuffered(stored.offset)
		if stored.isReplacement = false; !stored.replaces(&previous) {
			x.releasePage(source, block, stored.location)
			continue
		}
		records = appendBlockReference(appendExtentRecord(records, s.key, extent, true), stored)
		x.transferPage(source, target, block, stored.location)
		x.putSettled(target, block, stored, true)
	}
	x.ensureChunks(source, uint64(c.index), c.getEnd(), func(c *chunk) {
		if x.beginChange(c); pages != nil {
			x.releaseIndexPages(source, c)
		}
		c.base, c.digest, c.detail = zeroVersion, 0, nil
	})
	e.appendMaintenanceRecords(appendChunkRecord(records, recordChunkUpdate, source.key, c))
	return nil
}
