package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

// fullLog is an engine that a guest has filled with blockCount settled blocks.
type fullLog struct {
	*Engine
	t                    *testing.T
	system               *MemoryFileSystem
	blockCount, sequence uint64
}

func newFullLog(t *testing.T) *fullLog {
	const fileBytes, fileCount = 1 << 20, 40
	l := &fullLog{t: t, system: NewMemoryFileSystem()}
	l.system.SetCapacity(fileCount * fileBytes)
	l.Engine = openEngine(t, l.system, fileBytes)
	l.blockCount = fillDisk(t, l.Engine, 64)
	l.sequence = l.blockCount
	settleSequence(t, l.Engine, l.sequence)
	// Settling has made the checkpoint smaller, which may leave room for a block.
	for ; l.tryWrite(l.blockCount, PurposeGuest) == nil; l.blockCount++ {
		settleSequence(t, l.Engine, l.sequence)
	}
	statistics := l.GetStatistics()
	require.InDelta(t, AllocationLimitPercent, 100*float64(statistics.UsedBytes)/float64(statistics.CapacityBytes), 0.1)
	return l
}

// tryWrite writes the next version of one block, once maintenance has caught up.
func (l *fullLog) tryWrite(block uint64, purpose Purpose) error {
	_, spareFileCount := l.GetWriteLoad()
	if l.sequence++; l.sequence%8 == 0 || spareFileCount <= 0 {
		runUntilIdle(l.t, l.Engine)
	}
	write := newWrite(testKey, Extent{newVersion(1, l.sequence), block, 1, false})
	write.Purpose = purpose
	_, err := l.Write(testKey, write)
	return err
}

func TestOverwritesAndRecoveryContinueAfterAllocationStops(t *testing.T) {
	l, random := newFullLog(t), rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		require.NoError(t, l.tryWrite(random.Uint64N(l.blockCount), PurposeGuest))
		settleSequence(t, l.Engine, l.sequence)
	}
	require.ErrorContains(t, l.tryWrite(l.blockCount, PurposeGuest), "no new blocks above 90%")

	// The refused write holds the watermark back, so later overwrites free nothing.
	var backlogCount uint64
	for l.tryWrite(backlogCount, PurposeGuest) == nil {
		backlogCount++
	}
	require.InDelta(t, l.GetStatistics().CapacityBytes*(backlogLimitPercent-AllocationLimitPercent)/100/(3*pageBytes), backlogCount, 20)
	for block := range backlogCount {
		require.NoError(t, l.tryWrite(block, PurposeRecovery))
	}
	require.NoError(t, l.tryWrite(l.blockCount, PurposeRecovery))
}

func TestDiscardSettlesBehindRefusedWrite(t *testing.T) {
	l := newFullLog(t)
	refused := newWrite(testKey, Extent{newVersion(1, l.sequence+1), l.blockCount, 1, false})
	_, err := l.Write(testKey, refused)
	require.ErrorIs(t, err, ErrFull)
	l.sequence += 2
	writeExtent(t, l.Engine, Extent{newVersion(1, l.sequence), 0, 100, true})
	_, err = l.Write(testKey, refused)
	require.NoError(t, err)
	settleSequence(t, l.Engine, l.sequence)

	require.NoError(t, l.tryWrite(0, PurposeGuest))
}

func TestRepairAddsBlocksUpToItsOwnLimit(t *testing.T) {
	l := newFullLog(t)
	var err error
	for ; err == nil; l.blockCount++ {
		err = l.tryWrite(l.blockCount, PurposeRepair)
	}
	require.ErrorIs(t, err, errRepairLimit)
	statistics := l.GetStatistics()
	require.InDelta(t, RepairLimitPercent, 100*float64(statistics.UsedBytes)/float64(statistics.CapacityBytes), 0.1)
	require.NoError(t, l.tryWrite(100, PurposeRepair))
	require.EqualValues(t, 1, l.GetStatistics().RefusedRepairCount)
}

func TestFullLogBootsAndDeletesAfterAnyCrash(t *testing.T) {
	skipInRaceBuild(t)
	l, random := newFullLog(t), rand.New(rand.NewPCG(1, 0))
	otherKey := SegmentKey{Disk: 8}
	var err error
	for index := uint64(0); err == nil; index++ {
		_, err = l.Write(otherKey, Write{Version: newVersion(1, index+1), FirstBlock: index * vdisk.MaxZeroBlocks, BlockCount: vdisk.MaxZeroBlocks})
	}
	require.ErrorIs(t, err, errAllocationLimit)
	for range 60 {
		l.system.FailAfter(random.IntN(60))
		for err = nil; err == nil; _, err = l.Commit() {
			_, _ = l.SetMetadata(testKey, make([]byte, 50_000))
			_, _ = l.Maintain()
		}
		l.system.Crash(random)
		l.Engine = reopenWithoutLoss(t, l.system)
		_, err = l.SetNodeMetadata([]byte("boot"))
		require.NoError(t, err)
	}
	_, err = l.DeleteSegment(testKey)
	require.NoError(t, err)
	runUntilIdle(t, l.Engine)
	require.NoError(t, l.tryWrite(0, PurposeRepair))
}

// writeLeaf adds leafBlocks entries, of which only the first needs a page.
func writeLeaf(t *testing.T, e *Engine, firstBlock, sequence uint64) {
	writeBlock(t, e, firstBlock, sequence)
	_, err := e.Write(testKey, Write{Version: newVersion(1, sequence), FirstBlock: firstBlock + 1, BlockCount: leafBlocks - 1, IsLost: true})
	require.NoError(t, err)
}

func TestDeletionFreesBlocksInBoundedSteps(t *testing.T) {
	const chunkCount = 4 * deletionStepBlockCount / ChunkBlocks
	system := NewMemoryFileSystem()
	e := openEngine(t, system, 1<<20)
	for block := uint64(0); block < chunkCount*ChunkBlocks; block += leafBlocks {
		writeLeaf(t, e, block, block+1)
	}
	settleSequence(t, e, chunkCount*ChunkBlocks)
	leafCount := e.index.livePageCount
	_, err := e.DeleteSegment(testKey)
	require.NoError(t, err)
	require.Equal(t, leafCount, e.index.livePageCount)
	writeBlock(t, e, 1, 1)
	for leafCount > 0 {
		_, err := e.Maintain()
		require.NoError(t, err)
		leafCount -= deletionStepBlockCount / leafBlocks
		require.Equal(t, leafCount+1, e.index.livePageCount)
		commitLog(t, e)
		for _, e := range []*Engine{e, reopenWithoutLoss(t, system.Clone())} {
			requireBlock(t, e, testKey, ViewHighest, blockVersion{isZero: true})
			requireData(t, e, 1, 1)
			requireAccounting(t, e)
		}
	}
}

func TestLargeDiscardFreesBlocksInBoundedSteps(t *testing.T) {
	const blockCount = 8 * deletionStepBlockCount
	system := NewMemoryFileSystem()
	e := openEngine(t, system, 1<<20)
	// Every file has blocks of every chunk, so compaction meets detached ones.
	for index, leafIndex := range rand.New(rand.NewPCG(1, 0)).Perm(blockCount / leafBlocks) {
		writeLeaf(t, e, uint64(leafIndex)*leafBlocks, uint64(index+1))
	}
	settleSequence(t, e, blockCount-1)
	runUntilIdle(t, e)
	writeExtent(t, e, Extent{newVersion(1, blockCount), 0, blockCount, true})
	writeBlock(t, e, blockCount-1, blockCount+1)
	settleSequence(t, e, blockCount+1)
	require.Greater(t, e.index.livePageCount, blockCount/leafBlocks*3/4)
	requireBlock(t, e, testKey, ViewHighest, blockVersion{blockCount / 2, newVersion(1, blockCount), true})
	writeBlock(t, e, blockCount/2, blockCount+2)
	settleSequence(t, e, blockCount+2)
	runUntilIdle(t, e)
	require.Positive(t, e.GetStatistics().MovedBytes)
	for _, e := range []*Engine{e, reopenWithoutLoss(t, system.Clone())} {
		require.EqualValues(t, 2*pageBytes, e.GetLiveBytes(testKey))
		requireData(t, e, blockCount-1, blockCount+1)
		requireData(t, e, blockCount/2, blockCount+2)
		requireAccounting(t, e)
	}
}

func TestOnlyADiscardThatFreesEnoughAdmitsWritesAboveItsLimit(t *testing.T) {
	l := newFullLog(t)
	for ; l.isWithinLimit(0, discardLimitPercent); l.blockCount++ {
		require.NoError(t, l.tryWrite(l.blockCount, PurposeRecovery))
		settleSequence(t, l.Engine, l.sequence)
	}
	runUntilIdle(t, l.Engine)
	refused := newWrite(testKey, Extent{newVersion(1, l.sequence+1), l.blockCount, 4, false})
	writeExtent(t, l.Engine, Extent{newVersion(1, l.sequence+2), 0, 3, true})
	_, err := l.Write(testKey, refused)
	require.ErrorIs(t, err, ErrFull)
	writeExtent(t, l.Engine, Extent{newVersion(1, l.sequence+3), 3, 1, true})
	_, err = l.Write(testKey, refused)
	require.NoError(t, err)
}

func TestLargeBacklogSettlesInBoundedSteps(t *testing.T) {
	const leafCount = 3 * settleStepBlockCount / leafBlocks
	e := openEngine(t, NewMemoryFileSystem(), 1<<20)
	for index := range uint64(leafCount) {
		writeLeaf(t, e, index*leafBlocks, index+1)
	}
	position := e.GetAppliedPosition()
	settleSequence(t, e, leafCount-1)
	require.Equal(t, position+3, e.GetAppliedPosition())
	require.Equal(t, newVersion(1, leafCount-1), e.GetWatermark(testKey))
	require.Equal(t, leafBlocks, e.GetUnsettledCount(testKey))
}

func TestNodeOf30TBHasFewFilesAndAddressesThemAll(t *testing.T) {
	const capacityBytes = 30e12
	system := NewMemoryFileSystem()
	system.SetCapacity(capacityBytes)
	setIndexCacheBytes(t, eagerCacheBytes)
	e := openEngine(t, system, 0)
	require.InEpsilon(t, capacityBytes, e.GetStatistics().CapacityBytes, 0.001)
	require.Less(t, e.space.capacityFileCount, 120_000)

	// The log continues in the last file that such a node can have.
	e.files.slots = append(e.files.slots, make([]*logFile, e.space.capacityFileCount)...)
	require.NoError(t, e.files.createFile(true, runDirectly))
	e.log.startBatch(e.files.takeFreeFile(), 0)
	writeBlock(t, e, 0, 1)
	settleSequence(t, e, 1)
	writeBlock(t, e, 1, 2)
	runUntilIdle(t, e)
	require.True(t, e.getSegment(testKey).findChunk(0).isPaged(0))
	e = reopenWithoutLoss(t, system)
	requireData(t, e, 0, 1)
	requireData(t, e, 1, 2)
}
