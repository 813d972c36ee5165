package engine

import (
	"cmp"
	"slices"

	"drainless/internal/rpc/vdisk"
)

// zeroRun is a settled zero range within one chunk, from the block at offset start
// to the one before end.
type zeroRun struct {
	version    vdisk.Version
	start, end uint16
}

func (c *chunk) getExtent(run zeroRun) Extent {
	return Extent{run.version, c.getFirstBlock() + uint64(run.start), uint32(run.end - run.start), true}
}

func (c *chunk) listRuns() []zeroRun {
	if c.detail == nil {
		return nil
	}
	return c.detail.runs
}

// searchRuns returns the index of the first run that ends after offset.
func searchRuns(runs []zeroRun, offset uint16) int {
	index, _ := slices.BinarySearchFunc(runs, offset+1, func(run zeroRun, end uint16) int { return cmp.Compare(run.end, end) })
	return index
}

// getZeroRun returns the version that the block at offset has without an entry,
// with the following blocks that have the same.
func (c *chunk) getZeroRun(offset uint16) zeroRun {
	runs := c.listRuns()
	switch index := searchRuns(runs, offset); {
	case index == len(runs):
		return zeroRun{c.base, offset, ChunkBlocks}
	case offset < runs[index].start:
		return zeroRun{c.base, offset, runs[index].start}
	default:
		return zeroRun{runs[index].version, offset, runs[index].end}
	}
}

// getChunkRange returns the indexes of the chunks that the extent touches.
func (e Extent) getChunkRange() (first, end uint64) {
	return e.FirstBlock / ChunkBlocks, (e.getEnd()-1)/ChunkBlocks + 1
}

// clipExtent returns the offsets of the chunk's blocks that extent covers.
func (c *chunk) clipExtent(extent Extent) (start, end uint16) {
	first := c.getFirstBlock()
	return uint16(max(first, extent.FirstBlock) - first), uint16(min(ChunkBlocks, extent.getEnd()-first))
}

// ensureExtentChunks is ensureChunks for a zero range. A chunk that it covers in part has a count of 1.
func (x *index) ensureExtentChunks(s *segment, extent Extent, change func(*chunk)) {
	for _, block := range [...]uint64{extent.FirstBlock, extent.getEnd()} {
		if getOffset(block) != 0 {
			x.ensureChunk(s, block/ChunkBlocks)
		}
	}
	first, end := extent.getChunkRange()
	x.ensureChunks(s, first, end, change)
}

// putSettledZero stores a zero range, in constant memory per group.
func (x *index) putSettledZero(s *segment, extent Extent) {
	x.ensureExtentChunks(s, extent, func(c *chunk) {
		start, end := c.clipExtent(extent)
		x.putZeroRun(s, c, zeroRun{extent.Version, start, end})
	})
}

func (x *index) putZeroRun(s *segment, c *chunk, run zeroRun) {
	isWholeChunk, hash := run.end-run.start == ChunkBlocks, hashVersion(run.version)
	if !c.base.Less(run.version) {
		return
	}
	x.beginChange(c)
	defer x.endChange(s, c)
	if isWholeChunk && (c.detail == nil || !run.version.Less(c.detail.highest)) {
		if c.detail != nil {
			x.clearChunk(s, c)
		}
		c.base, c.digest = run.version, totalWeight*hash
		return
	}
	d := c.ensureDetail(run.version)
	x.dropEntries(s, c, func(stored entry) bool {
		return run.start <= stored.offset && stored.offset < run.end && !run.version.Less(stored.version)
	})
	for offset := run.start; offset < run.end; offset++ {
		if previous := c.getBuffered(offset).version; previous.Less(run.version) && x.challengePaged(s, c, offset, &entry{version: run.version}) {
			c.digest += blockWeights[offset] * (hash - hashVersion(previous))
		}
	}
	if isWholeChunk {
		c.base, d.runs = run.version, slices.DeleteFunc(d.runs, func(other zeroRun) bool { return !run.version.Less(other.version) })
	} else {
		d.runs = c.mergeRun(run)
	}
}

// mergeRun returns the chunk's runs with added wherever its version is the highest.
// It reuses their memory.
func (c *chunk) mergeRun(added zeroRun) []zeroRun {
	runs := c.listRuns()
	// runs[first:end] overlap or touch added.
	first := searchRuns(runs, max(added.start, 1)-1)
	end, startOffset, endOffset := first, added.start, added.end
	for ; end < len(runs) && runs[end].start <= added.end; end++ {
		startOffset, endOffset = min(startOffset, runs[end].start), max(endOffset, runs[end].end)
	}
	merged := make([]zeroRun, 0, 4)
	for offset := startOffset; offset < endOffset; {
		piece := c.getZeroRun(offset)
		if offset < added.start {
			piece.end = min(piece.end, added.start)
		} else if offset < added.end && piece.version.Less(added.version) {
			piece.version, piece.end = added.version, min(piece.end, added.end)
		}
		if last := len(merged) - 1; last >= 0 && merged[last].version == piece.version {
			merged[last].end = piece.end
		} else {
			merged = append(merged, piece)
		}
		offset = piece.end
	}
	return slices.Replace(runs, first, end, merged...)
}
