package storetest_test

import (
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

func TestCopyTakesHalfOfTheDataFromEachSource(t *testing.T) {
	const groupCount, groupBlocks, writeBlocks = 32, engine.DigestFanout * engine.ChunkBlocks, 16
	f := newCustomFixture(t, storetest.Config{}, groupCount*groupBlocks, groupCount*groupBlocks)
	o := f.coldStart("a")
	for group := range uint64(groupCount) {
		f.waitFor(f.submit(o, newWrite(group*groupBlocks, writeBlocks, 1)))
	}
	f.waitForConvergence()
	pulledBlockCount := 0
	f.observe = func(packet *storetest.Packet) {
		pulledBlockCount += packet.Message.GetPayloadBytes() / vdisk.BlockBytes
	}
	f.wipeNode(2)
	f.waitForRebuild()
	require.NoError(t, checkConvergence(f.Cluster, f.disk))
	require.Less(t, pulledBlockCount, groupCount*writeBlocks*3/2)
}

// A node of the previous release ignores the level of a comparison, and lists the digests of chunks.
func TestCatchUpFromAPeerWithoutADigestTree(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, largeSegmentBlocks, largeSegmentBlocks)
	f.observe = func(packet *storetest.Packet) {
		if packet.Message.Kind == wire.KindCompare && !packet.Message.IsReply() {
			packet.Message.SetDigestLevel(0)
			require.Zero(t, packet.Message.BlockCount)
		}
	}
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, vdisk.MaxZeroBlocks, 0)))
	f.writeWithout(o, 2, largeSegmentBlocks-1, 1)
	f.waitForConvergence()
	require.Equal(t, value(1), f.getStored(2, largeSegmentBlocks-1))
}
