package engine

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

// newPopulatedEngine returns an engine whose open commit has records of most kinds.
func newPopulatedEngine(t testing.TB, system FileSystem) *Engine {
	e := openEngine(t, system, MinFileBytes)
	writeExtent(t, e, Extent{newVersion(1, 1), 0, 3, false})
	writeExtent(t, e, Extent{newVersion(1, 2), 2, 2 * ChunkBlocks, true})
	settleSequence(t, e, 2)
	writeBlock(t, e, 1, 3)
	_, err := e.Void(testKey, newVersion(1, 5), newVersion(2, 0))
	require.NoError(t, err)
	_, err = e.SetMetadata(testKey, []byte("fence"))
	require.NoError(t, err)
	return e
}

// FuzzRecords commits arbitrary bytes as records, with valid checksums. Recovery
// must refuse them, or yield an engine that works.
func FuzzRecords(f *testing.F) {
	seed := newPopulatedEngine(f, NewMemoryFileSystem())
	s := seed.index.segments[testKey]
	f.Add(seed.log.open[0].records)
	f.Add(seed.index.appendSegmentImage(nil, s))
	f.Add(appendChunkRecord(nil, recordChunkImage, testKey, s.findChunk(0)))
	f.Add(appendMoveRecord(nil, testKey, 0, 2, 9))
	f.Add(appendNodeRecord(appendPrefix(nil, recordDelete, testKey), 1, 2, []byte("peers")))
	f.Fuzz(func(t *testing.T, records []byte) {
		system := NewMemoryFileSystem()
		e := newPopulatedEngine(t, system)
		require.NoError(t, e.reserveSpace(0, len(records), 0))
		e.log.appendRecords(records)
		commitLog(t, e)
		e, err := Open(system, Options{Random: func() uint64 { return 1 }, ReplayWorkerCount: len(records) % 4})
		if err != nil {
			require.ErrorIs(t, err, ErrCorruptLog)
			return
		}
		requireAccounting(t, e)
		for _, key := range e.ListSegments() {
			e.Read(key, 0, make([]Block, 4), make([]byte, 4*pageBytes))
			e.Scrub(key, 0, 8)
			_, err := e.DeleteSegment(key)
			require.NoError(t, err)
		}
		runUntilIdle(t, e)
		require.Zero(t, e.GetStatistics().LiveBytes)
	})
}

// FuzzHeaders overwrites part of the superblocks or of a batch header, and
// corrects the checksum. Recovery must not panic or return wrong data.
func FuzzHeaders(f *testing.F) {
	for offset := 8; offset < batchHeaderBytes; offset += 4 {
		f.Add(offset%8 == 0, uint8(offset), []byte{0xff, 0xff})
		f.Add(offset%8 != 0, uint8(offset), []byte{1})
	}
	f.Fuzz(func(t *testing.T, isSuperblock bool, offset uint8, patch []byte) {
		system := NewMemoryFileSystem()
		e := newPopulatedEngine(t, system)
		commitLog(t, e)
		file, pages, bodyBytes := e.files.slots[0].File, []int64{1}, batchHeaderBytes-8
		if isSuperblock {
			file, pages, bodyBytes = e.superblockFile, []int64{0, 1}, superblockBytes-8
		}
		for _, page := range pages {
			data := make([]byte, pageBytes)
			_, err := file.ReadAt(data, page*pageBytes)
			require.NoError(t, err)
			copy(data[int(offset)%bodyBytes:bodyBytes], patch)
			littleEndian.PutUint64(data[bodyBytes:], xxhash.Sum64(data[:bodyBytes]))
			_, err = file.WriteAt(data, page*pageBytes)
			require.NoError(t, err)
		}
		if e, err := Open(system, Options{Random: func() uint64 { return 1 }}); err == nil {
			blocks, data := make([]Block, 1), make([]byte, pageBytes)
			if e.Read(testKey, 0, blocks, data); blocks[0].State == BlockData {
				require.Equal(t, newBlockData(testKey, 0, blocks[0].Version), data)
			}
		}
	})
}
