package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

// fillDisk writes new blocks until the engine refuses them even after
// maintenance, and returns their number.
func fillDisk(t *testing.T, e *Engine, blocksPerCommit uint64) (blockCount uint64) {
	t.Helper()
	for {
		write := newWrite(testKey, Extent{Version: newVersion(1, blockCount+1), FirstBlock: blockCount, BlockCount: 1})
		_, err := e.Write(testKey, write)
		if errors.Is(err, ErrFull) {
			runUntilIdle(t, e)
			if _, err = e.Write(testKey, write); errors.Is(err, ErrFull) {
				return blockCount
			}
		}
		require.NoError(t, err)
		if blockCount++; blockCount%blocksPerCommit == 0 {
			settleSequence(t, e, blockCount)
			runUntilIdle(t, e)
		}
	}
}

func TestFullDiskAcceptsMetadataAndRecoversSpace(t *testing.T) {
	// In the last case a checkpoint is larger than a file.
	for _, size := range []struct{ fileBytes, fileCount int64 }{{1 << 20, 12}, {MinFileBytes, 20}, {2 * MinFileBytes, 300}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			system := NewMemoryFileSystem()
			system.SetCapacity(size.fileCount*size.fileBytes + superblockCopyCount*pageBytes)
			e := openEngine(t, system, size.fileBytes)
			blockCount := fillDisk(t, e, 8)
			require.Greater(t, int64(blockCount)*pageBytes, size.fileCount*size.fileBytes/2)

			// The fences write more than the reserve, so their space must be reclaimed too.
			for fence := range 8 * size.fileBytes / pageBytes {
				_, err := e.SetMetadata(testKey, fmt.Append(nil, fence))
				require.NoError(t, err, "fence %d", fence)
				runUntilIdle(t, e)
				if fence%500 == 100 {
					system.Crash(nil)
					e = openEngine(t, system, size.fileBytes)
					require.Equal(t, fmt.Sprint(fence), string(e.GetMetadata(testKey)))
				}
			}

			// A discard leaves every file half empty, so only compaction can make room.
			sequence := blockCount
			for block := uint64(0); block < blockCount; block += 8 {
				sequence++
				writeExtent(t, e, Extent{newVersion(1, sequence), block, 4, true})
			}
			settleSequence(t, e, sequence)
			runUntilIdle(t, e)
			for i := range blockCount / 4 {
				writeBlock(t, e, blockCount+8+i, sequence+1+i)
				settleSequence(t, e, sequence+i)
				runUntilIdle(t, e)
			}
			for block := uint64(4); block < blockCount; block += 8 {
				requireData(t, e, block, block+1)
			}
			requireAccounting(t, e)
		})
	}
}

func TestSpaceStaysUnderTwiceLiveData(t *testing.T) {
	const fileBytes, blockCount = 256 << 10, 4096
	random := rand.New(rand.NewPCG(3, 0))
	zipf := rand.NewZipf(random, 1.1, 1, blockCount-1)
	for _, workload := range []struct {
		name      string
		drawBlock func() uint64
	}{{"uniform", func() uint64 { return random.Uint64N(blockCount) }}, {"zipf", zipf.Uint64}} {
		t.Run(workload.name, func(t *testing.T) {
			system := NewMemoryFileSystem()
			e := openEngine(t, system, fileBytes)
			latest := make([]uint64, blockCount)
			for sequence := uint64(1); sequence <= 6*blockCount; sequence++ {
				block := sequence - 1
				if sequence > blockCount {
					block = workload.drawBlock()
				}
				writeBlock(t, e, block, sequence)
				latest[block] = sequence
				if sequence%16 == 0 {
					settleSequence(t, e, sequence)
					runUntilIdle(t, e)
					require.Less(t, system.GetUsedBytes(), int64(2*blockCount*pageBytes))
				}
			}
			statistics := e.GetStatistics()
			t.Logf("%+v", statistics)
			require.Less(t, statistics.WrittenBytes, uint64(2*6*blockCount*pageBytes), "write amplification")

			system.Crash(nil)
			e = openEngine(t, system, fileBytes)
			for block, sequence := range latest {
				requireData(t, e, uint64(block), sequence)
			}
			_, err := e.DeleteSegment(testKey)
			require.NoError(t, err)
			runUntilIdle(t, e)
			require.LessOrEqual(t, system.GetUsedBytes(), int64(9*fileBytes))
		})
	}
}

// TestRestartResumesCheckpoint crashes after every step of a checkpoint that takes
// several, so a checkpoint that started over would never finish.
func TestRestartResumesCheckpoint(t *testing.T) {
	const segmentCount, chunkCount, stepLimit = 3, 4000, 20
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	expected := map[SegmentKey][]ChunkDigest{}
	for index := range uint32(segmentCount) {
		key := SegmentKey{Index: index}
		for chunk := range uint64(chunkCount) {
			_, err := e.WriteSettled(key, Write{Version: newVersion(1, chunk+1), FirstBlock: chunk * ChunkBlocks, BlockCount: 1})
			require.NoError(t, err)
		}
		expected[key] = e.ListDigests(key, 0, chunkCount)
	}
	commitLog(t, e)
	e.checkpoint.isRequested = true
	stepCount := 0
	for previousStart := e.superblock.startCommit; e.superblock.startCommit == previousStart; stepCount++ {
		require.Less(t, stepCount, stepLimit)
		_, err := e.Maintain()
		require.NoError(t, err)
		commitLog(t, e)
		system.Crash(nil)
		e = openEngine(t, system, MinFileBytes)
	}
	require.Greater(t, stepCount, 3)
	require.False(t, e.checkpoint.isRunning)
	for key, digests := range expected {
		require.Len(t, digests, chunkCount)
		require.Equal(t, digests, e.ListDigests(key, 0, chunkCount))
	}
}

func TestSlackEndsBeforeWritersWait(t *testing.T) {
	const blockCount = 2000
	e := openEngine(t, NewMemoryFileSystem(), MinFileBytes)
	_, _, err := e.WriteBatch(testKey, newBlockWrites(0, blockCount))
	require.NoError(t, err)
	runUntilIdle(t, e)
	require.InDelta(t, 1, e.GetHeadroomRatio(), 0)

	// Files are created in time, but nothing is compacted.
	hasPartialSlack := false
	for sequence := uint64(blockCount + 1); e.GetHeadroomRatio() > 0; sequence++ {
		_, limit := e.getFileCountLimits()
		require.Less(t, e.files.inUseCount, limit)
		hasPartialSlack = hasPartialSlack || e.GetHeadroomRatio() < 1
		writeBlock(t, e, sequence%blockCount, sequence)
		settleSequence(t, e, sequence)
		require.NoError(t, e.files.ensureFreeFiles(e.getFreeFileTarget()))
	}
	require.True(t, hasPartialSlack)
	target, _ := e.getFileCountLimits()
	require.Greater(t, e.files.inUseCount, target)
	runUntilIdle(t, e)
	require.InDelta(t, 1, e.GetHeadroomRatio(), 0)
}

func TestBulkWritesLeaveGuestsTheirSpace(t *testing.T) {
	const fileBytes, fileCount, writeBlockCount = 1 << 20, 40, 16
	system := NewMemoryFileSystem()
	system.SetCapacity(fileCount * fileBytes)
	e := openEngine(t, system, fileBytes)
	tryWrite := func(key SegmentKey, sequence uint64, isBulk bool) error {
		runUntilIdle(t, e)
		write := newWrite(key, Extent{newVersion(1, sequence), sequence * writeBlockCount, writeBlockCount, false})
		write.IsBulk = isBulk
		_, err := e.Write(key, write)
		return err
	}
	// The writer keeps 100 writes in flight, so those after the first refused one stay unsettled.
	var settledCount uint64
	for sequence, refusedCount := uint64(1), 0; refusedCount < 100; sequence++ {
		if err := tryWrite(testKey, sequence, true); err != nil {
			require.ErrorIs(t, err, errBulkLimit)
			refusedCount++
		} else if refusedCount == 0 {
			settledCount = sequence - min(sequence, 4)
			settleSequence(t, e, settledCount)
		}
	}
	statistics := e.GetStatistics()
	require.InDelta(t, bulkLimitPercent, 100*float64(statistics.UsedBytes)/float64(statistics.CapacityBytes), 1)
	require.Zero(t, statistics.RefusedWriteCount)
	for sequence := range uint64(2 * ExemptWriteCount) {
		require.NoError(t, tryWrite(SegmentKey{Disk: 99}, sequence+1, false))
	}
}

func TestBacklogOfAnImportDoesNotCountAsAFullNode(t *testing.T) {
	const fileBytes, fileCount, writeBlockCount, oldWriteCount = 1 << 20, 40, 16, 256
	for _, isBulk := range []bool{false, true} {
		system := NewMemoryFileSystem()
		system.SetCapacity(fileCount * fileBytes)
		e := openEngine(t, system, fileBytes)
		var err error
		for sequence := uint64(1); err == nil; sequence++ {
			runUntilIdle(t, e)
			write := newWrite(testKey, Extent{newVersion(1, sequence), sequence % oldWriteCount * writeBlockCount, writeBlockCount, false})
			write.IsBulk = isBulk
			if _, err = e.Write(testKey, write); sequence <= oldWriteCount {
				require.NoError(t, err)
				settleSequence(t, e, sequence)
			}
		}
		require.ErrorIs(t, err, ErrBacklogLimit)
		require.Equal(t, isBulk, e.GetStatistics().RefusedWriteCount == 0)
	}
}

func TestBulkWritesReplaceTheDataOfASegmentAboveTheirLimit(t *testing.T) {
	const fileBytes, fileCount, writeBlockCount, oldWriteCount = 1 << 20, 40, 16, 32
	system := NewMemoryFileSystem()
	system.SetCapacity(fileCount * fileBytes)
	e := openEngine(t, system, fileBytes)
	tryWrite := func(key SegmentKey, extent Extent, isBulk bool) error {
		runUntilIdle(t, e)
		write := newWrite(key, extent)
		write.IsBulk = isBulk
		_, err := e.Write(key, write)
		if err == nil {
			_, err = e.Settle(key, extent.Version)
		}
		return err
	}
	getExtent := func(grantNumber uint32, sequence uint64) Extent {
		return Extent{vdisk.Version{Epoch: vdisk.NewEpoch(grantNumber, 1), Sequence: sequence}, sequence * writeBlockCount, writeBlockCount, false}
	}
	for sequence := uint64(1); e.isWithinLimit(0, bulkLimitPercent+7); sequence++ {
		key := testKey
		if sequence > oldWriteCount {
			key = SegmentKey{Disk: 99}
		}
		require.NoError(t, tryWrite(key, getExtent(1, sequence), false))
	}

	require.NoError(t, tryWrite(testKey, Extent{getExtent(2, 1).Version, 0, (oldWriteCount + 1) * writeBlockCount, true}, true))
	for sequence := range uint64(oldWriteCount * 9 / 8) {
		require.NoError(t, tryWrite(testKey, getExtent(2, 2+sequence), true))
	}
	require.ErrorIs(t, tryWrite(testKey, getExtent(2, 2+oldWriteCount*9/8), true), errBulkLimit)
}
