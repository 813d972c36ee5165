package engine

import (
	"archive/zip"
	"cmp"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const releaseWriteCount, releaseSettledCount, releaseBlockCount = 120, 110, 2 * ChunkBlocks

// listReleaseWrites returns the writes of testdata/format-2.zip, a log that the
// engine of format version 2 wrote. Its checkpoint has several pages, and its next
// commit starts on the last page of a file.
func listReleaseWrites() []Extent {
	random := rand.New(rand.NewPCG(2, 0))
	extents := make([]Extent, releaseWriteCount)
	for i := range extents {
		extents[i] = Extent{newVersion(1, uint64(i+1)), random.Uint64N(releaseBlockCount - 100), 1 + random.Uint32N(3), i%10 == 9}
		if extents[i].IsZero {
			extents[i].BlockCount *= 30
		}
	}
	return extents
}

func loadReleaseLog(t *testing.T) *MemoryFileSystem {
	return loadArchivedLog(t, "testdata/format-2.zip")
}

func loadArchivedLog(t *testing.T, path string) *MemoryFileSystem {
	t.Helper()
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	system := NewMemoryFileSystem()
	for _, archived := range archive.File {
		contents, err := fs.ReadFile(archive, archived.Name)
		require.NoError(t, err)
		file, err := system.Create(archived.Name, int64(len(contents)), false)
		require.NoError(t, err)
		_, err = file.WriteAt(contents, 0)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
	}
	return system
}

func requireReleaseContents(t *testing.T, e *Engine) {
	t.Helper()
	expected := model{}
	s := expected.ensureSegment(testKey)
	var blocks []uint64
	for _, extent := range listReleaseWrites() {
		s.write(extent, false)
		blocks = append(blocks, extent.FirstBlock, extent.getEnd()-1, extent.getEnd())
	}
	s.settle(newVersion(1, releaseSettledCount))
	s.metadata = []byte("fence")
	requireModel(t, e, expected, blocks)
	require.EqualValues(t, 42, e.GetNodeState().Incarnation)
}

func TestFormat2OpensWholeWithoutFreeSpace(t *testing.T) {
	system := loadReleaseLog(t)
	system.SetCapacity(system.GetUsedBytes())
	e := reopenWithoutLoss(t, system)
	requireReleaseContents(t, e)
	requireReleaseContents(t, reopenWithoutLoss(t, system.Clone()))
	require.NoError(t, runScrub(e).MetadataError)

	// After its first checkpoint, every batch has a parity page.
	runUntilIdle(t, e)
	for _, page := range listMetadataPages(system.Clone()) {
		damaged := system.Clone()
		damaged.zeroPages(page, 1)
		requireReleaseContents(t, reopenWithoutLoss(t, damaged))
	}
}

func TestFlippedBitInFormat2IsCorrected(t *testing.T) {
	system := loadReleaseLog(t)
	for _, page := range listMetadataPages(system.Clone()) {
		for _, offset := range []int{0, 50, 72, batchHeaderBytes + 3} {
			damaged := system.Clone()
			damaged.CorruptByte(page.name, int64(page.page*pageBytes+offset))
			if page.name == superblockName {
				damaged.zeroPages(namedPage{superblockName, 1 - page.page}, 1)
			}
			requireReleaseContents(t, reopenWithoutLoss(t, damaged))
		}
	}
}

func TestFormat2ConversionSurvivesACrashAtEveryOperation(t *testing.T) {
	setIndexCacheBytes(t, eagerCacheBytes)
	original := loadReleaseLog(t)
	original.SetCapacity(max(original.GetUsedBytes(), int64(reopenWithoutLoss(t, original.Clone()).GetStatistics().LiveBytes)*100/60))
	for operationCount, err := 0, ErrInjected; err != nil; operationCount++ {
		system, random := original.Clone(), rand.New(rand.NewPCG(uint64(operationCount), 0))
		system.FailAfter(operationCount)
		var e *Engine
		e, err = Open(system, Options{IndexCacheBytes: eagerCacheBytes})
		for hasProgressed := true; hasProgressed && err == nil; {
			if hasProgressed, err = e.Maintain(); err == nil {
				_, err = e.Commit()
			}
		}
		if err != nil {
			require.ErrorIs(t, err, ErrInjected)
		}
		system.Crash(random)
		e = reopenWithoutLoss(t, system)
		runUntilIdle(t, e)
		require.Positive(t, e.index.indexPageCount)
		requireReleaseContents(t, reopenWithoutLoss(t, system))
	}
}

// Release 0.4.0 wrote this log, in a damageRun: a file was truncated, and after the next start a merge
// paged a file without logging its slot. That release then reuses the file, which has live data.
func TestFormat5WithAMissingPagedSlotIsRepairedAtTheFirstStart(t *testing.T) {
	original := loadArchivedLog(t, "testdata/format-5-missing-paged-slot.zip")
	for operationCount, isOpened := 0, false; !isOpened; operationCount++ {
		r := newDamageRun(t, 0)
		r.system, r.sequence = original.Clone(), 1<<20
		r.system.FailAfter(operationCount)
		_, err := Open(r.system, r.options)
		isOpened = err == nil
		requireRepairedLog(r)
	}
}

func requireRepairedLog(r *damageRun) {
	for range 2 {
		r.restart()
		require.Equal(r.t, Damage{}, r.GetDamage())
	}
	for index := range r.expected {
		blocks := make([]Block, 1)
		r.Read(testKey, r.expected[index].block, blocks, make([]byte, pageBytes))
		r.expected[index].version, r.expected[index].isZero = blocks[0].Version, blocks[0].State == BlockZero
	}
	r.requireContents()
	r.runSteps(20)
	r.requireContents()
}

func TestFormat5IsRepairedAlthoughIndexPagesFailAtTheFirstStart(t *testing.T) {
	original := loadArchivedLog(t, "testdata/format-5-missing-paged-slot.zip")
	intact := reopenWithoutLoss(t, original.Clone())
	r := newDamageRun(t, 0)
	r.system, r.sequence = original.Clone(), 1<<20
	flipIndexBits := func() {
		for c := range intact.getSegment(testKey).iterateChunks(0, maxChunkCount) {
			for _, stored := range cmp.Or(c.getPageSet(), &pageSet{}).pages {
				slot, page := intact.files.splitLocation(stored.location)
				r.system.CorruptByte(formatFileName(slot), int64(page)*pageBytes)
			}
		}
	}
	flipIndexBits()
	r.system.SetCapacity(r.system.GetUsedBytes())
	_, err := Open(r.system, r.options)
	require.ErrorContains(t, err, "run the previous release")
	r.system.SetCapacity(0)
	r.restart()
	require.NotEmpty(t, r.ListUnreadableChunks())
	flipIndexBits()
	requireRepairedLog(r)
	r.requireIdleBounds()
}
