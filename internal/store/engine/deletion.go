package engine

import "slices"

// deletionStepBlockCount entries take about a millisecond to free.
const deletionStepBlockCount = 8192

// detachedEntries has the buffered entries of a chunk that a zero range has replaced.
type detachedEntries struct {
	chunkReference
	entries []entry
}

// deleteSegment leaves the chunks to releaseDeletedChunks, except during replay.
func (x *index) deleteSegment(s *segment) {
	x.setLayers(s, nil)
	x.dropUnsettled(s, matchEveryVersion)
	x.imageBytes -= segmentImageBytes + len(s.metadata)
	delete(x.segments, s.key)
	s.isDeleted, x.deleted = true, append(x.deleted, s)
	for x.files == nil && len(x.deleted) > 0 {
		x.releaseDeletedChunks()
	}
}

// clearChunk drops every run and entry. Beyond deletionStepBlockCount entries between two
// calls of releaseDeletedChunks, it leaves their pages to that. It requires beginChange.
func (x *index) clearChunk(s *segment, c *chunk) {
	d := c.detail
	if x.droppedBlockCount += len(d.entries); x.files != nil && len(d.entries) > 0 && x.droppedBlockCount > deletionStepBlockCount {
		// Compaction moves a shared page without the detached versions.
		unshared := slices.DeleteFunc(d.entries, func(stored entry) bool { return x.dropExtraReference(stored.location) })
		x.detached = append(x.detached, detachedEntries{chunkReference{s, c.index}, unshared})
		d.entries = nil
	}
	for _, stored := range d.entries {
		x.releasePage(s, c.getBlock(stored.offset), stored.location)
	}
	d.entries, d.mask, d.runs = nil, blockMask{}, nil
	set := d.paged
	if set == nil {
		return
	}
	for _, move := range set.moves {
		x.releaseFilePage(s, c.getBlock(move.getOffset()), move.getLocation())
	}
	x.addLivePages(s, -set.countDataEntries())
	set.stale.addMask(&set.current)
	set.current, set.zeros, set.moves, set.isContested = blockMask{}, nil, nil, false
}

// releaseDeletedChunks frees about deletionStepBlockCount entries that are detached or belong to
// deleted segments. It reports whether there were any.
func (x *index) releaseDeletedChunks() bool {
	// These go first, because their pages name handles that a deletion frees.
	for x.droppedBlockCount = 0; len(x.detached) > 0 && x.droppedBlockCount < deletionStepBlockCount; {
		detached := popFront(&x.detached)
		x.droppedBlockCount += len(detached.entries)
		for _, stored := range detached.entries {
			if stored.location.hasPage() {
				x.addLivePages(detached.segment, -1)
				x.releaseStalePage(detached.segment, uint64(detached.index)*ChunkBlocks+uint64(stored.offset), stored.location)
			}
		}
	}
	chunkCount := 0
	for len(x.deleted) > 0 && max(chunkCount, x.droppedBlockCount) < deletionStepBlockCount && x.advanceDeletion(x.deleted[0]) {
		chunkCount++
	}
	hasProgressed := chunkCount+x.droppedBlockCount > 0
	x.droppedBlockCount = 0
	return hasProgressed
}

// advanceDeletion clears one chunk, or after that removes one, or after that frees the handle.
// It reports false while it waits for resolveChunks, which frees the paged entries.
func (x *index) advanceDeletion(s *segment) bool {
	if c := s.findNextChunk(s.clearedChunkCount); c != nil {
		if c.getPageSet() != nil && s.unresolvedSetCount >= resolveStepPageCount {
			return false // The queue is left to the other segments too.
		}
		if s.clearedChunkCount = c.getEnd(); c.detail != nil {
			x.beginChange(c)
			if x.clearChunk(s, c); x.files == nil {
				c.detail = nil
			} else if c.detail.paged != nil {
				s.unresolvedSetCount++
			}
			x.endChange(s, c)
		}
		return true
	}
	switch {
	case s.unresolvedSetCount > 0:
		return false
	case len(s.groups) > 0:
		x.removeLastChunk(s)
	default:
		x.handles[s.handle-1] = nil
		x.freeHandles = append(x.freeHandles, popFront(&x.deleted).handle)
	}
	return true
}

func popFront[T any](queue *[]T) (value T) {
	value, (*queue)[0] = (*queue)[0], value
	*queue = (*queue)[1:]
	return value
}
