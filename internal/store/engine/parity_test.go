package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

// flushWithoutConfirmation writes and syncs the open commit, and stops before
// anything proves that it is durable. The engine must not be used again.
func flushWithoutConfirmation(t *testing.T, e *Engine) {
	t.Helper()
	e.log.sealCommit(e.appliedPosition, e.canUseFullParity())
	require.NoError(t, e.log.flushCommit())
}

// TestCorruptPageNeverDiscardsLastCommit damages each page in turn, right after
// Commit has returned. The commits start at every offset of a file.
func TestCorruptPageNeverDiscardsLastCommit(t *testing.T) {
	for _, blockCount := range []uint32{0, 1, 2, 20} {
		t.Run(fmt.Sprint("blocks=", blockCount), func(t *testing.T) {
			system := NewMemoryFileSystem()
			e := openEngine(t, system, MinFileBytes)
			parityCount := 0
			for sequence := uint64(1); sequence <= 12; sequence++ {
				runUntilIdle(t, e)
				if blockCount > 0 {
					writeExtent(t, e, Extent{newVersion(1, sequence), 0, blockCount, false})
					settleSequence(t, e, sequence)
				}
				position, err := e.SetMetadata(testKey, fmt.Append(nil, sequence))
				require.NoError(t, err)
				hasParity := e.canUseFullParity()
				pages := map[string][]uint32{superblockName: {0, 1}}
				commitLog(t, e)
				if hasParity {
					parityCount++
				}
				for _, file := range e.files.slots {
					if file != nil && file.isInUse && file.lastCommit >= e.log.durableCommit {
						for page := range file.durablePageCount {
							pages[formatFileName(file.slot)] = append(pages[formatFileName(file.slot)], page)
						}
					}
				}
				for name, pages := range pages {
					for _, page := range pages {
						damaged := system.Clone()
						damaged.CorruptByte(name, int64(page)*pageBytes+9)
						requireCommitSurvives(t, damaged, position, sequence, blockCount, hasParity)
					}
				}
			}
			require.Equal(t, blockCount <= maxParityDataPageCount, parityCount > 0)
		})
	}
}

// requireCommitSurvives opens the log twice, since a restored page must be
// durable too.
func requireCommitSurvives(t *testing.T, system *MemoryFileSystem, position Position, sequence uint64, blockCount uint32, hasParity bool) {
	t.Helper()
	for range 2 {
		e := reopenWithoutLoss(t, system)
		require.GreaterOrEqual(t, e.GetRecoveredState().Position, position)
		require.Equal(t, fmt.Sprint(sequence), string(e.GetMetadata(testKey)))
		for block := range uint64(blockCount) {
			require.Equal(t, newVersion(1, sequence), readVersion(e, block))
			if hasParity {
				requireData(t, e, block, sequence)
			}
		}
		system.Crash(nil)
	}
}

func readVersion(e *Engine, block uint64) vdisk.Version {
	blocks := make([]Block, 1)
	e.Read(testKey, block, blocks, nil)
	return blocks[0].Version
}

func TestParityRestoresAnyOnePage(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	writeBlock(t, e, 0, 1)
	header := e.log.open[0].getAddress()
	commitLog(t, e)
	for page := header.page; page < header.page+3; page++ {
		damaged := system.Clone()
		file, _, err := damaged.Open(formatFileName(header.slot))
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, pageBytes), int64(page)*pageBytes)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		for range 2 {
			requireData(t, openEngine(t, damaged, MinFileBytes), 0, 1)
			damaged.Crash(nil)
		}
	}
}

func TestCorruptBlocksOfLastCommitKeepTheirVersion(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	extent := Extent{newVersion(1, 1), 0, 2, false}
	writeExtent(t, e, extent)
	commitLog(t, e)
	for block := range uint64(2) {
		require.Equal(t, 1, system.CorruptData(newBlockData(testKey, block, extent.Version)))
	}
	corrupt, _ := scrubSegment(openEngine(t, system, MinFileBytes))
	require.Equal(t, []CorruptBlock{{0, extent.Version}, {1, extent.Version}}, corrupt)
}

// TestTornConfirmationKeepsThePreviousOne combines a power loss during one
// commit with damage to the commit before it.
func TestTornConfirmationKeepsThePreviousOne(t *testing.T) {
	for seed := range uint64(200) {
		system := NewMemoryFileSystem()
		e := openEngine(t, system, 1<<20)
		sequence := 1 + seed%2
		for earlier := range sequence {
			writeExtent(t, e, Extent{newVersion(1, earlier+1), 0, 2, false})
			commitLog(t, e)
		}
		writeExtent(t, e, Extent{newVersion(1, sequence+1), 2, 2, false})
		system.FailAfter(int(seed / 2 % 4))
		_, err := e.Commit()
		require.ErrorIs(t, err, ErrInjected)
		system.Crash(rand.New(rand.NewPCG(seed, 0)))
		require.Equal(t, 1, system.CorruptData(newBlockData(testKey, 0, newVersion(1, sequence))))
		require.Equal(t, newVersion(1, sequence), readVersion(openEngine(t, system, 0), 0))
	}
}
