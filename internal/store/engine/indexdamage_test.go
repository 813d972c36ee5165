package engine

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func readState(e *Engine, block uint64) BlockState {
	blocks := make([]Block, 1)
	e.Read(testKey, block, blocks, make([]byte, pageBytes))
	return blocks[0].State
}

// maintainDespiteIndexErrors is runUntilIdle for an engine with an unreadable chunk.
func maintainDespiteIndexErrors(t *testing.T, e *Engine) {
	t.Helper()
	for range 100_000 {
		commitLog(t, e)
		hasProgressed, err := e.Maintain()
		if err != nil {
			require.ErrorIs(t, err, ErrIndexUnavailable)
		}
		if !hasProgressed {
			return
		}
	}
	require.Fail(t, "maintenance does not end")
}

// overwriteLaterChunks makes compaction need a scan of the index.
func (l *pagedLog) overwriteLaterChunks() {
	for range 2 * len(l.versions) / 64 {
		blocks := make([]int, 64)
		for i := range blocks {
			blocks[i] = ChunkBlocks + l.random.IntN(len(l.versions)-ChunkBlocks)
		}
		l.writeBlocks(blocks...)
		maintainDespiteIndexErrors(l.t, l.Engine)
	}
}

func TestAnyTwoNeighboringIndexPagesAreRestored(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 1 << 20}, ChunkBlocks)
	pages := l.listIndexPages()
	for pageIndex := range len(pages) - 1 {
		damaged := system.Clone()
		damaged.zeroPages(pages[pageIndex], 1)
		damaged.zeroPages(pages[pageIndex+1], 1)
		e := reopenWithoutLoss(t, damaged)
		l.requireContents(e, 0)
		require.Empty(t, e.ListUnreadableChunks())
	}
}

func TestLostIndexPagesAffectOnlyTheirChunkUntilItIsStoredAgain(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 256 << 10}, 3*ChunkBlocks)
	pages := l.listIndexPages()
	for name, useIndex := range map[string]func(*Engine){
		"read": func(e *Engine) { require.Equal(t, BlockUnavailable, readState(e, 0)) },
		"listing": func(e *Engine) {
			_, err := e.ListSettled(testKey, 0)
			require.ErrorIs(t, err, ErrIndexUnavailable)
		},
		"scrub": func(e *Engine) { require.ErrorIs(t, runScrub(e).MetadataError, ErrIndexUnavailable) },
	} {
		t.Run(name, func(t *testing.T) {
			damaged := system.Clone()
			damaged.zeroPages(pages[0], 1)
			damaged.zeroPages(pages[2], 1)
			copied := *l
			copied.Engine, copied.t, copied.versions = reopenWithoutLoss(t, damaged), t, slices.Clone(l.versions)
			useIndex(copied.Engine)
			unreadable := copied.ListUnreadableChunks()
			require.Len(t, unreadable, 1)
			require.Equal(t, BlockUnavailable, readState(copied.Engine, ChunkBlocks-1))
			copied.overwriteLaterChunks()

			for block, version := range copied.versions[:ChunkBlocks] {
				_, err := copied.WriteSettled(testKey, newWrite(testKey, Extent{version, uint64(block), 1, false}))
				require.NoError(t, err)
			}
			_, err := copied.DiscardIndexPages(unreadable[0])
			require.NoError(t, err)
			commitLog(t, copied.Engine)
			for _, e := range []*Engine{reopenWithoutLoss(t, damaged.Clone()), copied.Engine} {
				runUntilIdle(t, e)
				require.Empty(t, e.ListUnreadableChunks())
				copied.requireContents(e, 0)
			}
			copied.overwriteLaterChunks()
			copied.requireContents(copied.Engine, 0)
		})
	}
}

func TestReadErrorsOfIndexPagesLoseNoBlock(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 256 << 10}, 3*ChunkBlocks)
	var failingPages []namedPage
	l.Engine = reopenWithoutLoss(t, unreadableFileSystem{system, func(page namedPage) bool { return slices.Contains(failingPages, page) }})
	failingPages = l.listIndexPages()
	l.writeBlocks(0)
	require.Equal(t, BlockUnavailable, readState(l.Engine, 1))
	unreadable := l.ListUnreadableChunks()
	l.overwriteLaterChunks()
	require.True(t, l.scan.isBlocked)

	failingPages = nil
	require.Equal(t, BlockData, readState(l.Engine, 1))
	_, err := l.DiscardIndexPages(unreadable[0])
	require.NoError(t, err)
	l.overwriteLaterChunks()
	require.False(t, l.scan.isBlocked)
	require.Positive(t, l.GetStatistics().MovedBytes)
	l.requireContents(l.Engine, 0)
}

func TestDeletionFreesAChunkWithLostIndexPages(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 256 << 10}, 2*ChunkBlocks)
	for _, page := range l.listIndexPages() {
		system.zeroPages(page, 1)
	}
	_, err := l.DeleteSegment(testKey)
	require.NoError(t, err)
	runUntilIdle(t, l.Engine)
	requireAccounting(t, l.Engine)
	require.Zero(t, l.index.memoryBytes)
	require.LessOrEqual(t, l.GetStatistics().FileBytes, uint64(9*256<<10))
}

func TestLackOfDescriptorsIsNoDamageToIndexPages(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 1 << 20}, ChunkBlocks)
	l.Engine = reopenWithoutLoss(t, system)
	system.SetReadError(syscall.EMFILE)
	require.Equal(t, BlockUnavailable, readState(l.Engine, 0))
	l.writeBlocks(l.random.Perm(ChunkBlocks)[:100]...)
	maintainDespiteIndexErrors(t, l.Engine)
	require.Empty(t, l.ListUnreadableChunks())
	system.SetReadError(nil)
	runUntilIdle(t, l.Engine)
	l.requireContents(l.Engine, 0)
	require.Zero(t, l.GetStatistics().CorruptMetadataCount)
}

func TestPagedBlocksOfAMissingFileAreListedAfterEveryStart(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 1 << 20}, 2*ChunkBlocks)
	require.True(t, l.index.pagedSlots.hasSlot(0))
	require.NoError(t, system.Remove(formatFileName(0)))
	for operationCount, isOpened := 0, false; !isOpened; operationCount++ {
		damaged := system.Clone()
		damaged.FailAfter(operationCount)
		_, err := Open(damaged, Options{Random: func() uint64 { return 1 }})
		isOpened = err == nil
		damaged.Crash(nil)
		for range 2 {
			e := reopenWithoutLoss(t, damaged)
			runUntilIdle(t, e)
			require.Len(t, e.ListLost(testKey), l.files.slots[0].livePageCount, "crash after %d operations", operationCount)
			requireAccounting(t, e)
		}
	}
}

func TestMissingFileOfIndexPagesKeepsTheIncarnationAndTheOtherChunks(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: MinFileBytes}, 2*ChunkBlocks)
	for _, page := range l.listIndexPages() {
		_ = system.Remove(page.name) // Several pages have one file.
	}
	for range 2 {
		e := reopenWithoutLoss(t, system)
		require.Equal(t, BlockUnavailable, readState(e, 0))
		l.Engine = e
		l.writeBlocks(5 * ChunkBlocks / 4)
		maintainDespiteIndexErrors(t, e)
		require.Equal(t, BlockData, readState(e, 5*ChunkBlocks/4))
	}
}

func TestNodeWithoutSpaceForAMissingFileStartsAndKeepsItsLosses(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 256 << 10}, 2*ChunkBlocks)
	lostCount := l.files.slots[0].livePageCount
	require.NoError(t, system.Remove(formatFileName(0)))
	system.SetCapacity(system.GetUsedBytes())
	for range 2 {
		l.Engine = reopenWithoutLoss(t, system)
		require.Len(t, l.ListLost(testKey), lostCount)
	}
	system.SetCapacity(0)
	runUntilIdle(t, l.Engine)
	for _, lost := range l.ListLost(testKey) {
		l.writeBlocks(int(lost.Block))
	}
	for range 60 {
		l.overwriteRandomBlocks(64)
	}
	require.False(t, slices.ContainsFunc(l.files.slots, func(file *logFile) bool { return file != nil && file.isShort() }))
	l.requireContents(l.Engine, 0)
}

func TestRepairOfALostIndexFileNeedsNoSecondCopyOfTheData(t *testing.T) {
	const chunkCount = 8
	system := NewMemoryFileSystem()
	system.SetCapacity(chunkCount * ChunkBlocks * pageBytes * 100 / 65)
	l := newPagedLog(t, system, Options{FileBytes: 512 << 10}, chunkCount*ChunkBlocks)
	for c := range l.getSegment(testKey).iterateChunks(0, chunkCount) {
		_ = system.Remove(formatFileName(l.files.getSlot(c.getPageSet().pages[0].location))) // Several chunks have one file.
	}
	l.Engine = reopenWithoutLoss(t, system)
	unreadableChunks := l.ListUnreadableChunks()
	require.GreaterOrEqual(t, len(unreadableChunks), chunkCount*3/4)
	for _, unreadable := range unreadableChunks {
		for block := uint64(unreadable.Chunk) * ChunkBlocks; block < uint64(unreadable.Chunk+1)*ChunkBlocks; block++ {
			if block%64 == 0 {
				maintainDespiteIndexErrors(t, l.Engine)
			}
			write := newWrite(testKey, Extent{l.versions[block], block, 1, false})
			write.Purpose = PurposeRepair
			_, err := l.WriteSettled(testKey, write)
			require.NoError(t, err)
		}
		_, err := l.DiscardIndexPages(unreadable)
		require.NoError(t, err)
	}
	runUntilIdle(t, l.Engine)
	l.requireContents(l.Engine, 0)
}

func TestCompactionResumesAfterReadErrors(t *testing.T) {
	const blockCount = ChunkBlocks
	system := NewMemoryFileSystem()
	e := openEngine(t, system, 256<<10)
	for block := range uint64(blockCount) {
		writeBlock(t, e, block, block+1)
	}
	settleSequence(t, e, blockCount)
	runUntilIdle(t, e)
	system.SetReadError(syscall.EIO)
	for block := uint64(0); block < blockCount; block += 16 {
		writeExtent(t, e, Extent{newVersion(1, blockCount+1+block), block, 15, true})
	}
	settleSequence(t, e, 2*blockCount)
	for range 200 {
		commitLog(t, e)
		_, _ = e.Maintain()
	}
	require.Zero(t, e.GetStatistics().MovedBytes)
	system.SetReadError(nil)
	require.NoError(t, e.ProbeRead())
	runUntilIdle(t, e)
	require.LessOrEqual(t, e.files.inUseCount, 5)
}

func TestScrubOfAnIdleFullNodeLeavesTheMetadataReserve(t *testing.T) {
	system := NewMemoryFileSystem()
	system.SetCapacity(48 * MinFileBytes)
	l := newPagedLog(t, system, Options{FileBytes: MinFileBytes}, 400)
	for range 300 {
		for l.StartScrub(); l.IsScrubRunning(); runUntilIdle(t, l.Engine) {
			l.AdvanceScrub(maxScrubCount)
		}
	}
	_, err := l.SetMetadata(testKey, []byte("fence"))
	require.NoError(t, err)
}
