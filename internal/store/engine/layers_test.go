package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

// hasRandomCuts makes a crashRun add and delete cuts.
var hasRandomCuts bool

// TestWithCuts repeats the randomized tests with segments that have layers.
func TestWithCuts(t *testing.T) {
	skipInRaceBuild(t)
	hasRandomCuts = true
	t.Cleanup(func() { hasRandomCuts = false })
	for _, cacheBytes := range []int64{0, eagerCacheBytes} {
		t.Run(fmt.Sprint("cache=", cacheBytes), func(t *testing.T) {
			setIndexCacheBytes(t, cacheBytes)
			t.Run("crashes", TestCrashRecoveryMatchesModel)
			t.Run("one damaged page", TestOneDamagedMetadataPageLosesNothing)
			t.Run("lost commits", TestAnyDamageIsAdmittedAndYieldsNoWrongData)
		})
	}
}

// changeCuts deletes a cut, or adds one just above the settled versions.
func (r *crashRun) changeCuts(key SegmentKey) {
	s := r.model[key]
	if s == nil {
		return
	}
	cuts := slices.Clone(s.cuts)
	if index := r.random.IntN(5); index < len(cuts) {
		cuts = slices.Delete(cuts, index, index+1)
	} else {
		highest := s.watermark
		for _, extent := range s.settled {
			highest = slices.MaxFunc([]vdisk.Version{highest, extent.Version}, vdisk.Version.Compare)
		}
		require.False(r.t, highest.Less(r.engine.GetHighestSettled(key)))
		cut := vdisk.Cut{Snapshot: vdisk.SnapshotID(r.sequence + 1), Version: newVersion(uint64(highest.Epoch), highest.Sequence+1+r.random.Uint64N(5))}
		if index, isFound := slices.BinarySearchFunc(cuts, cut, vdisk.Cut.Compare); !isFound {
			cuts = slices.Insert(cuts, index, cut)
		}
	}
	position, err := r.engine.SetCuts(key, cuts)
	r.record(position, err, func(m model) { m.ensureSegment(key).cuts = cuts })
}

// selectVersions returns the extents above floor and up to ceiling.
func selectVersions(extents []Extent, floor, ceiling vdisk.Version) []Extent {
	return slices.DeleteFunc(slices.Clone(extents), func(extent Extent) bool { return !floor.Less(extent.Version) || ceiling.Less(extent.Version) })
}

func listAllChanges(t testing.TB, e *Engine, key SegmentKey, base, cut vdisk.Version) (all []Extent) {
	for chunkIndex, isFirst := uint32(0), true; isFirst || chunkIndex != 0; isFirst = false {
		extents, nextChunk, err := e.ListChanges(key, base, cut, chunkIndex)
		require.NoError(t, err)
		all, chunkIndex = append(all, extents...), nextChunk
	}
	return all
}

// requireLayers compares the snapshots, the listings of each layer and the changes with the model.
func requireLayers(t testing.TB, e *Engine, key SegmentKey, s *modelSegment, blocks []uint64) {
	t.Helper()
	require.True(t, slices.Equal(s.cuts, e.ListCuts(key)), "cuts of %s: %v, expected %v", key, e.ListCuts(key), s.cuts)
	var floor vdisk.Version
	for _, cut := range append(slices.Clone(s.cuts), vdisk.Cut{Version: newVersion(1<<32, 0)}) {
		var listed []Extent
		for _, digest := range e.ListLayerDigests(key, floor, 0, 0, 1000) {
			extents, err := e.ListLayerSettled(key, floor, digest.Chunk)
			require.NoError(t, err)
			if listed = append(listed, extents...); len(e.listLayerKeys(key, floor)) == 1 {
				require.Equal(t, computeDigest(extents), digest.Digest)
			}
		}
		base := newVersion(uint64(floor.Epoch), floor.Sequence-min(floor.Sequence, 9))
		changes, expectedChanges := listAllChanges(t, e, key, base, cut.Version), selectVersions(s.settled, base, cut.Version)
		inLayer, inSnapshot := selectVersions(s.settled, floor, cut.Version), selectVersions(s.settled, zeroVersion, cut.Version)
		for _, block := range blocks {
			expected := findHighest(block, inLayer)
			requireBlock(t, e, key, NewSnapshotView(cut.Version), findHighest(block, inSnapshot))
			requireBlock(t, e, key, NewLayerView(cut.Version), expected)
			if !isZeroVersion(expected.version) {
				requireBlock(t, e, key, NewVersionView(expected.version), expected)
			}
			if findHighest(block, listed) != expected || findHighest(block, changes) != findHighest(block, expectedChanges) {
				require.Failf(t, "wrong listing", "block %d of %s between %s and %s", block, key, floor, cut.Version)
			}
		}
		floor = cut.Version
	}
	for _, firstBlock := range clusterStarts {
		run := make([]Block, clusterBlocks)
		e.Read(key, firstBlock, run, nil)
		for offset, block := range run {
			require.True(t, findHighest(firstBlock+uint64(offset), s.settled, s.unsettled).version == block.Version)
		}
	}
}

// addCut adds a cut at the next sequence number, and settles it.
func addCut(t testing.TB, e *Engine, sequence *uint64) vdisk.Cut {
	*sequence++
	cut := vdisk.Cut{Snapshot: vdisk.SnapshotID(*sequence), Version: newVersion(1, *sequence)}
	_, err := e.SetCuts(testKey, append(e.ListCuts(testKey), cut))
	require.NoError(t, err)
	settleSequence(t, e, *sequence)
	return cut
}

func setCuts(t testing.TB, e *Engine, cuts ...vdisk.Cut) {
	_, err := e.SetCuts(testKey, cuts)
	require.NoError(t, err)
	runUntilIdle(t, e)
}

func TestDeletionOfACutFreesWhatOnlyItRetains(t *testing.T) {
	e, sequence := openWithOptions(t, NewMemoryFileSystem(), Options{FileBytes: 1 << 20, IndexCacheBytes: smallCacheBytes}), uint64(0)
	writeRange := func(firstBlock uint64, blockCount uint32, isZero bool) {
		sequence++
		writeExtent(t, e, Extent{newVersion(1, sequence), firstBlock, blockCount, isZero})
		settleSequence(t, e, sequence)
		runUntilIdle(t, e)
	}
	const distantBlock = 3 * DigestFanout * ChunkBlocks
	writeRange(0, 100, false)
	writeRange(distantBlock, 7, false)
	first := addCut(t, e, &sequence)
	writeRange(0, 40, false)
	writeRange(distantBlock, ChunkBlocks, true)
	second := addCut(t, e, &sequence)
	writeRange(30, 20, false)

	space := e.MeasureRetainedSpace(testKey)
	require.Equal(t, map[vdisk.SnapshotID]uint64{first.Snapshot: 47 * pageBytes, second.Snapshot: 10 * pageBytes}, space.ExclusiveBytes)
	require.EqualValues(t, 67*pageBytes, space.TotalBytes)
	require.EqualValues(t, 167*pageBytes, e.GetLiveBytes(testKey))
	setCuts(t, e, second)
	require.EqualValues(t, 120*pageBytes, e.GetLiveBytes(testKey))
	setCuts(t, e)
	require.EqualValues(t, 100*pageBytes, e.GetLiveBytes(testKey))
	require.Empty(t, e.getSegment(testKey).layers)
	requireAccounting(t, e)
}

func TestCutBelowTheWatermarkIsRefused(t *testing.T) {
	e := openEngine(t, NewMemoryFileSystem(), MinFileBytes)
	settleSequence(t, e, 5)
	_, err := e.SetCuts(testKey, []vdisk.Cut{{Snapshot: 1, Version: newVersion(1, 5)}})
	require.ErrorContains(t, err, "is not above the watermark")
}

func TestOverwritesUnderACutNeedSpaceThatItsDeletionFrees(t *testing.T) {
	l := newFullLog(t)
	l.sequence++
	writeExtent(t, l.Engine, Extent{newVersion(1, l.sequence), 0, 2000, true})
	settleSequence(t, l.Engine, l.sequence)
	addCut(t, l.Engine, &l.sequence)
	block := uint64(2000)
	for ; l.tryWrite(block, PurposeGuest) == nil; block++ {
		settleSequence(t, l.Engine, l.sequence)
	}
	require.InDelta(t, 4000, block, 50)
	require.ErrorIs(t, l.tryWrite(block, PurposeGuest), ErrFull)
	require.NoError(t, l.tryWrite(2000, PurposeGuest), "the cut retains no version of the top layer")
	settleSequence(t, l.Engine, l.sequence)

	setCuts(t, l.Engine)
	require.Equal(t, (l.blockCount-2000)*pageBytes, l.GetLiveBytes(testKey))
	require.NoError(t, l.tryWrite(0, PurposeGuest))
	requireAccounting(t, l.Engine)
}

func TestCutSeparatesVersionsThatShareAPage(t *testing.T) {
	l := newFullLog(t)
	write := newWrite(recoveredKey, Extent{newVersion(1, 1), 0, 4, false})
	l.rewriteAtEpoch(write, 1)
	l.rewriteAtEpoch(write, 2)
	require.NotEmpty(t, l.index.extraReferenceCounts)
	_, err := l.SetCuts(recoveredKey, []vdisk.Cut{{Snapshot: 1, Version: newVersion(1, 2)}})
	require.NoError(t, err)
	l.rewriteAtEpoch(write, 3)
	require.Empty(t, l.index.extraReferenceCounts)
	_, err = l.Settle(recoveredKey, newVersion(3, 1))
	require.NoError(t, err)
	requireVersionData(t, l.Engine, newVersion(1, 1), write.Data)
	requireVersionData(t, l.Engine, newVersion(3, 1), write.Data)
	requireAccounting(t, l.Engine)
}

// BenchmarkLayeredRead selects versions of 1 GiB, of which each layer has overwritten 3%.
func BenchmarkLayeredRead(b *testing.B) {
	const blockCount = 1 << 18
	for _, cutCount := range []int{0, 1, vdisk.MaxSnapshotCount} {
		e, sequence, random := openEngine(b, NewMemoryFileSystem(), 64<<20), uint64(0), rand.New(rand.NewPCG(1, 0))
		storeLost := func(block uint64) {
			sequence++
			_, err := e.WriteSettled(testKey, Write{Version: newVersion(1, sequence), FirstBlock: block, BlockCount: 1, IsLost: true})
			require.NoError(b, err)
		}
		for block := range uint64(blockCount) {
			storeLost(block)
		}
		for range cutCount {
			addCut(b, e, &sequence)
			for range blockCount / 32 {
				storeLost(random.Uint64N(blockCount))
			}
		}
		b.Run(fmt.Sprint("cuts=", cutCount), func(b *testing.B) {
			var blocks [1]Block
			for b.Loop() {
				e.Read(testKey, random.Uint64N(blockCount), blocks[:], nil)
			}
		})
	}
}

func TestRetainedSpaceCoversEveryChunkOfSeveralGroups(t *testing.T) {
	const chunkCount = 2*DigestFanout + 3
	e, sequence := openEngine(t, NewMemoryFileSystem(), 64<<20), uint64(0)
	for round := range 3 {
		if round > 0 {
			addCut(t, e, &sequence)
		}
		for chunkIndex := range uint64(chunkCount) {
			sequence++
			// A block is overwritten in every other chunk.
			block := chunkIndex*ChunkBlocks + chunkIndex%2*uint64(round)
			_, err := e.WriteSettled(testKey, Write{Version: newVersion(1, sequence), FirstBlock: block, BlockCount: 1, IsLost: true})
			require.NoError(t, err)
		}
	}
	space, expectedBytes := e.MeasureRetainedSpace(testKey), uint64(chunkCount+1)/2*pageBytes
	require.Equal(t, 2*expectedBytes, space.TotalBytes)
	require.Equal(t, expectedBytes, space.ExclusiveBytes[e.ListCuts(testKey)[1].Snapshot])
}
