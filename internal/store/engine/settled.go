package engine

import (
	"cmp"
	"iter"
	"slices"

	"drainless/internal/rpc/vdisk"
)

const (
	leafBlocks  = 16
	chunkLeaves = ChunkBlocks / leafBlocks
)

// leaf holds the settled versions with data of consecutive blocks. An entry with
// the zero version is absent.
type leaf [leafBlocks]entry

// chunk holds the settled versions of ChunkBlocks blocks.
type chunk struct {
	index uint32
	// base is the highest zero range that covers the whole chunk. It is the
	// version of every block without an entry or a run, and lower than all of those.
	base vdisk.Version
	// digest is the sum over all blocks of blockWeights[offset]*hashVersion(version).
	// Being linear, it is updated in constant time for one block or for base.
	digest uint64
	// detail is nil if every block has the version base.
	detail *chunkDetail
}

type chunkDetail struct {
	// runs is ordered and has no overlaps. An entry is higher than the run beneath it.
	runs   []zeroRun
	leaves [chunkLeaves]uint32
	// highest is at least the version of every run and entry.
	highest vdisk.Version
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

var blockWeights, totalWeight = computeWeights()

func computeWeights() (weights [ChunkBlocks]uint64, total uint64) {
	for offset := range weights {
		weights[offset] = mixBits(uint64(offset)+1) | 1
		total += weights[offset]
	}
	return weights, total
}

// mixBits is a bijection that maps zero to zero.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func hashVersion(version vdisk.Version) uint64 {
	return mixBits(mixBits(uint64(version.Epoch)) + version.Sequence)
}

// searchChunks returns the offset in s.chunks of the first chunk at or after
// chunkIndex, and whether it is that chunk.
func (s *segment) searchChunks(chunkIndex uint64) (int, bool) {
	if len(s.chunks) > 0 {
		offset := chunkIndex - uint64(s.chunks[0].index)
		if offset < uint64(len(s.chunks)) && uint64(s.chunks[offset].index) == chunkIndex {
			return int(offset), true // No chunk before it is missing.
		}
	}
	return slices.BinarySearchFunc(s.chunks, chunkIndex, func(c chunk, chunkIndex uint64) int {
		return cmp.Compare(uint64(c.index), chunkIndex)
	})
}

func (s *segment) findChunk(chunkIndex uint64) *chunk {
	if offset, isFound := s.searchChunks(chunkIndex); isFound {
		return &s.chunks[offset]
	}
	return nil
}

// ensureChunks returns the chunks from first to last, and creates missing ones.
func (x *index) ensureChunks(s *segment, first, last uint64) []chunk {
	start, isFound := s.searchChunks(first)
	if isFound && first == last {
		return s.chunks[start : start+1]
	}
	end, _ := s.searchChunks(last + 1)
	chunkCount := int(last - first + 1)
	if missingCount := chunkCount - (end - start); missingCount > 0 {
		complete := make([]chunk, chunkCount)
		for i := range complete {
			complete[i].index = uint32(first) + uint32(i)
		}
		for _, existing := range s.chunks[start:end] {
			complete[uint64(existing.index)-first] = existing
		}
		s.chunks = slices.Replace(s.chunks, start, end, complete...)
		x.imageBytes += missingCount * chunkImageBytes
	}
	return s.chunks[start : start+chunkCount]
}

func (x *index) ensureChunk(s *segment, chunkIndex uint64) *chunk {
	return &x.ensureChunks(s, chunkIndex, chunkIndex)[0]
}

// locateEntry returns the storage for the entry of block without reading it, or
// nil if there is none. The chunk may be nil.
func (x *index) locateEntry(c *chunk, block uint64) *entry {
	if c == nil || c.detail == nil {
		return nil
	}
	reference := c.detail.leaves[block%ChunkBlocks/leafBlocks]
	if reference == 0 {
		return nil
	}
	return &x.leaves.get(reference)[block%leafBlocks]
}

// findEntry returns the entry of block, or nil. The chunk may be nil.
func (x *index) findEntry(c *chunk, block uint64) *entry {
	if stored := x.locateEntry(c, block); stored != nil && !isZeroVersion(stored.version) {
		return stored
	}
	return nil
}

// getSettled returns the settled version of block. The chunk may be nil.
func (x *index) getSettled(c *chunk, block uint64) entry {
	if stored := x.findEntry(c, block); stored != nil {
		return *stored
	}
	if c == nil {
		return entry{}
	}
	return entry{version: c.getZeroRun(uint16(block % ChunkBlocks)).version}
}

// iterateChunk yields the entries of a chunk, in the order of their blocks.
func (x *index) iterateChunk(c *chunk) iter.Seq2[uint64, *entry] {
	return func(yield func(uint64, *entry) bool) {
		if c.detail == nil {
			return
		}
		for leafIndex, reference := range c.detail.leaves {
			if reference == 0 {
				continue
			}
			entries := x.leaves.get(reference)
			firstBlock := c.getFirstBlock() + uint64(leafIndex)*leafBlocks
			for i := range entries {
				if !isZeroVersion(entries[i].version) && !yield(firstBlock+uint64(i), &entries[i]) {
					return
				}
			}
		}
	}
}

// putSettled stores an entry unless the block has a higher version, or the same
// one and isReplacement is false. Data always wins against a lost version. The
// loser's page is released.
func (x *index) putSettled(s *segment, block uint64, stored entry, isReplacement bool) {
	x.putChunkEntry(x.ensureChunk(s, block/ChunkBlocks), block, stored, isReplacement)
}

func (x *index) putChunkEntry(c *chunk, block uint64, stored entry, isReplacement bool) {
	previous := x.getSettled(c, block)
	order := stored.version.Compare(previous.version)
	isReplacement = previous.location == lostLocation || isReplacement && previous.location.hasPage() && stored.location.hasPage()
	if order < 0 || order == 0 && !isReplacement {
		x.releasePage(stored.location)
		return
	}
	reference := &c.ensureDetail(stored.version).leaves[block%ChunkBlocks/leafBlocks]
	if *reference == 0 {
		*reference = x.leaves.allocate(leaf{})
	}
	x.leaves.get(*reference)[block%leafBlocks] = stored
	if previous.location == zeroLocation {
		x.imageBytes += entryImageBytes
	}
	c.digest += blockWeights[block%ChunkBlocks] * (hashVersion(stored.version) - hashVersion(previous.version))
	x.releasePage(previous.location)
}

// resetChunk makes base the version of every block.
func (x *index) resetChunk(c *chunk, base vdisk.Version) {
	if c.detail != nil {
		for _, stored := range x.iterateChunk(c) {
			x.clearEntry(stored)
		}
		x.setRuns(c, nil)
		x.freeEmptyLeaves(c, 0, ChunkBlocks)
	}
	c.base, c.digest = base, totalWeight*hashVersion(base)
}

func (x *index) dropEntry(c *chunk, block uint64, stored *entry) {
	offset := uint16(block % ChunkBlocks)
	c.digest += blockWeights[offset] * (hashVersion(c.getZeroRun(offset).version) - hashVersion(stored.version))
	x.clearEntry(stored)
}

func (x *index) clearEntry(stored *entry) {
	x.releasePage(stored.location)
	x.imageBytes -= entryImageBytes
	*stored = entry{}
}

// freeEmptyLeaves checks the leaves of the blocks from offset start to before end.
// The chunk must have a detail.
func (x *index) freeEmptyLeaves(c *chunk, start, end uint16) {
	references := c.detail.leaves[start/leafBlocks : (end+leafBlocks-1)/leafBlocks]
	for i, reference := range references {
		if reference != 0 && *x.leaves.get(reference) == (leaf{}) {
			x.leaves.free(reference)
			references[i] = 0
		}
	}
	if len(c.detail.runs) == 0 && c.detail.leaves == [chunkLeaves]uint32{} {
		c.detail = nil
	}
}

// eraseSettled serves applyMutations.
func (x *index) eraseSettled(s *segment, block uint64, isErased func(vdisk.Version) bool) {
	c := s.findChunk(block / ChunkBlocks)
	if stored := x.findEntry(c, block); stored != nil && isErased(stored.version) {
		x.dropEntry(c, block, stored)
		x.freeEmptyLeaves(c, 0, ChunkBlocks)
	}
}

// countLeafBlocks returns the number of blocks that the chunk's leaves cover.
func (c *chunk) countLeafBlocks() (blockCount int) {
	if c.detail == nil {
		return 0
	}
	for _, reference := range c.detail.leaves {
		if reference != 0 {
			blockCount += leafBlocks
		}
	}
	return blockCount
}

func (x *index) listSettled(c *chunk) []Extent {
	// Growing the list step by step would take most of the hold on the engine's mutex.
	extents := slices.Grow([]Extent(nil), c.countLeafBlocks())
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
	for block, stored := range x.iterateChunk(c) {
		appendZeros(uint16(block % ChunkBlocks))
		extents = appendExtent(extents, Extent{stored.version, block, 1, false})
		next++
	}
	appendZeros(ChunkBlocks)
	return extents
}
