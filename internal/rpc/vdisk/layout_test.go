package vdisk

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"
)

func listDiskBlocks(t *testing.T, layout Layout, parts iter.Seq[SegmentRange]) (diskBlocks []uint64, partCount int) {
	for part := range parts {
		require.NotZero(t, part.BlockCount)
		require.LessOrEqual(t, part.FirstBlock+part.BlockCount, layout.GetSegmentBlocks(part.SegmentIndex))
		for offset := range part.BlockCount {
			diskBlocks = append(diskBlocks, layout.GetDiskBlock(part.SegmentIndex, part.FirstBlock+offset))
		}
		partCount++
	}
	return diskBlocks, partCount
}

func TestEveryRangeSplitsIntoExactlyItsBlocks(t *testing.T) {
	for _, config := range []SegmentConfig{
		{DiskBytes: 20 * BlockBytes, SegmentBytes: 8 * BlockBytes},
		{DiskBytes: 5 * BlockBytes, SegmentBytes: 8 * BlockBytes},
		{DiskBytes: 24 * BlockBytes, StripeBytes: 2 * BlockBytes, SegmentCount: 4},
		{DiskBytes: 23*BlockBytes - 512, StripeBytes: 3 * BlockBytes, SegmentCount: 3},
	} {
		require.NoError(t, config.ValidateLayout())
		layout, totalBlocks := config.GetLayout(), uint64(0)
		for index := range layout.SegmentCount {
			totalBlocks += layout.GetSegmentBlocks(index)
		}
		require.Equal(t, layout.GetDiskBlocks(), totalBlocks)
		for firstBlock := range totalBlocks {
			var expected []uint64
			for block := firstBlock; block < totalBlocks; block++ {
				expected = append(expected, block)
				actual, _ := listDiskBlocks(t, layout, layout.SplitByUnit(firstBlock, uint64(len(expected))))
				require.Equal(t, expected, actual)
				actual, partCount := listDiskBlocks(t, layout, layout.SplitBySegment(firstBlock, uint64(len(expected))))
				require.ElementsMatch(t, expected, actual)
				require.LessOrEqual(t, partCount, layout.SegmentCount)
			}
		}
	}
}

func TestStripedConfigurationHasItsOwnTokenVersion(t *testing.T) {
	config := SegmentConfig{DiskBytes: 1 << 30, StripeBytes: StripeBytes, SegmentCount: 4}
	require.EqualValues(t, 3, SignToken(func([]byte) []byte { return nil }, config)[0])
}

func TestInvalidStripesAreRefused(t *testing.T) {
	for expected, config := range map[string]SegmentConfig{
		"stripe_bytes 100":                  {DiskBytes: 1 << 30, StripeBytes: 100, SegmentCount: 4},
		"segment_count 0":                   {DiskBytes: 1 << 30, StripeBytes: StripeBytes},
		"segment_count 65":                  {DiskBytes: 1 << 30, StripeBytes: StripeBytes, SegmentCount: 65},
		"stripe_bytes is 0":                 {DiskBytes: 1 << 30, SegmentBytes: 1 << 30, SegmentCount: 4},
		"or segment_bytes":                  {DiskBytes: 1 << 30, SegmentBytes: 1 << 28, StripeBytes: StripeBytes, SegmentCount: 4},
		"does not reach each of 4 segments": {DiskBytes: 3 * StripeBytes, StripeBytes: StripeBytes, SegmentCount: 4},
		"index 4":                           {DiskBytes: 1 << 30, StripeBytes: StripeBytes, SegmentCount: 4, Index: 4},
	} {
		require.ErrorContains(t, config.ValidateLayout(), expected)
	}
}
