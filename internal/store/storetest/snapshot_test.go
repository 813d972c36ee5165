package storetest_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// snapshotRules has a scenario for each rule whose removal the simulation rarely detects.
var snapshotRules = map[testhook.Mutation]func(testing.TB){
	testhook.CutBeforeReplay:        checkCutWaitsForTheReplay,
	testhook.ConfirmCutOnOneReply:   checkCutNeedsAQuorum,
	testhook.KeepCutWithoutSource:   checkLearnerDropsACutThatASourceHasDeleted,
	testhook.ReadUnverifiedSnapshot: checkRolledBackReplicaServesNoSnapshot,
	testhook.KeepLearnerWithoutCut:  checkSnapshotSurvivesALostCommit,
}

func TestSnapshotRules(t *testing.T) {
	for mutation, checkRule := range snapshotRules {
		t.Run(string(mutation), func(t *testing.T) { checkRule(t) })
	}
}

func (f *fixture) beginCut(o *owner, id vdisk.SnapshotID) *client.PendingCut {
	f.t.Helper()
	pending, err := client.CutDisks(id, o.attachment)
	require.NoError(f.t, err)
	return pending
}

func (f *fixture) isCutReady(pending *client.PendingCut) bool {
	f.t.Helper()
	isReady, err := pending.CheckProgress()
	require.NoError(f.t, err)
	return isReady
}

func (f *fixture) takeSnapshot(o *owner, id vdisk.SnapshotID) {
	f.t.Helper()
	pending := f.beginCut(o, id)
	f.waitUntil(func() bool { return f.isCutReady(pending) })
}

// readSnapshot returns the first block, or nil if nodeIndexes do not answer within 10 s.
func (f *fixture) readSnapshot(id vdisk.SnapshotID, nodeIndexes ...int) (values []value) {
	isAsked := f.selectRequests("backup", nodeIndexes)
	defer f.hold(func(packet *storetest.Packet) bool { return packet.From == "backup" && !isAsked(packet) })()
	reader, host := openSnapshot(f.Cluster, f.disk, id, func(finished []*vdisk.Request) {
		require.NoError(f.t, finished[0].Err)
		values = parseBlocks(finished[0])
	})
	defer host.Crash()
	reader.SubmitRead(newRead(0, 1))
	f.RunUntil(10*time.Second, func() bool { return values != nil })
	return values
}

func (f *fixture) listCuts(nodeIndex int) []vdisk.Cut {
	return f.Nodes[nodeIndex].Engine.ListCuts(f.disk.GetKey(0))
}

func (f *fixture) deleteSnapshot(id vdisk.SnapshotID, nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		require.NoError(f.t, f.Nodes[index].Replica.DeleteSnapshots(f.disk.ID, id))
	}
	f.RunFor(quietPeriod)
}

// overwriteSnapshot leaves 1 in the first block of snapshot 1, and 2 in that of the disk.
func (f *fixture) overwriteSnapshot(o *owner) {
	f.write(o, 0, 1)
	f.takeSnapshot(o, 1)
	f.write(o, 0, 2)
	f.RunFor(quietPeriod)
}

func checkCutWaitsForTheReplay(t testing.TB) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.startWithoutEndingReplay(o, vdisk.StartReplay)
	f.waitUntil(o.isHolding)
	_, err := client.CutDisks(1, o.attachment)
	require.ErrorIs(t, err, client.ErrCutInterrupted)
}

func checkCutNeedsAQuorum(t testing.TB) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.hold(isRepair)
	f.hold(f.selectRequests("a", []int{1, 2}))
	pending := f.beginCut(o, 1)
	f.RunFor(quietPeriod)
	require.Len(t, f.listCuts(0), 1)
	require.False(t, f.isCutReady(pending))
	f.start(o)
	_, err := pending.CheckProgress()
	require.ErrorIs(t, err, client.ErrCutInterrupted)
}

func checkLearnerDropsACutThatASourceHasDeleted(t testing.TB) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.hold(isRepair)
	f.writeWithout(o, 0, 0, 1)
	f.takeSnapshot(o, 1)
	f.write(o, 0, 2)
	f.RunFor(quietPeriod)
	f.deleteSnapshot(1, 1, 2)
	f.holds = nil
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.waitForRebuild()
	require.Len(t, f.listCuts(0), 1)
	require.Nil(t, f.readSnapshot(1, 0, 3), "neither has the snapshot's version")
}

func checkRolledBackReplicaServesNoSnapshot(t testing.TB) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.RunFor(quietPeriod)
	files := f.Nodes[0].FileSystem.Clone()
	f.hold(func(packet *storetest.Packet) bool {
		return packet.Message.Kind == wire.KindWitness && packet.Message.Position.Boot != 0 && !packet.Message.IsReply()
	})
	f.hold(func(packet *storetest.Packet) bool {
		return isRepair(packet) && packet.Message.Kind != wire.KindCompare && packet.From != "backup"
	})
	f.writeWithout(o, 1, 0, 1)
	f.takeSnapshot(o, 1)
	f.RunFor(quietPeriod)
	o.host.Crash()
	f.Authority.SetIgnoresHeartbeats(true)
	f.Nodes[0].RollBack(files)
	f.Nodes[0].Start()
	require.Nil(t, f.readSnapshot(1, 0, 1))
	require.Len(t, f.listCuts(0), 1)
	f.releaseAll()
	require.Equal(t, []value{1}, f.readSnapshot(1, allNodes...))
}

func checkSnapshotSurvivesALostCommit(t testing.TB) {
	lossCount := 0
	for seed := range uint64(20) {
		f := newFixture(t)
		f.useLargeLogFiles(1)
		f.overwriteSnapshot(f.coldStart("a"))
		f.Nodes[1].Crash()
		f.Nodes[1].FileSystem.CorruptMetadata(rand.New(rand.NewPCG(seed, 0)), 3)
		f.Nodes[1].Start()
		lossCount += f.Nodes[1].Engine.GetDamage().LostCommitCount
		f.RunFor(quietPeriod)
		f.waitForRebuild()
		f.requireRetained(1)
	}
	require.Positive(t, lossCount)
}

// requireRetained checks one node's own copy of the result of overwriteSnapshot.
func (f *fixture) requireRetained(nodeIndex int) {
	f.t.Helper()
	require.Len(f.t, f.listCuts(nodeIndex), 1)
	content, state := f.readStored(nodeIndex, engine.NewSnapshotView(f.listCuts(nodeIndex)[0].Version), 0)
	require.Equal(f.t, []any{value(1), engine.BlockData, value(2)}, []any{content, state, f.getStored(nodeIndex, 0)})
}

func TestCutDelaysNoRequestAndWaitsForEarlierWrites(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	stop := f.hold(f.selectRequests("a", allNodes, wire.KindWrite))
	earlier := f.submit(o, newWrite(0, 1, 1))
	pending := f.beginCut(o, 1)
	f.requirePending(earlier)
	stop()
	f.write(o, 0, 2)
	require.False(t, f.isCutReady(pending))
	f.releaseAll()
	f.waitUntil(func() bool { return f.isCutReady(pending) })
	require.Equal(t, []value{1}, f.readSnapshot(1, allNodes...))
	f.RunFor(2 * replica.CompareDelay)
	for index := range f.Nodes {
		f.requireRetained(index)
		require.False(t, f.getReport(index).IsBehind)
	}
}

// A restored controller deletes no unknown cut, so the voters can differ for good.
func TestLearnerCopiesFromSourcesWithDifferentUnconfirmedCuts(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.overwriteSnapshot(o)
	for _, id := range []vdisk.SnapshotID{2, 3} {
		f.takeSnapshot(o, id)
		f.RunFor(quietPeriod)
	}
	f.deleteSnapshot(2, 0, 2)
	f.deleteSnapshot(3, 1, 2)
	f.Authority.AddLearner(f.disk, 0, 2, f.Nodes[3])
	f.waitForRebuild()
	f.requireRetained(3)
}

func TestCorruptRetainedVersionIsRepaired(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) { config.ScrubBytesPerSecond = 1 << 20 }}, 16, 16)
	f.overwriteSnapshot(f.coldStart("a"))
	require.Positive(t, f.Nodes[0].FileSystem.CorruptData(newBlock(1)))
	f.RunFor(2 * time.Minute)
	f.requireRetained(0)
}

// A restored controller deletes no unknown cut, so one replica alone can keep it.
func TestCorruptVersionOfACutWithoutAQuorumDoesNotDegradeTheSegment(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) { config.ScrubBytesPerSecond = 1 << 20 }}, 16, 16)
	f.overwriteSnapshot(f.coldStart("a"))
	f.deleteSnapshot(1, 1)
	require.Positive(t, f.Nodes[0].FileSystem.CorruptData(newBlock(1)))
	require.Positive(t, f.Nodes[2].FileSystem.CorruptData(newBlock(1)))
	f.RunFor(2 * time.Minute)
	require.Positive(t, f.getReport(0).DamagedBlockCount, "the cut still has a quorum")
	require.Len(t, f.listCuts(0), 1)

	f.deleteSnapshot(1, 2)
	f.RunFor(2 * time.Minute)
	require.Zero(t, f.getReport(0).DamagedBlockCount)
	require.Equal(t, value(2), f.getStored(0, 0))
}

func TestLostIndexPagesUnderASnapshotAreCopied(t *testing.T) {
	f, o := newPagedFixture(t)
	f.overwriteSnapshot(o)
	node := f.Nodes[0]
	require.True(t, node.FileSystem.CorruptIndexPages(node.Engine, f.disk.GetKey(0), 0))
	require.Equal(t, []value{1}, f.readSnapshot(1, 0, 1))
	f.waitUntil(func() bool { return !f.hasUnreadableChunk(0) })
	f.requireRetained(0)
}

func TestNewGenerationHasNoSnapshot(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.overwriteSnapshot(o)
	o.host.Crash()
	f.recoverSegment(0b011, 0, 1, 3)
	f.waitForRebuild()
	require.Nil(t, f.readSnapshot(1, 0, 1, 3))
	require.Equal(t, []value{2}, f.read(f.coldStart("b"), 0, 1))
}

func TestSnapshotGrantOnlyReads(t *testing.T) {
	f := newFixture(t)
	f.overwriteSnapshot(f.coldStart("a"))
	grant := vdisk.SignToken(storetest.Sign, vdisk.Grant{Disk: f.disk.ID, Host: "backup", Snapshot: 1})
	for name, kinds := range map[string][]wire.Kind{
		"backup": {wire.KindRegister, wire.KindQuery, wire.KindFence, wire.KindCollect, wire.KindZero, wire.KindListChanges},
		"other":  {wire.KindRead},
	} {
		connection := f.Nodes[0].Replica.Accept(replica.RoleHost, name, func() {})
		for _, kind := range kinds {
			connection.Handle([]wire.Message{{
				Kind: kind, Disk: f.disk.ID, ConfigVersion: 1, Epoch: vdisk.NewEpoch(9, 1), Sequence: 1, BlockCount: 1,
				Context: &wire.Context{Grant: grant, Config: f.disk.Tokens[0]},
			}})
			require.Equal(t, wire.StatusDenied, connection.Collect(make([]wire.Message, 0, 1))[0].Status, "%s of %s", kind, name)
		}
	}
	f.requireRetained(0)
}

func TestLearnerThatStartsAgainForACutKeepsTheLastIntactCopy(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t)
		o := f.coldStart("a")
		f.overwriteSnapshot(o)
		f.write(o, 1, 3)
		f.corruptStored(0, 3)
		f.corruptStored(1, 3)
		f.hold(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindPullSettled })
		f.Nodes[2].Crash()
		require.NoError(t, f.Nodes[2].FileSystem.Remove("superblock"))
		f.Nodes[2].Start()
		retiredKey := f.disk.GetKey(0).GetRetired()
		f.waitUntil(func() bool { return f.Nodes[2].Engine.GetLiveBytes(retiredKey) > 0 })
		if f.RunFor(quietPeriod); isRestarted {
			f.restartNode(2)
		}
		f.resumeRepair()
		f.waitForRebuild()
		require.Equal(t, value(3), f.getStored(2, 1))
		f.requireRetained(2)
		require.NotContains(t, f.Nodes[2].Engine.ListSegments(), retiredKey)
	}
}

func TestGenerationHasTheRetiredBlocksOfItsSeed(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		const lastBlock = 3*engine.ChunkBlocks - 1
		f := newCustomFixture(t, storetest.Config{}, lastBlock+1, lastBlock+1)
		o := f.coldStart("a")
		f.write(o, 2, 5)
		f.overwriteSnapshot(o)
		f.write(o, 1, 3)
		f.write(o, 2, 0)
		f.write(o, lastBlock, 4)
		f.RunFor(3 * quietPeriod)
		f.hold(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindPullSettled })
		f.Nodes[2].Crash()
		require.NoError(t, f.Nodes[2].FileSystem.Remove("superblock"))
		f.Nodes[2].Start()
		retiredKey := f.disk.GetKey(0).GetRetired()
		f.waitUntil(func() bool { return f.Nodes[2].Engine.GetLiveBytes(retiredKey) > 0 })
		f.write(o, 1, 6)
		f.RunFor(quietPeriod)
		o.host.Crash()
		f.wipeNode(0)
		f.wipeNode(1)
		f.recoverSegment(0b001, 2, 0, 1)
		if f.resumeRepair(); isRestarted {
			f.waitUntil(func() bool { return f.getStored(2, 0) == 2 })
			f.restartNode(2)
		}
		f.waitForRebuild()
		o = f.coldStart("b")
		f.requireEveryPairReads(o, 0, 2, 6)
		f.requireEveryPairReads(o, lastBlock, 4)
		f.requireLostRange(o, 2)
		require.NotContains(t, f.Nodes[2].Engine.ListSegments(), retiredKey)
	}
}

func TestSeedSkipsTheTrimmedChunksOfItsRetiredBlocks(t *testing.T) {
	const chunkCount = 2 * uint64(scriptTimeout/replica.TickInterval)
	const lastBlock, middleBlock = chunkCount*engine.ChunkBlocks - 1, chunkCount/2*engine.ChunkBlocks + 7
	f := newCustomFixture(t, storetest.Config{}, lastBlock+1, lastBlock+1)
	o := f.coldStart("a")
	for block := uint64(0); block < lastBlock; block += vdisk.MaxZeroBlocks {
		f.waitFor(f.submit(o, newWrite(block, int(min(vdisk.MaxZeroBlocks, lastBlock-block)), 0)))
	}
	f.write(o, middleBlock, 3)
	f.overwriteSnapshot(o)
	f.write(o, middleBlock+1, 4)
	f.write(o, lastBlock, 5)
	f.RunFor(3 * quietPeriod)
	f.hold(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindPullSettled })
	f.Nodes[2].Crash()
	require.NoError(t, f.Nodes[2].FileSystem.Remove("superblock"))
	f.Nodes[2].Start()
	f.waitUntil(func() bool { return f.Nodes[2].Engine.GetLiveBytes(f.disk.GetKey(0).GetRetired()) > 0 })
	o.host.Crash()
	f.wipeNode(0)
	f.wipeNode(1)
	f.recoverSegment(0b001, 2, 0, 1)
	f.resumeRepair()
	f.waitForRebuild()
	o = f.coldStart("b")
	f.requireEveryPairReads(o, 0, 2)
	f.requireEveryPairReads(o, middleBlock, 3, 4)
	f.requireEveryPairReads(o, lastBlock, 5)
}

func TestDiscardedBlocksCountAsHeldByTheirSnapshot(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.takeSnapshot(o, 1)
	getHeldBytes := func() uint64 {
		f.RunFor(5 * time.Second)
		f.Nodes[0].TakeReports()
		return f.Nodes[0].Replica.GetSnapshotBytes()
	}
	require.Zero(t, getHeldBytes())
	f.write(o, 0, 0)
	require.EqualValues(t, vdisk.BlockBytes, getHeldBytes())
}
