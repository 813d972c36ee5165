package server

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

var indexedGiB = flag.Uint64("indexed-gib", 10, "size of the disk of TestIndexGrowsLinearly")

// TestIndexGrowsLinearly zeroes all but one block of each chunk, which takes an
// index entry per block, as data would, and no disk space.
func TestIndexGrowsLinearly(t *testing.T) {
	const maxBytesPerBlock, maxBufferBytes = 26, 32 << 20
	c := startTestCluster(t)
	chunkCount := *indexedGiB << 30 / vdisk.BlockBytes / engine.ChunkBlocks
	disk := &testDisk{t: t, config: c.createDisk(1, chunkCount*engine.ChunkBlocks)}
	disk.attach(c.startHost("host-0"), 1)
	runtime.GC() // The next collection empties the buffer pools.
	emptyBytes := measureHeapBytes()
	requireLinearHeap := func(stage string, start time.Time, indexedChunkCount uint64) {
		elapsed, blockCount := time.Since(start), float64(indexedChunkCount*engine.ChunkBlocks)
		runtime.GC()
		nodeBytes := (float64(measureHeapBytes()) - float64(emptyBytes)) / vdisk.ReplicaCount
		t.Logf("%s: %.0f blocks in %s, %.1f bytes per block and node", stage, blockCount, elapsed, nodeBytes/blockCount)
		require.Less(t, nodeBytes, maxBytesPerBlock*blockCount+maxBufferBytes)
	}

	start, chunk := time.Now(), uint64(0)
	for _, endChunk := range []uint64{chunkCount / 10, chunkCount} {
		for chunk < endChunk {
			var requests []*vdisk.Request
			for ; chunk < endChunk && len(requests) < 128; chunk++ {
				requests = append(requests, &vdisk.Request{Operation: vdisk.OperationZero, FirstBlock: chunk * engine.ChunkBlocks, BlockCount: engine.ChunkBlocks - 1})
			}
			disk.session.Submit(requests)
			disk.waitForWrites(len(requests))
		}
		requireLinearHeap("write", start, endChunk)
	}
	for _, n := range c.nodes {
		n.stop()
	}
	start = time.Now()
	c.startNodes(c.nodes[:]...)
	requireLinearHeap("restart of three nodes in turn", start, chunkCount)
	disk.requireContents()
}
