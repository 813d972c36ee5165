package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

func TestStripedDiskZeroesARangeWithOneRequestPerSegment(t *testing.T) {
	const blockCount, stripeBlocks, segmentCount = 47, 2, 4
	f := newFixture(t)
	f.disk = f.Authority.CreateDiskWithLayout(vdisk.NewStripedLayout(blockCount*vdisk.BlockBytes, stripeBlocks*vdisk.BlockBytes, segmentCount))
	o := f.coldStart("a")
	expected := make([]value, blockCount)
	for block := range expected {
		expected[block] = value(block + 1)
		f.write(o, uint64(block), expected[block])
	}
	f.RunFor(quietPeriod)
	require.Equal(t, expected[stripeBlocks*segmentCount], f.getStored(0, stripeBlocks))

	zeroRequests := f.recordPackets(f.selectRequests("a", allNodes, wire.KindZero))
	f.waitFor(f.submit(o, newWrite(3, 40, 0)))
	f.RunFor(quietPeriod)
	require.Len(t, *zeroRequests, segmentCount*vdisk.ReplicaCount)
	clear(expected[3:43])
	require.Equal(t, expected, f.read(o, 0, blockCount))
	f.requireEveryPairReads(f.coldStart("b"), 0, expected...)
}

func TestStripedSimulationMatchesModel(t *testing.T) {
	for offset := range *seedCount / 4 {
		seed := firstStripedSeed + *firstSeed + offset
		require.NoError(t, newSimulation(seed).run(), "replay with -first-seed=%d -seed-count=1", seed-firstStripedSeed)
	}
}
