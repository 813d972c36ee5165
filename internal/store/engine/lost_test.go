package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlocksOfAMissingFileAreListedAfterEveryStart(t *testing.T) {
	const blockCount = 40
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	for block := range uint64(blockCount) {
		writeBlock(t, e, block, block+1)
		runUntilIdle(t, e)
	}
	missingCount := 0
	for _, file := range e.files.slots {
		if file.livePageCount > 0 && !e.isInTail(file) {
			missingCount += file.livePageCount
			require.NoError(t, system.Remove(formatFileName(file.slot)))
		}
	}
	require.Positive(t, missingCount)
	for operationCount, isOpened := 0, false; !isOpened; operationCount++ {
		damaged := system.Clone()
		damaged.FailAfter(operationCount)
		_, err := Open(damaged, Options{FileBytes: MinFileBytes, Random: func() uint64 { return 1 }})
		isOpened = err == nil
		damaged.Crash(nil)
		reopened := reopenWithoutLoss(t, damaged)
		require.Len(t, reopened.ListLost(testKey), missingCount, "crash after %d operations", operationCount)
		for block := range uint64(blockCount) {
			writeBlock(t, reopened, blockCount+block, blockCount+block+1)
			runUntilIdle(t, reopened)
		}
		require.Len(t, reopenWithoutLoss(t, damaged).ListLost(testKey), missingCount)
	}
}
