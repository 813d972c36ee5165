package storetest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func (f *fixture) wipeNode(nodeIndex int) {
	f.Nodes[nodeIndex].Wipe()
	f.Nodes[nodeIndex].Start()
}

func (f *fixture) waitForRebuild() {
	f.t.Helper()
	f.waitUntil(f.Authority.IsFullyReplicated)
}

func (f *fixture) isVoting(nodeIndex int) bool {
	return slices.ContainsFunc(f.Nodes[nodeIndex].Replica.ListReports(), func(report replica.Report) bool { return report.IsVoting })
}

func TestLaggingReplicaCatchesUpWithWritesOfFencedEpochs(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, 3000, 3000)
	f.Network.Cut("a", "store-2")
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(900, 400, 1)), f.submit(o, newWrite(1200, 1500, 0)))
	f.handOff(o, "b")
	f.waitUntil(func() bool { return f.getStored(2, 1199) == 1 && checkConvergence(f.Cluster, f.disk) == nil })
}

func TestRepairCopiesSealsAndLeavesUnsettledWritesUnsettled(t *testing.T) {
	f := newFixture(t)
	f.abandonWrite()
	f.RunFor(3 * replica.CompareDelay)
	for _, index := range allNodes {
		settled, _ := f.readStored(index, engine.ViewSettled, 0)
		require.Equal(t, []value{1, 2}, []value{settled, f.getStored(index, 0)})
	}

	f = newFixture(t)
	f.abandonWrite()
	f.Network.Cut("b", "store-2")
	o := f.coldStart("b")
	f.waitUntil(func() bool { return f.getStored(2, 0) == 1 })
	f.RunFor(3 * replica.CompareDelay)
	f.Network.Heal()
	f.requireEveryPairReads(o, 0, 1)
}

func TestRebuildKeepsToItsRateLimit(t *testing.T) {
	const blockCount, bytesPerSecond = 2048, 2 << 20
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) {
		config.RepairBytesPerSecond = bytesPerSecond
	}}, blockCount, blockCount)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, blockCount/2, 1)), f.submit(o, newWrite(blockCount/2, blockCount/2, 2)))
	f.RunFor(quietPeriod)
	f.wipeNode(2)
	startTime := f.Now()
	f.waitForRebuild()
	require.InEpsilon(t, blockCount*vdisk.BlockBytes/bytesPerSecond*time.Second, f.Now()-startTime, 0.3)
	require.NoError(t, checkConvergence(f.Cluster, f.disk))
}

func TestRebuildCopiesEachBlockOnce(t *testing.T) {
	const blockCount = 1024
	f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
	f.waitFor(f.submit(f.coldStart("a"), newWrite(0, blockCount, 1)))
	f.RunFor(quietPeriod)
	copiedBytes := 0
	f.observe = func(packet *storetest.Packet) { copiedBytes += packet.Message.GetPayloadBytes() }
	f.wipeNode(2)
	f.waitForRebuild()
	require.Equal(t, blockCount*vdisk.BlockBytes, copiedBytes)
}

func TestNewMemberVotesOnlyWithEverythingFromBothPeers(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 1, 0, 1)
	f.Nodes[0].Crash()
	f.wipeNode(2)
	read := f.submit(o, newRead(0, 1))
	f.RunFor(scriptTimeout)
	f.requirePending(read)
	require.False(t, f.isVoting(2))

	f.Nodes[0].Start()
	f.waitFor(read)
	require.Equal(t, []value{1}, parseBlocks(read))
	f.waitForRebuild()
	f.requireEveryPairReads(o, 0, 1)
}

func TestSegmentThatLostTwoMembersNeverAnswers(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 0, 0, 1)
	f.wipeNode(1)
	f.wipeNode(2)
	read := f.submit(o, newRead(0, 1))
	f.RunFor(scriptTimeout)
	f.requirePending(read)
}

func TestRebuildCopiesUnsettledWritesTheDataBeneathAndTheState(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, 1024, 1024)
	f.coldStart("a")
	o := f.coldStart("b")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	f.hold(f.selectRequests("b", []int{1, 2}))
	f.requirePending(f.submit(o, newWrite(0, 600, 2)))
	o.host.Crash()
	candidate := f.prepare("c")
	f.wipeNode(2)
	f.waitForRebuild()

	settled, _ := f.readStored(2, engine.ViewSettled, 0)
	require.Equal(t, []value{1, 2, 2}, []value{settled, f.getStored(2, 0), f.getStored(2, 599)})
	require.NoError(t, candidate.attachment.UpdateSegments(f.disk.Tokens))
	f.RunFor(quietPeriod)
	replies := f.recordPackets(func(packet *storetest.Packet) bool { return packet.To == "c" })
	candidate.attachment.QueryFence(func(vdisk.Epoch) {})
	f.waitUntil(func() bool { return len(*replies) == vdisk.ReplicaCount })
	state := (*replies)[0].Message.Body.State
	require.Equal(t, []any{o.heldEpoch, o.heldEpoch, o.heldEpoch, 2}, []any{state.Fence, state.GetSeal().Epoch, state.Watermark.Epoch, len(state.Grants)})
	for _, reply := range *replies {
		require.Equal(t, state, reply.Message.Body.State)
	}
}

func TestHostLearnsANewerConfigurationFromARejection(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, 16, 16)
	var reported [][]byte
	host := f.NewHost("a")
	attachment, err := host.Client.Attach(client.Config{
		Grant: f.Authority.IssueGrant(f.disk, "a"), Segments: f.disk.Tokens, State: make([]byte, client.StateBytes),
		OnSegment: func(token []byte) { reported = append(reported, token) },
	})
	require.NoError(t, err)
	f.Authority.ReplaceMember(f.disk, 0, 2, f.Nodes[3])
	f.waitForRebuild()
	f.Nodes[0].Crash()
	_, err = f.register(&owner{attachment: attachment})
	require.NoError(t, err)
	require.Equal(t, f.disk.Tokens, reported)
}

func TestQuorumCountsAcknowledgementsOfOneConfiguration(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, 16, 16)
	o := f.coldStart("a")
	f.hold(f.selectRequests("a", []int{0, 1}, wire.KindWrite))
	write := f.submit(o, newWrite(0, 1, 1))
	f.requirePending(write) // Only the member that is about to leave has acknowledged it.
	f.Authority.ReplaceMember(f.disk, 0, 2, f.Nodes[3])
	f.waitForRebuild()
	f.Network.ReleaseHeld(f.selectRequests("a", []int{0}))
	f.requirePending(write)
	require.Equal(t, []value{0, 1}, []value{f.getStored(0, 0), f.getStored(3, 0)})
	f.releaseAll()
	f.waitFor(write)
	f.requireEveryPairReads(o, 0, 1)
}

func TestPeersInstallTheConfigurationBeforeTheyServeARebuild(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, 16, 16)
	f.write(f.coldStart("a"), 0, 1)
	f.RunFor(quietPeriod)
	f.Authority.SetDown(true)
	f.Authority.ReplaceMember(f.disk, 0, 2, f.Nodes[3])
	f.Nodes[0].SetCommitStalled(true)
	require.NoError(t, f.Nodes[3].Replica.InstallSegment(f.disk.Tokens[0]))
	f.Nodes[3].ScheduleTick()
	f.RunFor(quietPeriod)
	require.False(t, f.isVoting(3))
	f.Nodes[0].SetCommitStalled(false)
	f.waitUntil(func() bool { return f.isVoting(3) })
	f.restartNode(0)
	require.Equal(t, uint32(2), f.Nodes[0].Replica.ListReports()[0].ConfigVersion)
}

func TestDroppedReplicasAreNotCreatedAgainByAStaleHost(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 5}, 16, 16)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.Network.Isolate("a")
	for slot := range 2 {
		f.Authority.ReplaceMember(f.disk, 0, slot, f.Nodes[3+slot])
		f.waitForRebuild()
		f.RunFor(quietPeriod)
		f.restartNode(slot)
		require.Empty(t, f.Nodes[slot].Replica.ListReports())
		require.Zero(t, f.Nodes[slot].Engine.GetStatistics().LiveBytes)
	}
	f.Network.Heal()
	f.Network.Cut("a", "store-2")
	require.Equal(t, []value{1}, f.read(o, 0, 1))
}

func TestNodeReportsItsConfigurationToAControllerWithAnOlderOne(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, 16, 16)
	older := f.disk.Tokens[0]
	f.Authority.ReplaceMember(f.disk, 0, 2, f.Nodes[3])
	f.waitForRebuild()
	require.NoError(t, f.Nodes[3].Replica.InstallSegment(older))
	reports := f.Nodes[3].TakeReports()
	require.Len(t, reports, 1)
	require.Equal(t, []any{uint32(2), true, f.disk.Tokens[0]}, []any{reports[0].ConfigurationVersion, reports[0].IsVoting, reports[0].Configuration})
}

func TestHandoffProceedsDuringARebuild(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.writeWithout(o, 0, 0, 1)
	stop := f.hold(isRepair)
	f.wipeNode(2)
	f.RunFor(quietPeriod)
	o = f.handOff(o, "b", newWrite(1, 1, 2))
	stop()
	f.Network.ReleaseHeld(isRepair)
	f.waitForRebuild()
	f.requireEveryPairReads(o, 0, 1, 2)
}

func TestRebuildFromACorruptCopyNeverExposesAnOlderVersion(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.writeWithout(o, 1, 0, 2)
	f.corruptStored(0, 2)
	f.wipeNode(2)
	f.waitForRebuild()
	f.RunFor(quietPeriod)
	f.restartNode(2)
	f.requireDataLoss(o, 0)
	f.write(o, 0, 3)
	f.requireEveryPairReads(o, 0, 3)
}

// rollBackAfterWrite takes the second node back to before a write that only it
// and the first node have, and leaves it down.
func (f *fixture) rollBackAfterWrite(o *owner, isReported bool) {
	f.t.Helper()
	f.hold(isRepair)
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	snapshot := f.Nodes[1].FileSystem.Clone()
	f.hold(func(packet *storetest.Packet) bool {
		return !isReported && packet.From == "store-1" && packet.Message.Position.Boot>>32 == 1 && packet.Message.Kind == wire.KindWitness && !packet.Message.IsReply()
	})
	f.writeWithout(o, 2, 0, 2)
	f.RunFor(quietPeriod)
	f.Nodes[1].RollBack(snapshot)
}

func TestRolledBackNodeNeverVotesWithOldData(t *testing.T) {
	for name, reveal := range map[string]func(*fixture, *owner) *owner{
		"the attached host": func(f *fixture, o *owner) *owner {
			f.rollBackAfterWrite(o, false)
			return o
		},
		"the next host": func(f *fixture, o *owner) *owner {
			f.rollBackAfterWrite(o, false)
			return f.handOff(o, "b")
		},
		"the next cold start, after a stop": func(f *fixture, o *owner) *owner {
			f.rollBackAfterWrite(o, false)
			finalState := o.attachment.ExportState()
			o.attachment.Close()
			next := f.prepare("b")
			require.NoError(f.t, next.attachment.ImportPositions(finalState))
			f.start(next)
			f.waitUntil(next.isHolding)
			return next
		},
		"a peer, after restarts of both": func(f *fixture, o *owner) *owner {
			f.rollBackAfterWrite(o, true)
			o.host.Crash()
			f.Authority.SetDown(false) // It admits the peers, and never sees the rolled-back node.
			f.restartNode(0)
			f.restartNode(2)
			f.Authority.SetDown(true)
			f.skipVerification(0, 2)
			f.Network.Isolate("store-1")
			for range 3 {
				f.restartNode(1)
				f.RunFor(quietPeriod)
			}
			f.Nodes[1].Crash()
			f.Network.Heal()
			return f.coldStart("b")
		},
		"the controller": func(f *fixture, o *owner) *owner {
			f.rollBackAfterWrite(o, false)
			o.host.Crash()
			f.Authority.SetDown(false)
			return f.coldStart("b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Authority.SetDown(true)
			o := reveal(f, f.coldStart("a"))
			f.Nodes[1].Start()
			f.hold(f.selectRequests(o.host.Name, []int{0}))
			read := f.submit(o, newRead(0, 1))
			f.RunFor(scriptTimeout)
			f.requirePending(read)
			require.NotEqual(t, f.Nodes[1].Engine.GetRecoveredState().Incarnation, f.Nodes[1].Engine.GetNodeState().Incarnation)

			f.Authority.SetDown(false)
			f.releaseAll()
			f.waitForRebuild()
			f.requireEveryPairReads(o, 0, 2)
		})
	}
}

func TestRestartedNodeDoesNotVoteWithoutAWitness(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.Authority.SetDown(true)
	f.Nodes[0].Crash()
	f.Network.Cut("store-1", "store-2")
	f.restartNode(1)
	write := f.submit(o, newWrite(0, 1, 1))
	f.RunFor(scriptTimeout)
	f.requirePending(write)
	f.Network.Heal()
	f.RunFor(scriptTimeout)
	f.requirePending(write)
	f.Authority.SetDown(false)
	f.waitFor(write)
}

func TestStoreServesAfterAFullRestartWithoutAController(t *testing.T) {
	for _, survivors := range [][]int{{0, 1, 2}, {0, 2}} {
		f := newFixture(t)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.Authority.SetDown(true)
		for _, node := range f.Nodes {
			node.Crash()
		}
		for _, index := range survivors {
			f.Nodes[index].Start()
		}
		if len(survivors) < len(f.Nodes) {
			read := f.submit(o, newRead(0, 1))
			f.RunFor(scriptTimeout)
			f.requirePending(read)
			stall, _ := o.attachment.GetStall()
			require.Contains(t, stall.Detail, "start a controller or the absent store node")
			f.Nodes[1].Start()
		}
		require.Equal(t, []value{1}, f.read(o, 0, 1))
		f.write(o, 0, 2)
	}
}
