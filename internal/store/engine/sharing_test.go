package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

var recoveredKey = SegmentKey{Disk: 8}

func requireVersionData(t *testing.T, e *Engine, version vdisk.Version, expected []byte) {
	t.Helper()
	blocks, data := make([]Block, len(expected)/pageBytes), make([]byte, len(expected))
	e.BeginRead(recoveredKey, NewVersionView(version), 0, blocks, data).Finish()
	for _, block := range blocks {
		require.Equal(t, BlockData, block.State)
	}
	require.Equal(t, expected, data)
}

func (l *fullLog) rewriteAtEpoch(write Write, epoch vdisk.Epoch) {
	write.Version, write.Purpose = vdisk.Version{Epoch: epoch, Sequence: 1}, PurposeRecovery
	_, err := l.Write(recoveredKey, write)
	require.NoError(l.t, err)
	commitLog(l.t, l.Engine)
}

func TestSharedPagesSurviveCompactionAndRestart(t *testing.T) {
	const blockCount, epochCount = 4, 3
	for keptEpoch := vdisk.Epoch(1); keptEpoch <= epochCount; keptEpoch++ {
		l, random := newFullLog(t), rand.New(rand.NewPCG(1, 0))
		write, kept := newWrite(recoveredKey, Extent{newVersion(1, 1), 0, blockCount, false}), vdisk.Version{Epoch: keptEpoch, Sequence: 1}
		overwriteBlock := func() {
			require.NoError(t, l.tryWrite(random.Uint64N(16), PurposeGuest))
			settleSequence(t, l.Engine, l.sequence)
		}
		for range l.files.pagesPerFile {
			overwriteBlock()
		}
		for epoch := range vdisk.Epoch(epochCount) {
			l.rewriteAtEpoch(write, epoch+1)
		}
		getLocation := func() location { return l.index.nodes.get(l.getSegment(recoveredKey).unsettled.order[0]).location }
		for original := getLocation(); getLocation() == original; {
			require.Less(t, l.sequence, 10*l.blockCount, "compaction has not moved the shared page")
			overwriteBlock()
		}
		for range 2 {
			require.EqualValues(t, blockCount*pageBytes, l.GetLiveBytes(recoveredKey))
			requireVersionData(t, l.Engine, kept, write.Data)
			commitLog(t, l.Engine)
			l.system.Crash(nil)
			l.Engine = openEngine(t, l.system, 1<<20)
			require.Zero(t, l.GetDamage().LostCommitCount)
		}
		_, err := l.Void(recoveredKey, kept, vdisk.Version{Epoch: epochCount + 1})
		require.NoError(t, err)
		_, err = l.Settle(recoveredKey, kept)
		require.NoError(t, err)
		requireVersionData(t, l.Engine, kept, write.Data)
		require.EqualValues(t, blockCount*pageBytes, l.GetLiveBytes(recoveredKey))
		require.Empty(t, l.index.extraReferenceCounts)
	}
}

func TestScanMarksASharedPageWhoseSettledVersionIsReplacedMeanwhile(t *testing.T) {
	const chunkCount = scanStepChunkCount + 2
	const sharedBlock = (chunkCount - 1) * ChunkBlocks
	e := openWithOptions(t, NewMemoryFileSystem(), Options{FileBytes: 1 << 20, IndexCacheBytes: eagerCacheBytes})
	writeSettled := func(sequence, block uint64) {
		_, err := e.WriteSettled(testKey, newWrite(testKey, Extent{newVersion(1, sequence), block, 1, false}))
		require.NoError(t, err)
	}
	for chunkIndex := range uint64(chunkCount - 1) {
		writeSettled(1, chunkIndex*ChunkBlocks)
	}
	runUntilIdle(t, e)
	writeSettled(1, sharedBlock)
	s := e.getSegment(testKey)
	shared := *s.findChunk(chunkCount - 1).findEntry(0)
	shared.version = newVersion(2, 1)
	e.index.sharePage(shared.location)
	e.index.putUnsettled(s, sharedBlock, shared)
	file, page := e.files.resolveLocation(shared.location)
	e.files.untrackFile(file)
	e.files.trackFile(file)

	e.mutex.Lock()
	e.scanChunks()
	e.mutex.Unlock()
	require.Less(t, e.scan.nextChunk, uint64(chunkCount))
	writeSettled(2, sharedBlock)
	e.mutex.Lock()
	e.scanChunks()
	e.mutex.Unlock()
	require.Equal(t, s.getOwner(sharedBlock), file.getOwner(page))
}

func TestRewriteWithOnlyAnEqualChecksumSharesNoPage(t *testing.T) {
	l := newFullLog(t)
	write := newWrite(recoveredKey, Extent{newVersion(1, 1), 0, 1, false})
	l.rewriteAtEpoch(write, 1)
	for index, mask := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} { // The polynomial of CRC32C.
		write.Data[index] ^= mask
	}
	l.rewriteAtEpoch(write, 2)
	requireVersionData(t, l.Engine, vdisk.Version{Epoch: 2, Sequence: 1}, write.Data)
}
