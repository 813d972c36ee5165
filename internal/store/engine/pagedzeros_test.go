package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

// discardEachBlock discards the first blockCount blocks one by one, in random order, and returns the extents.
func discardEachBlock(t *testing.T, e *Engine, blockCount int, sequence *uint64) (extents []Extent) {
	for _, block := range rand.New(rand.NewPCG(1, 0)).Perm(blockCount) {
		*sequence += 1 << 20 // The rows of a chunk then fill three pages.
		extents = append(extents, Extent{newVersion(1, *sequence), uint64(block), 1, true})
		writeExtent(t, e, extents[len(extents)-1])
	}
	settleSequence(t, e, *sequence)
	runUntilIdle(t, e)
	return extents
}

func requireZeros(t *testing.T, e *Engine, extents []Extent) {
	t.Helper()
	for _, extent := range extents {
		requireBlock(t, e, testKey, ViewHighest, blockVersion{extent.FirstBlock, extent.Version, true})
	}
	requireAccounting(t, e)
}

func TestDiscardsOfSingleBlocksStayWithinTheMemoryOfTheirChunk(t *testing.T) {
	const maxChunkBytes = 2 << 10
	setIndexCacheBytes(t, smallCacheBytes)
	system, sequence := NewMemoryFileSystem(), uint64(0)
	e := openEngine(t, system, 1<<20)
	extents := discardEachBlock(t, e, ChunkBlocks, &sequence)
	for _, e := range []*Engine{reopenWithoutLoss(t, system.Clone()), e} {
		require.LessOrEqual(t, e.index.memoryBytes, maxChunkBytes)
		require.Zero(t, e.GetLiveBytes(testKey))
		require.Equal(t, ChunkBlocks, e.index.countNewBlocks(e.getSegment(testKey), Extent{Version: newVersion(2, 1), BlockCount: ChunkBlocks}))
		// Another replica has missed the discard.
		_, err := e.WriteSettled(testKey, newWrite(testKey, Extent{newVersion(1, 1), extents[1].FirstBlock, 1, false}))
		require.NoError(t, err)
		requireZeros(t, e, extents)
	}
}

func TestSmallDiscardsAndWritesInAnyOrderMatchModel(t *testing.T) {
	skipInRaceBuild(t)
	const extentCount, blockCount = 300, 200
	blocks := make([]uint64, blockCount+8)
	for index := range blocks {
		blocks[index] = uint64(ChunkBlocks - blockCount/2 + index)
	}
	for seed := range *seedCount {
		random, system, expected := rand.New(rand.NewPCG(seed, 0)), NewMemoryFileSystem(), model{}
		setIndexCacheBytes(t, []int64{eagerCacheBytes, 512, smallCacheBytes}[seed%3])
		e, extents := openEngine(t, system, 256<<10), make([]Extent, extentCount)
		for index := range extents {
			extents[index] = Extent{newVersion(1, uint64(index+1)), blocks[random.IntN(blockCount)], 1 + random.Uint32N(1<<random.IntN(4)), random.IntN(4) != 0}
		}
		for step := range extentCount {
			// Some extents arrive late, twice or never.
			extent := extents[max(0, step-random.IntN(1<<random.IntN(8)))]
			_, err := e.WriteSettled(testKey, newWrite(testKey, extent))
			require.NoError(t, err)
			expected.ensureSegment(testKey).write(extent, true)
			if random.IntN(10) == 0 {
				runUntilIdle(t, e)
			}
			if step%100 == 99 {
				commitLog(t, e)
				requireModel(t, e, expected, blocks)
				system = system.Clone()
				e = reopenWithoutLoss(t, system)
				requireModel(t, e, expected, blocks)
			}
		}
	}
}

func TestPagedZerosHideOlderLayersAndSurviveAFold(t *testing.T) {
	const blockCount = 200
	e, sequence := openWithOptions(t, NewMemoryFileSystem(), Options{FileBytes: 1 << 20, IndexCacheBytes: eagerCacheBytes}), uint64(1)
	writeExtent(t, e, Extent{newVersion(1, sequence), 0, blockCount, false})
	first := addCut(t, e, &sequence)
	extents := discardEachBlock(t, e, blockCount, &sequence)
	require.NotNil(t, e.getSegment(testKey).layers[0].findChunk(0).getPageSet().zeros)
	requireZeros(t, e, extents)
	require.Equal(t, map[vdisk.SnapshotID]uint64{first.Snapshot: blockCount * pageBytes}, e.MeasureRetainedSpace(testKey).ExclusiveBytes)
	setCuts(t, e)
	require.Zero(t, e.GetLiveBytes(testKey))
	requireZeros(t, e, extents)
}

func TestZerosOfLostIndexPagesAreUnavailableUntilTheyAreStoredAgain(t *testing.T) {
	setIndexCacheBytes(t, smallCacheBytes)
	system, sequence := NewMemoryFileSystem(), uint64(0)
	e := openEngine(t, system, 1<<20)
	extents := discardEachBlock(t, e, ChunkBlocks, &sequence)
	pages := (&pagedLog{Engine: e, t: t}).listIndexPages()
	system.zeroPages(pages[0], 1)
	system.zeroPages(pages[2], 1)
	e = reopenWithoutLoss(t, system)
	require.Equal(t, BlockUnavailable, readState(e, 0))
	unreadable := e.ListUnreadableChunks()[0]
	for _, extent := range extents {
		require.False(t, e.HasRestoredVersions(unreadable))
		_, err := e.WriteSettled(testKey, newWrite(testKey, extent))
		require.NoError(t, err)
	}
	maintainDespiteIndexErrors(t, e)
	require.True(t, e.HasRestoredVersions(unreadable))
	_, err := e.DiscardIndexPages(unreadable)
	require.NoError(t, err)
	runUntilIdle(t, e)
	requireZeros(t, e, extents)
}
