package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// membershipRules has a scenario per rule, which fails under the mutation that removes the rule.
var membershipRules = map[testhook.Mutation]func(testing.TB){
	testhook.DropOldMajority:     checkJointQuorumHasTwoVoters,
	testhook.DropNewMajority:     checkSharedSlotNeedsTheLearner,
	testhook.VoteBeforeRebuild:   checkCopyHasTwoSources,
	testhook.CopyFromOneSource:   checkCopyHasTwoSources,
	testhook.DropUnsettledCopy:   checkCopyHasUnsettledWrites,
	testhook.CopySettledFirst:    checkCopyHasAWriteThatSettlesMeanwhile,
	testhook.DropFenceCopy:       checkCopyHasTheFence,
	testhook.DropCopyFilter:      checkLearnersSealFiltersTheCopy,
	testhook.KeepEarlierCopy:     checkCopyCountsForOneVersion,
	testhook.IgnoreSealGap:       checkLearnerDiscardsWritesBelowPrunedSeals,
	testhook.AcceptStaleDrop:     checkStaleDropIsIgnored,
	testhook.IgnorePromise:       checkAcceptorKeepsItsPromise,
	testhook.DropOwnerWitness:    checkRolledBackSourceWaitsForTheOwner,
	testhook.DropLearnerWitness:  checkLearnerDetectsARolledBackSource,
	testhook.DropVerification:    checkShortRollbackWaitsForTheAbsentVoter,
	testhook.KeepOldGeneration:   checkOlderGenerationNeverSeeds,
	testhook.DropGenerationFence: checkGenerationFencesEarlierGrants,
}

func TestMembershipRules(t *testing.T) {
	for mutation, checkRule := range membershipRules {
		t.Run(string(mutation), func(t *testing.T) { checkRule(t) })
	}
}

// newMoveFixture has the voters 0 to 2 and the spare nodes 3 and 4.
func newMoveFixture(t testing.TB) *fixture {
	return newCustomFixture(t, storetest.Config{NodeCount: 5}, 16, 16)
}

func (f *fixture) getReport(nodeIndex int) replica.Report {
	return f.Nodes[nodeIndex].GetReport(f.disk.GetKey(0))
}

// startMove makes node 3 the learner of a slot until finishMove.
func (f *fixture) startMove(slot int) {
	f.Authority.IsPromotionPaused = true
	f.Authority.AddLearner(f.disk, 0, slot, f.Nodes[3])
}

func (f *fixture) waitForCopy() {
	f.t.Helper()
	f.waitUntil(func() bool {
		return f.getReport(3).IsCopied && f.getReport(3).ConfigVersion == f.disk.Configs[0].Version
	})
}

func (f *fixture) finishMove() {
	f.t.Helper()
	f.Authority.IsPromotionPaused = false
	f.Authority.SetDown(false)
	f.waitForRebuild()
}

// resumeRepair releases no held request of a host.
func (f *fixture) resumeRepair() {
	clear(f.holds)
	f.Network.ReleaseHeld(isRepair)
}

func isPull(packet *storetest.Packet) bool { return packet.Message.Kind > wire.KindCompare }

func checkJointQuorumHasTwoVoters(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.hold(isPull)
	f.writeWithout(o, 0, 0, 1)
	f.startMove(2)
	f.RunFor(quietPeriod)
	f.hold(f.selectRequests("a", []int{1, 2}, wire.KindRead))
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	f.releaseAll()
	f.waitFor(read)
	require.Equal(t, []value{1}, parseBlocks(read))
}

func checkSharedSlotNeedsTheLearner(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.startMove(2)
	f.waitForCopy()
	f.hold(f.selectRequests("a", []int{1, 3}))
	write := f.submit(o, newWrite(0, 1, 1))
	f.requirePending(write)
	f.Network.ReleaseHeld(f.selectRequests("a", []int{3}))
	f.waitFor(write)
}

func checkCopyHasTwoSources(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 0, 0, 1)
	f.writeWithout(o, 1, 1, 2)
	f.startMove(2)
	f.waitForCopy()
	require.Equal(t, []value{1, 2}, []value{f.getStored(3, 0), f.getStored(3, 1)})
}

func checkCopyHasUnsettledWrites(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 1, 0, 1)
	o.host.Crash()
	f.startMove(2)
	f.waitForCopy()
	require.Equal(t, value(1), f.getStored(3, 0))
	require.Equal(t, 1, f.getUnsettledCount(3))
}

func checkCopyHasAWriteThatSettlesMeanwhile(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 1, 0, 1)
	isWatermark := f.selectRequests("a", allNodes, wire.KindFence)
	resumeWatermarks := f.hold(isWatermark)
	requestCount := 0
	f.hold(func(packet *storetest.Packet) bool {
		if packet.From != "store-3" || packet.To != "store-0" || !isRepair(packet) || packet.Message.FirstBlock != 0 {
			return false
		}
		requestCount++
		return requestCount > 1
	})
	f.startMove(2)
	f.waitUntil(func() bool { return requestCount == 2 })
	resumeWatermarks()
	f.Network.ReleaseHeld(isWatermark)
	f.waitUntil(func() bool { return f.getUnsettledCount(0) == 0 })
	f.resumeRepair()
	f.waitForCopy()
	require.Equal(t, value(1), f.getStored(3, 0))
}

func checkCopyHasTheFence(t testing.TB) {
	f := newMoveFixture(t)
	o := f.handOff(f.coldStart("a"), "b")
	o.host.Crash()
	f.startMove(2)
	f.waitForCopy()
	for _, index := range allNodes {
		f.Nodes[index].Crash()
	}
	var fences []vdisk.Epoch
	f.attach("c").attachment.QueryFence(func(fence vdisk.Epoch) { fences = append(fences, fence) })
	f.waitUntil(func() bool { return len(fences) > 0 })
	require.Equal(t, o.heldEpoch, fences[0])
}

func checkLearnersSealFiltersTheCopy(t testing.TB) {
	f := newMoveFixture(t)
	f.abandonWrite()
	f.hold(func(packet *storetest.Packet) bool { return packet.From == "store-2" && isPull(packet) })
	f.startMove(0)
	f.RunFor(quietPeriod)
	o := f.coldStartWithout("b", 2)
	f.write(o, 1, 3)
	f.resumeRepair()
	f.finishMove()
	require.Equal(t, value(1), f.getStored(3, 0))
	f.requireEveryPairReads(o, 0, 1, 3)
}

func checkCopyCountsForOneVersion(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.startMove(2)
	f.waitForCopy()
	f.hold(isRepair)
	f.Authority.SetDown(true)
	f.Authority.AbandonLearner(f.disk, 0)
	require.NoError(t, o.attachment.UpdateSegments(f.disk.Tokens))
	f.writeWithout(o, 1, 0, 1)
	f.startMove(2)
	f.Authority.SetDown(false)
	f.RunFor(quietPeriod)
	require.Equal(t, replica.Report{Key: f.disk.GetKey(0), ConfigVersion: 4}, f.getReport(3))
	f.resumeRepair()
	f.finishMove()
	f.requireEveryPairReads(o, 0, 1)
}

func checkLearnerDiscardsWritesBelowPrunedSeals(t testing.TB) {
	f := newMoveFixture(t)
	deposed := f.coldStart("a")
	f.hold(f.selectRequests("a", allNodes))
	f.write(f.coldStart("b"), 0, 1)
	f.RunFor(quietPeriod)
	o := f.coldStart("c")
	f.RunFor(3 * replica.CompareDelay)
	f.hold(isRepair)
	f.startMove(2)
	require.NoError(t, deposed.attachment.UpdateSegments(f.disk.Tokens))
	f.requirePending(f.submit(deposed, newWrite(1, 1, 9)))
	require.Equal(t, value(9), f.getStored(3, 1), "the empty learner has no fence")
	f.resumeRepair()
	f.finishMove()
	f.requireEveryPairReads(o, 0, 1, 0)
}

func checkStaleDropIsIgnored(t testing.TB) {
	f := newMoveFixture(t)
	f.write(f.coldStart("a"), 0, 1)
	f.startMove(2)
	f.Authority.AbandonLearner(f.disk, 0)
	drop := f.disk.Tokens[0]
	f.startMove(2)
	f.finishMove()
	require.NoError(t, f.Nodes[3].Replica.InstallSegment(drop))
	require.Equal(t, value(1), f.getStored(3, 0))
	require.True(t, f.isVoting(3))
}

// proposeSuccessor returns the promised ballot, the accepted ballot and the accepted successor, or nil without an answer.
func (f *fixture) proposeSuccessor(nodeIndex int, token []byte, ballot uint64, successor string) []any {
	node := f.Nodes[nodeIndex]
	node.TakeReports()
	proposals := []*nodepb.SuccessorProposal{{Configuration: token, Ballot: ballot, Successor: []byte(successor)}}
	node.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Propose{Propose: &nodepb.ProposeSuccessors{Proposals: proposals}}})
	f.RunFor(quietPeriod)
	reports := node.TakeReports()
	if len(reports) == 0 {
		return nil
	}
	return []any{int(reports[0].PromisedBallot), int(reports[0].AcceptedBallot), string(reports[0].AcceptedSuccessor)}
}

func checkAcceptorKeepsItsPromise(t testing.TB) {
	f := newMoveFixture(t)
	o, token := f.coldStart("a"), f.disk.Tokens[0]
	require.Equal(t, []any{5, 0, ""}, f.proposeSuccessor(0, token, 5, ""))
	f.restartNode(0)
	require.Equal(t, []any{5, 0, ""}, f.proposeSuccessor(0, token, 4, "lower"))
	require.Equal(t, []any{5, 5, "first"}, f.proposeSuccessor(0, token, 5, "first"))
	f.restartNode(0)
	require.Equal(t, []any{7, 5, "first"}, f.proposeSuccessor(0, token, 7, ""))
	f.writeWithout(o, 1, 0, 1)

	f.Nodes[1].SetCommitStalled(true)
	require.Nil(t, f.proposeSuccessor(1, token, 7, ""), "the promise is not durable")
	f.Nodes[1].SetCommitStalled(false)

	f.startMove(2)
	require.Equal(t, []any{1, 0, ""}, f.proposeSuccessor(0, f.disk.Tokens[0], 1, ""), "each version has its own instance")
	require.Equal(t, []any{1, 0, ""}, f.proposeSuccessor(0, token, 9, "late"))
	require.Equal(t, []any{0, 0, ""}, f.proposeSuccessor(3, f.disk.Tokens[0], 1, ""), "a learner is no acceptor")
}

func TestMoveServesWithAnyOneNodeDownBeforeTheCopy(t *testing.T) {
	for failedIndex := range 4 {
		f := newMoveFixture(t)
		f.write(f.coldStart("a"), 0, 1)
		f.coldStart("b")
		o := f.coldStart("c") // The learner needs the seal that this one inherits.
		f.hold(isPull)
		f.startMove(2)
		f.Nodes[failedIndex].Crash()
		require.NoError(t, o.attachment.UpdateSegments(f.disk.Tokens))
		startTime := f.Now()
		f.write(o, 1, 2)
		require.Equal(t, []value{1, 2}, f.read(o, 0, 2))
		require.Less(t, f.Now()-startTime, 100*time.Millisecond, "without node %d", failedIndex)
	}
}

func TestDiskLossDuringAMoveLosesNothing(t *testing.T) {
	for wipedIndex := range 4 {
		for _, hasRestarts := range []bool{false, true} {
			f := newMoveFixture(t)
			o := f.coldStart("a")
			f.hold(isPull)
			for _, index := range allNodes {
				f.writeWithout(o, index, uint64(index), value(index+1))
			}
			f.startMove(2)
			f.RunFor(quietPeriod)
			f.write(o, 3, 4)
			f.wipeNode(wipedIndex)
			for index := 0; hasRestarts && index < len(f.Nodes); index++ {
				f.restartNode(index)
			}
			f.resumeRepair()
			f.finishMove()
			f.requireEveryPairReads(o, 0, 1, 2, 3, 4)
		}
	}
}

func TestLearnerUsesTheLeavingVoterIfAnotherSourceHangs(t *testing.T) {
	for hungIndex := range 2 {
		f := newMoveFixture(t)
		f.write(f.coldStart("a"), 0, 1)
		f.Nodes[hungIndex].SetCommitStalled(true)
		f.startMove(2)
		f.waitForCopy()
		require.Equal(t, value(1), f.getStored(3, 0))
	}
}

func TestLearnerTakesTheOnlyIntactCopyFromTheLeavingVoter(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.corruptStored(0, 1)
	f.corruptStored(1, 1)
	f.Nodes[2].Crash()
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.RunFor(scriptTimeout)
	f.restartNode(3)
	f.RunFor(scriptTimeout)
	f.Nodes[2].Start()
	f.finishMove()
	for _, index := range []int{3, 0, 1} {
		f.waitForIntactCopy(index, 0, 1)
	}
}

func TestLostBlockDelaysTheReplacementOfADeadVoterUntilItIsAbandoned(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 1, 0, 1)
	f.corruptStored(0, 1)
	f.Nodes[2].Crash()
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.RunFor(2 * replica.MissingBlockTimeout)
	require.EqualValues(t, 1<<2, f.getReport(3).AwaitedVoters)
	f.write(o, 1, 2)
	f.Authority.AbandonIncarnations(f.disk.Configs[0].Members[2].Incarnation)
	f.waitForRebuild()
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	f.Authority.AbandonFormerReplicas(f.disk)
	f.requireDataLoss(o, 0)
}

func TestLearnerReportsThatItLacksSourcesOrSpace(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, 1024, 1024)
	f.waitFor(f.submit(f.coldStart("a"), newWrite(0, 1024, 1)))
	f.Network.Cut("store-3", "store-0")
	f.Network.Cut("store-3", "store-1")
	f.startMove(2)
	f.waitUntil(func() bool { return f.getReport(3).IsBehind })
	f.Authority.AbandonLearner(f.disk, 0)
	f.waitUntil(func() bool { return f.getReport(3) == replica.Report{} })

	f.Network.Heal()
	f.wipeNode(3)
	f.Nodes[3].SetFull(true)
	f.startMove(2)
	f.waitUntil(func() bool { return f.getReport(3).IsBehind })
	f.Nodes[3].SetFull(false)
	f.waitForCopy()
	require.False(t, f.getReport(3).IsBehind)
}

func TestVotersReturnAfterRunningOnEmptyDirectories(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 2, 0, 1)
	var directories []*engine.MemoryFileSystem
	for index := range 2 {
		f.Nodes[index].Crash()
		directories = append(directories, f.Nodes[index].FileSystem)
		f.wipeNode(index)
	}
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	require.True(t, f.disk.Configs[0].IsJoint())
	for index, directory := range directories {
		f.Nodes[index].RollBack(directory)
		f.Nodes[index].Start()
	}
	f.waitFor(read)
	f.waitForRebuild()
	f.requireEveryPairReads(o, 0, 1)
	for _, member := range f.disk.Configs[0].Members {
		require.Equal(t, uint32(1), member.JoinedVersion)
	}
}
