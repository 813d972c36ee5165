package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// skipVerification tells restarted nodes that they have never acknowledged a write, for a test of another rule.
func (f *fixture) skipVerification(nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		position := &nodepb.WitnessedPosition{Incarnation: f.Nodes[index].GetIncarnation()}
		release := &nodepb.OwnerRelease{DiskId: uint64(f.disk.ID), GrantNumber: f.disk.LastGrantNumber, ExactPosition: position}
		command := &nodepb.StoreCommand_ReleaseOwners{ReleaseOwners: &nodepb.ReleaseOwners{Releases: []*nodepb.OwnerRelease{release}}}
		session, _ := f.Nodes[index].Replica.OpenSession()
		require.NoError(f.t, session.ApplyCommand(&nodepb.StoreCommand{Body: command}))
	}
}

// coldStartAfter is coldStart with the positions of the previous owner.
func (f *fixture) coldStartAfter(previous *owner, host string) *owner {
	f.t.Helper()
	o := f.attach(host)
	require.NoError(f.t, o.attachment.ImportPositions(previous.attachment.ExportState()))
	_, err := f.register(o)
	require.NoError(f.t, err)
	f.start(o)
	f.waitUntil(o.isHolding)
	return o
}

// loseLastWrite completes a write of 2 to block 0 on nodes 0 and 1. Both lose power together with the host, before any
// witness knows of it, and node 0 returns without it. Node 1 stays down. The result is the owner's state before that write.
func (f *fixture) loseLastWrite(isSettled bool) (earlierState []byte) {
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(20 * time.Second)
	snapshot, earlierState := f.Nodes[0].FileSystem.Clone(), o.attachment.ExportState()
	f.Authority.SetIgnoresHeartbeats(true)
	resumeReports := f.hold(func(packet *storetest.Packet) bool { return packet.Message.Kind >= wire.KindWitness })
	f.hold(f.selectRequests("a", []int{2}))
	if f.write(o, 0, 2); isSettled {
		f.RunFor(quietPeriod)
	}
	o.host.Crash()
	f.Nodes[1].Crash()
	f.Nodes[0].RollBack(snapshot)
	resumeReports()
	f.Nodes[0].Start()
	return earlierState
}

// startAndRead returns a new owner, which registers no grant, and its read of block 0.
func (f *fixture) startAndRead(inexactState []byte) (*owner, *vdisk.Request) {
	o := f.attach("b")
	noPositions := client.SelectPositions(f.disk.ID, nil, make([][]client.StateMember, 1))
	require.NoError(f.t, o.attachment.ImportPreviousStates(&nodepb.DiskAssignment{MergedStoreState: inexactState, ExactStoreState: noPositions}))
	f.start(o)
	return o, f.submit(o, newRead(0, 1))
}

func (f *fixture) requireLastWriteSurvives(o *owner, read *vdisk.Request) {
	f.t.Helper()
	f.waitFor(read)
	require.Equal(f.t, []value{2}, parseBlocks(read))
	f.RunFor(scriptTimeout)
	f.requireEveryPairReads(o, 0, 2)
}

func checkShortRollbackWaitsForTheAbsentVoter(t testing.TB) {
	for _, isSettled := range []bool{false, true} {
		f := newFixture(t)
		o, read := f.startAndRead(f.loseLastWrite(isSettled))
		f.RunFor(10 * time.Minute)
		f.requirePending(read)
		stall, _ := o.attachment.GetStall()
		require.Contains(t, stall.Detail, "`store abandon store-1`")
		f.Nodes[1].Start()
		f.requireLastWriteSurvives(o, read)
	}
}

func TestSupersededOwnerVerifiesNoReplicaThatLostItsSuccessorsFence(t *testing.T) {
	f := newFixture(t)
	superseded := f.coldStart("stale")
	f.write(superseded, 0, 1)
	f.RunFor(20 * time.Second)
	snapshot := f.Nodes[0].FileSystem.Clone()
	f.Authority.SetDown(true)
	resumeSuperseded := f.hold(func(packet *storetest.Packet) bool { return packet.From == "stale" })
	resumeReports := f.hold(func(packet *storetest.Packet) bool { return packet.Message.Kind >= wire.KindWitness })
	f.hold(f.selectRequests("a", []int{2}))
	lost := f.coldStart("a")
	f.write(lost, 0, 2)
	lost.host.Crash()
	f.Nodes[1].Crash()
	f.Nodes[0].RollBack(snapshot)
	resumeReports()
	f.Nodes[0].Start()
	session, _ := f.Nodes[0].Replica.OpenSession()
	admission := &nodepb.AdmitStore{SupersededGrants: []*nodepb.SupersededGrants{{DiskId: uint64(f.disk.ID), GrantNumber: 1}}}
	require.NoError(t, session.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: admission}}))
	resumeSuperseded()
	staleRead := f.submit(superseded, newRead(0, 1))
	f.RunFor(scriptTimeout)
	f.requirePending(staleRead)

	o, read := f.startAndRead(nil)
	f.RunFor(scriptTimeout)
	f.requirePending(read)
	f.Nodes[1].Start()
	f.requireLastWriteSurvives(o, read)
}

func TestOnlyAProvisionalSupersededGrantIsLowered(t *testing.T) {
	for _, isProvisional := range []bool{true, false} {
		f := newFixture(t)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.Authority.SetDown(true)
		f.Nodes[0].Crash()
		f.Nodes[1].Crash()
		f.Nodes[0].Start()
		session, _ := f.Nodes[0].Replica.OpenSession()
		admission := &nodepb.AdmitStore{SupersededGrants: []*nodepb.SupersededGrants{{DiskId: uint64(f.disk.ID), GrantNumber: 1, IsProvisional: isProvisional}}}
		require.NoError(t, session.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: admission}}))
		read := f.submit(o, newRead(0, 1))
		f.RunFor(scriptTimeout)
		f.requirePending(read)

		release := &nodepb.OwnerRelease{DiskId: uint64(f.disk.ID), SupersededGrants: &nodepb.SupersededGrants{DiskId: uint64(f.disk.ID)}}
		require.NoError(t, session.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_ReleaseOwners{ReleaseOwners: &nodepb.ReleaseOwners{Releases: []*nodepb.OwnerRelease{release}}}}))
		require.Equal(t, isProvisional, f.RunUntil(scriptTimeout, func() bool { return f.finished[read] }))
	}
}

func TestShortRollbackWaitsForAVoterThatIsBackButSlow(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindPullUnsettled, wire.KindCompare, wire.KindPullSettled} {
		f := newFixture(t)
		o, read := f.startAndRead(f.loseLastWrite(kind != wire.KindPullUnsettled))
		f.hold(func(packet *storetest.Packet) bool {
			return packet.From == "store-1" && (packet.To == "b" || packet.Message.Kind == kind && packet.Message.IsReply())
		})
		f.Nodes[1].Start()
		f.RunFor(scriptTimeout)
		f.requirePending(read)
		f.releaseAll()
		f.requireLastWriteSurvives(o, read)
	}
}

func TestShortRollbackSurvivesAVoterThatDiesAfterItConnects(t *testing.T) {
	for _, isSettled := range []bool{false, true} {
		for packetCount := 1; packetCount < 40; packetCount++ {
			f := newFixture(t)
			o, read := f.startAndRead(f.loseLastWrite(isSettled))
			f.RunFor(2 * time.Second)
			sent := f.recordPackets(func(packet *storetest.Packet) bool { return packet.From == "store-1" })
			f.Nodes[1].Start()
			f.RunUntil(scriptTimeout, func() bool { return len(*sent) >= packetCount })
			f.Nodes[1].Crash()
			f.RunFor(scriptTimeout)
			f.Nodes[1].Start()
			f.requireLastWriteSurvives(o, read)
		}
	}
}

func TestInexactStateVerifiesNothingAfterALostOwner(t *testing.T) {
	f := newFixture(t)
	earlierState := f.coldStart("c").attachment.ExportState()
	f.loseLastWrite(false)
	o := f.attach("b")
	require.NoError(t, o.attachment.ImportPreviousStates(&nodepb.DiskAssignment{MergedStoreState: earlierState}))
	f.start(o)
	read := f.submit(o, newRead(0, 1))
	f.RunFor(scriptTimeout)
	f.Nodes[1].Start()
	f.requireLastWriteSurvives(o, read)
}

func TestOnlyAnOperatorEndsTheWaitForAnAbsentVoter(t *testing.T) {
	f := newMoveFixture(t)
	o, read := f.startAndRead(f.loseLastWrite(false))
	f.Authority.ReleaseOwners(f.disk, f.disk.LastGrantNumber)
	f.startMove(1)
	f.RunFor(10 * time.Minute)
	f.requirePending(read)
	require.False(t, f.getReport(3).IsCopied)

	f.Authority.AbandonIncarnations(f.Nodes[1].GetIncarnation())
	f.waitFor(read)
	f.finishMove()
	require.Equal(t, []value{1}, f.read(o, 0, 1))
}

func TestEmptyDirectoryDoesNotEndTheWaitForAVoter(t *testing.T) {
	f := newFixture(t)
	o, read := f.startAndRead(f.loseLastWrite(false))
	mounted := f.Nodes[1].FileSystem
	f.Nodes[1].Wipe()
	f.Nodes[1].Start()
	f.RunFor(10 * time.Minute)
	f.requirePending(read)
	f.Nodes[1].RollBack(mounted)
	f.Nodes[1].Start()
	f.requireLastWriteSurvives(o, read)
}

// TestInexactPositionsStillRevealARollback rolls a node back to before the last owner that left its state.
func TestInexactPositionsStillRevealARollback(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.rollBackSource(o)
	f.Network.Isolate("store-2")
	f.startAndRead(o.attachment.ExportState())
	f.waitUntil(func() bool { return f.hasDetectedRollback(1) })
}

func TestRestartedVotersNeedNoAbsentOneOnceVerified(t *testing.T) {
	for name, verify := range map[string]func(*fixture, *owner){
		"by a catch-up": func(f *fixture, o *owner) {
			o.host.Crash()
			f.restartNode(0)
			f.RunFor(4 * quietPeriod)
			f.Nodes[1].Crash()
		},
		"by the running owner": func(f *fixture, o *owner) {
			f.Nodes[1].Crash()
			f.restartNode(0)
			f.RunFor(4 * quietPeriod)
			o.host.Crash()
		},
		"by the state of a stopped owner": func(f *fixture, o *owner) {
			o.host.Crash()
			f.Nodes[1].Crash()
			f.restartNode(0)
			f.restartNode(2)
			f.coldStartAfter(o, "b").host.Crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			o := f.coldStart("a")
			f.write(o, 0, 1)
			verify(f, o)
			require.Equal(t, []value{1}, f.read(f.coldStart("c"), 0, 1))
		})
	}
}

const fullDiskBlockCount, fullDiskWriteCount, fullDiskWriteBlocks = 2048, 24, 32

// restartFullNodes restarts three full nodes, each of which lacks writes, after the loss of the host.
func (f *fixture) restartFullNodes() {
	o := f.coldStart("a")
	f.hold(isRepair)
	for index := range uint64(fullDiskWriteCount) {
		resume := f.hold(f.selectRequests("a", []int{int(index % 3)}, wire.KindWrite))
		f.waitFor(f.submit(o, newWrite(index*fullDiskWriteBlocks, fullDiskWriteBlocks, 1)))
		resume()
	}
	f.RunFor(quietPeriod)
	o.host.Crash()
	for _, node := range f.Nodes[:vdisk.ReplicaCount] {
		node.Crash()
		node.SetFull(true)
		node.Start()
	}
	clear(f.holds)
}

func (f *fixture) requireFullDiskReads(o *owner) {
	for index := range uint64(fullDiskWriteCount) {
		require.Equal(f.t, []value{1}, f.read(o, (index+1)*fullDiskWriteBlocks-1, 1))
	}
}

func TestFullNodesVerifyEachOtherWithoutSpace(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, fullDiskBlockCount, fullDiskBlockCount)
	f.restartFullNodes()
	f.requireFullDiskReads(f.coldStart("b"))
	require.Positive(t, f.getReport(0).DamagedBlockCount)
	for _, node := range f.Nodes {
		node.SetFull(false)
	}
	f.waitUntil(func() bool { return f.getReport(0).DamagedBlockCount == 0 })
}

// TestFullNodesServeACopyWithoutAHost is TestFullNodesVerifyEachOtherWithoutSpace with a learner instead of a new owner.
func TestFullNodesServeACopyWithoutAHost(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, fullDiskBlockCount, fullDiskBlockCount)
	f.restartFullNodes()
	f.Authority.ReleaseOwners(f.disk, f.disk.LastGrantNumber)
	f.startMove(2)
	f.finishMove()
	for _, index := range []int{0, 1, 3} {
		require.Zero(t, f.getReport(index).DamagedBlockCount)
	}
	f.requireFullDiskReads(f.coldStart("b"))
}

// TestCopyFromAnUnverifiedVoterNeedsAllThree has a learner that is connected to the only holder of a write, but gets no data from it.
func TestCopyFromAnUnverifiedVoterNeedsAllThree(t *testing.T) {
	f := newMoveFixture(t)
	f.loseLastWrite(false)
	f.hold(func(packet *storetest.Packet) bool {
		return packet.From == "store-1" && packet.Message.Kind == wire.KindPullUnsettled && packet.Message.IsReply()
	})
	sent := f.recordPackets(func(packet *storetest.Packet) bool {
		return packet.From == "store-3" && packet.To == "store-0" && packet.Message.Kind == wire.KindCompare
	})
	f.Nodes[1].Start()
	f.Authority.ReleaseOwners(f.disk, f.disk.LastGrantNumber)
	f.startMove(1)
	f.RunFor(10 * time.Minute)
	require.NotEmpty(t, *sent, "the unverified voter has served the learner")
	require.False(t, f.getReport(3).IsCopied)
	f.releaseAll()
	f.finishMove()
	f.requireLastWriteSurvives(f.startAndRead(nil))
}

func TestExactPositionVerifiesAReplicaWhoseHistoryHasForgottenItsBoot(t *testing.T) {
	f := newFixture(t)
	previous := f.coldStart("a")
	f.write(previous, 0, 1)
	f.RunFor(quietPeriod)
	previous.host.Crash()
	var exact wire.Position
	for _, position := range client.ListPositions(f.disk.ID, 1, previous.attachment.ExportState(), 0) {
		if position.Incarnation == f.Nodes[0].GetIncarnation() {
			exact = position
		}
	}
	release := &nodepb.OwnerRelease{
		DiskId: uint64(f.disk.ID), GrantNumber: 1, ExactPosition: &nodepb.WitnessedPosition{Incarnation: exact.Incarnation, BootId: exact.Boot, LogPosition: exact.Log},
	}
	f.Nodes[1].Crash()
	for bootCount := range 2 * wire.MaxBootCount {
		// A boot that stores nothing is forgotten first.
		_, err := f.Nodes[0].Engine.SetMetadata(engine.SegmentKey{Disk: f.disk.ID + 1}, nil)
		require.NoError(t, err)
		_, err = f.Nodes[0].Engine.Commit()
		require.NoError(t, err)
		f.restartNode(0)
		f.RunFor(quietPeriod)
		require.True(t, f.getReport(0).IsUnverified)
		f.Nodes[0].ReleaseOwner(release)
		f.RunFor(quietPeriod)
		require.False(t, f.getReport(0).IsUnverified, "boot %d", bootCount)
	}
}
