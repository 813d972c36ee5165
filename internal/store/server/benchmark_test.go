package server

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
)

func measureHeapBytes() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

const loadDiskBlocks = 64 << 20 / vdisk.BlockBytes

type workload struct {
	operation  vdisk.Operation
	blockCount uint32
	depth      int
}

// loadGenerator keeps a number of requests pending on one disk.
type loadGenerator struct {
	session   vdisk.Session
	finished  chan *vdisk.Request
	latencies *hdrhistogram.Histogram
}

func (g *loadGenerator) complete(requests []*vdisk.Request) {
	for _, request := range requests {
		g.finished <- request
	}
}

func (g *loadGenerator) run(b *testing.B, load workload, requestCount int, selectSlot func(index int) int) {
	payload := buffer.Get(int(load.blockCount) * vdisk.BlockBytes)
	g.latencies = hdrhistogram.New(1, time.Minute.Microseconds(), 2)
	var idle []*vdisk.Request
	for range load.depth {
		idle = append(idle, &vdisk.Request{Operation: load.operation, BlockCount: load.blockCount, Owner: new(time.Time)})
	}
	for submittedCount, completedCount := 0, 0; completedCount < requestCount; {
		idle = idle[:min(len(idle), requestCount-submittedCount)]
		now := time.Now()
		for _, request := range idle {
			*request.Owner.(*time.Time), request.FirstBlock = now, uint64(selectSlot(submittedCount))*uint64(load.blockCount)
			if submittedCount++; load.operation == vdisk.OperationWrite {
				request.Data = payload
			}
		}
		g.session.Submit(idle)
		for idle = idle[:0]; len(idle) == 0 || len(g.finished) > 0; completedCount++ {
			request := <-g.finished
			if request.Err != nil {
				b.Error(request.Err)
			} else if load.operation == vdisk.OperationRead {
				request.Data.Release()
			}
			_ = g.latencies.RecordValue(time.Since(*request.Owner.(*time.Time)).Microseconds())
			request.Data, idle = nil, append(idle, request)
		}
	}
}

// BenchmarkStorePath runs clients and three daemons in one process, over TLS,
// with the files under $TMPDIR. Its CPU time is that of all of them.
func BenchmarkStorePath(b *testing.B) {
	for _, load := range []struct {
		name      string
		diskCount int
		workload
	}{
		{"write-4KiB", 8, workload{vdisk.OperationWrite, 1, 128}},
		{"write-4KiB-depth1", 1, workload{vdisk.OperationWrite, 1, 1}},
		{"write-1MiB", 8, workload{vdisk.OperationWrite, 256, 4}},
		{"read-4KiB", 8, workload{vdisk.OperationRead, 1, 128}},
	} {
		b.Run(load.name, func(b *testing.B) {
			c := newTestCluster(b)
			for _, n := range c.nodes {
				n.config.LogFileSize = 0
			}
			c.startNodes(c.nodes[:]...)
			generators := make([]*loadGenerator, load.diskCount)
			var host *testHost
			for i := range generators {
				if i%2 == 0 {
					host = c.startHost(fmt.Sprint("host-", i/2))
				}
				g := &loadGenerator{finished: make(chan *vdisk.Request, 128)}
				g.session, generators[i] = host.startSession(c.createDisk(vdisk.ID(i+1), loadDiskBlocks), 1, g.complete), g
				g.run(b, workload{vdisk.OperationWrite, 256, 4}, loadDiskBlocks/256, func(index int) int { return index })
			}

			b.SetBytes(int64(load.blockCount) * vdisk.BlockBytes)
			b.ReportAllocs()
			b.ResetTimer()
			startCPUTime := measureCPUTime(b)
			var group sync.WaitGroup
			for _, g := range generators {
				group.Go(func() {
					g.run(b, load.workload, b.N/load.diskCount, func(int) int { return rand.IntN(loadDiskBlocks / int(load.blockCount)) })
				})
			}
			group.Wait()
			b.StopTimer()
			latencies := generators[0].latencies
			for _, g := range generators[1:] {
				latencies.Merge(g.latencies)
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "IOPS")
			b.ReportMetric((measureCPUTime(b)-startCPUTime).Seconds()*1e6/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(latencies.ValueAtQuantile(50)), "p50-µs")
			b.ReportMetric(float64(latencies.ValueAtQuantile(99.9)), "p99.9-µs")
		})
	}
}
