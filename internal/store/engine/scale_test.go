package engine

import (
	"cmp"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/vdisk"
)

var (
	storedGiB    = flag.Uint64("stored-gib", 64, "data in a largeLog, a multiple of 64")
	largeLogPath = flag.String("large-log", "", "directory in which BenchmarkLargeLog keeps its log for later runs")
)

const (
	largeFilePages, largeSegmentChunks = maxDefaultFileBytes / pageBytes, 64 << 30 / pageBytes / ChunkBlocks
	// The chunks of a largeLog have largeSetPages each, and firstIndexSlot is above the files of its first commits.
	largeSetPages, firstIndexSlot = 4 + parityPageCount, 64
	largeFileSets                 = (largeFilePages - 1) / largeSetPages
)

var zeroChecksum = ComputeChecksum(make([]byte, pageBytes))

// largeLog is the file system of a node that is 60% full after uniform overwrites. Every block has data, which
// is zeros and so a hole. The initial index pages are holes too, and a read computes them again.
type largeLog struct {
	*Directory
	chunkCount, firstDataSlot, dataFileCount uint64
	// keys are the segments, which have equal sizes.
	keys []SegmentKey

	// isSynced is false while the log is being prepared. isServed lets a ReadQueue read the data.
	isSynced, isServed bool

	mutex     sync.Mutex
	fileCount int
}

func newLargeLog(directory *Directory) *largeLog {
	l := &largeLog{Directory: directory, chunkCount: *storedGiB / 64 * largeSegmentChunks}
	l.firstDataSlot = firstIndexSlot + l.chunkCount/largeFileSets + 1
	l.dataFileCount = l.chunkCount * ChunkBlocks / (largeFilePages - 1) * 13 / 10
	for index := range l.chunkCount / largeSegmentChunks {
		l.keys = append(l.keys, SegmentKey{Disk: vdisk.ID(1 + index)})
	}
	return l
}

func (l *largeLog) getSegmentChunks() uint64 { return l.chunkCount / uint64(len(l.keys)) }

func (l *largeLog) wrapFile(name string, file File) File {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fileCount++
	slot, _ := parseFileName(name)
	if l.isServed && (slot < firstIndexSlot || uint64(slot) >= l.firstDataSlot) {
		return file
	}
	return &largeFile{file.(*directoryFile), l, uint64(slot)}
}

func (l *largeLog) Open(name string) (File, int64, error) {
	file, sizeBytes, err := l.Directory.Open(name)
	if err != nil {
		return nil, 0, err
	}
	return l.wrapFile(name, file), sizeBytes, nil
}

func (l *largeLog) Create(name string, sizeBytes int64, _ bool) (File, error) {
	file := l.newFile(name)
	handle, err := file.acquireHandle(os.O_CREATE | os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	defer file.releaseHandle()
	return l.wrapFile(name, file), handle.Truncate(sizeBytes)
}

func (l *largeLog) Remove(name string) error {
	l.mutex.Lock()
	l.fileCount--
	l.mutex.Unlock()
	return l.Directory.Remove(name)
}

func (l *largeLog) GetAvailableBytes() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return uint64(max(0, int(*storedGiB<<30)*10/6+(2*firstIndexSlot-l.fileCount)*maxDefaultFileBytes)), nil
}

type largeFile struct {
	*directoryFile
	log  *largeLog
	slot uint64
}

func (f *largeFile) Sync() error {
	if f.log.isSynced {
		return f.directoryFile.Sync()
	}
	f.isDirty.Store(false)
	return nil
}

func (f *largeFile) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.directoryFile.ReadAt(data, offset)
	if f.slot < firstIndexSlot || f.slot >= f.log.firstDataSlot || offset == 0 {
		return byteCount, err
	}
	pages, computedChunk := make([]byte, maxSetPageCount*pageBytes), f.log.chunkCount
	for index := range len(data) / pageBytes {
		page := uint64(offset/pageBytes) + uint64(index) - 1
		if chunkIndex := (f.slot-firstIndexSlot)*largeFileSets + page/largeSetPages; chunkIndex < f.log.chunkCount && slices.Max(getPage(data, index)) == 0 {
			if chunkIndex != computedChunk {
				encodeIndexPages(pages, f.log.listEntries(chunkIndex, nil))
			}
			computedChunk = chunkIndex
			copy(getPage(data, index), getPage(pages, int(page%largeSetPages)))
		}
	}
	return byteCount, err
}

// listEntries scatters the blocks of a chunk over all files of data.
func (l *largeLog) listEntries(chunkIndex uint64, entries []entry) []entry {
	for offset := range uint16(ChunkBlocks) {
		block := chunkIndex*ChunkBlocks + uint64(offset)
		slot, page := l.firstDataSlot+block%l.dataFileCount, 1+block/l.dataFileCount
		version := newVersion(1, 1+mixBits(block)>>32)
		entries = append(entries, entry{version: version, location: location(slot*largeFilePages + page), checksum: zeroChecksum, offset: offset})
	}
	return entries
}

// buildChunk buffers from none to defaultMergeWeight-1 entries, as in the steady state.
func (l *largeLog) buildChunk(chunkIndex uint64, entries []entry, data []byte) chunk {
	c, set := chunk{index: uint32(chunkIndex % l.getSegmentChunks()), count: 1}, &pageSet{pages: encodeIndexPages(data, entries)}
	for index := range set.pages {
		slot, page := firstIndexSlot+chunkIndex/largeFileSets, 1+chunkIndex%largeFileSets*largeSetPages+uint64(index)
		set.pages[index].location = location(slot*largeFilePages + page)
	}
	for _, stored := range entries {
		d, digest := c.ensureDetail(stored.version), blockWeights[stored.offset]*hashVersion(stored.version)
		if uint64(stored.offset) < chunkIndex%defaultMergeWeight {
			d.mask.addOffset(stored.offset)
			d.entries, c.digest = append(d.entries, stored), c.digest+digest
		} else {
			set.current.addOffset(stored.offset)
			set.digest += digest
		}
	}
	c.detail.paged = set
	return c
}

// writeCheckpoint logs the chunks directly, since writing terabytes would take hours.
func (l *largeLog) writeCheckpoint(b testing.TB) {
	e := openEngine(b, l, maxDefaultFileBytes)
	e.files.slots = append(e.files.slots, make([]*logFile, int(l.firstDataSlot+l.dataFileCount)-len(e.files.slots))...)
	for slot := uint32(firstIndexSlot); int(slot) < len(e.files.slots); slot++ {
		file, err := l.Create(formatFileName(slot), maxDefaultFileBytes, false)
		require.NoError(b, cmp.Or(err, file.Close()))
		e.appendRecords(appendPagedSlotRecord(nil, slot, uint64(slot) >= l.firstDataSlot))
	}
	for segmentIndex, key := range l.keys {
		records := make([][]byte, l.getSegmentChunks()/8)
		runInParallel(len(records), func(index int) {
			data, entries := make([]byte, maxSetPageCount*pageBytes), make([]entry, 0, ChunkBlocks)
			for offset := range uint64(8) {
				chunkIndex := uint64(segmentIndex)*l.getSegmentChunks() + 8*uint64(index) + offset
				c := l.buildChunk(chunkIndex, l.listEntries(chunkIndex, entries), data)
				records[index] = appendChunkRecord(records[index], recordChunkUpdate, key, &c)
			}
		})
		for group := range slices.Chunk(records, 32) {
			joined := slices.Concat(group...)
			require.NoError(b, e.reserveSpace(0, len(joined), 1))
			e.appendRecords(joined)
			commitLog(b, e)
		}
	}
	require.NoError(b, e.Close())
}

func (l *largeLog) drawBlock(random *rand.Rand) (SegmentKey, uint64) {
	return l.keys[random.IntN(len(l.keys))], random.Uint64N(l.getSegmentChunks() * ChunkBlocks)
}

// writeLongestTail leaves the most that a start can have to replay: overwrites in small
// commits until the next checkpoint is due, and all of that checkpoint, without its superblock.
func (l *largeLog) writeLongestTail(b *testing.B, e *Engine) {
	random, write := rand.New(rand.NewPCG(1, 0)), Write{BlockCount: 1, Data: make([]byte, pageBytes), Checksums: []uint32{zeroChecksum}}
	for sequence := uint64(1); !e.isCheckpointDue(); {
		for range smallBatchPageCount / 2 {
			var key SegmentKey
			key, write.FirstBlock = l.drawBlock(random)
			write.Version, sequence = newVersion(2, sequence), sequence+1
			_, writeErr := e.Write(key, write)
			_, settleErr := e.Settle(key, write.Version)
			require.NoError(b, cmp.Or(writeErr, settleErr))
		}
		commitLog(b, e)
	}
	for !e.checkpoint.isRunning || len(e.checkpoint.remaining) > 0 {
		_, err := e.advanceCheckpoint()
		require.NoError(b, err)
		commitLog(b, e)
	}
	require.NoError(b, e.Close())
}

// BenchmarkLargeLog measures the longest start of a log with -stored-gib of data, and its memory. It needs 0.1% of
// that as disk space. The process's peak memory is valid only if an earlier run has filled -large-log.
func BenchmarkLargeLog(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(int(min(max(128<<10 / *storedGiB, 10), 100)))) // As the daemon does for a large index.
	directory := openTestDirectory(b, cmp.Or(*largeLogPath, b.TempDir()))
	openLog := func() (*largeLog, *Engine) {
		l := newLargeLog(directory)
		e, err := Open(l, Options{ReplayWorkerCount: 8})
		require.NoError(b, err)
		require.Zero(b, e.GetDamage())
		return l, e
	}
	if names, _ := directory.List(); len(names) == 0 {
		newLargeLog(directory).writeCheckpoint(b)
		l, e := openLog()
		l.writeLongestTail(b, e)
	}
	runtime.GC()
	emptyHeapBytes, storedTiB := measureHeapBytes(), float64(*storedGiB)/1024
	var l *largeLog
	var e *Engine
	for b.Loop() {
		if e != nil {
			require.NoError(b, e.Close())
		}
		l, e = openLog()
	}
	defer e.Close()
	require.EqualValues(b, *storedGiB<<30, e.GetStatistics().LiveBytes)
	const readCount = 20_000
	random, blocks, data, readTime := rand.New(rand.NewPCG(2, 0)), make([]Block, 1), allocateAligned(pageBytes), time.Now()
	for range readCount {
		key, block := l.drawBlock(random)
		e.Read(key, block, blocks, data)
		require.Equal(b, BlockData, blocks[0].State)
	}
	b.ReportMetric(float64(time.Since(readTime).Microseconds())/readCount, "µs/read")
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	runtime.GC()
	b.ReportMetric(float64(len(e.files.slots)), "files")
	b.ReportMetric(float64(e.log.writtenPageCount)*pageBytes/(1<<30), "replayed-GiB")
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/storedTiB, "s/TiB")
	b.ReportMetric((measureHeapBytes()-emptyHeapBytes)/(1<<30)/storedTiB, "heap-GiB/TiB")
	b.ReportMetric(float64(usage.Maxrss)/(1<<20), "peak-GiB")
}

// BenchmarkLargeDeletion deletes -stored-gib of data after a scan, which makes it read every index page.
// Another segment writes and commits one block at a time meanwhile. Maintain is not paced, as the daemon's is.
func BenchmarkLargeDeletion(b *testing.B) {
	var latencies []time.Duration
	for b.Loop() {
		b.StopTimer()
		directory := openTestDirectory(b, b.TempDir())
		newLargeLog(directory).writeCheckpoint(b)
		l := newLargeLog(directory)
		e := openEngine(b, l, 0)
		e.planScan(0, false)
		runUntilIdle(b, e)
		l.isSynced = true
		b.StartTimer()
		for _, key := range e.ListSegments() {
			_, err := e.DeleteSegment(key)
			require.NoError(b, err)
		}
		var maintainer errgroup.Group
		maintainer.Go(func() (err error) {
			for err == nil && e.GetStatistics().FileBytes > firstIndexSlot*maxDefaultFileBytes {
				_, err = e.Maintain()
			}
			return err
		})
		for sequence := uint64(1); e.GetStatistics().FileBytes > firstIndexSlot*maxDefaultFileBytes; sequence++ {
			startTime := time.Now()
			writeBlock(b, e, sequence%ChunkBlocks, sequence)
			settleSequence(b, e, sequence)
			commitLog(b, e)
			latencies = append(latencies, time.Since(startTime))
		}
		require.NoError(b, errors.Join(maintainer.Wait(), e.Close()))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(len(latencies)), "writes")
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*999/1000].Microseconds()), "p99.9-µs")
}
