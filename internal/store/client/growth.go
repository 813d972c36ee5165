package client

import "drainless/internal/store/wire"

// hasBlocks reports whether blocks are within the disk's size at its creation, or within what their segments have grown to.
func (a *Attachment) hasBlocks(blocks wire.Range) bool {
	if blocks.IsWithin(a.layout.GetDiskBlocks()) {
		return true
	}
	if !blocks.IsWithin(maxDiskBlocks) {
		return false
	}
	for part := range a.layout.SplitBySegment(blocks.FirstBlock, blocks.BlockCount) {
		if part.FirstBlock+part.BlockCount > a.segments[part.SegmentIndex].blockCount {
			return false
		}
	}
	return true
}

// maxDiskBlocks keeps the arithmetic of a layout from overflowing.
const maxDiskBlocks = 1 << 48
