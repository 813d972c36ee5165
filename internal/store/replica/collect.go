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
	reply.Body = s.describeUnsettled(request.Flags&wire.FlagZeroExtents != 0)
	reply.BlockCount = uint32(min(s.node.engine.GetRecoveryBlockCount()+1, math.MaxUint32))
}

// describeUnsettled returns the body of the reply to a collect. With hasZeroExtents, the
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
