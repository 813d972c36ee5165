package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

func TestRecoveryReadsNoBlockBetweenScatteredWrites(t *testing.T) {
	pages := [2]wire.Body{{Limit: vdisk.Version{Epoch: 1, Sequence: 1}}, {Cursor: vdisk.Version{Epoch: 1, Sequence: 1}}}
	for index := range uint64(wire.MaxRangeCount + 1) {
		page := &pages[index/wire.MaxRangeCount]
		page.Ranges = append(page.Ranges, wire.Range{FirstBlock: 2 * index, BlockCount: 1})
	}
	var r recovery
	require.Nil(t, r.addPage(0, &pages[0]))
	r.replies[0].body = r.addPage(0, &pages[1])
	require.EqualValues(t, wire.MaxRangeCount+1, countBlocks(r.mergeRanges(1)))
}

func TestCollectStartsAgainIfTheSealChangesBetweenPages(t *testing.T) {
	cursor := vdisk.Version{Epoch: 1, Sequence: 1}
	var r recovery
	require.Nil(t, r.addPage(0, &wire.Body{Limit: cursor, Extents: []wire.Extent{{BlockCount: 1}}}))
	require.Nil(t, r.addPage(0, &wire.Body{Cursor: cursor, State: wire.SegmentState{Seals: []wire.Seal{{Epoch: 2}}}}))
	require.Zero(t, r.partialReplies[0])
}
