package server

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

var rebuiltMiB = flag.Int("rebuilt-mib", 2048, "data of BenchmarkRebuild")

// BenchmarkRebuild wipes one of three daemons with the default rates, whose files are under $TMPDIR. Each block
// of its disk has another version and a random location. Another disk writes one block at a time meanwhile.
func BenchmarkRebuild(b *testing.B) {
	var defaults Config
	defaults.BindFlags(pflag.NewFlagSet("", pflag.PanicOnError))
	c := newTestCluster(b)
	for _, n := range c.nodes {
		n.config.LogFileSize, n.config.RepairRate = 0, defaults.RepairRate
	}
	c.startNodes(c.nodes[:]...)
	host, blocks := c.startHost("host-0"), rand.Perm(*rebuiltMiB<<20/vdisk.BlockBytes)
	dataConfig, neighborConfig := c.createDisk(1, uint64(len(blocks))), c.createDisk(2, loadDiskBlocks)
	filler, neighbor := &loadGenerator{finished: make(chan *vdisk.Request, 128)}, &loadGenerator{finished: make(chan *vdisk.Request, 1)}
	filler.session, neighbor.session = host.startSession(dataConfig, 1, filler.complete), host.startSession(neighborConfig, 1, neighbor.complete)
	filler.run(b, workload{vdisk.OperationWrite, 1, 128}, len(blocks), func(index int) int { return blocks[index] })

	latencies, wiped := hdrhistogram.New(1, time.Minute.Microseconds(), 2), c.nodes[2]
	var rebuildDuration time.Duration
	for b.Loop() {
		wiped.stop()
		require.NoError(b, os.RemoveAll(wiped.config.DataDirectory))
		c.startNodes(wiped)
		neighborConfig = c.installSegment(neighborConfig)
		ctx, cancel := context.WithCancel(b.Context())
		var writer sync.WaitGroup
		writer.Go(func() {
			for ctx.Err() == nil {
				neighbor.run(b, workload{vdisk.OperationWrite, 1, 1}, 50, func(int) int { return rand.IntN(loadDiskBlocks) })
				latencies.Merge(neighbor.latencies)
			}
		})
		startTime := time.Now()
		dataConfig = c.installSegment(dataConfig)
		rebuildDuration += time.Since(startTime)
		cancel()
		writer.Wait()
		c.waitForView(wiped, "all data", func(view *storeView) bool { return view.heartbeat.GetLiveBytes() >= uint64(*rebuiltMiB)<<20 })
	}
	b.ReportMetric(float64(b.N**rebuiltMiB)/rebuildDuration.Seconds(), "MiB/s")
	b.ReportMetric(float64(latencies.ValueAtQuantile(50)), "neighbor-p50-µs")
	b.ReportMetric(float64(latencies.ValueAtQuantile(99.9)), "neighbor-p99.9-µs")
}
