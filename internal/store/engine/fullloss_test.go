package engine

import (
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// iterateFullLogs yields copies of a full log with a large index, whose maintenance lags and so uses the reserve.
func iterateFullLogs(t *testing.T, seed uint64) iter.Seq[*MemoryFileSystem] {
	const fileCount = 24
	random, system := rand.New(rand.NewPCG(seed, 0)), NewMemoryFileSystem()
	system.SetCapacity(fileCount*MinFileBytes + superblockCopyCount*pageBytes)
	e := openEngine(t, system, MinFileBytes)
	for index := range random.Uint32N(fileCount / 2) {
		_, err := e.SetMetadata(SegmentKey{Disk: 8, Index: index}, make([]byte, 12000))
		require.NoError(t, err)
		runUntilIdle(t, e)
	}
	blockCount := fillDisk(t, e, 8)
	return func(yield func(*MemoryFileSystem) bool) {
		sequence := blockCount
		for range 60 {
			for range random.IntN(8 * fileCount) {
				// Any of these may find the log full.
				sequence++
				_, _ = e.SetMetadata(testKey, make([]byte, random.IntN(9000)))
				_, _ = e.Write(testKey, newWrite(testKey, Extent{newVersion(1, sequence), 1 + random.Uint64N(blockCount), 1, false}))
				_, _ = e.Settle(testKey, newVersion(1, sequence))
				commitLog(t, e)
			}
			for range random.IntN(30) {
				_, err := e.Maintain()
				require.NoError(t, err)
				commitLog(t, e)
			}
			if !yield(system.Clone()) {
				return
			}
		}
	}
}

func TestFullLogStartsWithoutSuperblock(t *testing.T) {
	for _, seed := range []uint64{0, 1, 13, 18} {
		for system := range iterateFullLogs(t, seed) {
			intact := openEngine(t, system.Clone(), 0)
			system.zeroPages(namedPage{superblockName, 0}, superblockCopyCount)
			_, err := Open(system, Options{Random: func() uint64 { return 1 }})
			require.NoError(t, err, "seed %d", seed)
			system.Crash(nil)
			e := reopenWithoutLoss(t, system)
			require.Equal(t, intact.ListSegments(), e.ListSegments())
			require.Equal(t, listSettled(t, intact, testKey, 0), listSettled(t, e, testKey, 0))
			requireData(t, e, 0, 1)
		}
	}
}

func TestFullLogCompletesCheckpointAfterLostCommit(t *testing.T) {
	for _, seed := range []uint64{17, 21, 11, 45, 66} {
		random := rand.New(rand.NewPCG(seed, 1))
		for system := range iterateFullLogs(t, seed) {
			system.CorruptMetadata(random, 2+random.IntN(20))
			e, err := Open(system, Options{Random: random.Uint64})
			require.NoError(t, err, "seed %d", seed)
			require.False(t, e.superblock.hasLostCommits, "seed %d", seed)
		}
	}
}
