package replica

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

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

// hasSettled reports whether the block's settled version is at least that one.
func (s *segment) hasSettled(stored blockVersion) bool {
	return !s.readVersion(engine.ViewSettled, stored.block).Less(stored.version)
}

// applyExtents stores the extents of a repair reply whose state has been merged.
func (s *segment) applyExtents(source *pair, reply *wire.Message) error {
	isSettled := reply.Kind != wire.KindPullUnsettled
	if !isSettled && reply.Body.State.GetSeal().Epoch < s.state.GetSeal().Epoch && !testhook.IsMutated(testhook.DropCopyFilter) {
		// Its unsettled writes may be void.
		testhook.MarkBranch("replica.peer-seal-behind")
		return errSealBehind
	}
	copies := copyBatch{segment: s, source: source, reply: reply, isSettled: isSettled}
	for _, extent := range reply.Body.Extents {
		blocks := wire.Range{FirstBlock: extent.FirstBlock, BlockCount: uint64(extent.BlockCount)}
		if !blocks.IsWithin(wire.GetSegmentBlocks(&s.config)) || extent.BlockCount > vdisk.MaxZeroBlocks {
			return fmt.Errorf("extent of %d blocks from block %d is outside segment %s", extent.BlockCount, extent.FirstBlock, s.key)
		}
		var err error
		switch extent.State {
		case wire.BlockZero:
			err = s.storeCopy(engine.Write{Version: extent.Version, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}, isSettled)
		case wire.BlockCorrupt: // Only protocol version 2 lists lost blocks this way.
			err = s.noteCorruptSource(source, blockVersion{block: extent.FirstBlock, version: extent.Version}, isSettled)
		case wire.BlockData:
			err = copies.addExtent(extent)
		}
		if err != nil {
			return errors.Join(err, copies.storeWrites())
		}
	}
	return copies.storeWrites()
}

// copyBatch stores the data of one repair reply, maxRunLength extents at a time.
type copyBatch struct {
	segment   *segment
	source    *pair
	reply     *wire.Message
	isSettled bool
	// payloadIndex is the block of the reply's payload at which the next extent starts.
	payloadIndex int
	writes       []engine.Write
	checksums    []uint32
	// settled has the replica's settled versions of the chunk that ends at settledEnd.
	settled    []engine.Extent
	settledEnd uint64
}

// hasSettled is segment.hasSettled with one lookup per chunk. It may miss what this reply has stored.
func (b *copyBatch) hasSettled(stored blockVersion) bool {
	if chunk := getChunk(stored.block); getChunkStart(chunk+1) != b.settledEnd {
		b.settled, b.settledEnd = b.segment.node.engine.ListSettled(b.segment.key, chunk), getChunkStart(chunk+1)
	}
	index := sort.Search(len(b.settled), func(i int) bool { return b.settled[i].FirstBlock+uint64(b.settled[i].BlockCount) > stored.block })
	return index < len(b.settled) && b.settled[index].FirstBlock <= stored.block && !b.settled[index].Version.Less(stored.version)
}

func (b *copyBatch) addExtent(extent wire.Extent) error {
	s, reply, payloadIndex := b.segment, b.reply, b.payloadIndex
	if b.payloadIndex += int(extent.BlockCount); b.payloadIndex > reply.Blocks.Len() || b.payloadIndex*vdisk.BlockBytes > reply.GetPayloadBytes() {
		return fmt.Errorf("extents of %d blocks exceed a payload of %d bytes", b.payloadIndex, reply.GetPayloadBytes())
	}
	getIndex := func(block uint64) int { return payloadIndex + int(block-extent.FirstBlock) }
	var sourceErr error
	isNeeded := func(block uint64) bool {
		stored := blockVersion{block: block, version: extent.Version}
		if reply.Blocks.Get(getIndex(block)).State != wire.BlockData {
			sourceErr = errors.Join(sourceErr, s.noteCorruptSource(b.source, stored, b.isSettled))
			return false
		}
		// Under load, most differences are writes that were in flight.
		return s.corrupt[stored] || !b.hasSettled(stored) && (b.isSettled || !s.hasVersion(stored))
	}
	for run := range splitExtent(engine.Extent{Version: extent.Version, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}, isNeeded) {
		start, end := getIndex(run.FirstBlock), getIndex(run.FirstBlock)+int(run.BlockCount)
		for index := start; index < end; index++ {
			b.checksums = append(b.checksums, reply.Blocks.Get(index).Checksum)
		}
		b.writes = append(b.writes, engine.Write{
			Version: run.Version, FirstBlock: run.FirstBlock, BlockCount: run.BlockCount,
			Data: reply.Data.Bytes[start*vdisk.BlockBytes : end*vdisk.BlockBytes], Checksums: b.checksums[len(b.checksums)-int(run.BlockCount):],
		})
	}
	if sourceErr != nil || len(b.writes) < maxRunLength {
		return sourceErr
	}
	return b.storeWrites()
}

func (b *copyBatch) storeWrites() error {
	s := b.segment
	storedCount, err := s.storeCopies(b.writes, b.isSettled)
	for _, write := range b.writes[:storedCount] {
		s.node.repairedBlockCount.Add(uint64(write.BlockCount))
		for offset := range uint64(write.BlockCount) {
			delete(s.corrupt, blockVersion{block: write.FirstBlock + offset, version: write.Version})
		}
	}
	b.writes, b.checksums = b.writes[:0], b.checksums[:0]
	return err
}

func (s *segment) storeCopy(write engine.Write, isSettled bool) error {
	_, err := s.storeCopies([]engine.Write{write}, isSettled)
	return err
}

func (s *segment) storeCopies(writes []engine.Write, isSettled bool) (storedCount int, err error) {
	if len(writes) == 0 {
		return 0, nil
	}
	for index := range writes {
		writes[index].Purpose = engine.PurposeRepair
		if s.lag.noteRepair(writes[index].Version) {
			s.updateReport()
		}
	}
	var position engine.Position
	if isSettled {
		testhook.MarkBranch("replica.copied-settled")
		position, storedCount, err = s.node.engine.WriteSettledBatch(s.key, writes)
	} else {
		testhook.MarkBranch("replica.copied-unsettled")
		position, storedCount, err = s.node.engine.WriteBatch(s.key, writes)
	}
	_ = s.noteMutation(position, nil)
	return storedCount, err
}
