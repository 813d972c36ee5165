package engine

import (
	"bytes"
	"cmp"
	"flag"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

var (
	storedGiB    = flag.Int("stored-gib", 4, "data in the log of BenchmarkLargeLog")
	largeLogPath = flag.String("large-log", "", "directory in which BenchmarkLargeLog keeps its log for later runs")
)

// sparseDirectory leaves holes for pages of zeros and never syncs, so that a log
// with a terabyte of zero data takes only the space of its headers and records.
type sparseDirectory struct{ *Directory }

type sparseFile struct{ *directoryFile }

func (d sparseDirectory) Create(name string, sizeBytes int64, _ bool) (File, error) {
	file := d.newFile(name)
	file.flags = os.O_RDWR
	handle, err := file.acquireHandle(os.O_CREATE | os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	defer file.releaseHandle()
	return sparseFile{file}, handle.Truncate(sizeBytes)
}

func (f sparseFile) WriteAt(data []byte, offset int64) (int, error) {
	for start, end := 0, 0; start < len(data); start = end + pageBytes {
		for end = start; end < len(data) && !bytes.Equal(data[end:end+pageBytes], getZeroBytes()[:pageBytes]); {
			end += pageBytes
		}
		if end > start {
			if _, err := f.directoryFile.WriteAt(data[start:end], offset+int64(start)); err != nil {
				return start, err
			}
		}
	}
	return len(data), nil
}

func (f sparseFile) Sync() error { f.isDirty.Store(false); return nil }

const segmentBlockCount = 1 << 30 / pageBytes

func getLargeLogKey(gib int) SegmentKey {
	return SegmentKey{Disk: vdisk.ID(1 + gib/64), Index: uint32(gib % 64)}
}

// writeLargeLog leaves a checkpoint and the longest tail that can follow it, in
// commits of 1 MiB.
func writeLargeLog(b *testing.B, path string) {
	e := openEngine(b, sparseDirectory{openTestDirectory(b, path)}, 0)
	write := Write{BlockCount: 256, Data: make([]byte, 256*pageBytes)}
	for range write.BlockCount {
		write.Checksums = append(write.Checksums, ComputeChecksum(write.Data[:pageBytes]))
	}
	for gib := range *storedGiB {
		if gib == *storedGiB*10/11 {
			runUntilIdle(b, e)
		}
		for write.FirstBlock = 0; write.FirstBlock < segmentBlockCount; write.FirstBlock += 256 {
			write.Version = newVersion(1, write.FirstBlock+1)
			_, err := e.WriteSettled(getLargeLogKey(gib), write)
			require.NoError(b, err)
			_, err = e.Commit()
			require.NoError(b, err)
		}
	}
	require.NoError(b, e.Close())
}

// BenchmarkLargeLog measures the restart, the memory and the descriptors of a log
// with -stored-gib of data. It needs 1% of that as disk space and as memory.
func BenchmarkLargeLog(b *testing.B) {
	path := cmp.Or(*largeLogPath, b.TempDir())
	if names, _ := os.ReadDir(path); len(names) == 0 {
		start := time.Now()
		writeLargeLog(b, path)
		b.Logf("wrote the log in %s", time.Since(start))
		runtime.GC()
	}
	emptyHeapBytes := measureHeapBytes()
	var e *Engine
	for b.Loop() {
		if e != nil {
			require.NoError(b, e.Close())
		}
		e = openEngine(b, openTestDirectory(b, path), 0)
	}
	defer e.Close()
	require.EqualValues(b, *storedGiB<<30, e.GetStatistics().LiveBytes)
	blocks, data := make([]Block, 1), allocateAligned(pageBytes)
	for block := uint64(0); block < uint64(*storedGiB)*segmentBlockCount; block += 4099 {
		e.Read(getLargeLogKey(int(block/segmentBlockCount)), block%segmentBlockCount, blocks, data)
		require.Equal(b, BlockData, blocks[0].State)
	}
	descriptors, err := os.ReadDir("/proc/self/fd")
	require.NoError(b, err)
	b.ReportMetric(float64(len(descriptors)), "descriptors")
	b.ReportMetric(float64(len(e.files.slots)), "files")
	b.ReportMetric((measureHeapBytes()-emptyHeapBytes)/float64(*storedGiB<<20), "heap-MiB/GiB")
}
