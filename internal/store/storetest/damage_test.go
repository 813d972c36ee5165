package storetest_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// replaceOnlyIntactVoter replaces node 2, which is down and has the only intact copy of the value 1.
func (f *fixture) replaceOnlyIntactVoter() {
	f.t.Helper()
	f.corruptStored(0, 1)
	f.corruptStored(1, 1)
	f.Nodes[2].Crash()
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.RunFor(replica.MissingBlockTimeout)
	f.waitForRebuild()
}

func (f *fixture) waitForNoDamage() {
	f.t.Helper()
	for index := range f.Nodes {
		f.waitUntil(func() bool { return f.getReport(index).DamagedBlockCount == 0 })
	}
}

func TestLostBlockIsRepairedFromAFormerVoter(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.replaceOnlyIntactVoter()
	for _, index := range []int{0, 1, 3} {
		f.restartNode(index)
	}
	require.EqualValues(t, 1, f.getReport(3).DamagedBlockCount, "the count survives a restart")
	read := f.submit(o, newRead(0, 1))
	f.RunFor(scriptTimeout)
	require.False(t, f.finished[read])
	stall, _ := o.attachment.GetStall()
	require.Contains(t, stall.Detail, "store abandon store-2")
	f.write(o, 1, 2)
	require.Equal(t, []value{2}, f.read(o, 1, 1), "other blocks do not wait")

	f.Nodes[2].Start()
	f.waitFor(read)
	require.Equal(t, []value{1}, parseBlocks(read))
	for _, index := range []int{0, 1, 3} {
		f.waitForIntactCopy(index, 0, 1)
	}
	f.waitForNoDamage()
	f.waitUntil(func() bool { return f.Nodes[2].Engine.GetStatistics().LiveBytes == 0 })
}

func TestOverwriteEndsTheWaitForAFormerVoter(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.replaceOnlyIntactVoter()
	f.write(o, 0, 2)
	f.waitForNoDamage()
	require.Equal(t, []value{2}, f.read(o, 0, 1))
}

func TestReadFailsOnceTheFormerVoterIsCorruptToo(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.corruptStored(2, 1)
	f.replaceOnlyIntactVoter()
	f.Nodes[2].Start()
	f.requireDataLoss(o, 0)
	f.waitUntil(func() bool { return f.Nodes[2].Engine.GetStatistics().LiveBytes == 0 })
}

func TestRecoveryWaitsForAFormerVoterInsteadOfRewritingABlockAsLost(t *testing.T) {
	f := newMoveFixture(t)
	o := f.prepare("a")
	f.startWithoutEndingReplay(o, vdisk.StartReplay) // No watermark follows.
	f.write(o, 0, 1)
	o.host.Crash()
	f.Authority.ReleaseOwners(f.disk, 1)
	f.replaceOnlyIntactVoter()
	o = f.prepare("b")
	f.start(o)
	f.RunFor(scriptTimeout)
	f.Nodes[2].Start()
	f.waitUntil(o.isHolding)
	require.Equal(t, []value{1}, f.read(o, 0, 1))
}

func TestRebuildCopiesAnyNumberOfBlocksThatOneSourceHasCorrupt(t *testing.T) {
	const blockCount = 1<<16 + vdisk.MaxDataBlocks
	f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
	o := f.coldStart("a")
	f.Nodes[0].Crash()
	for block := uint64(0); block < blockCount; block += vdisk.MaxDataBlocks {
		f.waitFor(f.submit(o, newWrite(block, vdisk.MaxDataBlocks, 1)))
	}
	f.corruptStored(1, 1)
	f.Nodes[2].Crash()
	f.wipeNode(0)
	f.RunFor(2 * replica.CompareDelay)
	require.GreaterOrEqual(t, f.getReport(1).DamagedBlockCount, uint64(blockCount))
	f.Network.Cut("store-1", "store-2") // Only the rebuild copies.
	f.Nodes[2].Start()
	f.waitForRebuild()
	require.Empty(t, f.Nodes[0].Engine.ListLost(f.disk.GetKey(0)))
	require.EqualValues(t, blockCount*vdisk.BlockBytes, f.Nodes[0].Engine.GetLiveBytes(f.disk.GetKey(0)))
}

func TestReadErrorsLoseNoBlock(t *testing.T) {
	for _, readError := range []error{syscall.ENOMEM, syscall.EMFILE, syscall.EIO} {
		for _, isRecovery := range []bool{false, true} {
			f := newFixture(t)
			o := f.prepare("a")
			f.startWithoutEndingReplay(o, vdisk.StartReplay) // No watermark follows.
			f.write(o, 0, 1)
			f.RunFor(quietPeriod)
			for _, node := range f.Nodes {
				node.FileSystem.SetReadError(readError)
			}
			if isRecovery {
				o.host.Crash()
				o = f.prepare("b")
				f.start(o)
			}
			read := f.submit(o, newRead(0, 1))
			f.RunFor(10 * time.Second)
			require.False(t, f.finished[read], readError)
			for _, node := range f.Nodes {
				node.FileSystem.SetReadError(nil)
			}
			f.waitFor(read)
			require.Equal(t, []value{1}, parseBlocks(read))
			f.waitForNoDamage()
		}
	}
}

func TestUnreadableCopyStillCountsTowardAQuorum(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	f.Nodes[0].FileSystem.SetReadError(syscall.EIO)
	f.Nodes[2].Crash()
	require.Equal(t, []value{1}, f.read(o, 0, 1))
}

func TestRestartAfterASealGapKeepsTheOnlyIntactCopy(t *testing.T) {
	f, o := createSealGapOnTheOnlyIntactCopy(t)
	clear(f.holds)
	f.hold(isPull)
	f.Nodes[2].Start()
	f.waitUntil(func() bool { return !f.isVoting(2) })
	f.RunFor(quietPeriod)
	require.Zero(t, f.getStored(2, 0))
	f.restartNode(2)
	f.resumeRepair()
	f.waitForRebuild()
	require.Equal(t, []value{99, 3}, f.read(o, 0, 2))
	require.Equal(t, []engine.SegmentKey{f.disk.GetKey(0)}, f.Nodes[2].Engine.ListSegments())
}

func TestCorruptReplayThatOnlyOneVoterHasIsRepaired(t *testing.T) {
	for replayedContent, isRepaired := range map[value]bool{1: true, 7: false} {
		f := newFixture(t)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.RunFor(quietPeriod)
		o = f.handOff(o, "b")
		f.hold(f.selectRequests("b", []int{1, 2}, wire.KindWrite))
		f.requirePending(f.submit(o, newWrite(0, 1, replayedContent)))
		o = f.handOff(o, "c")
		f.write(o, 1, 2)
		f.corruptStored(0, replayedContent)
		f.RunFor(scriptTimeout)
		require.Equal(t, isRepaired, f.getReport(0).DamagedBlockCount == 0)
		if isRepaired {
			f.Nodes[1].Crash()
			require.Equal(t, []value{1, 2}, f.read(o, 0, 2))
		}
	}
}

func TestReadIsRepeatedAfterReadErrorsWhileANodeIsDown(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	f.Nodes[2].Crash()
	for _, node := range f.Nodes[:2] {
		node.FileSystem.SetReadError(syscall.EIO)
	}
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	for _, node := range f.Nodes[:2] {
		node.FileSystem.SetReadError(nil)
	}
	f.waitFor(read)
	require.Equal(t, []value{1}, parseBlocks(read))
}

func TestLearnerDoesNotHideIntactDataUnderAVersionOfOneVoter(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	o = f.handOff(o, "b")
	f.hold(f.selectRequests("b", []int{1, 2}, wire.KindWrite))
	f.requirePending(f.submit(o, newWrite(0, 1, 1)))
	o = f.handOff(o, "c")
	f.write(o, 1, 2)
	f.corruptStored(0, 1)
	f.Nodes[2].Crash()
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.RunFor(2 * replica.MissingBlockTimeout)
	f.Nodes[2].Start()
	f.waitForRebuild()
	require.Equal(t, []value{1, 2}, f.read(o, 0, 2))
}

func TestLearnerCopiesAgainAfterAReadError(t *testing.T) {
	f := newMoveFixture(t)
	f.writeWithout(f.coldStart("a"), 1, 0, 1)
	f.RunFor(quietPeriod)
	f.Nodes[0].FileSystem.SetReadError(syscall.EIO)
	f.Nodes[2].Crash()
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.RunFor(scriptTimeout)
	f.Nodes[0].FileSystem.SetReadError(nil)
	f.waitForRebuild()
	require.Equal(t, value(1), f.getStored(3, 0))
}

// Node 2 supplies the block that node 1 could not read, so no damage remains to repeat the catch-up from node 1.
func TestVerificationIsRepeatedAfterAReadError(t *testing.T) {
	f := newFixture(t)
	holdBlocksFrom := func(node *storetest.Node) {
		f.hold(func(packet *storetest.Packet) bool {
			return packet.From == node.Name && isRepair(packet) && packet.Message.GetPayloadBytes() > 0
		})
	}
	o := f.coldStart("a")
	f.RunFor(quietPeriod)
	f.Nodes[0].Crash()
	f.write(o, 0, 1)
	f.RunFor(scriptTimeout)
	o.host.Crash()
	f.Nodes[1].FileSystem.SetReadError(syscall.EIO)
	holdBlocksFrom(f.Nodes[2])
	f.Nodes[0].Start()
	f.RunFor(scriptTimeout)
	holdBlocksFrom(f.Nodes[1])
	f.RunFor(scriptTimeout)
	f.Nodes[1].FileSystem.SetReadError(nil)
	f.Network.ReleaseHeld(func(packet *storetest.Packet) bool { return packet.From == f.Nodes[2].Name })
	f.RunFor(quietPeriod)
	require.Equal(t, value(1), f.getStored(0, 0))
	require.True(t, f.getReport(0).IsUnverified)
	f.releaseAll()
	f.waitUntil(func() bool { return !f.getReport(0).IsUnverified })
}

// loseOnlyIntactVoter crashes node 2, which has the only intact copy of the value 1, and returns its incarnation.
// With hasPowerLoss the host crashes before it settles that write.
func (f *fixture) loseOnlyIntactVoter(o *owner, hasPowerLoss bool) uint64 {
	f.RunFor(quietPeriod)
	f.Nodes[1].Crash()
	if f.write(o, 0, 1); hasPowerLoss {
		o.host.Crash()
	}
	f.RunFor(quietPeriod)
	incarnation := f.Nodes[2].Engine.GetNodeState().Incarnation
	f.Nodes[2].Crash()
	f.corruptStored(0, 1)
	f.Nodes[1].Start()
	return incarnation
}

// repeatAbandonment announces incarnation for the duration scriptTimeout, as a controller does.
func (f *fixture) repeatAbandonment(incarnation uint64) {
	for delay := time.Duration(0); delay < scriptTimeout; delay += 100 * time.Millisecond {
		f.Schedule(delay, func() { f.Authority.AbandonIncarnations(incarnation) })
	}
}

func TestRecoveryLosesOnlyTheBlockThatAnAbandonedVoterHasIntact(t *testing.T) {
	f := newFixture(t)
	f.repeatAbandonment(f.loseOnlyIntactVoter(f.coldStart("a"), true))
	o := f.coldStart("b")
	require.Equal(t, []value{0}, f.read(o, 1, 1))
	read := f.submit(o, newRead(0, 1))
	f.waitUntil(func() bool { return f.finished[read] })
	require.ErrorIs(t, read.Err, client.ErrDataLoss)
	f.write(o, 0, 2)
	require.Equal(t, []value{2}, f.read(o, 0, 1))
}

func TestReadOfADamagedBlockWaitsForAVoterThatIsNotAbandoned(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	incarnation := f.loseOnlyIntactVoter(o, false)
	announceAbandonment := func(incarnation uint64) {
		f.Nodes[0].ReleaseOwner(&nodepb.OwnerRelease{DiskId: uint64(f.disk.ID), AbandonedIncarnations: []uint64{incarnation}})
	}
	announceAbandonment(incarnation)
	f.RunFor(replica.AbandonmentTimeout)
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	announceAbandonment(f.Nodes[1].Engine.GetNodeState().Incarnation)
	f.requirePending(read)
	f.Nodes[2].Start()
	f.waitUntil(func() bool { return f.finished[read] })
	require.NoError(t, read.Err)
	require.Equal(t, []value{1}, f.read(o, 0, 1))
}

func TestAbandoningAVoterWithoutASpareNodeFailsTheReadOfADamagedBlock(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	incarnation := f.loseOnlyIntactVoter(o, false)
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	require.Equal(t, []value{0}, f.read(o, 1, 1))
	f.Authority.AbandonIncarnations(incarnation)
	require.True(t, f.RunUntil(scriptTimeout, func() bool { return f.finished[read] }))
	require.ErrorIs(t, read.Err, client.ErrDataLoss)
}

func TestLearnerDoesNotWaitForAConnectedVoterThatWasRolledBack(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.RunFor(quietPeriod)
	f.Nodes[1].Crash()
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	snapshot := f.Nodes[2].FileSystem.Clone()
	f.write(o, 1, 2)
	f.RunFor(quietPeriod)
	f.Nodes[2].RollBack(snapshot)
	f.corruptStored(0, 1)
	f.Nodes[1].Start()
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.Nodes[2].Start()
	f.RunFor(2 * replica.MissingBlockTimeout)
	require.True(t, f.hasDetectedRollback(2))
	require.Zero(t, f.getReport(3).AwaitedVoters)
	require.Equal(t, value(1), f.getStored(3, 0))
	f.finishMove()
	require.Equal(t, []value{1, 2}, f.read(o, 0, 2))
}
