package engine

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// newBlockWrites returns one write per block, with the sequence number block+1.
func newBlockWrites(firstBlock, blockCount uint64) (writes []Write) {
	for block := firstBlock; block < firstBlock+blockCount; block++ {
		writes = append(writes, newWrite(testKey, Extent{Version: newVersion(1, block+1), FirstBlock: block, BlockCount: 1}))
	}
	return writes
}

func TestWriteBatchStopsAtTheFirstError(t *testing.T) {
	system := NewMemoryFileSystem()
	system.SetCapacity(12 * MinFileBytes)
	e := openEngine(t, system, MinFileBytes)
	writes := newBlockWrites(0, 200)
	writes[2].Data[0]++
	position, storedCount, err := e.WriteBatch(testKey, writes)
	require.ErrorIs(t, err, ErrChecksum)
	require.Equal(t, 2, storedCount)
	require.Equal(t, e.GetAppliedPosition(), position)

	writes[2].Data[0]--
	position, storedCount, err = e.WriteBatch(testKey, writes[2:])
	require.ErrorIs(t, err, ErrFull)
	require.Equal(t, e.GetAppliedPosition(), position)
	commitLog(t, e)
	system.Crash(nil)
	e = openEngine(t, system, MinFileBytes)
	require.Equal(t, 2+storedCount, e.GetUnsettledCount(testKey))
	for block := range uint64(2 + storedCount) {
		requireData(t, e, block, block+1)
	}
}

// The batches grow their buffers and cross files while other writers still copy.
func TestConcurrentWriteBatchesAreReadableAndDurable(t *testing.T) {
	const writerCount, batchCount, batchLength = 4, 20, 23
	system := NewMemoryFileSystem()
	e := openEngine(t, system, 4*MinFileBytes)
	var writers sync.WaitGroup
	for writer := range uint64(writerCount) {
		writers.Go(func() {
			for batch := range uint64(batchCount) {
				firstBlock := (writer*batchCount + batch) * batchLength
				_, _, err := e.WriteBatch(testKey, newBlockWrites(firstBlock, batchLength))
				require.NoError(t, err)
				requireData(t, e, firstBlock, firstBlock+1)
				commitLog(t, e)
			}
		})
	}
	writers.Wait()
	system.Crash(nil)
	e = openEngine(t, system, 4*MinFileBytes)
	for block := range uint64(writerCount * batchCount * batchLength) {
		requireData(t, e, block, block+1)
	}
}
