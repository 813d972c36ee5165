package replica

import (
	"drainless/internal/store/engine"
)

// A learner that must start its copy again may have the last intact copy of a version. So its earlier data stays
// under the engine's retired key until the copy ends. Each copied block frees its predecessor, so that needs no space.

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
		s.hasRetiredBlocks = false
		s.node.deleteObsoleteKey(s.key.GetRetired())
	}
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
