package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

func (f *fixture) recoverSegment(seedSlots uint8, nodeIndexes ...int) {
	var nodes []*storetest.Node
	for _, index := range nodeIndexes {
		nodes = append(nodes, f.Nodes[index])
	}
	f.Authority.RecoverSegment(f.disk, 0, seedSlots, nodes...)
}

func TestGenerationHasEveryWriteOfItsOnlySeed(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.writeWithout(o, 0, 1, 2)
	f.writeWithout(o, 1, 2, 3)
	o.host.Crash()
	f.wipeNode(1)
	f.wipeNode(2)
	f.restartNode(0)
	f.RunFor(quietPeriod)
	f.recoverSegment(0b001, 0, 1, 2)
	f.waitForRebuild()
	f.requireEveryPairReads(f.coldStart("b"), 0, 1, 0, 3)
}

func TestGenerationMergesItsSeedsEvenIfTheyAreSuspected(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 0, 0, 1)
	f.writeWithout(o, 1, 1, 2)
	o.host.Crash()
	f.Nodes[2].Wipe()
	for index := range 2 {
		f.Nodes[index].ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: &nodepb.AdmitStore{IsRolledBack: true}}})
	}
	f.RunFor(scriptTimeout)
	f.hold(isPull)
	f.recoverSegment(0b011, 0, 1, 3)
	f.RunFor(quietPeriod)
	require.False(t, f.isVoting(0) || f.isVoting(1) || f.isVoting(3))
	f.restartNode(0)
	f.resumeRepair()
	f.waitForRebuild()
	f.requireEveryPairReads(f.coldStart("b"), 0, 1, 2)
}

// requireLostRange reads a block without each of the first three nodes in turn.
func (f *fixture) requireLostRange(o *owner, block uint64) {
	for _, nodeIndex := range allNodes {
		f.hold(f.selectRequests(o.host.Name, []int{nodeIndex}))
		read := f.submit(o, newRead(block, 1))
		f.waitUntil(func() bool { return f.finished[read] })
		require.ErrorIs(f.t, read.Err, client.ErrLostRange)
		f.releaseAll()
	}
}

func TestGenerationWithoutASeedFailsReadsUntilTheirBlocksAreOverwritten(t *testing.T) {
	f := newFixture(t)
	f.write(f.coldStart("a"), 0, 1)
	f.recoverSegment(0, 0, 1, 2)
	o := f.coldStart("b")
	f.requireLostRange(o, 0)
	f.write(o, 0, 2)
	for _, nodeIndex := range allNodes {
		f.wipeNode(nodeIndex)
		f.waitForRebuild()
	}
	f.requireEveryPairReads(o, 0, 2)
	f.requireLostRange(o, 1)
}

func TestGenerationFailsReadsOfTheBlocksThatItsIncompleteSeedLacks(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.hold(isPull)
	f.startMove(2)
	f.waitUntil(func() bool { return f.getReport(0).ConfigVersion == 2 && f.getReport(3).ConfigVersion == 2 })
	f.write(o, 1, 2)
	f.RunFor(quietPeriod)
	o.host.Crash()
	f.recoverSegment(0b100, 0, 1, 3)
	f.RunFor(quietPeriod)
	f.resumeRepair()
	f.waitForRebuild()
	o = f.coldStart("b")
	require.Equal(t, []value{2}, f.read(o, 1, 1))
	f.requireLostRange(o, 0)
}

func checkOlderGenerationNeverSeeds(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.writeWithout(o, 0, 0, 2)
	f.RunFor(quietPeriod)
	o.host.Crash()
	f.Nodes[1].Crash()
	f.Nodes[2].Crash()
	f.recoverSegment(0b001, 0, 3, 4)
	f.waitForRebuild()
	o = f.coldStart("b")
	require.Equal(t, []value{1}, f.read(o, 0, 1))
	f.Nodes[1].Start()
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[1])
	f.waitForRebuild()
	f.restartNode(1)
	f.requireEveryPairReads(o, 0, 1)
}

func checkGenerationFencesEarlierGrants(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.recoverSegment(0b001, 0, 3, 4)
	f.waitForRebuild()
	f.requirePending(f.submit(o, newWrite(0, 1, 1)))
	require.NotZero(t, o.deposingEpoch)
}

func TestNodeDescribesDataThatDoesNotVote(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	f.wipeNode(0)
	f.wipeNode(1)
	f.Nodes[2].ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: &nodepb.AdmitStore{IsRolledBack: true}}})
	f.RunFor(quietPeriod)
	describeSegments := func(nodeIndex int) []*nodepb.SegmentReport {
		f.Nodes[nodeIndex].TakeReports()
		f.Nodes[nodeIndex].ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Describe{Describe: &nodepb.DescribeSegments{DiskId: uint64(f.disk.ID), RequestId: 7}}})
		return f.Nodes[nodeIndex].TakeReports()
	}
	empty := describeSegments(1)[0]
	require.Equal(t, []any{uint64(0), uint32(0), false}, []any{empty.LiveBytes, empty.Description.JoinedVersion, empty.Description.WasComplete})
	reports := describeSegments(2)
	require.Len(t, reports, 1)
	description := reports[0].Description
	require.Equal(t, []any{false, f.disk.Tokens[0], uint64(4096)}, []any{reports[0].IsVoting, reports[0].Configuration, reports[0].LiveBytes})
	require.Equal(t, []any{uint64(7), true, uint64(o.heldEpoch), uint64(1), []string{"a"}},
		[]any{description.RequestId, description.WasComplete, description.Fence, description.WatermarkSequence, description.GrantHolders})
}

func TestGenerationFailsReadsOfAbsentBlocksOnlyIfNoSeedIsComplete(t *testing.T) {
	for seedSlots, hasCompleteSeed := range map[uint8]bool{0b110: false, 0b111: true} {
		f := newMoveFixture(t)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.hold(isPull)
		for _, learner := range []int{3, 4} {
			f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[learner])
			f.waitUntil(func() bool { return f.getReport(learner).ConfigVersion != 0 && !f.getReport(learner).IsAwaitingOwner })
			f.write(o, uint64(learner), value(learner))
			f.RunFor(quietPeriod)
			f.Nodes[learner].Crash() // Otherwise it is told to drop its replica.
		}
		o.host.Crash()
		f.recoverSegment(seedSlots, 0, 3, 4)
		f.Nodes[3].Start()
		f.Nodes[4].Start()
		f.RunFor(quietPeriod)
		f.resumeRepair()
		f.waitForRebuild()
		o = f.coldStart("b")
		require.Equal(t, []value{3, 4}, f.read(o, 3, 2))
		if hasCompleteSeed {
			require.Equal(t, []value{1, 0}, f.read(o, 0, 2))
		} else {
			f.requireLostRange(o, 0)
		}
	}
}

// recoverAfterRestore starts generation 16 on nodes from the data of the first, as a controller whose records have only backup.
func (f *fixture) recoverAfterRestore(backup vdisk.SegmentConfig, recoveryUnixMs int64, nodeIndexes ...int) {
	f.disk.Configs[0], f.disk.LastGrantNumber = backup, 1
	f.disk.Configs[0].Version, f.disk.Configs[0].RecoveryUnixMs = vdisk.GetFirstVersion(15), recoveryUnixMs
	f.recoverSegment(0b001, nodeIndexes...)
	f.waitForRebuild()
}

// recoverTwice leaves the abandoned recovery on the crashed nodes 0, 3 and 4, and the later one on nodes 1, 5 and 6.
// The later one has the time 2000. The abandoned one has written 2 to block 0. Without extra grants, that has the version of the returned owner's first write.
func (f *fixture) recoverTwice(extraGrantCount uint32, abandonedUnixMs int64) *owner {
	for range 4 {
		f.AddNode()
	}
	o := f.coldStart("a")
	f.write(o, 0, 1)
	o.host.Crash()
	f.RunFor(quietPeriod)
	backup := f.disk.Configs[0]
	f.Nodes[1].Crash()
	f.Nodes[2].Crash()
	f.recoverAfterRestore(backup, abandonedUnixMs, 0, 3, 4)
	for range extraGrantCount { // Its versions and its fence are then the higher ones.
		f.Authority.AbandonLearner(f.disk, 0)
		f.disk.LastGrantNumber++
	}
	o = f.coldStart("b")
	f.write(o, 0, 2)
	f.write(o, 1, 2)
	o.host.Crash()
	f.RunFor(quietPeriod)
	for _, index := range []int{0, 3, 4} {
		f.Nodes[index].Crash()
	}

	f.disk.Configs[0] = backup
	f.restartNode(1)
	f.recoverAfterRestore(backup, 2000, 1, 5, 6)
	return f.coldStart("c")
}

func TestAbandonedRecoveryRepairsNoBlockOfTheLaterOne(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) { config.ScrubBytesPerSecond = 1 << 20 }}, 16, 16)
	f.write(f.recoverTwice(0, 1000), 0, 3)
	f.RunFor(quietPeriod)
	for _, index := range []int{1, 5, 6} {
		require.Positive(t, f.Nodes[index].FileSystem.CorruptData(newBlock(3)))
	}
	f.RunFor(2 * time.Minute)
	f.Authority.SetDown(true)
	f.restartNode(3)
	formers := &nodepb.FormerReplicaSet{
		DiskId: uint64(f.disk.ID), ConfigurationVersion: f.disk.Configs[0].Version, Id: 1, Replicas: []*nodepb.FormerReplica{{Store: f.Nodes[3].Name, Address: f.Nodes[3].Name}},
	}
	f.Nodes[1].ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_SearchFormerReplicas{SearchFormerReplicas: &nodepb.SearchFormerReplicas{Sets: []*nodepb.FormerReplicaSet{formers}}}})
	f.RunFor(time.Minute)
	require.Equal(t, []uint64{1, 1}, []uint64{f.getReport(1).DamagedBlockCount, f.getReport(1).SearchedFormerSetID})
}

func TestNodeOfAnAbandonedRecoveryJoinsTheLaterOneEmpty(t *testing.T) {
	t.Run("earlier time", func(t *testing.T) { checkJoinAfterAbandonedRecovery(t, 1000, nil) })
	t.Run("later time", func(t *testing.T) { checkJoinAfterAbandonedRecovery(t, 3000, []int64{3000}) })
}

func checkJoinAfterAbandonedRecovery(t *testing.T, abandonedUnixMs int64, abandonedTimes []int64) {
	f := newFixture(t)
	o := f.recoverTwice(4, abandonedUnixMs)
	f.write(o, 2, 3)
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	for _, index := range []int{0, 3, 4} {
		f.restartNode(index)
	}
	f.RunFor(quietPeriod)
	f.write(o, 3, 4) // The learner answers with its higher version.
	install := &nodepb.InstallSegments{Segments: f.disk.Tokens[:1], AbandonedRecoveryTimes: abandonedTimes}
	f.Nodes[3].ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Install{Install: install}})
	f.waitForRebuild()
	f.Nodes[1].Crash()
	require.Equal(t, []value{1, 0, 3, 4}, f.read(o, 0, 4))
	require.Equal(t, value(1), f.getStored(3, 0))
}
