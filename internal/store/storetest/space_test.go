package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/storetest"
)

func TestDiscardFreesSpaceBehindARefusedWriteButLiftsNoLimit(t *testing.T) {
	const blockCount, writeBlocks = 8192, 8
	f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
	for _, node := range f.Nodes {
		node.FileSystem.SetCapacity(blockCount * vdisk.BlockBytes / 2)
	}
	o := f.coldStart("a")
	// Each write precedes a discard that frees nothing.
	var refused *vdisk.Request
	for block := uint64(0); refused == nil; block += writeBlocks {
		write := f.submit(o, newWrite(block, writeBlocks, 1))
		f.waitFor(f.submit(o, newWrite(blockCount-1, 1, 0)))
		if !f.RunUntil(5*time.Second, func() bool { return f.finished[write] }) {
			refused = write
		}
	}
	full := f.Nodes[0].Engine.GetStatistics()
	require.LessOrEqual(t, 100*full.UsedBytes/full.CapacityBytes, uint64(95))

	f.waitFor(f.submit(o, newWrite(0, 256, 0)))
	for _, index := range allNodes {
		f.restartNode(index)
	}
	f.waitFor(refused)
	f.waitUntil(func() bool { return f.Nodes[0].Engine.GetStatistics().UsedBytes < full.UsedBytes-200*vdisk.BlockBytes })
	f.requireEveryPairReads(o, refused.FirstBlock, 1)
}

func TestCatchUpReachesTheDiscardsBehindTheWritesThatDoNotFit(t *testing.T) {
	const dataBlockCount, writeBlocks = 3 * engine.ChunkBlocks, 128
	f := newCustomFixture(t, storetest.Config{FileBytes: 256 << 10}, 4*dataBlockCount, 4*dataBlockCount)
	for _, node := range f.Nodes {
		node.FileSystem.SetCapacity(dataBlockCount * vdisk.BlockBytes * 3 / 2)
	}
	o := f.coldStart("a")
	fillRange := func(firstBlock uint64) {
		for block := firstBlock; block < firstBlock+dataBlockCount; block += writeBlocks {
			f.waitFor(f.submit(o, newWrite(block, writeBlocks, 1)))
		}
		f.RunFor(quietPeriod)
	}
	fillRange(3 * dataBlockCount)
	f.Nodes[2].Crash()
	f.waitFor(f.submit(o, newWrite(3*dataBlockCount, dataBlockCount, 0)))
	f.RunFor(quietPeriod)
	fillRange(0)
	f.Nodes[2].Start()
	f.RunFor(quietPeriod)
	f.waitUntil(func() bool { return !f.getReport(2).IsBehind })
	require.Equal(t, value(1), f.getStored(2, dataBlockCount-1))
}
