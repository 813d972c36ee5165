package replica

import (
	"math"
	"slices"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica/eligibility"
	"drainless/internal/store/wire"
)

// A learner that must start its copy again may have the last intact copy of a version. So its earlier data stays
// under the engine's retired key until the copy ends. Each copied block frees its predecessor, so that needs no space.

// chunkListingCost is the number of blocks that restoreRetiredChunk counts for listing one chunk.
const chunkListingCost = 4

// listSalvageKeys returns the keys other than key that may have versions of its segment.
func listSalvageKeys(key engine.SegmentKey) []engine.SegmentKey {
	return []engine.SegmentKey{getUndecidedKey(key), key.GetRetired()}
}

// retireBlocks empties the replica. What it has copied since an earlier retirement is deleted, since its sources had that intact.
func (s *segment) retireBlocks() error {
	if s.hasRetiredBlocks {
		return s.recordMutation(s.node.engine.DeleteSegment(s.key))
	}
	err := s.recordMutation(s.node.engine.RetireSegment(s.key))
	s.hasRetiredBlocks = err == nil
	return err
}

// freeRetiredBlocks follows the settled copy of stored, which has the same versions of its blocks or later ones.
func (s *segment) freeRetiredBlocks(stored *engine.Write) {
	if s.hasRetiredBlocks && !stored.IsLost {
		// After a failure, the end of the copy frees them.
		_ = s.recordMutation(s.node.engine.WriteSettled(s.key.GetRetired(), engine.Write{Version: stored.Version, FirstBlock: stored.FirstBlock, BlockCount: stored.BlockCount}))
	}
}

// releaseRetiredBlocks deletes them once the copy has ended or the replica is dropped.
func (s *segment) releaseRetiredBlocks() {
	if s.hasRetiredBlocks && (!s.needsCopy() || s.phase == phaseDropped) {
		s.deleteRetiredBlocks()
	}
}

func (s *segment) deleteRetiredBlocks() {
	s.hasRetiredBlocks, s.nextRetiredChunk = false, 0
	s.node.deleteObsoleteKey(s.key.GetRetired())
}

// isRestoringRetiredBlocks is true for a seed whose earlier sources are lost. It neither votes nor is copied until it has taken its data back.
func (s *segment) isRestoringRetiredBlocks() bool {
	return s.hasRetiredBlocks && s.getRole() == eligibility.RoleSeed
}

// restoreRetiredChunk moves back about one chunk's worth of intact settled data. A zero range may stand for a block that
// freeRetiredBlocks has freed, so it is left out, like a chunk with unreadable index pages.
func (s *segment) restoreRetiredChunk() error {
	for cost := uint64(0); cost < engine.ChunkBlocks && s.isRestoringRetiredBlocks(); cost += chunkListingCost {
		extents, nextChunk, listErr := s.node.engine.ListChanges(s.key.GetRetired(), vdisk.Version{}, vdisk.Version{Epoch: math.MaxUint64}, s.nextRetiredChunk)
		if extents = slices.DeleteFunc(extents, func(extent engine.Extent) bool { return extent.IsZero }); len(extents) > 0 && listErr == nil {
			firstBlock, endBlock := uint64(math.MaxUint64), uint64(0)
			for _, extent := range extents {
				firstBlock, endBlock = min(firstBlock, extent.FirstBlock), max(endBlock, extent.FirstBlock+uint64(extent.BlockCount))
			}
			if err := s.restoreRetiredData(firstBlock, int(endBlock-firstBlock)); err != nil {
				return err
			}
			cost += endBlock - firstBlock
		}
		if s.nextRetiredChunk = nextChunk; nextChunk == 0 {
			s.deleteRetiredBlocks()
		}
	}
	return nil
}

func (s *segment) restoreRetiredData(firstBlock uint64, blockCount int) error {
	blocks, data := make([]engine.Block, blockCount), buffer.Get(blockCount*vdisk.BlockBytes)
	defer data.Release()
	s.node.engine.BeginRead(s.key.GetRetired(), engine.ViewSettled, firstBlock, blocks, data.Bytes).Finish()
	for index, block := range blocks {
		if stored := (blockVersion{firstBlock + uint64(index), block.Version}); block.State == engine.BlockData && !s.hasSettled(stored) {
			if err := s.storeCopy(newBlockWrite(stored, wire.GetBlockBytes(data.Bytes, index), block.Checksum), true); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadRetiredKey relies on the key sorting after that of its segment.
func (n *Node) loadRetiredKey(key engine.SegmentKey) {
	if s := n.segments[engine.SegmentKey{Disk: key.Disk, Index: key.Index &^ engine.RetiredIndexBit}]; s != nil {
		s.hasRetiredBlocks = true
		s.releaseRetiredBlocks()
	} else {
		n.deleteObsoleteKey(key)
	}
}
