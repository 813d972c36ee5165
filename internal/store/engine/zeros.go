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

func (c *chunk) getFirstBlock() uint64 { return uint64(c.index) * ChunkBlocks }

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

func (e Extent) getChunkRange() (first, last uint64) {
	return e.FirstBlock / ChunkBlocks, (e.getEnd() - 1) / ChunkBlocks
}

// putSettledZero stores a zero range, in constant memory per chunk.
func (x *index) putSettledZero(s *segment, extent Extent) {
	first, last := extent.getChunkRange()
	chunks := x.ensureChunks(s, first, last)
	for i := range chunks {
		c := &chunks[i]
		start, end := max(c.getFirstBlock(), extent.FirstBlock), min(c.getFirstBlock()+ChunkBlocks, extent.getEnd())
		x.putZeroRun(c, zeroRun{extent.Version, uint16(start - c.getFirstBlock()), uint16(end - c.getFirstBlock())})
	}
}

func (x *index) putZeroRun(c *chunk, run zeroRun) {
	isWholeChunk, hash := run.end-run.start == ChunkBlocks, hashVersion(run.version)
	if !c.base.Less(run.version) {
		return
	}
	if isWholeChunk && c.detail != nil && x.files != nil && !run.version.Less(c.detail.highest) {
		if x.droppedBlockCount += ChunkBlocks; x.droppedBlockCount > deletionStepBlockCount {
			x.detached, c.detail = append(x.detached, chunk{detail: c.detail}), nil
		}
	}
	if isWholeChunk && c.detail == nil {
		c.base, c.digest = run.version, totalWeight*hash
		return
	}
	c.ensureDetail(run.version)
	for offset := uint64(run.start); offset < uint64(run.end); offset++ {
		if stored := x.findEntry(c, offset); stored != nil && !run.version.Less(stored.version) {
			x.dropEntry(c, offset, stored)
		}
		if previous := x.getSettled(c, offset).version; previous.Less(run.version) {
			c.digest += blockWeights[offset] * (hash - hashVersion(previous))
		}
	}
	if isWholeChunk {
		c.base = run.version
		x.setRuns(c, slices.DeleteFunc(c.listRuns(), func(other zeroRun) bool { return !run.version.Less(other.version) }))
	} else {
		x.setRuns(c, c.mergeRun(run))
	}
	x.freeEmptyLeaves(c, run.start, run.end)
}

func (x *index) setRuns(c *chunk, runs []zeroRun) {
	x.imageBytes += (len(runs) - len(c.listRuns())) * writeRecordBytes
	c.detail.runs = runs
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
