package storetest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// largeSegmentBlocks needs every level of digests.
const largeSegmentBlocks = 130<<30/vdisk.BlockBytes + 5

func (f *fixture) waitForConvergence() {
	f.t.Helper()
	f.RunFor(3 * replica.CompareDelay)
	require.NoError(f.t, checkConvergence(f.Cluster, f.disk))
}

func TestCatchUpOfATrimmedSegmentFetchesFewDigests(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, largeSegmentBlocks, largeSegmentBlocks)
	o := f.coldStart("a")
	for block := uint64(0); block+vdisk.MaxZeroBlocks < largeSegmentBlocks; block += vdisk.MaxZeroBlocks {
		f.waitFor(f.submit(o, newWrite(block, vdisk.MaxZeroBlocks, 0)))
	}
	f.writeWithout(o, 2, largeSegmentBlocks/2, 1)
	digestCount := 0
	f.observe = func(packet *storetest.Packet) {
		if body := packet.Message.Body; body != nil {
			digestCount += len(body.Digests)
		}
	}
	f.waitForConvergence()
	require.Equal(t, value(1), f.getStored(2, largeSegmentBlocks/2))
	require.Less(t, digestCount, 10*engine.DigestFanout)
}

func TestCatchUpAndCopyFindEveryDifferenceOfALargeSegment(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) {
		config.ScrubBytesPerSecond, config.ScrubInterval = 1<<30, 20*time.Second
	}}, largeSegmentBlocks, largeSegmentBlocks)
	o := f.coldStart("a")
	for round := range 12 {
		for index := range 30 {
			// Ranges cluster around the borders of the digests of each level.
			unitBlocks := pick(f.Scheduler, uint64(1), engine.DigestFanout, engine.DigestFanout*engine.DigestFanout) * engine.ChunkBlocks
			block := max(f.Random.Uint64N(min(largeSegmentBlocks/unitBlocks+1, 40))*unitBlocks+f.Random.Uint64N(4), 2) - 2
			write := newWrite(block, 2, value(1+30*round+index))
			if f.DrawChance(0.2) {
				write = newWrite(block, 1+f.Random.IntN(vdisk.MaxZeroBlocks), 0)
			}
			resumeWrites := f.hold(f.selectRequests("a", []int{f.Random.IntN(3)}, wire.KindWrite, wire.KindZero))
			f.waitFor(f.submit(o, write))
			resumeWrites()
		}
		f.writeWithout(o, round%3, largeSegmentBlocks-1, value(1000+round))
		if f.waitForConvergence(); round%4 == 3 {
			f.wipeNode(round % 3)
			f.waitForRebuild()
			require.NoError(t, checkConvergence(f.Cluster, f.disk))
		}
	}
	f.corruptStored(0, 1011)
	f.waitForIntactCopy(0, largeSegmentBlocks-1, 1011)
}

func TestCatchUpDoesNotWaitForACopyFromTheSamePeers(t *testing.T) {
	const segmentBlocks = 8 * engine.ChunkBlocks
	f := newCustomFixture(t, storetest.Config{NodeCount: 4, ConfigureNode: func(config *replica.Config) {
		config.RepairBytesPerSecond = 1 << 20
	}}, 2*segmentBlocks, segmentBlocks)
	o := f.coldStart("a")
	for block := uint64(0); block < segmentBlocks; block += engine.ChunkBlocks {
		f.waitFor(f.submit(o, newWrite(block, engine.ChunkBlocks, 1)))
	}
	f.Network.Cut("store-3", "store-0")
	f.Network.Cut("store-3", "store-1")
	f.startMove(0)
	f.RunFor(5 * time.Second)
	f.writeWithout(o, 3, segmentBlocks, 2)
	f.waitUntil(func() bool { return f.Nodes[3].Engine.GetLiveBytes(f.disk.GetKey(1)) > 0 })
	require.InDelta(t, 0.4, float64(f.Nodes[3].Replica.GetCounters().RepairedBlockCount)/segmentBlocks, 0.3)
}

func TestPeerOfOnlyIdleSegmentsGetsNoMessage(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, 32, 16)
	o := f.coldStart("a")
	f.RunFor(3 * replica.CompareDelay)
	packets := f.recordPackets(func(packet *storetest.Packet) bool { return packet.To == "store-3" })
	f.write(o, 0, 1)
	f.RunFor(3 * replica.CompareDelay)
	require.Empty(t, *packets)
}

func TestDataRangesOfAnyQuorumCoverEveryWrite(t *testing.T) {
	const blockCount = 100*engine.ChunkBlocks + 1
	for _, isSettled := range []bool{true, false} {
		f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
		f.hold(isRepair)
		o := f.prepare("a")
		if f.startWithoutEndingReplay(o, vdisk.StartReplay); isSettled {
			o.session.EndReplay()
		}
		f.waitFor(f.submit(o, newWrite(0, blockCount, 0)))
		blocks := []uint64{7, blockCount / 2, blockCount - 1}
		for index, block := range blocks {
			f.writeWithout(o, index, block, 1)
		}
		for _, index := range allNodes {
			resumeRequests := f.hold(f.selectRequests("a", []int{index}))
			var ranges []wire.Range
			o.attachment.ListDataRanges(func(_ vdisk.Layout, segmentRanges [][]wire.Range) { ranges = segmentRanges[0] })
			f.waitUntil(func() bool { return ranges != nil })
			resumeRequests()
			require.True(t, slices.EqualFunc(ranges, blocks, func(listed wire.Range, block uint64) bool {
				return listed.FirstBlock <= block && block < listed.GetEnd() && listed.BlockCount <= engine.ChunkBlocks && listed.IsWithin(blockCount)
			}), "without node %d: %v", index, ranges)
		}
	}
}
