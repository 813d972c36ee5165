package engine

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
)

// The benchmarks keep their files under $TMPDIR.
const benchmarkBlockCount = 512 << 20 / pageBytes

// loadGenerator drives an engine from one goroutine, so that the time of a
// write includes its share of commits, checkpoints and compaction.
type loadGenerator struct {
	b        *testing.B
	engine   *Engine
	write    Write
	sequence uint64
}

func newLoadGenerator(b *testing.B, directory *Directory) *loadGenerator {
	g := &loadGenerator{b: b, engine: openEngine(b, directory, 0), write: newWrite(testKey, Extent{BlockCount: 256})}
	for block := uint64(0); block < benchmarkBlockCount; block += 256 {
		g.writeBlocks(block, 256, 4)
	}
	return g
}

func (g *loadGenerator) writeBlocks(firstBlock uint64, blockCount uint32, writesPerCommit uint64) {
	g.sequence++
	write := Write{newVersion(1, g.sequence), firstBlock, blockCount, g.write.Data[:blockCount*pageBytes], g.write.Checksums[:blockCount], PurposeGuest, false, false, false}
	_, err := g.engine.Write(testKey, write)
	if err == nil && g.sequence%writesPerCommit == 0 {
		if _, err = g.engine.Settle(testKey, write.Version); err == nil {
			_, err = g.engine.Commit()
		}
		for hasProgressed := true; hasProgressed && err == nil; {
			hasProgressed, err = g.engine.Maintain()
		}
	}
	if err != nil {
		g.b.Fatal(err)
	}
}

func BenchmarkOverwrite(b *testing.B) {
	for _, workload := range []struct {
		name            string
		blockCount      uint32
		writesPerCommit uint64
		isSkewed        bool
	}{{"4KiB-depth1", 1, 1, false}, {"4KiB-uniform", 1, 128, false}, {"4KiB-zipf", 1, 128, true}, {"1MiB", 256, 4, false}} {
		b.Run(workload.name, func(b *testing.B) {
			g := newLoadGenerator(b, openTestDirectory(b, b.TempDir()))
			defer g.engine.Close()
			random, slotCount := rand.New(rand.NewPCG(1, 1)), benchmarkBlockCount/uint64(workload.blockCount)
			zipf := rand.NewZipf(random, 1.1, 1, slotCount-1)
			before := g.engine.GetStatistics()
			b.SetBytes(int64(workload.blockCount) * pageBytes)
			b.ReportAllocs()
			for b.Loop() {
				slot := random.Uint64N(slotCount)
				if workload.isSkewed {
					slot = zipf.Uint64() * 7919 % slotCount
				}
				g.writeBlocks(slot*uint64(workload.blockCount), workload.blockCount, workload.writesPerCommit)
			}
			after := g.engine.GetStatistics()
			b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(b.N*int(workload.blockCount)*pageBytes), "write-amplification")
			b.ReportMetric(float64(after.FileBytes)/float64(after.LiveBytes), "space-amplification")
		})
	}
}

func BenchmarkRead(b *testing.B) {
	e := newLoadGenerator(b, openTestDirectory(b, b.TempDir())).engine
	defer e.Close()
	blocks, data := make([]Block, 1), buffer.Get(pageBytes).Bytes
	b.ReportAllocs()
	for b.Loop() {
		if e.Read(testKey, rand.Uint64N(benchmarkBlockCount), blocks, data); blocks[0].State != BlockData {
			b.Fatalf("read returned %+v", blocks[0])
		}
	}
}

func BenchmarkRestart(b *testing.B) {
	directory := openTestDirectory(b, b.TempDir())
	g := newLoadGenerator(b, directory)
	for range benchmarkBlockCount {
		g.writeBlocks(rand.Uint64N(benchmarkBlockCount), 1, 128)
	}
	e := g.engine
	for b.Loop() {
		require.NoError(b, e.Close())
		e = openEngine(b, directory, 0)
	}
	require.NoError(b, e.Close())
	withEngine := measureHeapBytes()
	runtime.KeepAlive(e)
	b.ReportMetric((withEngine-measureHeapBytes())/benchmarkBlockCount, "heap-bytes/block")
	runtime.KeepAlive(g)
}

// BenchmarkRestartAfterSmallCommits replays 5,000 commits of one block.
func BenchmarkRestartAfterSmallCommits(b *testing.B) {
	directory := openTestDirectory(b, b.TempDir())
	g := newLoadGenerator(b, directory)
	g.engine.checkpoint.isRequested = true
	for range 5000 {
		g.writeBlocks(rand.Uint64N(benchmarkBlockCount), 1, 1)
	}
	e := g.engine
	for b.Loop() {
		require.NoError(b, e.Close())
		e = openEngine(b, directory, 0)
	}
	require.NoError(b, e.Close())
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the buffer pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkCreateInMemory(b *testing.B) {
	options := Options{FileBytes: MinFileBytes, Random: rand.Uint64}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Open(NewMemoryFileSystem(), options); err != nil {
			b.Fatal(err)
		}
	}
}
