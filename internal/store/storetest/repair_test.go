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

func (f *fixture) resetDevice(o *owner) {
	f.t.Helper()
	f.startWithoutEndingReplay(o, vdisk.StartRecovery)
	f.waitUntil(o.isHolding)
}

func TestDeviceResetsWithANodeDownNeverStopTheDisk(t *testing.T) {
	for _, hasPositions := range []bool{true, false} {
		f := newFixture(t)
		o := f.abandonWrite()
		if f.Nodes[2].Crash(); hasPositions {
			o = f.coldStartAfter(o, "b")
		} else {
			o = f.coldStart("b")
		}
		const resetCount = wire.MaxSealCount + 1
		for content := range value(resetCount) {
			f.resetDevice(o)
			f.write(o, 1, content+1)
		}
		f.Nodes[0].Crash()
		f.Nodes[2].Start()
		if !hasPositions {
			// Only nodes 0 and 1 together can verify node 2.
			read := f.submit(o, newRead(0, 2))
			f.requirePending(read)
			f.Nodes[0].Start()
			f.waitFor(read)
			f.waitUntil(func() bool { return !f.getReport(2).IsUnverified })
			f.Nodes[0].Crash()
		}
		require.Equal(t, []value{1, resetCount}, f.read(o, 0, 2))
		require.Equal(t, value(1), f.getStored(2, 0))
	}
}

func TestVoterRebuildsIfATruncatedSealMayVoidItsWrite(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) { config.MaxSealCount = 4 }}, 16, 16)
	o := f.coldStart("a")
	f.hold(isRepair)
	f.hold(f.selectRequests("a", []int{2}))
	for content := range value(10) {
		f.resetDevice(o)
		f.write(o, 0, content+1)
		if content == 5 {
			resumeWrites := f.hold(f.selectRequests("a", allNodes, wire.KindWrite))
			f.requirePending(f.submit(o, newWrite(1, 1, 99)))
			resumeWrites()
		}
	}
	f.Network.ReleaseHeld(func(packet *storetest.Packet) bool {
		isVoidWrite := packet.To == "store-2" && packet.Message.Kind == wire.KindWrite && packet.Message.FirstBlock == 1
		if isVoidWrite {
			packet.Delay = quietPeriod / 2
		}
		return isVoidWrite || packet.Message.Kind == wire.KindFence && packet.Message.Epoch == vdisk.NewEpoch(1, 7)
	})
	f.RunFor(quietPeriod)
	require.Equal(t, value(99), f.getStored(2, 1))
	f.resumeRepair()
	f.waitUntil(func() bool { return !f.isVoting(2) })
	f.waitForRebuild()
	f.requireEveryPairReads(o, 0, 10, 0)
}

func TestUnsettledWritesAreCaughtUpScrubbedAndRepaired(t *testing.T) {
	const blockCount = 3000
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) {
		config.ScrubBytesPerSecond, config.ScrubInterval = 1<<30, 20*time.Second
	}}, blockCount, blockCount)
	f.Nodes[2].Crash()
	o := f.prepare("a")
	f.startWithoutEndingReplay(o, vdisk.StartReplay) // No watermark follows.
	for block := uint64(0); block < blockCount; block += 1000 {
		f.waitFor(f.submit(o, newWrite(block, 1000, 1)))
	}
	f.write(o, blockCount-1, 2)
	o.host.Crash()
	f.Authority.ReleaseOwners(f.disk, 1)
	f.Nodes[2].Start()
	f.waitUntil(func() bool { return f.getUnsettledCount(2) == blockCount+1 })
	f.corruptStored(0, 2)
	f.waitForIntactCopy(0, blockCount-1, 2)
	f.wipeNode(1)
	f.waitForRebuild()
	f.requireEveryPairReads(f.coldStart("b"), blockCount-2, 1, 2)
}

func TestCopyOfALargeZeroRangeTakesFewMessages(t *testing.T) {
	const blockCount = 64 << 30 / vdisk.BlockBytes
	f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
	o := f.coldStart("a")
	for block := uint64(0); block < blockCount; block += vdisk.MaxZeroBlocks {
		f.waitFor(f.submit(o, newWrite(block, vdisk.MaxZeroBlocks, 0)))
	}
	f.write(o, 5000, 1)
	f.RunFor(quietPeriod)
	pulls := f.recordPackets(func(packet *storetest.Packet) bool { return isPull(packet) && !packet.Message.IsReply() })
	f.wipeNode(2)
	f.waitForRebuild()
	require.NoError(t, checkConvergence(f.Cluster, f.disk))
	require.Less(t, len(*pulls), 2*blockCount/vdisk.MaxZeroBlocks)
}

func TestCopyFinishesWithAnyNumberOfLostBlocks(t *testing.T) {
	const blockCount = 2048
	for _, isSettled := range []bool{true, false} {
		f := newCustomFixture(t, storetest.Config{}, blockCount+1, blockCount+1)
		o := f.prepare("a")
		if f.startWithoutEndingReplay(o, vdisk.StartReplay); isSettled {
			o.session.EndReplay()
		}
		f.waitFor(f.submit(o, newWrite(0, blockCount/2, 1)), f.submit(o, newWrite(blockCount/2, blockCount/2, 1)))
		f.write(o, blockCount, 2)
		f.corruptStored(0, 1)
		f.corruptStored(1, 1)
		f.wipeNode(2)
		f.waitForRebuild()
		f.restartNode(2)
		_, state := f.readStored(2, engine.ViewHighest, blockCount-1)
		require.Equal(t, engine.BlockCorrupt, state)
		f.requireDataLoss(o, blockCount-1)
		f.write(o, blockCount-1, 3)
		f.requireEveryPairReads(o, blockCount-1, 3, 2)
	}
}

func TestVoterIsBehindUntilItHasTheWritesThatItMissed(t *testing.T) {
	for name, missWrites := range map[string]func(f *fixture, write func()){
		"it was down": func(f *fixture, write func()) {
			f.Nodes[2].Crash()
			write()
			f.Nodes[2].Start()
		},
		"its link to the host was down": func(f *fixture, write func()) {
			f.Network.Cut("a", "store-2")
			f.RunFor(quietPeriod)
			write()
			f.Network.Heal()
			f.RunFor(100 * time.Millisecond)
		},
		"the writes never arrived": func(f *fixture, write func()) {
			f.hold(f.selectRequests("a", []int{2}, wire.KindWrite))
			write()
			f.RunFor(2500 * time.Millisecond)
		},
		"it was full": func(f *fixture, write func()) {
			f.Nodes[2].SetFull(true)
			write()
			f.RunFor(100 * time.Millisecond)
			f.Nodes[2].SetFull(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCustomFixture(t, storetest.Config{}, 1024, 1024)
			o := f.coldStart("a")
			f.write(o, 0, 1)
			f.RunFor(3 * replica.CompareDelay)
			require.False(t, f.getReport(2).IsBehind)
			f.hold(func(packet *storetest.Packet) bool { return packet.From == "store-2" && isPull(packet) })
			missWrites(f, func() { f.waitFor(f.submit(o, newWrite(0, 1024, 2))) })
			require.True(t, f.getReport(2).IsBehind)
			f.RunFor(scriptTimeout)
			require.Equal(t, []bool{false, false, true}, []bool{f.getReport(0).IsBehind, f.getReport(1).IsBehind, f.getReport(2).IsBehind})
			f.resumeRepair()
			f.waitUntil(func() bool { return !f.getReport(2).IsBehind })
			require.Equal(t, value(2), f.getStored(2, 1023))
			require.InEpsilon(t, 1024*vdisk.BlockBytes, f.getReport(2).LiveBytes, 0.125)
		})
	}
}

func TestReorderedWritesAndHandoffsMakeNoVoterBehind(t *testing.T) {
	conditions := storetest.Conditions{MinDelay: time.Millisecond, MaxDelay: 5 * time.Millisecond, TailProbability: 0.1, MaxTailDelay: 500 * time.Millisecond}
	f := newCustomFixture(t, storetest.Config{Conditions: conditions}, 16, 16)
	o := f.coldStart("a")
	for content := range value(2000) {
		if content%500 == 499 {
			f.RunFor(2 * time.Second)
			o = f.handOff(o, "a")
		}
		f.submit(o, newWrite(content%16, 1, content+1))
		f.RunFor(10 * time.Millisecond)
		for _, index := range allNodes {
			require.False(t, f.getReport(index).IsBehind, "node %d at %s", index, f.Now())
		}
	}
}

func TestFullNodesRecoverMoveAndDropReplicas(t *testing.T) {
	t.Run("with exact positions", func(t *testing.T) { checkFullNodesRecover(t, true) })
	t.Run("without positions", func(t *testing.T) { checkFullNodesRecover(t, false) })
}

func checkFullNodesRecover(t *testing.T, hasPositions bool) {
	const blockCount = 2048
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, blockCount, blockCount)
	for _, index := range allNodes {
		f.Nodes[index].FileSystem.SetCapacity(blockCount * vdisk.BlockBytes / 2)
	}
	o := f.coldStart("a")
	fillDisk := func() *vdisk.Request {
		for block := uint64(0); ; block += 8 {
			write := f.submit(o, newWrite(block, 8, 1))
			if !f.RunUntil(time.Second, func() bool { return f.finished[write] }) {
				return write
			}
			require.NoError(t, write.Err)
		}
	}
	refused := fillDisk()
	f.waitFor(f.submit(o, newWrite(0, 256, 0)), refused)
	fillDisk()
	// The first node lacks the space for the writes that the others then complete.
	for _, node := range f.Nodes[1:3] {
		node.FileSystem.SetCapacity(blockCount*vdisk.BlockBytes/2 + 3*engine.MinFileBytes)
		_, err := node.Engine.Maintain()
		require.NoError(t, err)
	}
	f.RunFor(5 * time.Second)
	fillDisk()
	o.host.Crash()
	for _, index := range allNodes {
		f.restartNode(index)
	}
	if hasPositions {
		o = f.coldStartAfter(o, "b")
	} else {
		o = f.coldStart("b")
	}
	f.startMove(2)
	f.finishMove()
	if !hasPositions {
		// The verification has left lost versions, which the former replica may have.
		f.RunFor(scriptTimeout)
		require.Positive(t, f.getReport(0).DamagedBlockCount+f.getReport(1).DamagedBlockCount)
		require.Positive(t, f.Nodes[2].Engine.GetStatistics().LiveBytes)
		f.requireEveryPairReads(o, 0, 1)
		f.requireWithinRepairLimit(0)
		f.requireWithinRepairLimit(1)
		f.waitFor(f.submit(o, newWrite(256, 256, 0)))
	}
	f.waitUntil(func() bool { return f.Nodes[2].Engine.GetStatistics().LiveBytes == 0 })
	f.requireEveryPairReads(o, 0, 1)
	require.NoError(t, f.Nodes[0].Replica.DeleteDisk(f.disk.ID))
	f.waitUntil(func() bool { return f.Nodes[0].Engine.GetStatistics().LiveBytes == 0 })
}

func TestNodeWithUnreconstructableRecordsKeepsItsDataAndRejoins(t *testing.T) {
	const blockCount = 64
	f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
	o := f.coldStart("a")
	expected := make([]value, blockCount)
	for damagedCount, content := 0, value(0); damagedCount < 10; {
		require.Less(t, content, value(200*blockCount), "the damage is always reconstructed")
		for block := range expected {
			content++
			expected[block] = content
			f.write(o, uint64(block), content)
		}
		f.RunFor(quietPeriod)
		f.Nodes[2].Crash()
		f.Nodes[2].FileSystem.CorruptMetadata(f.Random, 3)
		f.Nodes[2].Start()
		if f.Nodes[2].Engine.GetDamage().LostCommitCount > 0 {
			damagedCount++
			require.False(t, f.isVoting(2))
		}
		var missingCount uint64
		for block := range expected {
			if stored, state := f.readStored(2, engine.ViewHighest, uint64(block)); stored != expected[block] || state != engine.BlockData {
				missingCount++
			}
		}
		f.RunFor(quietPeriod)
		f.waitForRebuild()
		require.GreaterOrEqual(t, missingCount, f.Nodes[2].Replica.GetCounters().RepairedBlockCount)
		f.requireEveryPairReads(o, 0, expected...)
	}
}
