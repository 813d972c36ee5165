package engine

import (
	"errors"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

func TestFailedSyncIsFatalAndLosesNothingAcknowledged(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	acknowledged := writeBlock(t, e, 0, 1)
	commitLog(t, e)
	writeBlock(t, e, 1, 2)
	system.FailAfter(1)
	position, err := e.Commit()
	require.ErrorIs(t, err, ErrInjected)
	require.Equal(t, acknowledged, position)

	system.FailAfter(-1)
	_, err = e.Commit()
	require.ErrorIs(t, err, ErrInjected, "a second sync must not report success")
	_, err = e.SetMetadata(testKey, nil)
	require.ErrorIs(t, err, ErrInjected)

	// The next process finds the failed commit in the page cache. Once it has
	// served that, a power loss must not take it away.
	requireData(t, openEngine(t, system, MinFileBytes), 1, 2)
	system.Crash(nil)
	e = openEngine(t, system, MinFileBytes)
	requireData(t, e, 0, 1)
	requireData(t, e, 1, 2)
}

// TestNoCorruptByteYieldsOlderVersion damages each page of a log in turn. The
// engine must report the latest version of every block.
func TestNoCorruptByteYieldsOlderVersion(t *testing.T) {
	const blockCount, writeCount = 10, 67
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	for sequence := range uint64(writeCount) {
		writeBlock(t, e, sequence%blockCount, sequence+1)
		settleSequence(t, e, sequence)
		commitLog(t, e)
		if sequence < writeCount-12 { // The tail spans files.
			runUntilIdle(t, e)
		}
	}
	require.NoError(t, e.Confirm())

	restoredCount, corruptCount := 0, 0
	for _, file := range system.files {
		for page := range file.durable {
			for _, offset := range []int{0, 9, batchHeaderBytes + 20} {
				damaged := system.Clone()
				damaged.CorruptByte(file.name, int64(page*pageBytes+offset))
				e := reopenWithoutLoss(t, damaged)
				restoredCount += e.GetDamage().RestoredBatchCount
				for sequence := uint64(writeCount - blockCount); sequence < writeCount; sequence++ {
					blocks := make([]Block, 1)
					e.Read(testKey, sequence%blockCount, blocks, make([]byte, pageBytes))
					require.Equal(t, newVersion(1, sequence+1), blocks[0].Version)
					if blocks[0].State == BlockCorrupt {
						corruptCount++
					} else {
						requireData(t, e, sequence%blockCount, sequence+1)
					}
				}
			}
		}
	}
	require.Positive(t, restoredCount)
	require.Equal(t, 3*(blockCount-1), corruptCount, "the parity page restores the block of the last commit")
}

func TestTornTailDiffersFromCorruption(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	var headers []address
	for sequence := range uint64(20) {
		headers = append(headers, e.log.open[0].getAddress())
		writeBlock(t, e, 0, sequence+1)
		if sequence < 19 {
			commitLog(t, e)
		}
	}
	flushWithoutConfirmation(t, e)
	for i, header := range headers {
		damaged := system.Clone()
		// The parity page is the second or the third.
		damaged.zeroPages(namedPage{formatFileName(header.slot), int(header.page)}, 3)
		if i == len(headers)-1 {
			requireData(t, reopenWithoutLoss(t, damaged), 0, 19)
		} else {
			requireData(t, reopenAfterLoss(t, damaged, e), 0, 20)
		}
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	page := make([]byte, pageBytes)
	e.superblock.encode(page)
	page[len(superblockMagic)] = 1
	littleEndian.PutUint64(page[superblockBytes-8:], xxhash.Sum64(page[:superblockBytes-8]))
	_, err := e.superblockFile.WriteAt(page, 0)
	require.NoError(t, err)
	_, err = Open(system, Options{})
	require.ErrorContains(t, err, "format version 1, expected 2")
	require.NotErrorIs(t, err, ErrCorruptLog)
}

func scrubSegment(e *Engine) (corrupt []CorruptBlock, verifiedCount int) {
	for result := (ScrubResult{}); !result.IsDone; {
		result = e.Scrub(testKey, result.NextBlock, 3)
		corrupt, verifiedCount = append(corrupt, result.Corrupt...), verifiedCount+result.VerifiedCount
	}
	return corrupt, verifiedCount
}

func TestCorruptBlockIsReportedUntilRepaired(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	settled, unsettled := Extent{newVersion(1, 1), ChunkBlocks - 4, 8, false}, Extent{newVersion(9, 1), ChunkBlocks + 1, 1, false}
	writeExtent(t, e, settled)
	settleSequence(t, e, 1)
	writeExtent(t, e, unsettled)
	commitLog(t, e)
	expected := []CorruptBlock{{ChunkBlocks - 2, settled.Version}, {ChunkBlocks + 1, unsettled.Version}}
	for _, block := range expected {
		require.Equal(t, 1, system.CorruptData(newBlockData(testKey, block.Block, block.Version)))
	}
	corrupt, verifiedCount := scrubSegment(e)
	require.Equal(t, expected, corrupt)
	require.Equal(t, 9, verifiedCount)

	// Neither compaction nor a restart may turn the damage into valid data.
	system.SetCapacity(system.GetUsedBytes())
	for sequence := uint64(2); e.files.slots[0].livePageCount > 0; sequence++ {
		if _, err := e.Write(testKey, newWrite(testKey, Extent{newVersion(1, sequence), 0, 1, false})); !errors.Is(err, ErrFull) {
			require.NoError(t, err)
		}
		settleSequence(t, e, sequence)
		runUntilIdle(t, e)
	}
	system.Crash(nil)
	system.SetCapacity(0)
	e = openEngine(t, system, MinFileBytes)
	corrupt, _ = scrubSegment(e)
	require.Equal(t, expected, corrupt)
	blocks, data := make([]Block, 1), newBlockData(testKey, 0, settled.Version)
	e.Read(testKey, ChunkBlocks+1, blocks, data)
	require.Equal(t, BlockCorrupt, blocks[0].State)
	require.Equal(t, unsettled.Version, blocks[0].Version)
	require.Equal(t, make([]byte, pageBytes), data)

	_, err := e.WriteSettled(testKey, newWrite(testKey, settled))
	require.NoError(t, err)
	writeExtent(t, e, unsettled)
	commitLog(t, e)
	corrupt, _ = scrubSegment(e)
	require.Empty(t, corrupt)
	requireAccounting(t, e)
}

func TestLostVersionIsCorruptUntilItsDataArrives(t *testing.T) {
	for _, watermark := range []uint64{1, 2} {
		system := NewMemoryFileSystem()
		e := openEngine(t, system, MinFileBytes)
		writeExtent(t, e, Extent{newVersion(1, 1), 0, 20, false})
		writeBlock(t, e, 0, 2)
		_, err := e.Write(testKey, Write{Version: newVersion(1, 2), BlockCount: 3, IsLost: true})
		require.NoError(t, err)
		settleSequence(t, e, watermark)
		writeBlock(t, e, 1, 2)
		commitLog(t, e)
		replayed := reopenWithoutLoss(t, system.Clone())
		runUntilIdle(t, e)
		for _, e := range []*Engine{e, replayed, reopenWithoutLoss(t, system.Clone())} {
			requireData(t, e, 0, 2)
			requireData(t, e, 1, 2)
			require.Equal(t, []CorruptBlock{{2, newVersion(1, 2)}}, runScrub(e).Corrupt)
			writeExtent(t, e, Extent{newVersion(1, 3), 2, 1, true})
			settleSequence(t, e, 3)
			require.Empty(t, runScrub(e).Corrupt)
			requireAccounting(t, e)
		}
	}
}
