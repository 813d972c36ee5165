package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func TestLaterWriteOfOneOwnerWinsInAnyArrivalOrder(t *testing.T) {
	for _, contents := range [][2]value{{1, 2}, {1, 0}, {0, 2}} {
		f := newFixture(t)
		o := f.coldStart("a")
		stop := f.hold(f.selectRequests("a", allNodes))
		earlier := f.submit(o, newWrite(0, 1, contents[0]))
		f.requirePending(earlier)
		stop()
		f.write(o, 0, contents[1])
		f.releaseAll()
		f.waitFor(earlier)
		f.requireEveryPairReads(o, 0, contents[1])
	}
}

func TestReadTakesTheHighestVersionOfEachBlock(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, 4, 1)))
	f.writeWithout(o, 0, 0, 2)
	f.writeWithout(o, 1, 1, 3)
	f.writeWithout(o, 2, 2, 0)
	f.requireEveryPairReads(o, 0, 2, 3, 0, 1, 0)
}

func TestRequestsSpanSegments(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 5}, 10, 4)
	o := f.coldStart("a")
	write := newWrite(1, 9, 1)
	for index := range 9 {
		copy(wire.GetBlockBytes(write.Data.Bytes, index), newBlock(value(index+1)))
	}
	f.waitFor(f.submit(o, write), f.submit(o, newWrite(3, 2, 0)))
	f.requireEveryPairReads(o, 0, 0, 1, 2, 0, 0, 5, 6, 7, 8, 9)
}

func TestInvalidRequestsFail(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, 2048, 1024)
	o := f.coldStart("a")
	for _, request := range []*vdisk.Request{
		newRead(0, 0), newRead(2047, 2), newRead(1<<64-1, 2), newRead(0, vdisk.MaxDataBlocks+1), newWrite(2048, 1, 0),
		{Operation: vdisk.OperationWrite, BlockCount: 2, Data: buffer.Get(vdisk.BlockBytes)}, {BlockCount: 1},
	} {
		f.submit(o, request)
		require.False(t, f.finished[request], "the completer ran inside Submit")
		f.waitUntil(func() bool { return f.finished[request] })
		require.Error(t, request.Err)
	}
}

func TestHealthyReadSendsItsPayloadOnce(t *testing.T) {
	const readCount = 100
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	payloads := f.recordPackets(func(packet *storetest.Packet) bool { return packet.Message.Data != nil })
	f.read(o, 0, 1)
	f.RunFor(quietPeriod)
	require.Len(t, *payloads, vdisk.ReplicaCount, "the session's first read, which has no latency estimate")
	*payloads = nil
	for range readCount {
		f.read(o, 0, 1)
	}
	require.Len(t, *payloads, readCount)
}

func TestFrozenReplicaDelaysAtMostTheFirstRead(t *testing.T) {
	for frozen := range vdisk.ReplicaCount {
		f := newFixture(t)
		o := f.coldStart("a")
		f.hold(f.selectRequests("a", []int{frozen}))
		startTime := f.Now()
		f.write(o, 0, 1)
		for range 50 {
			require.Equal(t, []value{1}, f.read(o, 0, 1))
		}
		require.Less(t, f.Now()-startTime, 15*time.Millisecond)
	}
}

func TestHealthyReadAsksTwoReplicas(t *testing.T) {
	const readCount = 100
	f := newFixture(t)
	o := f.coldStart("a")
	f.read(o, 0, 1)
	requests := f.recordPackets(f.selectRequests("a", allNodes, wire.KindRead))
	for range readCount {
		f.read(o, 0, 1)
	}
	require.Len(t, *requests, vdisk.Quorum*readCount)
}

func TestHedgeDelayStaysLowWhileAReplicaIsFrozen(t *testing.T) {
	for frozen := range vdisk.ReplicaCount {
		f := newFixture(t)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.read(o, 0, 1)
		f.hold(f.selectRequests("a", []int{frozen}))
		for range 50 {
			f.RunFor(quietPeriod) // The replica is no longer avoided.
			startTime := f.Now()
			require.Equal(t, []value{1}, f.read(o, 0, 1))
			require.Less(t, f.Now()-startTime, 5*time.Millisecond)
		}
	}
}

func TestDeposedOwnerCannotReadFromAReplicaThatMissedTheFence(t *testing.T) {
	for unfenced := range vdisk.ReplicaCount {
		f := newFixture(t)
		deposed := f.coldStart("a")
		f.write(deposed, 0, 1)
		f.RunFor(quietPeriod)
		for range 2 {
			require.Equal(t, []value{1}, f.read(deposed, 0, 1))
		}
		f.hold(isRepair)
		f.hold(f.selectRequests("b", []int{unfenced}))
		f.write(f.coldStart("b"), 0, 2)
		f.requirePending(f.submit(deposed, newRead(0, 1)))
	}
}

func TestMessagesHaveBatchDelayOnlyWhileStorageIsSlow(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	var latency, batchDelay time.Duration
	f.observe = func(packet *storetest.Packet) {
		if !packet.Message.Kind.IsData() {
			require.Zero(t, packet.Message.MaxBatchDelay, "%s", packet.Message.Kind)
		} else if packet.From == "a" {
			packet.Delay, batchDelay = latency, packet.Message.MaxBatchDelay.GetDuration()
		}
	}
	latency = 700 * time.Millisecond
	for range 50 {
		f.write(o, 0, 1)
	}
	require.Equal(t, 8*time.Millisecond, batchDelay)
	f.start(o)
	f.write(o, 0, 1)
	require.Zero(t, batchDelay, "a replay must not wait")
	latency = 0
	f.write(o, 0, 1)
	require.Positive(t, batchDelay)
	f.write(o, 0, 1)
	require.Zero(t, batchDelay)
}

func TestRequestsAreResentAfterAReconnect(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.Network.Isolate("a")
	write, read := f.submit(o, newWrite(0, 1, 1)), f.submit(o, newRead(1, 1))
	f.RunFor(scriptTimeout)
	f.requirePending(write)
	f.Network.Heal()
	f.waitFor(write, read)
}

func TestIdleOwnerSettlesItsWrites(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	require.Positive(t, f.getUnsettledCount(0)+f.getUnsettledCount(1))
	f.RunFor(quietPeriod)
	require.NoError(t, checkConvergence(f.Cluster, f.disk))

	f.RunFor(3 * replica.CompareDelay)
	statistics := f.Nodes[0].Engine.GetStatistics()
	packets := f.recordPackets(func(*storetest.Packet) bool { return true })
	f.RunFor(4 * client.FenceRefreshInterval)
	require.Len(t, *packets, 4*2*vdisk.ReplicaCount, "one fence and its reply per member and interval")
	require.Equal(t, statistics, f.Nodes[0].Engine.GetStatistics(), "a repeated fence caused a commit")
	o.session.Stop()
	f.RunFor(client.FenceRefreshInterval)
	require.False(t, f.Step(), "a cluster without a session still has events")
}

func TestWriteOnOneReplicaStaysUnsettledAboveItsPreviousData(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	stop := f.hold(f.selectRequests("a", []int{1, 2}, wire.KindWrite))
	f.requirePending(f.submit(o, newWrite(0, 1, 2)))
	stop()
	f.write(o, 1, 3)
	f.RunFor(quietPeriod)
	settled, _ := f.readStored(0, engine.ViewSettled, 0)
	require.Equal(t, []value{1, 2}, []value{settled, f.getStored(0, 0)})
}

func TestEarlierEpochsSettleOnlyAfterTheReplayIsDurable(t *testing.T) {
	f := newFixture(t)
	source := f.coldStart("a")
	f.hold(f.selectRequests("a", []int{1, 2}, wire.KindWrite))
	f.requirePending(f.submit(source, newWrite(0, 1, 1)))
	destination := f.prepare("b")
	f.transferState(source, destination)
	f.startWithoutEndingReplay(destination, vdisk.StartReplay)
	f.write(destination, 1, 2)
	f.RunFor(quietPeriod)
	require.Equal(t, 2, f.getUnsettledCount(0))

	f.hold(f.selectRequests("b", allNodes, wire.KindWrite))
	replay := f.submit(destination, newWrite(0, 1, 1))
	destination.session.EndReplay()
	f.requirePending(replay)
	require.Equal(t, 2, f.getUnsettledCount(0))
	f.releaseAll()
	f.RunFor(quietPeriod)
	require.NoError(t, checkConvergence(f.Cluster, f.disk))
}

func (f *fixture) corruptStored(nodeIndex int, content value) {
	f.t.Helper()
	f.RunFor(quietPeriod)
	require.Positive(f.t, f.Nodes[nodeIndex].FileSystem.CorruptData(newBlock(content)))
}

func (f *fixture) waitForIntactCopy(nodeIndex int, block uint64, expected value) {
	f.t.Helper()
	f.waitUntil(func() bool {
		content, state := f.readStored(nodeIndex, engine.ViewHighest, block)
		return content == expected && state == engine.BlockData
	})
}

func TestCorruptCopyIsRepairedAndNeverReturned(t *testing.T) {
	for index := range vdisk.ReplicaCount {
		f := newFixture(t)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.corruptStored(index, 1)
		f.observe = func(packet *storetest.Packet) {
			if packet.From == "a" && packet.Message.Kind == wire.KindRead {
				packet.Message.Flags |= wire.FlagData // Every replica reads its data.
			}
		}
		f.requireEveryPairReads(o, 0, 1)
		f.waitForIntactCopy(index, 0, 1)
		require.Equal(t, uint64(1), f.Nodes[index].Replica.GetCounters().RepairedBlockCount)
	}
}

func TestScrubRepairsABlockThatNobodyReads(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) {
		config.ScrubBytesPerSecond, config.ScrubInterval = 1<<20, 20*time.Second
	}}, 256, 256)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, 200, 1)))
	f.write(o, 200, 2)
	f.corruptStored(1, 2)
	f.waitForIntactCopy(1, 200, 2)
}

func TestScrubKeepsToItsRateLimit(t *testing.T) {
	const blockCount, bytesPerSecond, firstPassTime = 2048, 1 << 20, 20 * time.Second
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) {
		config.ScrubBytesPerSecond, config.ScrubInterval = bytesPerSecond, firstPassTime
	}}, blockCount, blockCount)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, blockCount/2, 1)), f.submit(o, newWrite(blockCount/2, blockCount/2-1, 1)))
	f.write(o, blockCount-1, 2)
	f.corruptStored(1, 2)
	f.waitUntil(func() bool { return f.Nodes[1].Replica.GetCounters().CorruptBlockCount > 0 })
	require.InEpsilon(t, blockCount*vdisk.BlockBytes/bytesPerSecond*time.Second, f.Now()-firstPassTime, 0.1)
}

func TestCorruptCopyNeverCountsAsAnOlderVersion(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.hold(isRepair)
	f.write(o, 0, 1)
	f.writeWithout(o, 2, 0, 2)
	f.corruptStored(0, 2)
	isToIntactCopy := f.selectRequests("a", []int{1})
	stop := f.hold(isToIntactCopy)
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	stop()
	f.Network.ReleaseHeld(isToIntactCopy)
	f.waitFor(read)
	require.Equal(t, []value{2}, parseBlocks(read))

	f.corruptStored(1, 2)
	f.requireDataLoss(o, 0)
}

func (f *fixture) requireDataLoss(o *owner, block uint64) {
	f.t.Helper()
	read := f.submit(o, newRead(block, 1))
	f.waitUntil(func() bool { return f.finished[read] })
	require.ErrorIs(f.t, read.Err, client.ErrDataLoss)
}

func TestPayloadDamagedInTransitIsSentAgain(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	remainingCount := 0
	f.observe = func(packet *storetest.Packet) {
		if data := packet.Message.Data; data != nil && remainingCount > 0 {
			remainingCount--
			packet.Message.Data = buffer.Get(len(data.Bytes))
			copy(packet.Message.Data.Bytes, newBlock(9))
		}
	}
	remainingCount = vdisk.ReplicaCount
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	remainingCount = vdisk.ReplicaCount
	require.Equal(t, []value{1}, f.read(o, 0, 1))
	require.Zero(t, remainingCount)
}

func TestFullDiskLeavesWritesPendingAndAcceptsAFence(t *testing.T) {
	const blockCount = 1024
	f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
	source := f.coldStart("a")
	f.write(source, 0, 1)
	for _, node := range f.Nodes {
		node.SetFull(true)
	}
	f.requirePending(f.submit(source, newWrite(1, blockCount-1, 2)))

	destination := f.prepare("b")
	f.transferState(source, destination)
	replay := newWrite(1, blockCount-1, 2)
	f.start(destination, replay)
	f.waitUntil(destination.isHolding)
	require.Equal(t, []value{1}, f.read(destination, 0, 1))
	f.requirePending(replay)
	for _, node := range f.Nodes {
		node.SetFull(false)
	}
	f.waitFor(replay)
}

func TestDeletedDiskStaysDeleted(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, 16, 8)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, 16, 1)))
	for _, node := range f.Nodes {
		require.NoError(t, node.Replica.DeleteDisk(f.disk.ID))
	}
	f.requirePending(f.submit(o, newRead(0, 1)))
	for index := range f.Nodes {
		f.restartNode(index)
	}
	f.requirePending(f.submit(o, newWrite(0, 1, 2)))
	_, err := f.register(f.attach("b"))
	require.ErrorContains(t, err, "the disk was deleted")
	for _, node := range f.Nodes {
		require.NoError(t, node.Replica.InstallSegment(f.disk.Tokens[0]))
		require.Empty(t, node.Replica.ListReports())
		require.Zero(t, node.Engine.GetStatistics().LiveBytes)
	}
}

func TestNodeThatHasDeletedADiskRejoinsOnlyTheSegmentsThatNameItAnew(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, 16, 8)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, 16, 1)))
	require.NoError(t, f.Nodes[2].Replica.DeleteDisk(f.disk.ID))
	f.Authority.ReplaceMember(f.disk, 0, 2, f.Nodes[2])
	for range 2 {
		f.waitUntil(func() bool { return f.isVoting(2) })
		f.waitFor(f.submit(o, newWrite(4, 8, 2)))
		require.NoError(t, f.Nodes[2].Replica.InstallSegment(f.disk.Tokens[1]))
		f.RunFor(quietPeriod)
		require.Len(t, f.Nodes[2].Replica.ListReports(), 1)
		f.restartNode(2)
		require.Equal(t, value(1), f.getStored(2, 0))
	}
	f.requireEveryPairReads(o, 3, 1, 2)

	f.Authority.SetDown(true)
	require.NoError(t, f.Nodes[2].Replica.DeleteDisk(f.disk.ID))
	f.RunFor(quietPeriod)
	f.restartNode(2)
	require.Empty(t, f.Nodes[2].Replica.ListReports())
	require.Zero(t, f.Nodes[2].Engine.GetStatistics().LiveBytes)
}

func TestRejoinEndsAlthoughASourceRestartsDuringItsCopy(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	o.host.Crash()
	f.Authority.ReleaseOwners(f.disk, 1)
	require.NoError(t, f.Nodes[2].Replica.DeleteDisk(f.disk.ID))
	f.hold(isPull)
	f.Authority.ReplaceMember(f.disk, 0, 2, f.Nodes[2])
	f.RunFor(quietPeriod)
	f.restartNode(0)
	f.releaseAll()
	f.waitForRebuild()
	f.requireEveryPairReads(f.coldStart("b"), 0, 1)
}
