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

// leaf holds the settled versions of consecutive blocks. An entry with the zero
// version is absent.
type leaf [leafBlocks]entry

// chunk holds the settled versions of ChunkBlocks blocks.
type chunk struct {
	index uint32
	// base is the highest zero range that covers the whole chunk. It is the
	// version of every block without an entry, and lower than every entry.
	base vdisk.Version
	// digest is the sum over all blocks of blockWeights[offset]*hashVersion(version).
	// Being linear, it is updated in constant time for one block or for base.
	digest uint64
	leaves *[chunkLeaves]uint32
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
	if c == nil || c.leaves == nil {
		return nil
	}
	reference := c.leaves[block%ChunkBlocks/leafBlocks]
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
	return entry{version: c.base}
}

// iterateChunk yields the entries of a chunk, in the order of their blocks.
func (x *index) iterateChunk(c *chunk) iter.Seq2[uint64, *entry] {
	return func(yield func(uint64, *entry) bool) {
		if c.leaves == nil {
			return
		}
		for leafIndex, reference := range c.leaves {
			if reference == 0 {
				continue
			}
			entries := x.leaves.get(reference)
			firstBlock := uint64(c.index)*ChunkBlocks + uint64(leafIndex)*leafBlocks
			for i := range entries {
				if !isZeroVersion(entries[i].version) && !yield(firstBlock+uint64(i), &entries[i]) {
					return
				}
			}
		}
	}
}

// putSettled stores an entry unless the block has a higher version, or the same
// one and isReplacement is false. The loser's page is released.
func (x *index) putSettled(s *segment, block uint64, stored entry, isReplacement bool) {
	x.putChunkEntry(x.ensureChunk(s, block/ChunkBlocks), block, stored, isReplacement)
}

func (x *index) putChunkEntry(c *chunk, block uint64, stored entry, isReplacement bool) {
	previous := x.getSettled(c, block)
	order := stored.version.Compare(previous.version)
	if order < 0 || order == 0 && (!isReplacement || stored.version == c.base) {
		x.releasePage(stored.location)
		return
	}
	if c.leaves == nil {
		c.leaves = new([chunkLeaves]uint32)
	}
	reference := &c.leaves[block%ChunkBlocks/leafBlocks]
	if *reference == 0 {
		*reference = x.leaves.allocate(leaf{})
	}
	x.leaves.get(*reference)[block%leafBlocks] = stored
	if previous.version == c.base {
		x.imageBytes += entryImageBytes
	}
	c.digest += blockWeights[block%ChunkBlocks] * (hashVersion(stored.version) - hashVersion(previous.version))
	x.releasePage(previous.location)
}

// putSettledZero stores a zero range. A chunk that it covers completely costs
// constant time and memory, apart from the entries that it drops.
func (x *index) putSettledZero(s *segment, extent Extent) {
	chunks := x.ensureChunks(s, extent.FirstBlock/ChunkBlocks, (extent.getEnd()-1)/ChunkBlocks)
	for i := range chunks {
		c := &chunks[i]
		if !c.base.Less(extent.Version) {
			continue
		}
		chunkStart := uint64(c.index) * ChunkBlocks
		start, end := max(chunkStart, extent.FirstBlock), min(chunkStart+ChunkBlocks, extent.getEnd())
		if end-start == ChunkBlocks {
			x.dropEntries(c, func(version vdisk.Version) bool { return !extent.Version.Less(version) })
			x.setBase(c, extent.Version)
			continue
		}
		for block := start; block < end; block++ {
			x.putChunkEntry(c, block, entry{version: extent.Version}, false)
		}
	}
}

// setBase replaces the base, which must be lower than every entry.
func (x *index) setBase(c *chunk, base vdisk.Version) {
	baseWeight := totalWeight
	for block := range x.iterateChunk(c) {
		baseWeight -= blockWeights[block%ChunkBlocks]
	}
	c.digest += baseWeight * (hashVersion(base) - hashVersion(c.base))
	c.base = base
}

func (x *index) dropEntry(c *chunk, block uint64, stored *entry) {
	c.digest += blockWeights[block%ChunkBlocks] * (hashVersion(c.base) - hashVersion(stored.version))
	x.releasePage(stored.location)
	x.imageBytes -= entryImageBytes
	*stored = entry{}
}

// dropEntries removes the matching entries of a chunk and frees empty leaves.
func (x *index) dropEntries(c *chunk, isDropped func(vdisk.Version) bool) {
	if c.leaves == nil {
		return
	}
	for block, stored := range x.iterateChunk(c) {
		if isDropped(stored.version) {
			x.dropEntry(c, block, stored)
		}
	}
	x.freeEmptyLeaves(c)
}

func (x *index) freeEmptyLeaves(c *chunk) {
	for i, reference := range c.leaves {
		if reference != 0 && *x.leaves.get(reference) == (leaf{}) {
			x.leaves.free(reference)
			c.leaves[i] = 0
		}
	}
	if *c.leaves == [chunkLeaves]uint32{} {
		c.leaves = nil
	}
}

// eraseSettled serves applyMutations.
func (x *index) eraseSettled(s *segment, block uint64, isErased func(vdisk.Version) bool) {
	c := s.findChunk(block / ChunkBlocks)
	if stored := x.findEntry(c, block); stored != nil && isErased(stored.version) {
		x.dropEntry(c, block, stored)
		x.freeEmptyLeaves(c)
	}
}

// countLeafBlocks returns the number of blocks that the chunk's leaves cover.
func (c *chunk) countLeafBlocks() (blockCount int) {
	if c.leaves == nil {
		return 0
	}
	for _, reference := range c.leaves {
		if reference != 0 {
			blockCount += leafBlocks
		}
	}
	return blockCount
}

func (x *index) listSettled(c *chunk) []Extent {
	// Growing the list step by step would take most of the hold on the engine's mutex.
	extents := slices.Grow([]Extent(nil), c.countLeafBlocks())
	next := uint64(c.index) * ChunkBlocks
	chunkEnd := next + ChunkBlocks
	appendBase := func(end uint64) {
		if next < end && !isZeroVersion(c.base) {
			extents = appendExtent(extents, Extent{c.base, next, uint32(end - next), true})
		}
	}
	for block, stored := range x.iterateChunk(c) {
		appendBase(block)
		extents = appendExtent(extents, Extent{stored.version, block, 1, stored.location == zeroLocation})
		next = block + 1
	}
	appendBase(chunkEnd)
	return extents
}
