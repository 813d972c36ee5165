package replica

import (
	"cmp"
	"slices"

	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// describeUnsettled returns the reply to a collect. With hasZeroExtents, the
// largest zero ranges keep their versions, so that the host need not read them.
func (s *segment) describeUnsettled(hasZeroExtents bool) *wire.Body {
	extents := s.node.engine.ListUnsettled(s.key)
	slices.SortStableFunc(extents, func(a, b engine.Extent) int { return cmp.Compare(b.BlockCount, a.BlockCount) })
	body := &wire.Body{State: s.getState()}
	for _, extent := range extents {
		if extent.IsZero && hasZeroExtents && len(body.Extents) < wire.MaxExtentCount {
			body.Extents = append(body.Extents, wire.Extent{Version: extent.Version, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount})
		} else {
			body.Ranges = append(body.Ranges, wire.Range{FirstBlock: extent.FirstBlock, BlockCount: uint64(extent.BlockCount)})
		}
	}
	body.Ranges = wire.MergeRanges(body.Ranges)
	return body
}

// answerSettlement completes the reply to a fence with FlagCatchUp. The owner is about to leave,
// so the replica compares at once, which also tells a peer that the owner cannot reach what it lacks.
func (s *segment) answerSettlement(request, reply *wire.Message) {
	lacksWrites := request.Watermark.Sequence > 0 && s.lag.complete.Less(request.Watermark)
	if lacksWrites {
		reply.Flags |= wire.FlagMore
	}
	s.markChanged(!lacksWrites || s.lag.isBehind) // Until gapTimeout, the writes may still arrive.
	if request.Flags&wire.FlagData != 0 {
		reply.Flags, reply.Body = reply.Flags|wire.FlagData, &wire.Body{Ranges: s.listDataRanges()}
	}
}

// listDataRanges returns ranges outside which the replica has no version with data, and no lost one.
func (s *segment) listDataRanges() (ranges []wire.Range) {
	for _, extent := range s.node.engine.ListUnsettled(s.key) {
		if !extent.IsZero {
			ranges = append(ranges, wire.Range{FirstBlock: extent.FirstBlock, BlockCount: uint64(extent.BlockCount)})
		}
	}
	segmentBlocks := wire.GetSegmentBlocks(&s.config)
	for firstChunk := uint32(0); ; {
		chunks := s.node.engine.ListDataChunks(s.key, firstChunk, wire.MaxDigestCount)
		for _, chunk := range chunks {
			start := getChunkStart(chunk)
			ranges, firstChunk = append(ranges, wire.Range{FirstBlock: start, BlockCount: min(engine.ChunkBlocks, segmentBlocks-start)}), chunk+1
		}
		if len(chunks) == 0 {
			return wire.MergeRanges(ranges)
		}
	}
}
