// Command compare runs one engine under skewed overwrites in a directory under
// $TMPDIR, verifies a sample of the blocks after a restart, and prints one line.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"drainless/internal/store/engine"
	"drainless/internal/vdisk"
)

const (
	writerCount = 8
	queueDepth  = 128
)

var (
	engineName = flag.String("engine", "log", "log, or pebble with any of -separated and -unversioned")
	liveMiB    = flag.Int("live-mib", 2048, "live data")
	skew       = flag.Float64("skew", 1.1, "Zipf exponent, above 1")
	duration   = flag.Duration("duration", 10*time.Second, "length of the closed loop, and of the open loop")
	openRate   = flag.Int("iops", 20000, "rate of the open loop")
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// writer is one disk. Each block has random bytes and the sequence number of its write.
type writer struct {
	store     blockStore
	key       engine.SegmentKey
	zipf      *rand.Zipf
	noise     []byte
	sequence  uint64
	sequences []uint64
	latencies []time.Duration
}

// writeBatch writes writeCount blocks, settles the previous batch and commits.
func (w *writer) writeBatch(writeCount int, selectBlock func() uint64) {
	watermark := vdisk.Version{Epoch: 1, Sequence: w.sequence}
	for range writeCount {
		w.sequence++
		block := selectBlock()
		data := w.noise[w.sequence*vdisk.BlockBytes%uint64(len(w.noise)):][:vdisk.BlockBytes]
		binary.LittleEndian.PutUint64(data, w.sequence)
		w.sequences[block] = w.sequence
		exitOnError(w.store.Write(w.key, engine.Write{
			Version: vdisk.Version{Epoch: 1, Sequence: w.sequence}, FirstBlock: block, BlockCount: 1,
			Data: data, Checksums: []uint32{engine.ComputeChecksum(data)},
		}))
	}
	exitOnError(w.store.Settle(w.key, watermark))
	exitOnError(w.store.Commit())
}

func (w *writer) drawBlock() uint64 { return w.zipf.Uint64() * 7919 % uint64(len(w.sequences)) }

// runOpenLoop times each write from its scheduled arrival.
func (w *writer) runOpenLoop() {
	interval := time.Second * writerCount / time.Duration(*openRate)
	for start, index := time.Now(), 0; time.Since(start) < *duration; {
		time.Sleep(time.Duration(index)*interval - time.Since(start))
		writeCount := min(queueDepth, int(time.Since(start)/interval)+1-index)
		w.writeBatch(writeCount, w.drawBlock)
		for end := index + writeCount; index < end; index++ {
			w.latencies = append(w.latencies, time.Since(start)-time.Duration(index)*interval)
		}
	}
}

func readProcessValue(fileName, key string) (value float64) {
	contents, err := os.ReadFile("/proc/self/" + fileName)
	exitOnError(err)
	_, rest, _ := strings.Cut(string(contents), "\n"+key+":")
	_, err = fmt.Sscan(rest, &value)
	exitOnError(err)
	return value
}

func measureCPUSeconds() float64 {
	var usage syscall.Rusage
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

func measureDirectoryBytes(path string) (totalBytes int64) {
	names, _ := filepath.Glob(filepath.Join(path, "*"))
	for _, name := range names {
		if info, err := os.Stat(name); err == nil {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

func main() {
	flag.Parse()
	path, err := os.MkdirTemp("", "compare")
	exitOnError(err)
	defer os.RemoveAll(path)
	store, err := openStore(*engineName, path)
	exitOnError(err)
	blockCount := uint64(*liveMiB) << 20 / vdisk.BlockBytes / writerCount
	var writers []*writer
	for index := range uint64(writerCount) {
		w := &writer{store: store, key: engine.SegmentKey{Disk: vdisk.ID(index + 1)}, noise: make([]byte, 1<<20), sequences: make([]uint64, blockCount)}
		w.zipf = rand.NewZipf(rand.New(rand.NewPCG(index, rand.Uint64())), *skew, 1, blockCount-1)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(w.noise)
		writers = append(writers, w)
	}
	runWriters := func(run func(*writer)) (seconds float64) {
		start := time.Now()
		var group sync.WaitGroup
		for _, w := range writers {
			group.Go(func() { run(w) })
		}
		group.Wait()
		return time.Since(start).Seconds()
	}

	fillSeconds := runWriters(func(w *writer) {
		for w.sequence < blockCount {
			w.writeBatch(queueDepth, func() uint64 { return w.sequence - 1 })
		}
	})
	startBytes, startCPUSeconds := readProcessValue("io", "write_bytes"), measureCPUSeconds()
	var writeCount atomic.Int64
	seconds := runWriters(func(w *writer) {
		for start := time.Now(); time.Since(start) < *duration; writeCount.Add(queueDepth) {
			w.writeBatch(queueDepth, w.drawBlock)
		}
	})
	totalCount := float64(writeCount.Load())
	fmt.Printf("%-28s fill %4.0f MiB/s | %6.0f IOPS %5.1f CPU-us/write amplification %.2f space %.2f | ", *engineName, float64(*liveMiB)/fillSeconds,
		totalCount/seconds, (measureCPUSeconds()-startCPUSeconds)*1e6/totalCount,
		(readProcessValue("io", "write_bytes")-startBytes)/totalCount/vdisk.BlockBytes, float64(measureDirectoryBytes(path))/float64(*liveMiB<<20))

	runWriters((*writer).runOpenLoop)
	var latencies []time.Duration
	for _, w := range writers {
		latencies = append(latencies, w.latencies...)
	}
	slices.Sort(latencies)
	getMilliseconds := func(quantile float64) float64 { return latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1e3 }
	fmt.Printf("p50 %.1f p99 %.1f p99.9 %.1f ms | memory %.0f MiB | ", getMilliseconds(0.5), getMilliseconds(0.99), getMilliseconds(0.999), readProcessValue("status", "RssAnon")/1024)

	exitOnError(store.Close())
	start := time.Now()
	store, err = openStore(*engineName, path)
	exitOnError(err)
	openTime := time.Since(start)
	runWriters(func(w *writer) { w.store = store; w.writeBatch(1, w.drawBlock) })
	fmt.Printf("open %d ms, first writes %d ms | ", openTime.Milliseconds(), time.Since(start).Milliseconds())
	runWriters(func(w *writer) {
		data := make([]byte, vdisk.BlockBytes)
		for range 2000 {
			for _, block := range []uint64{w.drawBlock(), rand.Uint64N(blockCount)} {
				exitOnError(store.Read(w.key, block, data))
				if sequence := binary.LittleEndian.Uint64(data); sequence != w.sequences[block] {
					log.Fatalf("block %d has sequence number %d, expected %d", block, sequence, w.sequences[block])
				}
			}
		}
	})
	exitOnError(store.Close())
	loadAverage, _ := os.ReadFile("/proc/loadavg")
	fmt.Println("load", strings.Fields(string(loadAverage))[0])
}
