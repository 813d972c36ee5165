package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func reopenWithoutLoss(t *testing.T, system FileSystem) *Engine {
	t.Helper()
	e := openEngine(t, system, 0)
	require.Zero(t, e.GetDamage().LostCommitCount)
	return e
}

// reopenAfterLoss requires that the log admits a loss, once, with a new incarnation.
func reopenAfterLoss(t *testing.T, system *MemoryFileSystem, original *Engine) *Engine {
	t.Helper()
	incarnation := original.GetNodeState().Incarnation + 1
	e, err := Open(system, Options{Random: func() uint64 { return incarnation }})
	require.NoError(t, err)
	require.Positive(t, e.GetDamage().LostCommitCount)
	require.Equal(t, e.ListSegments(), e.GetDamage().Segments)
	requireAccounting(t, e)
	system.Crash(nil)
	e = reopenWithoutLoss(t, system)
	require.Equal(t, incarnation, e.GetNodeState().Incarnation)
	return e
}

// runWithoutFaults returns a closed log after random operations.
func runWithoutFaults(t *testing.T, seed uint64) *crashRun {
	r := newCrashRun(t, seed)
	r.system.FailAfter(-1)
	for range 50 + r.random.IntN(300) {
		if r.mutate(); r.random.IntN(3) == 0 {
			commitLog(t, r.engine)
		}
		if r.random.IntN(8) == 0 {
			_, err := r.engine.Maintain()
			require.NoError(t, err)
		}
	}
	require.NoError(t, r.engine.Close())
	return r
}

func TestOneDamagedMetadataPageLosesNothing(t *testing.T) {
	for seed := range *seedCount {
		r := runWithoutFaults(t, seed)
		for attempt := range 10 {
			damaged := r.system.Clone()
			damaged.CorruptMetadata(r.random, attempt%2)
			e := reopenWithoutLoss(t, damaged)
			require.Equal(t, r.engine.GetNodeState(), e.GetRecoveredState())
			// A checkpoint has replaced the damaged batch before the next damage.
			runScrub(e)
			runUntilIdle(t, e)
			require.NoError(t, runScrub(e).MetadataError)
			damaged.CorruptMetadata(r.random, 1)
			requireModel(t, reopenWithoutLoss(t, damaged), r.model, r.blocks)
		}
	}
}

func TestAnyDamageIsAdmittedAndYieldsNoWrongData(t *testing.T) {
	lossCount := 0
	for seed := range *seedCount {
		lossCount += checkRandomDamage(t, seed)
	}
	require.Positive(t, lossCount)
}

// With these seeds, a lost commit leaves a full disk with fewer free files than a checkpoint needs.
func TestFullLogCompactsForCheckpointAfterLostCommit(t *testing.T) {
	for seed, cacheBytes := range map[uint64]int64{877: 0, 296: eagerCacheBytes} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			setIndexCacheBytes(t, cacheBytes)
			require.Positive(t, checkRandomDamage(t, seed))
		})
	}
}

// checkRandomDamage damages 10 clones of the log of seed, and returns how many took a new incarnation.
func checkRandomDamage(t *testing.T, seed uint64) (lossCount int) {
	r := runWithoutFaults(t, seed)
	for range 10 {
		damaged := r.system.Clone()
		for range 1 + r.random.IntN(2) {
			damaged.CorruptMetadata(r.random, 2+r.random.IntN(20))
		}
		if r.random.IntN(4) == 0 {
			require.NoError(t, damaged.Remove(damaged.files[r.random.IntN(len(damaged.files))].name))
		}
		// A boot that crashes must not hide the loss from the next one.
		damaged.FailAfter(r.random.IntN(16))
		_, _ = Open(damaged, Options{Random: r.random.Uint64})
		damaged.Crash(r.random)
		e, err := Open(damaged, Options{Random: r.random.Uint64})
		require.NoError(t, err, "seed %d", seed)
		hasLoss := e.GetNodeState().Incarnation != r.engine.GetNodeState().Incarnation
		lossCount += int(encodeBool(hasLoss))
		// Damage to only the index pages of a chunk is admitted by refusing its reads.
		for _, key := range e.ListSegments() {
			for _, block := range r.blocks {
				e.Read(key, block, make([]Block, 1), nil)
			}
		}
		hasUnreadableChunk := len(e.ListUnreadableChunks()) > 0
		if hasUnreadableChunk {
			maintainDespiteIndexErrors(t, e)
			unreadableCount := requireAccountingOfDamagedIndex(t, e)
			require.LessOrEqual(t, unreadableCount, len(e.ListUnreadableChunks()), "seed %d", seed)
		} else {
			runUntilIdle(t, e)
			requireAccounting(t, e)
		}
		e = reopenWithoutLoss(t, damaged)
		for key, s := range r.model {
			for _, block := range r.blocks {
				blocks, data := make([]Block, 1), make([]byte, pageBytes)
				e.Read(key, block, blocks, data)
				require.True(t, blocks[0].State != BlockData || slices.Equal(data, newBlockData(key, block, blocks[0].Version)), "seed %d", seed)
				if hasUnreadableChunk && blocks[0].State == BlockUnavailable {
					isListed := slices.ContainsFunc(e.ListUnreadableChunks(), func(c UnreadableChunk) bool { return c.Key == key && uint64(c.Chunk) == block/ChunkBlocks })
					require.True(t, isListed, "seed %d: block %d of %s is unavailable, and its chunk is not listed", seed, block, key)
					continue
				}
				require.True(t, hasLoss || blocks[0].Version == findHighest(block, s.settled, s.unsettled).version, "seed %d", seed)
			}
		}
	}
	return lossCount
}

// commitAndLocate commits, and returns a function that zeroes that commit. It must be in one file.
func commitAndLocate(t *testing.T, e *Engine) (zeroCommit func(*MemoryFileSystem)) {
	b := e.log.open[0]
	first, pageCount := namedPage{formatFileName(b.file.slot), int(b.firstPage)}, b.getPageCount()
	commitLog(t, e)
	return func(system *MemoryFileSystem) { system.zeroPages(first, pageCount) }
}

func TestLostCommitKeepsEveryOtherCommit(t *testing.T) {
	const commitCount = 8
	system := NewMemoryFileSystem()
	e := openEngine(t, system, 1<<20)
	var zeroCommits []func(*MemoryFileSystem)
	for index := range uint64(commitCount) {
		writeExtent(t, e, Extent{newVersion(1, index+1), 2 * index, 2, false})
		settleSequence(t, e, index)
		zeroCommits = append(zeroCommits, commitAndLocate(t, e))
	}
	for lostIndex, zeroCommit := range zeroCommits {
		damaged := system.Clone()
		zeroCommit(damaged)
		salvaged := reopenAfterLoss(t, damaged, e)
		for index := range uint64(commitCount) {
			if index != uint64(lostIndex) {
				requireData(t, salvaged, 2*index+1, index+1)
			}
		}
	}
}

func TestLostVoidDoesNotSettleItsWrite(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, 1<<20)
	writeBlock(t, e, 0, 1)
	settleSequence(t, e, 1)
	writeBlock(t, e, 0, 2)
	commitLog(t, e)
	_, err := e.Void(testKey, newVersion(1, 1), vdisk.Version{Epoch: 2})
	require.NoError(t, err)
	zeroCommit := commitAndLocate(t, e)
	_, err = e.Settle(testKey, newVersion(2, 1))
	require.NoError(t, err)
	commitLog(t, e)
	zeroCommit(system)
	requireData(t, reopenAfterLoss(t, system, e), 0, 1)
}

func TestMissingFileKeepsTheOtherFiles(t *testing.T) {
	const blockCount = 40
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	for block := range uint64(blockCount) {
		writeBlock(t, e, block, block+1)
		runUntilIdle(t, e)
	}
	removeFile := func(name string) *MemoryFileSystem {
		damaged := system.Clone()
		require.NoError(t, damaged.Remove(name))
		return damaged
	}
	salvaged := reopenAfterLoss(t, removeFile(superblockName), e)
	for block := range uint64(blockCount) {
		requireData(t, salvaged, block, block+1)
	}
	dataFileCount := 0
	for _, file := range e.files.slots {
		if file.isInUse && e.isInTail(file) {
			reopenAfterLoss(t, removeFile(formatFileName(file.slot)), e)
		} else if file.livePageCount > 0 {
			dataFileCount++
			reopened := reopenWithoutLoss(t, removeFile(formatFileName(file.slot)))
			require.Equal(t, Damage{MissingBlockCount: file.livePageCount, Segments: []SegmentKey{testKey}}, reopened.GetDamage())
			require.Len(t, finishScrub(reopened).Corrupt, file.livePageCount)
			for block := range uint64(blockCount) {
				require.Equal(t, newVersion(1, block+1), readVersion(reopened, block))
			}
		}
	}
	require.Greater(t, dataFileCount, 2)
}

// unreadableFileSystem fails the reads that include a page which isUnreadable accepts.
type unreadableFileSystem struct {
	FileSystem
	isUnreadable func(namedPage) bool
}

type unreadableFile struct {
	File
	name   string
	system unreadableFileSystem
}

func (u unreadableFileSystem) Open(name string) (File, int64, error) {
	file, sizeBytes, err := u.FileSystem.Open(name)
	return unreadableFile{file, name, u}, sizeBytes, err
}

func (f unreadableFile) ReadAt(data []byte, offset int64) (int, error) {
	for index := range len(data) / pageBytes {
		if f.system.isUnreadable(namedPage{f.name, int(offset/pageBytes) + index}) {
			return 0, ErrInjected
		}
	}
	return f.File.ReadAt(data, offset)
}

func TestBadSectorIsRestoredButFailingDeviceIsLeftUnchanged(t *testing.T) {
	r := runWithoutFaults(t, 1)
	pages := listMetadataPages(r.system.Clone())
	for _, bad := range pages[:min(len(pages), 20)] {
		system := unreadableFileSystem{r.system.Clone(), func(page namedPage) bool { return page == bad }}
		requireModel(t, reopenWithoutLoss(t, system), r.model, r.blocks)
	}
	for _, readableName := range []string{"", superblockName} {
		system := r.system.Clone()
		_, err := Open(unreadableFileSystem{system, func(page namedPage) bool { return page.name != readableName }}, Options{})
		require.ErrorIs(t, err, ErrInjected)
		for index, file := range r.system.files {
			require.True(t, slices.Equal(file.durable, system.files[index].cached), "%s was changed", file.name)
		}
	}
}

func runScrub(e *Engine) ScrubStep {
	e.StartScrub()
	return finishScrub(e)
}

// finishScrub returns the sum of the remaining steps.
func finishScrub(e *Engine) (total ScrubStep) {
	for e.IsScrubRunning() {
		step := e.AdvanceScrub(16)
		total.Corrupt, total.PageCount = append(total.Corrupt, step.Corrupt...), total.PageCount+step.PageCount
		if step.MetadataError != nil {
			total.MetadataError = step.MetadataError
		}
	}
	return total
}

func TestScrubFindsAndReplacesDamagedMetadata(t *testing.T) {
	r := runWithoutFaults(t, 2)
	for index := range listMetadataPages(r.system.Clone()) {
		system := r.system.Clone()
		e := reopenWithoutLoss(t, system)
		pages := listMetadataPages(system.Clone())
		t.Run(fmt.Sprint(pages[index]), func(t *testing.T) {
			system.CorruptByte(pages[index].name, int64(pages[index].page)*pageBytes+20)
			require.ErrorContains(t, runScrub(e).MetadataError, "corrupt")
			// The index in memory is all that the repair needs.
			for _, page := range pages {
				system.zeroPages(page, 1)
			}
			runUntilIdle(t, e)
			require.NoError(t, runScrub(e).MetadataError)
			requireModel(t, reopenWithoutLoss(t, system), r.model, r.blocks)
		})
	}
}

func TestScrubCoversUnsettledBacklogAcrossCrashes(t *testing.T) {
	const blockCount = 4 * maxScrubCount
	system := NewMemoryFileSystem()
	e := openEngine(t, system, 1<<20)
	var expected []CorruptBlock
	for index, block := range rand.New(rand.NewPCG(1, 0)).Perm(blockCount) {
		writeBlock(t, e, uint64(block), uint64(index+1))
		if block == 0 || block == blockCount-1 || index == blockCount-1 {
			expected = append(expected, CorruptBlock{uint64(block), newVersion(1, uint64(index+1))})
		}
	}
	commitLog(t, e)
	for _, corrupt := range expected {
		require.Equal(t, 1, system.CorruptData(newBlockData(testKey, corrupt.Block, corrupt.Version)))
	}
	e.StartScrub()
	var found []CorruptBlock
	for bootCount := 0; e.IsScrubRunning(); bootCount++ {
		require.Less(t, bootCount, 6)
		for pageCount := 0; pageCount < scrubSavePageCount && e.IsScrubRunning(); {
			step := e.AdvanceScrub(64)
			found, pageCount = append(found, step.Corrupt...), pageCount+step.PageCount
		}
		runUntilIdle(t, e)
		system.Crash(nil)
		e = reopenWithoutLoss(t, system)
	}
	require.ElementsMatch(t, expected, slices.Compact(found))
}

func TestFullLogWithLostCommitsStartsAfterInterruptedBoots(t *testing.T) {
	skipInRaceBuild(t)
	full := newFullLog(t)
	for block := range uint64(3000) {
		require.NoError(t, full.tryWrite(block*7%full.blockCount, PurposeGuest))
		settleSequence(t, full.Engine, full.sequence)
	}
	zeroCommit := commitAndLocate(t, full.Engine)
	require.NoError(t, full.Close())
	for seed := range uint64(3) {
		damaged, random := full.system.Clone(), rand.New(rand.NewPCG(seed, 0))
		zeroCommit(damaged)
		damaged.SetCapacity(damaged.GetUsedBytes())
		// Each boot fails at the same operation, as under a watchdog or a memory limit.
		for range 60 {
			damaged.FailAfter(9 + int(seed))
			_, _ = Open(damaged, Options{Random: random.Uint64})
			damaged.Crash(random)
		}
		e, err := Open(damaged, Options{Random: random.Uint64})
		require.NoError(t, err, "seed %d", seed)
		require.NotEqual(t, full.GetNodeState().Incarnation, e.GetNodeState().Incarnation)
		requireAccounting(t, e)
		damaged.Crash(nil)
		requireData(t, reopenWithoutLoss(t, damaged), 0, readVersion(full.Engine, 0).Sequence)
	}
}
