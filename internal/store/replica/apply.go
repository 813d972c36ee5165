package replica

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

var errSealBehind = errors.New("the peer answered before it had the current seal")

// splitExtent yields the runs of consecutive blocks of extent that are selected.
// It calls isSelected once per block, in ascending order.
func splitExtent(extent engine.Extent, isSelected func(block uint64) bool) iter.Seq[engine.Extent] {
	return func(yield func(engine.Extent) bool) {
		start, end := extent.FirstBlock, extent.FirstBlock+uint64(extent.BlockCount)
		for block := start; block <= end; block++ {
			if block < end && isSelected(block) {
				continue
			}
			extent.FirstBlock, extent.BlockCount = start, uint32(block-start)
			if block > start && !yield(extent) {
				return
			}
			start = block + 1
		}
	}
}

// describeExtent returns the form in which a request lists what its sender has.
func describeExtent(extent engine.Extent) wire.Extent {
	return wire.Extent{Version: extent.Version, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}
}

// describeIntact lists stored extents for a peer, as far as they fit a request. It
// leaves out the corrupt blocks, so that the peer sends them.
func (s *segment) describeIntact(stored []engine.Extent) []wire.Extent {
	stored = stored[:min(len(stored), wire.MaxExtentCount)]
	extents := slices.Grow([]wire.Extent(nil), len(stored))
	for _, extent := range stored {
		if extent.IsZero || len(s.corrupt) == 0 {
			extents = append(extents, describeExtent(extent))
			continue
		}
		for run := range splitExtent(extent, func(block uint64) bool { return !s.corrupt[blockVersion{block, extent.Version}] }) {
			extents = append(extents, describeExtent(run))
		}
	}
	return extents[:min(len(extents), wire.MaxExtentCount)]
}

// hasSettled reports whether the block's settled version in the same layer is at least that one.
func (s *segment) hasSettled(stored blockVersion) bool {
	return !s.readVersion(engine.NewLayerView(stored.version), stored.block).Less(stored.version)
}

// applyExtents stores the extents of a repair reply whose state has been merged.
func (s *segment) applyExtents(t *transfer, reply *wire.Message) error {
	isSettled := reply.Kind != wire.KindPullUnsettled
	if !isSettled && reply.Body.State.GetSeal().Epoch < s.state.GetSeal().Epoch && !testhook.IsMutated(testhook.DropCopyFilter) {
		// Its unsettled writes may be void.
		testhook.MarkBranch("replica.peer-seal-behind")
		return errSealBehind
	}
	t.hasReadError = t.hasReadError || reply.Body.Reason != ""
	payloadIndex := 0
	for _, extent := range reply.Body.Extents {
		blocks := wire.Range{FirstBlock: extent.FirstBlock, BlockCount: uint64(extent.BlockCount)}
		if !blocks.IsWithin(wire.GetSegmentBlocks(&s.config)) || extent.BlockCount > vdisk.MaxZeroBlocks {
			return fmt.Errorf("extent of %d blocks from block %d is outside segment %s", extent.BlockCount, extent.FirstBlock, s.key)
		}
		var err error
		switch extent.State {
		case wire.BlockZero:
			err = s.storeCopy(engine.Write{Version: extent.Version, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}, isSettled)
		case wire.BlockCorrupt:
			err = fmt.Errorf("extent from block %d of segment %s is neither data nor zeros", extent.FirstBlock, s.key)
		case wire.BlockData:
			err = s.applyDataExtent(t, extent, reply, payloadIndex, isSettled)
			payloadIndex += int(extent.BlockCount)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *segment) applyDataExtent(t *transfer, extent wire.Extent, reply *wire.Message, payloadIndex int, isSettled bool) error {
	if end := payloadIndex + int(extent.BlockCount); end > reply.Blocks.Len() || end*vdisk.BlockBytes > reply.GetPayloadBytes() {
		return fmt.Errorf("extents of %d blocks exceed a payload of %d bytes", end, reply.GetPayloadBytes())
	}
	getIndex := func(block uint64) int { return payloadIndex + int(block-extent.FirstBlock) }
	var sourceErr error
	isNeeded := func(block uint64) bool {
		stored := blockVersion{block: block, version: extent.Version}
		offered := reply.Blocks.Get(getIndex(block))
		if isSettled && offered.Version == extent.Version {
			data := wire.GetBlockBytes(reply.Data.Bytes, getIndex(block))
			sourceErr = errors.Join(sourceErr, s.repairReplay(t.pair, reply.Body.State.Watermark, block, offered, data))
		}
		if offered.State != wire.BlockData {
			sourceErr = errors.Join(sourceErr, s.recordCorruptSource(t, stored, isSettled))
			return false
		}
		// Under load, most differences are writes that were in flight.
		return s.corrupt[stored] || !s.hasSettled(stored) && (isSettled || !s.hasVersion(stored))
	}
	for run := range splitExtent(engine.Extent{Version: extent.Version, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}, isNeeded) {
		start, end := getIndex(run.FirstBlock), getIndex(run.FirstBlock)+int(run.BlockCount)
		write := engine.Write{
			Version: run.Version, FirstBlock: run.FirstBlock, BlockCount: run.BlockCount,
			Data: reply.Data.Bytes[start*vdisk.BlockBytes : end*vdisk.BlockBytes], Checksums: make([]uint32, run.BlockCount),
		}
		for index := range write.Checksums {
			write.Checksums[index] = reply.Blocks.Get(start + index).Checksum
		}
		if err := s.storeCopy(write, isSettled); err != nil {
			if err = s.keepRefusedVersion(t, &write, isSettled, err); err != nil && !t.deferSpaceError(err) {
				return err
			}
			continue
		}
		s.node.repairedBlockCount.Add(uint64(run.BlockCount))
		for offset := range uint64(run.BlockCount) {
			delete(s.corrupt, blockVersion{block: run.FirstBlock + offset, version: run.Version})
		}
	}
	return sourceErr
}

// deferSpaceError reports whether the transfer continues past a write that err has refused, since zero ranges
// later in the segment may free the space. A pass that has freed none is repeated only once the peer has changed.
func (t *transfer) deferSpaceError(err error) bool {
	p, s := t.pair, t.pair.segment
	if !errors.Is(err, engine.ErrFull) || len(t.unreadableChunks) > 0 || s.verification.isAwaited && !s.isVerified() || p.fruitlessWatermark == s.watermark {
		return false
	}
	if t.spaceError == nil {
		t.spaceError, t.refusalLiveBytes = err, s.node.engine.GetLiveBytes(s.key)
	}
	return true
}

// failForSpace ends a pass in which deferSpaceError has skipped writes.
func (t *transfer) failForSpace() error {
	p, s := t.pair, t.pair.segment
	if s.node.engine.GetLiveBytes(s.key) < t.refusalLiveBytes {
		p.failureCount = 0
	} else {
		p.fruitlessWatermark = s.watermark
	}
	return t.spaceError
}

func (s *segment) storeCopy(write engine.Write, isSettled bool) error {
	write.Purpose = max(write.Purpose, engine.PurposeRepair)
	if s.lag.recordRepair(write.Version, s.watermark) {
		s.updateReport()
	}
	if isSettled {
		testhook.MarkBranch("replica.copied-settled")
		err := s.recordMutation(s.node.engine.WriteSettled(s.key, write))
		if err == nil {
			s.freeRetiredBlocks(&write)
		}
		return err
	}
	testhook.MarkBranch("replica.copied-unsettled")
	return s.recordMutation(s.node.engine.Write(s.key, write))
}
