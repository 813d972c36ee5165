package vdisk

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func listDiskBlocks(t *testing.T, layout Layout, parts iter.Seq[SegmentRange]) (blocks []uint64) {
	for part := range parts {
		require.NotZero(t, part.BlockCount)
		require.LessOrEqual(t, part.FirstBlock+part.BlockCount, layout.GetSegmentBlocks(part.SegmentIndex))
		for offset := range part.BlockCount {
			blocks = append(blocks, layout.GetDiskBlock(part.SegmentIndex, part.FirstBlock+offset))
		}
	}
	return blocks
}

func TestLayoutMatchesARoundRobinAssignmentOfBlocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		stripeBlocks := 1 + random.Uint64N(5)
		layout := NewStripedLayout(1+random.Uint64N(100*BlockBytes), stripeBlocks*BlockBytes, 1+random.IntN(6))
		if random.IntN(3) == 0 {
			layout.StripeBytes, stripeBlocks = 0, layout.SegmentBytes/BlockBytes
		}
		require.NoError(t, layout.Validate())
		blockCounts, blocks := make([]uint64, layout.GetSegmentCount()), []uint64{}
		for block := range layout.GetDiskBlocks() {
			index := int(block/stripeBlocks) % len(blockCounts)
			require.Equal(t, SegmentRange{index, blockCounts[index], 1}, layout.LocateRange(block, 1))
			blockCounts[index]++
			blocks = append(blocks, block)
		}
		for index, expected := range blockCounts {
			require.Equal(t, expected, layout.GetSegmentBlocks(index))
			require.True(t, 0 < expected && expected*BlockBytes <= layout.SegmentBytes, "%+v", layout)
		}

		firstBlock := random.Uint64N(layout.GetDiskBlocks())
		blockCount := 1 + random.Uint64N(layout.GetDiskBlocks()-firstBlock)
		expected, bySegment := blocks[firstBlock:][:blockCount], layout.SplitBySegment(firstBlock, blockCount)
		require.Equal(t, expected, listDiskBlocks(t, layout, layout.SplitByUnit(firstBlock, blockCount)))
		require.Equal(t, expected, slices.Sorted(slices.Values(listDiskBlocks(t, layout, bySegment))))
		require.LessOrEqual(t, len(slices.Collect(bySegment)), len(blockCounts))
	}
}

func TestLayoutRefusesAStripeUnitThatDoesNotDivideTheSegment(t *testing.T) {
	for _, stripeBytes := range []uint64{512, 3 * BlockBytes, 8 * BlockBytes} {
		require.ErrorContains(t, Layout{8 * BlockBytes, 4 * BlockBytes, stripeBytes}.Validate(), "stripe_bytes")
	}
}
