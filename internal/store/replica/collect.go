package replica

import (
	"cmp"
	"math"
	"slices"

	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

func (s *segment) fillCollectReply(reply, request *wire.Message) {
	const _ = uint(engine.RecoveryAllowanceBlockCount - wire.RecoveryAllowanceBlockCount)
	const _ = uint(engine.ExemptWriteCount - wire.ExemptWriteCount)
	hasZeroExtents := request.Flags&wire.FlagZeroExtents != 0
	if request.Body == nil { // A host of release 0.4.0 takes one page.
		reply.Body = s.describeUnsettled(s.node.engine.ListUnsettled(s.key), hasZeroExtents)
	} else {
		extents, nextCursor := s.node.engine.ListUnsettledPage(s.key, request.Body.Cursor, wire.MaxRangeCount, wire.MaxExtentCount)
		reply.Body = s.describeUnsettled(extents, hasZeroExtents)
		reply.Body.Cursor, reply.Body.Limit = request.Body.Cursor, nextCursor
	}
	reply.BlockCount = uint32(min(s.node.engine.GetRecoveryBlockCount()+1, math.MaxUint32))
}

// describeUnsettled returns the body of the reply to a collect. With hasZeroExtents, the
// largest zero ranges keep their versions, so that the host need not read them.
func (s *segment) describeUnsettled(extents []engine.Extent, hasZeroExtents bool) *wire.Body {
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
