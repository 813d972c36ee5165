package storetest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func TestVotersReportThePeersThatTheyCannotReach(t *testing.T) {
	f := newMoveFixture(t)
	f.write(f.coldStart("a"), 0, 1)
	f.RunFor(3 * replica.CompareDelay)
	require.Zero(t, f.getReport(0).UnreachableMembers)
	f.Network.Isolate("store-2")
	f.Network.Isolate("store-3")
	f.waitUntil(func() bool { return f.getReport(0).UnreachableMembers == 1<<2 })
	f.startMove(1)
	f.waitUntil(func() bool { return f.getReport(0).ConfigVersion == 2 })
	require.EqualValues(t, 1<<2|1<<vdisk.LearnerIndex, f.getReport(0).UnreachableMembers)
	f.Network.Heal()
	f.waitUntil(func() bool { return f.getReport(0).UnreachableMembers == 0 })
}

func TestVoterReportsThatItsHostCannotReachIt(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.Network.Cut("a", "store-2")
	for content := range value(60) {
		f.write(o, 0, content+2)
		f.RunFor(time.Second)
		require.True(t, content < 30 || f.getReport(2).IsUnreachableFromHost)
		require.False(t, f.getReport(1).IsUnreachableFromHost)
	}
	f.Network.Heal()
	f.RunFor(quietPeriod)
	require.False(t, f.getReport(2).IsUnreachableFromHost)

	f.Nodes[2].Crash()
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	o.host.Crash()
	f.Nodes[2].Start()
	f.RunFor(3 * replica.CompareDelay)
	require.False(t, f.getReport(2).IsUnreachableFromHost, "the owner has ended")
}

func TestShortSessionsMakeNoVoterUnreachableFromItsHost(t *testing.T) {
	for _, isReached := range []bool{true, false} {
		f := newFixture(t)
		for index := range 6 {
			host := fmt.Sprint("host-", index)
			if !isReached {
				f.Network.Cut(host, "store-2")
			}
			o := f.coldStart(host)
			f.write(o, 0, 1)
			f.write(o, 0, 2)
			o.host.Crash()
			f.RunFor(2 * replica.CompareDelay)
			for _, nodeIndex := range allNodes {
				require.False(t, f.getReport(nodeIndex).IsUnreachableFromHost, "session %d, node %d", index, nodeIndex)
			}
		}
	}
}

func TestRebuildPullsNoFasterThanItCommits(t *testing.T) {
	const blockCount = 48 << 20 / vdisk.BlockBytes
	f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
	o := f.coldStart("a")
	for block := uint64(0); block < blockCount; block += vdisk.MaxDataBlocks {
		f.waitFor(f.submit(o, newWrite(block, vdisk.MaxDataBlocks, 1)))
	}
	f.RunFor(quietPeriod)
	f.wipeNode(2)
	f.waitUntil(func() bool { return f.Nodes[2].Replica.GetCounters().RepairedBlockCount > 0 })
	f.Nodes[2].SetCommitStalled(true)
	f.RunFor(scriptTimeout)
	require.Less(t, f.Nodes[2].Replica.GetCounters().RepairedBlockCount, uint64(blockCount/2))
	f.Nodes[2].SetCommitStalled(false)
	f.waitForRebuild()
}

func TestVotersReportThePeerThatTheHostOfAnIdleGuestCannotReach(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	isReported := func() bool { return f.getReport(0).MembersWithoutHost&f.getReport(1).MembersWithoutHost == 1<<2 }
	isCleared := func() bool { return f.getReport(0).MembersWithoutHost|f.getReport(1).MembersWithoutHost == 0 }
	f.RunFor(quietPeriod)
	f.Network.Cut("a", "store-2")
	f.waitUntil(isReported)
	require.False(t, f.RunUntil(2*scriptTimeout, func() bool { return !isReported() }))
	f.Network.Heal()
	require.True(t, f.RunUntil(quietPeriod, isCleared))

	f.Network.Cut("a", "store-2")
	f.waitUntil(isReported)
	o.host.Crash()
	f.waitUntil(isCleared)
}

func TestHandoffKeepsTheReportOfAnUnreachableVoter(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second; delay += 250 * time.Millisecond {
		f := newFixture(t)
		source := f.coldStart("a")
		f.write(source, 0, 1)
		f.RunFor(quietPeriod)
		f.Network.IsDialBlocking = true
		f.Network.Cut("a", "store-2")
		f.Network.Cut("b", "store-2")
		isReported := func() bool { return f.getReport(0).MembersWithoutHost&f.getReport(1).MembersWithoutHost == 1<<2 }
		f.waitUntil(isReported)
		f.RunFor(delay)
		f.handOff(source, "b")
		require.False(t, f.RunUntil(scriptTimeout, func() bool { return !isReported() }), "delay %s", delay)
		f.Network.Heal()
		require.True(t, f.RunUntil(quietPeriod, func() bool { return !f.hasHostOutage() }))
	}
}

func (f *fixture) hasHostOutage() bool {
	return f.getReport(0).MembersWithoutHost|f.getReport(1).MembersWithoutHost != 0
}

func TestFirstFenceReportsOnlyAnOverdueDial(t *testing.T) {
	for _, isOverdue := range []bool{false, true} {
		f := newFixture(t)
		source := f.coldStart("a")
		f.write(source, 0, 1)
		f.Network.IsDialBlocking = true
		f.Network.Cut("b", "store-2")
		destination := f.prepare("b")
		if isOverdue {
			f.RunFor(3 * time.Second)
		}
		f.transferState(source, destination)
		f.start(destination)
		require.Equal(t, isOverdue, f.RunUntil(quietPeriod, f.hasHostOutage))
		f.Network.Heal()
		if isOverdue {
			f.RunFor(quietPeriod)
		}
		require.False(t, f.RunUntil(scriptTimeout, f.hasHostOutage))
	}
}

func TestVotersReportThePeerThatTheHostOfAStoppedDiskCannotReach(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	o.session.Stop()
	f.startHold(o)
	f.RunFor(quietPeriod)
	f.Network.Cut("a", "store-2")
	f.waitUntil(f.hasHostOutage)
}

func TestReplicaThatHasMissedTheEndOfAnEpochIsBehindAfterAHandoff(t *testing.T) {
	for _, isIsolated := range []bool{true, false} {
		const blockCount = 4 * engine.ChunkBlocks
		f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.RunFor(3 * replica.CompareDelay)
		if f.Network.Cut("a", "store-2"); isIsolated {
			f.Network.Isolate("store-2")
		}
		f.write(o, 0, 2)
		f.write(o, blockCount-1, 2)
		f.handOff(o, "b")
		f.hold(func(packet *storetest.Packet) bool {
			return packet.Message.Kind == wire.KindPullSettled && packet.Message.FirstBlock >= blockCount/2
		})
		f.RunFor(2 * time.Second)
		f.Network.Heal()
		f.waitUntil(func() bool { return f.getStored(2, 0) == 2 })
		f.RunFor(100 * time.Millisecond)
		require.Zero(t, f.getStored(2, blockCount-1))
		require.True(t, f.getReport(2).IsBehind, "is isolated: %t", isIsolated)
		f.releaseAll()
		f.waitUntil(func() bool { return !f.getReport(2).IsBehind })
		require.Equal(t, value(2), f.getStored(2, blockCount-1))
	}
}

func TestHandoffWithoutAFaultMakesNoReplicaBehind(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(3 * replica.CompareDelay)
	f.hold(isRepair)
	f.handOff(o, "b")
	require.False(t, f.RunUntil(replica.CompareDelay, func() bool { return f.getReport(0).IsBehind || f.getReport(1).IsBehind || f.getReport(2).IsBehind }))
}

func TestEvidenceIsAsOldAsAMissedWriteThatNoReportShows(t *testing.T) {
	for name, endEpoch := range map[string]func(*fixture, *owner){
		"handoff":    func(f *fixture, o *owner) { f.handOff(o, "b") },
		"same epoch": func(f *fixture, o *owner) { f.write(o, 1, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			o := f.coldStart("a")
			f.write(o, 0, 1)
			f.RunFor(3 * replica.CompareDelay)
			f.writeWithout(o, 2, 0, 2)
			endEpoch(f, o)
			f.RunFor(1200 * time.Millisecond)
			faultTime := f.Now()
			require.False(t, f.getReport(2).IsBehind)
			for f.RunFor(100 * time.Millisecond); f.getStored(2, 0) != 2 && !f.getReport(2).IsBehind; f.RunFor(100 * time.Millisecond) {
				require.Less(t, f.Now()-f.Nodes[2].Replica.GetEvidenceAge(), faultTime)
			}
			f.RunFor(2 * replica.CompareDelay)
			require.Equal(t, value(2), f.getStored(2, 0))
			require.Less(t, f.Nodes[2].Replica.GetEvidenceAge(), time.Millisecond)
		})
	}
}

func TestMembersReportWhetherARunningOwnerHasReachedTheLearner(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(scriptTimeout)
	f.Network.Cut("a", "store-3")
	f.startMove(1)
	f.waitUntil(func() bool { return f.getReport(0).ConfigVersion == 2 && f.getReport(3).ConfigVersion == 2 })
	require.False(t, f.RunUntil(scriptTimeout, func() bool { return f.getReport(0).ActiveGrant == 0 || !f.getReport(3).IsAwaitingOwner }))
	require.EqualValues(t, 1<<vdisk.LearnerIndex, f.getReport(0).MembersWithoutHost)
	f.Network.Heal()
	f.waitUntil(func() bool { return !f.getReport(3).IsAwaitingOwner })
	o.host.Crash()
	f.waitUntil(func() bool { return f.getReport(0).ActiveGrant == 0 })
}
