package replica

import (
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// A recovery marks the blocks whose data it cannot know with a zero range of vdisk.LostVersion. That is below every
// write, so any surviving or later version wins, and it reaches other replicas and snapshots like any zero range.

// mayLackBlocks reports whether a block without a version may have been written before the replica's watermark.
func (m *metadata) mayLackBlocks() bool { return !m.wasComplete || m.hasLostCommits }

// prepareGeneration gives up what the operator has confirmed as lost, before the replica joins the first configuration of a generation as entry index.
func (s *segment) prepareGeneration(config *vdisk.SegmentConfig, index int, hasNoOtherSeed bool) error {
	if hasNoOtherSeed && (!config.IsSeed(index) || s.mayLackBlocks()) {
		// Leaving a tombstone deletes the segment's blocks, and the range must be stored before the replica votes.
		if s.phase == phaseDropped {
			if err := s.saveMetadata(metadata{token: s.token, phase: phaseRemoved}); err != nil {
				return err
			}
		}
		if err := s.storeLostRange(wire.Range{BlockCount: wire.GetSegmentBlocks(config)}); err != nil {
			return err
		}
	}
	if !config.IsSeed(index) {
		return nil
	}
	// No member could copy from a seed with an unreadable chunk.
	for _, unreadable := range s.node.engine.ListUnreadableChunks() {
		if unreadable.Key != s.key {
			continue
		}
		for _, extent := range s.node.engine.ListUnreadableExtents(unreadable) {
			if err := s.coverUnreadableExtent(extent); err != nil {
				return err
			}
		}
		if err := s.recordMutation(s.node.engine.DiscardIndexPages(unreadable)); err != nil {
			return err
		}
	}
	s.hasUnreadableChunks = false
	return nil
}

// coverUnreadableExtent takes a result of ListUnreadableExtents. A lost range would lose against the older version
// beneath, so those blocks get the next version without data, which the unreadable version on another seed still replaces.
func (s *segment) coverUnreadableExtent(beneath engine.Extent) error {
	if !vdisk.LostVersion.Less(beneath.Version) {
		return s.storeLostRange(wire.Range{FirstBlock: beneath.FirstBlock, BlockCount: uint64(beneath.BlockCount)})
	}
	write := engine.Write{Version: beneath.Version, FirstBlock: beneath.FirstBlock, BlockCount: beneath.BlockCount, IsLost: true, Purpose: engine.PurposeRecovery}
	write.Version.Sequence++
	err := s.recordMutation(s.node.engine.WriteSettled(s.key, write))
	if err == nil {
		s.recordLostWrite(&write)
	}
	return err
}

// coverIncompleteSeeds ends a seeding. A seed that has finished its own answers as complete, but has the range by then.
func (s *segment) coverIncompleteSeeds() error {
	isCompleteSeed := s.phase == phaseSeeding && s.config.IsSeed(s.node.findSelf(&s.config)) && !s.mayLackBlocks()
	if s.phase != phaseSeeding || isCompleteSeed || s.countSources(func(p *pair) bool { return !p.isIncompleteSeed }) > 0 {
		return nil
	}
	return s.storeLostRange(wire.Range{BlockCount: wire.GetSegmentBlocks(&s.config)})
}

func (s *segment) storeLostRange(blocks wire.Range) error {
	testhook.MarkBranch("replica.lost-range")
	for block := blocks.FirstBlock; block < blocks.GetEnd(); block += vdisk.MaxZeroBlocks {
		write := engine.Write{
			Version: vdisk.LostVersion, FirstBlock: block, BlockCount: uint32(min(blocks.GetEnd()-block, vdisk.MaxZeroBlocks)), Purpose: engine.PurposeRecovery,
		}
		if err := s.recordMutation(s.node.engine.WriteSettled(s.key, write)); err != nil {
			return err
		}
	}
	return nil
}
