package engine

import "math"

// A search through 32 layers costs over a hundred cache misses. A hint lets it start at the highest layer that has the block.

const (
	// hintSlotCount hints take 72 MiB, and cover 256 GiB.
	hintSlotCount     = 1 << 16
	minHintLayerCount = 3
	// missesPerReplacement bounds the cost of building hints for a working set that exceeds the slots.
	missesPerReplacement = 16
)

// layerHint has, for each block of a chunk, a count of layers above which none has a settled version of it.
type layerHint struct {
	hintID, chunkIndex uint64
	missCount          int
	layerCounts        [ChunkBlocks]uint8
}

// layerHints is a direct-mapped cache. Setting a segment's hintID to zero discards its hints.
type layerHints struct {
	slots  []*layerHint
	lastID uint64
}

func (h *layerHints) getSlot(s *segment, chunkIndex uint64) **layerHint {
	return &h.slots[(s.hintID*0x9e3779b97f4a7c15>>40+chunkIndex)%hintSlotCount]
}

func (hint *layerHint) isFor(s *segment, chunkIndex uint64) bool {
	return hint != nil && hint.hintID == s.hintID && hint.chunkIndex == chunkIndex
}

// findTopPosition returns the position of a layer above which none has a settled version of blocks of one chunk.
func (h *layerHints) findTopPosition(s *segment, firstBlock uint64, blockCount int) int {
	if len(s.layers) < minHintLayerCount || len(s.layers) > math.MaxUint8 {
		return len(s.layers) - 1
	}
	if h.slots == nil {
		h.slots = make([]*layerHint, hintSlotCount)
	}
	if s.hintID == 0 {
		h.lastID++
		s.hintID = h.lastID
	}
	chunkIndex := firstBlock / ChunkBlocks
	slot := h.getSlot(s, chunkIndex)
	if *slot == nil {
		*slot = &layerHint{missCount: missesPerReplacement}
	}
	hint := *slot
	if !hint.isFor(s, chunkIndex) {
		if hint.missCount++; hint.missCount < missesPerReplacement {
			return len(s.layers) - 1
		}
		hint.build(s, chunkIndex)
	}
	var layerCount uint8
	for _, count := range hint.layerCounts[getOffset(firstBlock):][:blockCount] {
		layerCount = max(layerCount, count)
	}
	return int(layerCount) - 1
}

func (hint *layerHint) build(s *segment, chunkIndex uint64) {
	*hint = layerHint{hintID: s.hintID, chunkIndex: chunkIndex}
	for position, l := range s.layers {
		c := l.findChunk(chunkIndex)
		switch {
		case c == nil:
		case !isZeroVersion(c.base):
			hint.raiseRange(0, ChunkBlocks, position)
		case c.detail != nil:
			for _, run := range c.detail.runs {
				hint.raiseRange(int(run.start), int(run.end-run.start), position)
			}
			hint.raiseMask(&c.detail.mask, position)
			if c.detail.paged != nil {
				hint.raiseMask(&c.detail.paged.current, position)
			}
		}
	}
}

func (hint *layerHint) raiseRange(offset, blockCount, position int) {
	for i := offset; i < offset+blockCount; i++ {
		hint.layerCounts[i] = max(hint.layerCounts[i], uint8(position+1))
	}
}

func (hint *layerHint) raiseMask(mask *blockMask, position int) {
	for offset := range mask.iterateOffsets() {
		hint.raiseRange(int(offset), 1, position)
	}
}

// selectLayer returns the layer that takes a settled extent, and updates the hints for it.
func (x *index) selectLayer(s *segment, extent Extent) *segment {
	if s.hintID == 0 {
		return s.findLayer(extent.Version)
	}
	position, _ := s.findLayerRange(extent.Version)
	for block := extent.FirstBlock; block < extent.getEnd() && position >= 0; {
		offset := int(getOffset(block))
		blockCount := min(extent.getEnd()-block, uint64(ChunkBlocks-offset))
		if hint := *x.hints.getSlot(s, block/ChunkBlocks); hint.isFor(s, block/ChunkBlocks) {
			hint.raiseRange(offset, int(blockCount), position)
		}
		block += blockCount
	}
	return s.findLayer(extent.Version)
}
