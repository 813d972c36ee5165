package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlappingZeroRangesMatchModel(t *testing.T) {
	blocks := make([]uint64, 0, ChunkBlocks)
	for block := uint64(0); block < 2*ChunkBlocks; block += 3 {
		blocks = append(blocks, block)
	}
	for seed := range *seedCount {
		random, system, expected := rand.New(rand.NewPCG(seed, 0)), NewMemoryFileSystem(), model{}
		e := openEngine(t, system, MinFileBytes)
		for _, sequence := range random.Perm(100) {
			extent := Extent{newVersion(1, uint64(sequence+1)), 4 * random.Uint64N(ChunkBlocks/2), 1, sequence%4 != 0}
			if extent.IsZero {
				extent.BlockCount = 4 + 4*random.Uint32N(1<<random.IntN(10))
			}
			_, err := e.WriteSettled(testKey, newWrite(testKey, extent))
			require.NoError(t, err)
			expected.ensureSegment(testKey).write(extent, true)
		}
		requireModel(t, e, expected, blocks)
		runUntilIdle(t, e)
		require.Positive(t, e.GetStatistics().CheckpointCount)
		requireModel(t, reopenWithoutLoss(t, system), expected, blocks)
	}
}

func TestUnalignedZeroRangesCostNothingPerBlock(t *testing.T) {
	const rangeCount, rangeBlocks = 1000, 250
	e := openEngine(t, NewMemoryFileSystem(), 1<<20)
	for index := range uint64(rangeCount) {
		writeExtent(t, e, Extent{newVersion(1, index+1), index * rangeBlocks, rangeBlocks, true})
	}
	settleSequence(t, e, rangeCount)
	require.Less(t, e.index.memoryBytes, 150*rangeCount)
	require.Less(t, e.index.getCheckpointBytes(), 70*rangeCount)
}
