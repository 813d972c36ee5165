package engine

import (
	"cmp"
	"iter"
	"slices"
	"unsafe"

	"drainless/internal/rpc/vdisk"
)

const maxChunkCount = MaxBlockCount / ChunkBlocks

// chunk holds the settled versions of ChunkBlocks blocks, or of several consecutive
// chunks that one zero range covers.
type chunk struct {
	// count is 1 if there is a detail.
	index, count uint32
	// base is the highest zero range that covers the whole chunk. It is the
	// version of every block without an entry or a run.
	base vdisk.Version
	// digest is the sum of blockWeights[offset]*hashVersion(version) over the blocks
	// that are not paged. Being linear, it is updated in constant time.
	digest uint64
	// detail is nil if every block has the version base.
	detail *chunkDetail
}

// chunkGroup has those that exist of DigestFanout aligned chunks, in order. It
// bounds the cost of inserting one.
type chunkGroup struct {
	chunks []chunk
	// digest caches the digest of level 1.
	digest    uint64
	index     uint32
	hasDigest bool
}

// chunkReference names a chunk across insertions, which move it.
type chunkReference struct {
	segment *segment
	index   uint32
}

func (r chunkReference) findChunk() *chunk { return r.segment.findChunk(uint64(r.index)) }

func (c *chunk) getFirstBlock() uint64 { return uint64(c.index) * ChunkBlocks }

func (c *chunk) getBlock(offset uint16) uint64 { return c.getFirstBlock() + uint64(offset) }

func (c *chunk) getEnd() uint64 { return uint64(c.index + c.count) }

func getOffset(block uint64) uint16 { return uint16(block % ChunkBlocks) }

// searchGroups returns the position in s.groups at which the group of a chunk is or belongs.
func (s *segment) searchGroups(chunkIndex uint64) (int, bool) {
	groupIndex := chunkIndex / DigestFanout
	if groupIndex < uint64(len(s.groups)) && uint64(s.groups[groupIndex].index) == groupIndex {
		return int(groupIndex), true // No group before it is missing.
	}
	return slices.BinarySearchFunc(s.groups, groupIndex, func(g chunkGroup, groupIndex uint64) int {
		return cmp.Compare(uint64(g.index), groupIndex)
	})
}

// searchChunks returns the position of the first chunk that ends after
// chunkIndex, and whether it includes chunkIndex.
func (g *chunkGroup) searchChunks(chunkIndex uint64) (int, bool) {
	if position := int(chunkIndex % DigestFanout); position < len(g.chunks) && uint64(g.chunks[position].index) == chunkIndex {
		return position, true
	}
	position, _ := slices.BinarySearchFunc(g.chunks, chunkIndex+1, func(c chunk, end uint64) int { return cmp.Compare(c.getEnd(), end) })
	return position, position < len(g.chunks) && uint64(g.chunks[position].index) <= chunkIndex
}

func (s *segment) findChunk(chunkIndex uint64) *chunk {
	if position, isFound := s.searchGroups(chunkIndex); isFound {
		g := &s.groups[position]
		if position, isFound := g.searchChunks(chunkIndex); isFound {
			return &g.chunks[position]
		}
	}
	return nil
}

// iterateChunks yields the chunks that overlap the indexes from first to before end.
func (s *segment) iterateChunks(first, end uint64) iter.Seq[*chunk] {
	return func(yield func(*chunk) bool) {
		start, _ := s.searchGroups(first)
		for _, g := range s.groups[start:] {
			for position, _ := g.searchChunks(first); position < len(g.chunks); position++ {
				if c := &g.chunks[position]; uint64(c.index) >= end || !yield(c) {
					return
				}
			}
		}
	}
}

// findNextChunk returns the first chunk that ends after chunkIndex, or nil.
func (s *segment) findNextChunk(chunkIndex uint64) *chunk {
	for c := range s.iterateChunks(chunkIndex, maxChunkCount) {
		return c
	}
	return nil
}

// ensureChunk returns a chunk with a count of 1, for a change.
func (x *index) ensureChunk(s *segment, chunkIndex uint64) *chunk {
	return &x.ensureGroupChunks(s, chunkIndex, chunkIndex+1)[0]
}

// ensureChunks calls change for chunks that cover exactly the indexes from first to before end.
func (x *index) ensureChunks(s *segment, first, end uint64, change func(*chunk)) {
	for first < end {
		groupEnd := min(end, (first/DigestFanout+1)*DigestFanout)
		chunks := x.ensureGroupChunks(s, first, groupEnd)
		for i := range chunks {
			change(&chunks[i])
		}
		first = groupEnd
	}
}

// ensureGroupChunks creates and splits the chunks of a range within one group.
func (x *index) ensureGroupChunks(s *segment, first, end uint64) []chunk {
	position, isFound := s.searchGroups(first)
	if !isFound {
		s.groups = slices.Insert(s.groups, position, chunkGroup{index: uint32(first / DigestFanout)})
	}
	g := &s.groups[position]
	g.hasDigest = false
	start := x.splitChunk(g, first)
	for position = start; first < end; position++ {
		if position == len(g.chunks) {
			x.insertChunk(g, position, chunk{index: uint32(first), count: uint32(end - first)})
		} else if next := uint64(g.chunks[position].index); next > first {
			x.insertChunk(g, position, chunk{index: uint32(first), count: uint32(min(next, end) - first)})
		} else if g.chunks[position].getEnd() > end {
			x.splitChunk(g, end)
		}
		first = g.chunks[position].getEnd()
	}
	return g.chunks[start:position]
}

// splitChunk ends a chunk before chunkIndex, and returns the position of the next one.
func (x *index) splitChunk(g *chunkGroup, chunkIndex uint64) int {
	position, isFound := g.searchChunks(chunkIndex)
	if !isFound || uint64(g.chunks[position].index) == chunkIndex {
		return position
	}
	second := g.chunks[position]
	second.index, second.count = uint32(chunkIndex), uint32(second.getEnd()-chunkIndex)
	g.chunks[position].count -= second.count
	x.insertChunk(g, position+1, second)
	return position + 1
}

func (x *index) insertChunk(g *chunkGroup, position int, c chunk) {
	g.chunks = slices.Insert(g.chunks, position, c)
	x.addChunkUsage(1)
}

// removeLastChunk serves a deleted segment. The chunk must have no detail.
func (x *index) removeLastChunk(s *segment) {
	g := &s.groups[len(s.groups)-1]
	if g.chunks = g.chunks[:len(g.chunks)-1]; len(g.chunks) == 0 {
		s.groups = slices.Delete(s.groups, len(s.groups)-1, len(s.groups))
	}
	x.addChunkUsage(-1)
}

func (x *index) addChunkUsage(chunkCount int) {
	x.imageBytes += chunkCount * chunkImageBytes
	x.memoryBytes += chunkCount * int(unsafe.Sizeof(chunk{}))
}
