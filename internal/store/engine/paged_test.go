package engine

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

const (
	// With eagerCacheBytes every durable entry is merged at once, and no page is cached.
	eagerCacheBytes = 1
	// smallCacheBytes caches one page, and merges chunks at defaultMergeWeight.
	smallCacheBytes = 2 * pageBytes
)

// TestWithPagedIndex repeats the tests whose index would otherwise fit in memory.
func TestWithPagedIndex(t *testing.T) {
	skipInRaceBuild(t)
	for cacheBytes, tests := range map[int64][]func(*testing.T){
		eagerCacheBytes: {
			TestCrashRecoveryMatchesModel, TestEqualSeedsGiveEqualFiles, TestOneDamagedMetadataPageLosesNothing,
			TestAnyDamageIsAdmittedAndYieldsNoWrongData, TestNoCorruptByteYieldsOlderVersion, TestCorruptBlockIsReportedUntilRepaired,
			TestLostVersionIsCorruptUntilItsDataArrives, TestBadSectorIsRestoredButFailingDeviceIsLeftUnchanged, TestDeletedDataNeverReturns,
			TestOverlappingZeroRangesMatchModel, TestFormat2OpensWholeWithoutFreeSpace, TestDamageToASmallLastCommitIsNeverSilent,
		},
		512: {TestCrashRecoveryMatchesModel},
		smallCacheBytes: {
			TestOverwritesAndRecoveryContinueAfterAllocationStops, TestDiscardSettlesBehindRefusedWrite, TestRepairAddsBlocksUpToItsOwnLimit,
			TestFullLogBootsAndDeletesAfterAnyCrash, TestOnlyADiscardThatFreesEnoughAdmitsWritesAboveItsLimit,
			TestFullDiskAcceptsMetadataAndRecoversSpace, TestFullLogWithLostCommitsStartsAfterInterruptedBoots, TestSharedPagesSurviveCompactionAndRestart,
		},
	} {
		for _, test := range tests {
			name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
			t.Run(fmt.Sprint(name[strings.LastIndex(name, ".Test")+5:], "/cache=", cacheBytes), func(t *testing.T) {
				setIndexCacheBytes(t, cacheBytes)
				test(t)
			})
		}
	}
}

func setIndexCacheBytes(t *testing.T, cacheBytes int64) {
	indexCacheBytes = cacheBytes
	t.Cleanup(func() { indexCacheBytes = 0 })
}

// pagedLog is an engine with one segment whose blocks all have data, and their expected versions.
type pagedLog struct {
	*Engine
	t        *testing.T
	random   *rand.Rand
	versions []vdisk.Version
	sequence uint64
}

func newPagedLog(t *testing.T, system FileSystem, options Options, blockCount int) *pagedLog {
	setIndexCacheBytes(t, smallCacheBytes)
	l := &pagedLog{Engine: openWithOptions(t, system, options), t: t, random: rand.New(rand.NewPCG(1, 0)), versions: make([]vdisk.Version, blockCount)}
	for blocks := range slices.Chunk(l.random.Perm(blockCount), 64) {
		l.writeBlocks(blocks...)
		runUntilIdle(t, l.Engine)
	}
	return l
}

// writeBlocks changes the epoch often, and leaves gaps between sequence numbers, which widens the rows.
func (l *pagedLog) writeBlocks(blocks ...int) {
	var version vdisk.Version
	for _, block := range blocks {
		l.sequence++
		version = newVersion((1+l.sequence/200)<<32, l.sequence<<20)
		writeExtent(l.t, l.Engine, Extent{version, uint64(block), 1, false})
		l.versions[block] = version
	}
	_, err := l.Settle(testKey, version)
	require.NoError(l.t, err)
}

func (l *pagedLog) overwriteRandomBlocks(blockCount int) {
	blocks := make([]int, blockCount)
	for i := range blocks {
		blocks[i] = l.random.IntN(len(l.versions))
	}
	l.writeBlocks(blocks...)
	runUntilIdle(l.t, l.Engine)
}

func (l *pagedLog) requireContents(e *Engine, firstBlock int) {
	for block := firstBlock; block < len(l.versions); block++ {
		requireBlock(l.t, e, testKey, ViewHighest, blockVersion{block: uint64(block), version: l.versions[block]})
	}
	requireAccounting(l.t, e)
}

// listIndexPages returns those of the first chunk.
func (l *pagedLog) listIndexPages() (pages []namedPage) {
	for _, page := range l.getSegment(testKey).findChunk(0).getPageSet().pages {
		slot, pageIndex := l.files.splitLocation(page.location)
		pages = append(pages, namedPage{formatFileName(slot), int(pageIndex)})
	}
	require.Greater(l.t, len(pages), 2+parityPageCount)
	return pages
}

func TestIndexPagesKeepEveryEntry(t *testing.T) {
	data := make([]byte, maxSetPageCount*pageBytes)
	for seed := range uint64(130) {
		random := rand.New(rand.NewPCG(seed, 0))
		var expected, decoded []entry
		pages := loadedPages{set: &pageSet{}}
		for offset := range uint16(ChunkBlocks) {
			if offset == 700 || random.Uint64N(1+seed%3*seed) == 0 {
				version := newVersion(random.Uint64()>>(seed%65), random.Uint64()>>(seed/2))
				expected = append(expected, entry{version: version, location: location(random.Uint64()) >> (16 + seed%49), checksum: random.Uint32(), offset: offset})
				pages.set.current.addOffset(offset)
			}
		}
		pages.set.pages = encodeIndexPages(data, expected)
		for pageIndex := range pages.set.pages {
			pages.contents[pageIndex] = getPage(data, pageIndex)
		}
		pages.visitEntries(&pages.set.current, nil, func(stored entry) {
			require.True(t, stored == pages.getEntry(stored.offset))
			decoded = append(decoded, stored)
		})
		require.True(t, slices.Equal(expected, decoded), "seed %d", seed)
	}
}

func TestOneDamagedIndexPageLosesNothingAndIsReplaced(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 1 << 20}, ChunkBlocks)
	pages := l.listIndexPages()
	for pageIndex, page := range pages {
		damaged := system.Clone()
		var faulty FileSystem = damaged
		switch pageIndex % 3 {
		case 0:
			damaged.CorruptByte(page.name, int64(page.page)*pageBytes+500)
		case 1:
			damaged.zeroPages(page, 1)
		default:
			faulty = unreadableFileSystem{damaged, func(other namedPage) bool { return other == page }}
		}
		e := reopenWithoutLoss(t, faulty)
		require.ErrorContains(t, runScrub(e).MetadataError, "an index page of chunk 0")
		l.requireContents(e, 0)
		require.EqualValues(t, 1, e.GetStatistics().CorruptMetadataCount)
		runUntilIdle(t, e)
		for _, page := range pages {
			damaged.zeroPages(page, 1)
		}
		l.requireContents(reopenWithoutLoss(t, damaged), 0)
	}
}

func TestMissingFileOfPagedDataKeepsEveryVersion(t *testing.T) {
	system := NewMemoryFileSystem()
	l := newPagedLog(t, system, Options{FileBytes: 1 << 20}, 2*ChunkBlocks)
	require.True(t, l.index.pagedSlots.hasSlot(0))
	require.NoError(t, system.Remove(formatFileName(0)))
	e := reopenWithoutLoss(t, system)
	require.Len(t, finishScrub(e).Corrupt, l.files.slots[0].livePageCount)
	for block, version := range l.versions {
		require.Equal(t, version, readVersion(e, uint64(block)))
	}
}

func TestNodeThatIs60PercentFullStaysWithin140PercentOfItsData(t *testing.T) {
	skipInRaceBuild(t)
	const fileBytes, blockCount = 256 << 10, 12 * ChunkBlocks
	system := NewMemoryFileSystem()
	system.SetCapacity(blockCount * pageBytes * 100 / 60)
	l := newPagedLog(t, system, Options{FileBytes: fileBytes}, blockCount)
	for round := range 2 * blockCount / 64 {
		if round%150 == 100 {
			system.Crash(nil)
			l.Engine = reopenWithoutLoss(t, system)
		}
		l.overwriteRandomBlocks(64)
		require.LessOrEqual(t, system.GetUsedBytes(), int64(blockCount*pageBytes*140/100))
	}
	require.Less(t, l.files.ownerListCount, l.files.inUseCount/6)
	l.requireContents(l.Engine, 0)

	_, err := l.DeleteSegment(testKey)
	require.NoError(t, err)
	commitLog(t, l.Engine)
	// A restart forgets which pages the deletion has yet to free.
	for _, e := range []*Engine{reopenWithoutLoss(t, system.Clone()), l.Engine} {
		runUntilIdle(t, e)
		require.LessOrEqual(t, e.GetStatistics().FileBytes, uint64(9*fileBytes))
		require.Zero(t, e.index.memoryBytes)
	}
}

func TestExcessFilesAreRemovedWhileWritersWait(t *testing.T) {
	const blockCount = 8 * ChunkBlocks
	const maxBytes = blockCount * pageBytes * 140 / 100
	system := NewMemoryFileSystem()
	system.SetCapacity(blockCount * pageBytes * 100 / 60)
	l := newPagedLog(t, system, Options{FileBytes: 256 << 10}, blockCount)
	for system.GetUsedBytes() < maxBytes*11/10 {
		l.writeBlocks(l.random.Perm(blockCount)[:32]...)
	}
	for stepCount := 0; system.GetUsedBytes() > maxBytes; stepCount++ {
		require.Less(t, stepCount, 2000)
		commitLog(t, l.Engine)
		if _, spareFileCount := l.GetWriteLoad(); spareFileCount > 1 {
			l.writeBlocks(l.random.Perm(blockCount)[:32]...)
		} else {
			_, err := l.Maintain()
			require.NoError(t, err)
		}
	}
}

func TestUnresolvedDigestsNeverMatchAndMaintainResolvesThem(t *testing.T) {
	const chunkCount = maxDigestLoadCount + 2
	l := newPagedLog(t, NewMemoryFileSystem(), Options{FileBytes: 1 << 20}, chunkCount*ChunkBlocks)
	previous, previousRoot := l.ListDigests(testKey, 0, chunkCount), l.ListLevelDigests(testKey, 2, 0, 1)
	for chunkIndex := range chunkCount {
		l.writeBlocks(chunkIndex*ChunkBlocks, chunkIndex*ChunkBlocks+1)
	}
	previousReadCount := l.indexReadCount
	for chunkIndex, digest := range l.ListDigests(testKey, 0, chunkCount) {
		require.NotEqual(t, previous[chunkIndex], digest)
	}
	require.LessOrEqual(t, l.indexReadCount-previousReadCount, uint64(maxDigestLoadCount*4))
	runUntilIdle(t, l.Engine)
	previousReadCount = l.indexReadCount
	digests, root := l.ListDigests(testKey, 0, chunkCount), l.ListLevelDigests(testKey, 2, 0, 1)
	require.Equal(t, previousReadCount, l.indexReadCount)
	require.NotEqual(t, previousRoot, root)
	for _, digest := range digests {
		require.Equal(t, computeDigest(listSettled(t, l.Engine, testKey, digest.Chunk)), digest.Digest)
		root[0].Digest -= digest.getWeighted()
	}
	require.Zero(t, root[0].Digest)
}

func TestQueuedReadsOfPagedBlocksDuringCompaction(t *testing.T) {
	const blockCount = 2 * ChunkBlocks
	queue, err := NewReadQueue()
	require.NoError(t, err)
	defer queue.Close()
	l := newPagedLog(t, openTestDirectory(t, t.TempDir()), Options{FileBytes: 512 << 10, ReadQueue: queue}, blockCount)
	defer l.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 4 {
		readers.Go(func() {
			blocks, data := make([]Block, 8), allocateAligned(8*pageBytes)
			for ctx.Err() == nil {
				read := NewPendingRead(rand.Uint64N(blockCount-8), blocks, data)
				l.BeginReads(testKey, []*PendingRead{&read})
				l.finishInParallel(read)
				for i, block := range blocks {
					assert.True(t, bytes.Equal(newBlockData(testKey, read.firstBlock+uint64(i), block.Version), getPage(data, i)))
				}
			}
		})
	}
	for range blockCount / 64 {
		l.overwriteRandomBlocks(64)
	}
	require.Positive(t, l.GetStatistics().MovedBytes)
}
