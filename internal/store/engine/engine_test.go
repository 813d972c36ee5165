package engine

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

var testKey = SegmentKey{Disk: 7, Index: 1}

func writeExtent(t testing.TB, e *Engine, extent Extent) Position {
	t.Helper()
	position, err := e.Write(testKey, newWrite(testKey, extent))
	require.NoError(t, err)
	return position
}

// writeBlock writes one block at version 1/sequence.
func writeBlock(t testing.TB, e *Engine, block, sequence uint64) Position {
	t.Helper()
	return writeExtent(t, e, Extent{Version: newVersion(1, sequence), FirstBlock: block, BlockCount: 1})
}

func settleSequence(t testing.TB, e *Engine, sequence uint64) {
	t.Helper()
	_, err := e.Settle(testKey, newVersion(1, sequence))
	require.NoError(t, err)
}

func commitLog(t testing.TB, e *Engine) {
	t.Helper()
	_, err := e.Commit()
	require.NoError(t, err)
}

func requireData(t testing.TB, e *Engine, block, sequence uint64) {
	t.Helper()
	requireBlock(t, e, testKey, ViewHighest, blockVersion{block: block, version: newVersion(1, sequence)})
}

func TestPreviousDataStaysUntilWriteIsSettled(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	writeBlock(t, e, 0, 1)
	settleSequence(t, e, 1)
	writeBlock(t, e, 0, 3)
	writeBlock(t, e, 0, 2)
	requireData(t, e, 0, 3)
	require.EqualValues(t, 3*pageBytes, e.GetStatistics().LiveBytes)

	_, err := e.Void(testKey, newVersion(1, 1), newVersion(2, 0))
	require.NoError(t, err)
	commitLog(t, e)
	system.Crash(nil)
	e = openEngine(t, system, MinFileBytes)
	requireData(t, e, 0, 1)
	require.Zero(t, e.GetUnsettledCount(testKey))
	require.EqualValues(t, pageBytes, e.GetStatistics().LiveBytes)
}

func TestReadReportsPositionItDependsOn(t *testing.T) {
	e := openEngine(t, NewMemoryFileSystem(), MinFileBytes)
	getPosition := func(block uint64) Position { return e.Read(testKey, block, make([]Block, 1), nil) }
	writeBlock(t, e, 0, 1)
	commitLog(t, e)
	position := writeBlock(t, e, 1, 2)
	require.LessOrEqual(t, getPosition(0), e.GetDurablePosition())
	require.Equal(t, position, getPosition(1))

	for name, mutate := range map[string]func() (Position, error){
		"zero":     func() (Position, error) { return e.Write(testKey, Write{Version: newVersion(1, 9), BlockCount: 1}) },
		"void":     func() (Position, error) { return e.Void(testKey, vdisk.Version{}, newVersion(2, 0)) },
		"metadata": func() (Position, error) { return e.SetMetadata(testKey, []byte("fence")) },
		"delete":   func() (Position, error) { return e.DeleteSegment(testKey) },
	} {
		writeBlock(t, e, 5, 1)
		commitLog(t, e)
		position, err := mutate()
		require.NoError(t, err)
		require.Equal(t, position, getPosition(0), name)
	}
}

func TestMultiBlockReadMixesSources(t *testing.T) {
	e := openEngine(t, NewMemoryFileSystem(), MinFileBytes)
	m := &modelSegment{}
	for i, extent := range []Extent{
		{newVersion(1, 1), ChunkBlocks - 30, 50, false}, // Spans files and chunks.
		{newVersion(1, 2), ChunkBlocks - 5, 3, true},
		{newVersion(1, 3), ChunkBlocks + 3, 4, false}, // Stays in the open commit.
	} {
		commitLog(t, e)
		settleSequence(t, e, uint64(min(i, 1)))
		writeExtent(t, e, extent)
		m.write(extent, false)
	}
	blocks, data := make([]Block, 70), make([]byte, 70*pageBytes)
	e.Read(testKey, ChunkBlocks-40, blocks, data)
	for i, block := range blocks {
		expected := findHighest(ChunkBlocks-40+uint64(i), m.unsettled)
		expectedData := make([]byte, pageBytes)
		if !expected.isZero {
			fillBlock(expectedData, testKey, expected.block, expected.version)
		}
		require.Equal(t, expected.version, block.Version)
		require.Equal(t, expectedData, getPage(data, i))
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	e := openEngine(t, NewMemoryFileSystem(), MinFileBytes)
	for expectedText, change := range map[string]func(*Write){
		"zero version":       func(w *Write) { w.Version = vdisk.Version{} },
		"block count 0":      func(w *Write) { w.BlockCount = 0 },
		"block count 1025":   func(w *Write) { w.BlockCount = 1025 },
		"ends beyond":        func(w *Write) { w.FirstBlock = ^uint64(0) },
		"has 4096 bytes":     func(w *Write) { w.Data = w.Data[:pageBytes] },
		"1 checksums":        func(w *Write) { w.Checksums = w.Checksums[:1] },
		"block 1 of version": func(w *Write) { w.Data[pageBytes]++ },
	} {
		write := newWrite(testKey, Extent{Version: newVersion(1, 1), BlockCount: 2})
		change(&write)
		_, err := e.Write(testKey, write)
		require.ErrorContains(t, err, expectedText)
	}
	_, err := e.SetMetadata(testKey, make([]byte, MaxMetadataBytes+1))
	require.ErrorContains(t, err, "1048577 bytes")
	require.Empty(t, e.ListSegments())
	_, err = Open(NewMemoryFileSystem(), Options{FileBytes: 5000})
	require.ErrorContains(t, err, "5000 bytes")
}

func TestZeroRangeCostsNothingPerBlock(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, 1<<20)
	writeBlock(t, e, 12345, 1)
	const rangeCount = 64
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range uint64(rangeCount) {
		writeExtent(t, e, Extent{newVersion(1, 2+i), i * vdisk.MaxZeroBlocks, vdisk.MaxZeroBlocks, true})
	}
	settleSequence(t, e, 100)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(rangeCount*vdisk.MaxZeroBlocks/2), "bytes allocated")
	require.Zero(t, e.GetStatistics().LiveBytes)

	// An older copy from a peer must not bring the data back.
	_, err := e.WriteSettled(testKey, newWrite(testKey, Extent{newVersion(1, 1), 12345, 1, false}))
	require.NoError(t, err)
	require.NoError(t, e.Close())
	e = openEngine(t, system, 0)
	requireBlock(t, e, testKey, ViewHighest, blockVersion{12345, newVersion(1, 2), true})
	require.Equal(t, []Extent{{newVersion(1, 2), ChunkBlocks, ChunkBlocks, true}}, listSettled(t, e, testKey, 1))
}

func TestDigestDependsOnlyOnSettledVersions(t *testing.T) {
	whole, pieces := openEngine(t, NewMemoryFileSystem(), MinFileBytes), openEngine(t, NewMemoryFileSystem(), MinFileBytes)
	writeExtent(t, whole, Extent{newVersion(1, 2), 0, ChunkBlocks, true})
	writeBlock(t, whole, 9, 3)
	writeBlock(t, pieces, 9, 3)
	writeBlock(t, pieces, 8, 1)
	writeExtent(t, pieces, Extent{newVersion(1, 2), 100, ChunkBlocks - 100, true})
	writeExtent(t, pieces, Extent{newVersion(1, 2), 0, 100, true})
	require.Empty(t, whole.ListDigests(testKey, 0, 10))
	settleSequence(t, whole, 3)
	settleSequence(t, pieces, 3)
	writeBlock(t, pieces, 10, 4)
	require.Len(t, whole.ListDigests(testKey, 0, 10), 1)
	require.Equal(t, whole.ListDigests(testKey, 0, 10), pieces.ListDigests(testKey, 0, 10))
	require.Equal(t, listSettled(t, whole, testKey, 0), listSettled(t, pieces, testKey, 0))
	settleSequence(t, pieces, 4)
	require.NotEqual(t, whole.ListDigests(testKey, 0, 10), pieces.ListDigests(testKey, 0, 10))
}

func TestDeletedDataNeverReturns(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	writeExtent(t, e, Extent{Version: newVersion(1, 1), BlockCount: 40})
	settleSequence(t, e, 1)
	runUntilIdle(t, e)
	_, err := e.DeleteSegment(testKey)
	require.NoError(t, err)
	writeBlock(t, e, 3, 1)
	for range 2 {
		require.Zero(t, e.GetWatermark(testKey))
		requireBlock(t, e, testKey, ViewHighest, blockVersion{block: 4, isZero: true})
		commitLog(t, e)
		system.Crash(nil)
		e = openEngine(t, system, MinFileBytes)
	}
}

func TestNodeStateSurvivesRestartAndRevealsRollback(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	require.Equal(t, NodeState{Incarnation: e.GetNodeState().Incarnation}, e.GetRecoveredState())
	_, err := e.SetNodeMetadata([]byte("peers"))
	require.NoError(t, err)
	_, err = e.SetIncarnation(42)
	require.NoError(t, err)
	commitLog(t, e)
	snapshot := system.Clone()
	for sequence := range uint64(40) { // The node record moves into a checkpoint.
		writeBlock(t, e, 0, sequence+1)
		runUntilIdle(t, e)
	}
	require.Positive(t, e.GetStatistics().CheckpointCount)
	state := e.GetNodeState()
	require.Equal(t, NodeState{Incarnation: 42, BootCount: 1, Position: 43}, state)

	system.Crash(nil)
	e = openEngine(t, system, MinFileBytes)
	require.Equal(t, state, e.GetRecoveredState())
	require.EqualValues(t, 2, e.GetNodeState().BootCount)
	require.Equal(t, "peers", string(e.GetNodeMetadata()))
	require.Equal(t, NodeState{Incarnation: 42, BootCount: 1, Position: 3}, openEngine(t, snapshot, MinFileBytes).GetRecoveredState())
}

func TestCommitOperationCount(t *testing.T) {
	// Each write is followed by one sync.
	for _, expected := range []struct{ blockCount, writeCount int }{{1, 2}, {2, 2}, {100, 2}} {
		system := NewMemoryFileSystem()
		e := openEngine(t, system, 1<<20)
		for block := range uint64(expected.blockCount) {
			writeBlock(t, e, block, block+1)
		}
		system.FailAfter(2 * expected.writeCount)
		commitLog(t, e)
		commitLog(t, e)
		require.Zero(t, system.remainingCount)
		require.Equal(t, e.GetAppliedPosition(), e.GetDurablePosition())
	}
}
