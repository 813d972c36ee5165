package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

const (
	// trimCount discards take three pages of a collect.
	trimCount        = 2*wire.MaxExtentCount + 1
	trimStrideBlocks = 1024
	lastTrimmedBlock = trimCount * trimStrideBlocks
)

// abandonTrim leaves a dead owner's acknowledged discards above a write that no node has. The first and the last
// of them each replace two blocks with the value 1, and a later write gives the second of those the value 2.
func abandonTrim(t *testing.T) *fixture {
	f := newCustomFixture(t, storetest.Config{}, lastTrimmedBlock+trimStrideBlocks, lastTrimmedBlock+trimStrideBlocks)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(trimStrideBlocks, 2, 1)), f.submit(o, newWrite(lastTrimmedBlock, 2, 1)))
	f.hold(func(packet *storetest.Packet) bool {
		return isRepair(packet) || packet.From == "a" && packet.Message.Kind == wire.KindWrite && packet.Message.FirstBlock == 0
	})
	f.requirePending(f.submit(o, newWrite(0, 1, 3)))
	for block := uint64(trimStrideBlocks); block <= lastTrimmedBlock; block += trimStrideBlocks {
		f.waitFor(f.submit(o, newWrite(block, trimStrideBlocks/2, 0)))
	}
	f.waitFor(f.submit(o, newWrite(trimStrideBlocks+1, 1, 2)), f.submit(o, newWrite(lastTrimmedBlock+1, 1, 2)))
	f.RunFor(quietPeriod)
	o.host.Crash()
	return f
}

func (f *fixture) requireTrimmed(o *owner) {
	f.t.Helper()
	f.requireEveryPairReads(o, 0, 0)
	f.requireEveryPairReads(o, trimStrideBlocks, 0, 2)
	f.requireEveryPairReads(o, lastTrimmedBlock, 0, 2)
}

func TestRecoveryReadsNoZeroRangeHoweverManyAreUnsettled(t *testing.T) {
	f := abandonTrim(t)
	reads := f.recordPackets(f.selectRequests("b", allNodes, wire.KindRead))
	o := f.coldStart("b")
	require.NotEmpty(t, *reads)
	for _, read := range *reads {
		require.Contains(t, []uint64{trimStrideBlocks + 1, lastTrimmedBlock + 1}, read.Message.FirstBlock)
	}
	f.requireTrimmed(o)
}

func TestCollectContinuesAfterRestartBetweenItsPages(t *testing.T) {
	f := abandonTrim(t)
	isLaterPage := func(packet *storetest.Packet) bool {
		return packet.From == "b" && packet.Message.Kind == wire.KindCollect && packet.Message.Body.Cursor != vdisk.Version{}
	}
	f.holds = []packetPredicate{isLaterPage}
	o := f.prepare("b")
	f.start(o)
	f.RunFor(quietPeriod)
	require.False(t, o.isHolding())
	f.restartNode(0)
	f.restartNode(1)
	f.releaseAll()
	f.waitUntil(o.isHolding)
	f.requireTrimmed(o)
}
