package engine

import (
	"cmp"
	"slices"

	"drainless/internal/rpc/vdisk"
)

var zeroVersion vdisk.Version

// NewSnapshotView selects the highest settled version below a cut of the segment.
func NewSnapshotView(cut vdisk.Version) View { return View{isSettledOnly: true, top: cut} }

// NewLayerView selects the settled version among those that the segment's cuts do not separate from version.
func NewLayerView(version vdisk.Version) View {
	return View{isSettledOnly: true, top: version, isOneLayer: true}
}

// BeginSnapshotRead is BeginReads for one read with NewSnapshotView(cut).
func (e *Engine) BeginSnapshotRead(key SegmentKey, cut vdisk.Version, read *PendingRead) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.beginRead(e.getSegment(key), NewSnapshotView(cut), read)
}

// selectLayeredVersions is the settled part of selectVersions for a segment with layers.
func (e *Engine) selectLayeredVersions(s *segment, view View, read *PendingRead) {
	bottom, top := -1, len(s.layers)-1
	if !isZeroVersion(view.top) {
		if bottom, top = s.findLayerRange(view.top); !view.isOneLayer {
			bottom = -1
		}
	}
	for start := 0; start < len(read.blocks); {
		end := min(len(read.blocks), start+ChunkBlocks-int(getOffset(read.firstBlock+uint64(start))))
		e.selectChunkVersions(s, view, read, start, end, bottom, top)
		start = end
	}
	if read.lookup != nil {
		read.lookup.isLayered = true
	}
}

// selectChunkVersions searches the layers from top to bottom for the blocks of read from start to before end, which are
// in one chunk. A layer that is being folded decides nothing, since the one beneath it takes the later writes.
func (e *Engine) selectChunkVersions(s *segment, view View, read *PendingRead, start, end, bottom, top int) {
	var found, decided blockMask
	chunkIndex, remainingCount := (read.firstBlock+uint64(start))/ChunkBlocks, end-start
	top = min(top, e.index.hints.findTopPosition(s, read.firstBlock+uint64(start), end-start))
	for position := top; position >= bottom; position-- {
		l := s.getLayer(position)
		c := l.findChunk(chunkIndex)
		for i := start; i < end && c != nil; i++ {
			offset := getOffset(read.firstBlock + uint64(i))
			if decided.hasOffset(offset) {
				continue
			}
			settled := c.getBuffered(offset)
			if c.isPaged(offset) {
				settled = e.lookUpPaged(chunkReference{l, c.index}, c.detail.paged, view, read, i, settled)
			} else if isZeroVersion(settled.version) {
				continue
			}
			if view.offerVersion(&read.blocks[i], settled, true); !found.hasOffset(offset) {
				found.addOffset(offset)
				remainingCount--
			}
		}
		if position >= 0 && !s.layers[position].isFolding() && remainingCount < end-start {
			if decided = found; remainingCount == 0 {
				return
			}
		}
	}
}

// applyLayeredPaged offers a paged version to a block that has the best of the versions that memory had.
func (r PendingRead) applyLayeredPaged(deferred *deferredBlock, paged entry) {
	block := &r.blocks[deferred.position]
	if pinnedFile := block.file; block.State != BlockUnavailable && r.lookup.view.offerVersion(block, paged, true) {
		if pinnedFile != nil {
			pinnedFile.pinCount.Add(-1)
		}
		r.lookup.engine.locatePage(&r, deferred.position)
	}
}

// listLayerKeys returns the keys that have the versions just above floor, in the direction in which folding moves them.
func (e *Engine) listLayerKeys(key SegmentKey, floor vdisk.Version) (keys []SegmentKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.getSegment(key)
	first, last := s.findLayerRange(vdisk.Version{Epoch: floor.Epoch, Sequence: floor.Sequence + 1})
	for position := last; position >= max(first, 0); position-- {
		keys = append(keys, s.layers[position].key)
	}
	if first < 0 {
		keys = append(keys, key)
	}
	return keys
}

// ListLayerDigests is ListLevelDigests for the versions between the highest cut up to floor and the next cut.
// While a layer is being folded, the digests may differ from those of a replica with the same versions.
func (e *Engine) ListLayerDigests(key SegmentKey, floor vdisk.Version, level int, firstChunk uint32, maxCount int) []ChunkDigest {
	keys := e.listLayerKeys(key, floor)
	if len(keys) == 1 {
		return e.ListLevelDigests(keys[0], level, firstChunk, maxCount)
	}
	var all, sums []ChunkDigest
	for _, key := range keys {
		all = append(all, e.ListLevelDigests(key, level, firstChunk, maxCount)...)
	}
	slices.SortFunc(all, func(a, b ChunkDigest) int { return cmp.Compare(a.Chunk, b.Chunk) })
	for _, digest := range all {
		if last := len(sums) - 1; last >= 0 && sums[last].Chunk == digest.Chunk {
			sums[last].Digest += digest.Digest
		} else {
			sums = append(sums, digest)
		}
	}
	return sums[:min(len(sums), maxCount)]
}

// ListLayerSettled is ListSettled for the versions of ListLayerDigests.
func (e *Engine) ListLayerSettled(key SegmentKey, floor vdisk.Version, chunkIndex uint32) ([]Extent, error) {
	return e.listHighest(e.listLayerKeys(key, floor), chunkIndex)
}

// listHighest returns each block's highest settled version under keys.
func (e *Engine) listHighest(keys []SegmentKey, chunkIndex uint32) (extents []Extent, err error) {
	if len(keys) == 1 {
		return e.ListSettled(keys[0], chunkIndex)
	}
	highest := make([]Extent, ChunkBlocks)
	for _, key := range keys {
		listed, listErr := e.ListSettled(key, chunkIndex)
		err = cmp.Or(err, listErr)
		for _, extent := range listed {
			for block := extent.FirstBlock; block < extent.getEnd(); block++ {
				if best := &highest[getOffset(block)]; best.Version.Less(extent.Version) {
					*best = Extent{extent.Version, block, 1, extent.IsZero}
				}
			}
		}
	}
	for _, extent := range highest {
		if extent.BlockCount > 0 {
			extents = appendExtent(extents, extent)
		}
	}
	return extents, err
}

// getHighestVersion returns a bound of the chunk's versions.
func (c *chunk) getHighestVersion() vdisk.Version {
	if c.detail != nil && c.base.Less(c.detail.highest) {
		return c.detail.highest
	}
	return c.base
}

// GetHighestSettled returns a version that no settled one of the segment exceeds. It visits every chunk.
func (e *Engine) GetHighestSettled(key SegmentKey) (highest vdisk.Version) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.getSegment(key)
	for position := -1; position < len(s.layers); position++ {
		for c := range s.getLayer(position).iterateChunks(0, maxChunkCount) {
			if version := c.getHighestVersion(); highest.Less(version) {
				highest = version
			}
		}
	}
	return highest
}

// ListChanges returns the versions of NewSnapshotView(cut) that are above base, in the first chunk from firstChunk
// on that may have any. It skips at most DigestFanout chunks. nextChunk is the firstChunk of the next
// call, or zero after the last chunk. The result is valid if the cuts of the segment have not changed meanwhile.
func (e *Engine) ListChanges(key SegmentKey, base, cut vdisk.Version, firstChunk uint32) (extents []Extent, nextChunk uint32, err error) {
	keys, chunkIndex := e.findChangedChunk(key, base, cut, uint64(firstChunk))
	if len(keys) == 0 {
		return nil, uint32(chunkIndex % maxChunkCount), nil
	}
	extents, err = e.listHighest(keys, uint32(chunkIndex))
	return slices.DeleteFunc(extents, func(extent Extent) bool { return !base.Less(extent.Version) }), uint32((chunkIndex + 1) % maxChunkCount), err
}

// findChangedChunk returns no keys if the search is to continue at chunkIndex.
func (e *Engine) findChangedChunk(key SegmentKey, base, cut vdisk.Version, firstChunk uint64) (keys []SegmentKey, chunkIndex uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.getSegment(key)
	bottom, _ := s.findLayerRange(vdisk.Version{Epoch: base.Epoch, Sequence: base.Sequence + 1})
	_, top := s.findLayerRange(cut)
	chunkIndex, isChanged := maxChunkCount, false
	for position := top; position >= bottom; position-- {
		l := s.getLayer(position)
		keys = append(keys, l.key)
		for c := range l.iterateChunks(firstChunk, min(chunkIndex+1, maxChunkCount)) {
			index, isAbove := max(uint64(c.index), firstChunk), base.Less(c.getHighestVersion())
			if isAbove || index >= firstChunk+DigestFanout {
				chunkIndex, isChanged = index, isAbove || isChanged && index == chunkIndex
				break
			}
		}
	}
	if !isChanged {
		return nil, chunkIndex
	}
	// A folding layer may move the chunk to the one beneath it meanwhile, which keys includes.
	return keys, chunkIndex
}
