package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func (f *fixture) hasDetectedRollback(nodeIndex int) bool {
	stored := f.Nodes[nodeIndex].Engine
	return stored.GetRecoveredState().Incarnation != stored.GetNodeState().Incarnation
}

// rollBackSource takes node 1 back to before a write that only it and node 2 have. Only
// the owner, which is isolated, knows the returned position of that write.
func (f *fixture) rollBackSource(o *owner) (acknowledged wire.Position) {
	f.write(o, 0, 1)
	f.RunFor(20 * time.Second)
	snapshot := f.Nodes[1].FileSystem.Clone()
	replies := f.recordPackets(func(packet *storetest.Packet) bool {
		return packet.From == "store-1" && packet.Message.Kind == wire.KindWrite
	})
	f.writeWithout(o, 0, 0, 2)
	f.Network.Isolate(o.host.Name)
	f.Authority.SetIgnoresHeartbeats(true)
	f.Nodes[1].RollBack(snapshot)
	f.Nodes[1].Start()
	return (*replies)[0].Message.Position
}

func checkRolledBackSourceWaitsForTheOwner(t testing.TB) {
	for _, hasLearner := range []bool{true, false} {
		f := newMoveFixture(t)
		o := f.coldStart("a")
		f.rollBackSource(o)
		f.Network.Isolate("store-2")
		if hasLearner {
			f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
		} else {
			f.Authority.ReplaceMember(f.disk, 0, 2, f.Nodes[3])
		}
		f.RunFor(scriptTimeout)
		require.False(t, f.isVoting(3))
		require.Equal(t, uint32(1), f.getReport(1).AwaitedGrant)
		f.Network.Heal()
		f.waitUntil(func() bool { return f.hasDetectedRollback(1) })
		require.Equal(t, value(2), f.getStored(2, 0))
		if hasLearner {
			f.waitForRebuild()
			f.requireEveryPairReads(o, 0, 2)
		}
	}
}

func TestWriteSurvivesAMoveAfterAnUnreportedRollback(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.rollBackSource(o)
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.RunFor(2 * time.Second)
	f.Network.Heal()
	f.RunFor(20 * time.Second)
	f.requireEveryPairReads(o, 0, 2)
}

func TestPositionsThatAnOwnerLeftDetectARollback(t *testing.T) {
	f := newMoveFixture(t)
	left := f.rollBackSource(f.coldStart("a"))
	f.Network.Isolate("store-2")
	f.startMove(2)
	f.waitUntil(func() bool { return f.getReport(1).AwaitedGrant == 1 })
	positions := []*nodepb.WitnessedPosition{{Incarnation: left.Incarnation, BootId: left.Boot, LogPosition: left.Log}}
	releases := []*nodepb.OwnerRelease{{DiskId: uint64(f.disk.ID), GrantNumber: 1, Positions: positions}}
	f.Nodes[1].ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_ReleaseOwners{ReleaseOwners: &nodepb.ReleaseOwners{Releases: releases}}})
	f.RunFor(scriptTimeout)
	require.True(t, f.hasDetectedRollback(1))
	require.False(t, f.getReport(3).IsCopied)
}

func TestRestartedSourceServesOnceItsOwnerIsNotMissing(t *testing.T) {
	for name, endWait := range map[string]func(*fixture, *owner){
		"the owner returns":                       func(f *fixture, _ *owner) { f.Network.Heal() },
		"the owner returns with a stopped device": func(f *fixture, o *owner) { o.session.Stop(); f.Network.Heal() },
		"a cold start supersedes it":              func(f *fixture, _ *owner) { f.coldStart("c") },
		"the controller releases it":              func(f *fixture, _ *owner) { f.Authority.ReleaseOwners(f.disk, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(t)
			o := f.coldStart("a")
			f.write(o, 0, 1)
			f.Network.Isolate("a")
			for _, index := range allNodes {
				f.restartNode(index)
			}
			f.startMove(2)
			f.prepare("b") // The destination of a handoff has no positions yet.
			f.RunFor(scriptTimeout)
			require.False(t, f.getReport(3).IsCopied)
			endWait(f, o)
			f.finishMove()
			require.Equal(t, value(1), f.getStored(3, 0))
			require.Zero(t, f.getReport(0).AwaitedGrant)
		})
	}
}

// A source that is rolled back to before the joint configuration would accept writes
// without the learner, which its copy lacks.
func checkLearnerDetectsARolledBackSource(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.RunFor(20 * time.Second)
	snapshot := f.Nodes[1].FileSystem.Clone()
	resumeReports := f.hold(func(packet *storetest.Packet) bool {
		return packet.From == "store-1" && packet.Message.Kind == wire.KindWitness
	})
	f.Authority.SetDown(true)
	f.startMove(2)
	require.NoError(t, f.Nodes[3].Replica.InstallSegment(f.disk.Tokens[0]))
	f.Nodes[3].ScheduleTick()
	f.hold(func(packet *storetest.Packet) bool {
		return packet.To == "store-2" && packet.Message.ConfigVersion == 2
	})
	f.waitForCopy()
	f.restartNode(3)
	f.Nodes[1].RollBack(snapshot)
	resumeReports()
	f.Nodes[1].Start()
	f.hold(f.selectRequests("a", []int{0, 3}))
	f.requirePending(f.submit(o, newWrite(0, 1, 1)))
	require.True(t, f.hasDetectedRollback(1))
}

func TestRunningNodeIgnoresTheBootOfACopyOfItsDirectory(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.RunFor(quietPeriod)
	f.observe = func(packet *storetest.Packet) {
		if packet.To == "store-1" && packet.Message.Kind == wire.KindWitness && packet.Message.IsReply() {
			packet.Message.Position.Boot += 1 << 32
		}
	}
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	require.False(t, f.hasDetectedRollback(1))
}
