package storetest_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

// newPagedFixture returns an owner that has written 1 to the first block of each of two chunks.
func newPagedFixture(t *testing.T) (*fixture, *owner) {
	f := newCustomFixture(t, storetest.Config{HasPagedIndexes: true, FileBytes: 1 << 20}, 2*engine.ChunkBlocks, 2*engine.ChunkBlocks)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.write(o, engine.ChunkBlocks, 1)
	f.RunFor(quietPeriod)
	return f, o
}

func (f *fixture) corruptIndex(nodeIndex int, chunk uint32) {
	node := f.Nodes[nodeIndex]
	require.True(f.t, node.FileSystem.CorruptLatestIndexPages(node.Engine, f.disk.GetKey(0), chunk))
	_, state := f.readStored(nodeIndex, engine.ViewHighest, uint64(chunk)*engine.ChunkBlocks)
	require.Equal(f.t, engine.BlockUnavailable, state)
	node.ScheduleTick()
}

func (f *fixture) hasUnreadableChunk(nodeIndex int) bool {
	return len(f.Nodes[nodeIndex].Engine.ListUnreadableChunks()) > 0
}

func TestChunkWithLostIndexPagesIsCopiedFromBothPeers(t *testing.T) {
	for _, holder := range []int{1, 2} {
		f, o := newPagedFixture(t)
		incarnation := f.Nodes[0].Engine.GetNodeState().Incarnation
		f.hold(func(packet *storetest.Packet) bool { return isRepair(packet) && packet.From == f.Nodes[holder].Name })
		f.hold(func(packet *storetest.Packet) bool {
			return isRepair(packet) && packet.From == f.Nodes[3-holder].Name && packet.To == "store-0" && !packet.Message.IsReply()
		})
		f.writeWithout(o, 3-holder, 0, 2)
		f.RunFor(quietPeriod)
		f.corruptIndex(0, 0)
		f.hold(f.selectRequests("a", []int{holder}))
		read := f.submit(o, newRead(0, 1))
		f.RunFor(10 * time.Second)
		require.False(t, f.finished[read], "only the absent node has the latest write")
		require.True(t, f.hasUnreadableChunk(0))
		require.True(t, f.getReport(0).IsBehind)
		require.Equal(t, []value{1}, f.read(o, engine.ChunkBlocks, 1))

		f.releaseAll()
		f.waitFor(read)
		require.Equal(t, []value{2}, parseBlocks(read))
		f.waitUntil(func() bool { return !f.hasUnreadableChunk(0) && !f.getReport(0).IsBehind })
		require.Equal(t, value(2), f.getStored(0, 0))
		f.restartNode(0)
		f.requireEveryPairReads(o, 0, 2)
		require.Equal(t, incarnation, f.Nodes[0].Engine.GetNodeState().Incarnation)
	}
}

func TestTwoReplicasRepairTheIndexPagesOfDifferentChunks(t *testing.T) {
	f, o := newPagedFixture(t)
	f.corruptIndex(1, 1)
	f.corruptIndex(0, 0)
	f.waitUntil(func() bool { return !f.hasUnreadableChunk(0) && !f.hasUnreadableChunk(1) })
	f.requireEveryPairReads(o, 0, 1)
	f.requireEveryPairReads(o, engine.ChunkBlocks, 1)
}

func TestOnePeerWithTheSameVersionsRestoresLostIndexPages(t *testing.T) {
	f, o := newPagedFixture(t)
	f.wipeNode(2)
	f.corruptIndex(0, 0)
	f.waitForRebuild()
	f.waitUntil(func() bool { return !f.hasUnreadableChunk(0) })
	f.requireEveryPairReads(o, 0, 1)
}

func TestReadErrorsOfIndexPagesLoseNoBlock(t *testing.T) {
	for _, readError := range []error{syscall.ENOMEM, syscall.EMFILE, syscall.EIO} {
		f, o := newPagedFixture(t)
		for _, node := range f.Nodes {
			node.FileSystem.SetReadError(readError)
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
		f.requireEveryPairReads(o, 0, 1)
	}
}

func TestGenerationReplacesTheUnreadableChunksOfItsSeeds(t *testing.T) {
	for damagedCount := 2; damagedCount <= 3; damagedCount++ {
		f, o := newPagedFixture(t)
		f.hold(isPull)
		for nodeIndex := range damagedCount {
			f.corruptIndex(nodeIndex, 0)
		}
		o.host.Crash()
		f.waitUntil(func() bool { return f.getReport(0).HasUnreadableChunks && f.getReport(1).HasUnreadableChunks })
		f.recoverSegment(0b111, 0, 1, 2)
		f.resumeRepair()
		f.waitForRebuild()
		f.waitUntil(func() bool { return !f.getReport(0).HasUnreadableChunks && !f.getReport(1).HasUnreadableChunks })
		o = f.coldStart("b")
		if damagedCount == 3 {
			f.requireLostRange(o, 0)
		} else {
			f.requireEveryPairReads(o, 0, 1)
		}
		f.requireEveryPairReads(o, 1, 0)
		f.requireEveryPairReads(o, engine.ChunkBlocks, 1)
	}
}

func TestGenerationReturnsNoOlderVersionFromBeneathAnUnreadableChunk(t *testing.T) {
	for name, storeOlderVersion := range map[string]func(*fixture, *owner){
		"discard":  func(f *fixture, o *owner) { f.waitFor(f.submit(o, newWrite(0, engine.ChunkBlocks, 0))) },
		"snapshot": func(f *fixture, o *owner) { f.takeSnapshot(o, 1) },
	} {
		for damagedCount := 2; damagedCount <= 3; damagedCount++ {
			t.Run(fmt.Sprintf("%s and %d damaged seeds", name, damagedCount), func(t *testing.T) {
				f, o := newPagedFixture(t)
				storeOlderVersion(f, o)
				f.write(o, 0, 2)
				f.write(o, 1, 3)
				f.RunFor(quietPeriod)
				f.hold(isPull)
				for nodeIndex := range damagedCount {
					f.corruptIndex(nodeIndex, 0)
				}
				o.host.Crash()
				f.waitUntil(func() bool { return f.getReport(0).HasUnreadableChunks && f.getReport(1).HasUnreadableChunks })
				f.recoverSegment(0b111, 0, 1, 2)
				f.resumeRepair()
				f.waitForRebuild()
				o = f.coldStart("b")
				for block := range uint64(2) {
					if damagedCount == 3 {
						read := f.submit(o, newRead(block, 1))
						f.waitUntil(func() bool { return f.finished[read] })
						require.ErrorIs(t, read.Err, client.ErrDataLoss)
						f.write(o, block, 2+block)
					}
				}
				f.waitForNoDamage()
				f.requireEveryPairReads(o, 0, 2, 3, 0)
			})
		}
	}
}

func TestGenerationCompletesIfOnlyThePlanReadsTheLostIndexPagesOfItsSeed(t *testing.T) {
	f, o := newPagedFixture(t)
	o.host.Crash()
	f.RunFor(quietPeriod)
	f.wipeNode(1)
	f.wipeNode(2)
	seed := f.Nodes[0]
	require.True(t, seed.FileSystem.CorruptIndexPages(seed.Engine, f.disk.GetKey(0), 0))
	require.False(t, f.hasUnreadableChunk(0))

	request := &nodepb.DescribeSegments{DiskId: uint64(f.disk.ID), RequestId: 1, CheckedSegmentMask: 1}
	seed.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Describe{Describe: request}})
	isDescription := func(report *nodepb.SegmentReport) bool { return report.Description != nil }
	require.False(t, slices.ContainsFunc(seed.TakeReports(), isDescription), "the pages are not read yet")
	f.RunFor(replica.TickInterval)
	reports := seed.TakeReports()
	require.True(t, reports[slices.IndexFunc(reports, isDescription)].HasUnreadableChunks)

	f.recoverSegment(0b001, 0, 1, 2)
	f.waitUntil(func() bool { return f.getReport(1).IsVoting && f.getReport(2).IsVoting })
	o = f.coldStart("b")
	f.requireLostRange(o, 0)
	f.requireEveryPairReads(o, engine.ChunkBlocks, 1)
}

func TestSeedReportsOnlyTheLostIndexPagesThatBlockItsGeneration(t *testing.T) {
	for _, seedSlots := range []uint8{0b001, 0b011} {
		f, o := newPagedFixture(t)
		f.hold(isRepair)
		f.writeWithout(o, 1, 0, 2)
		f.RunFor(3 * quietPeriod)
		o.host.Crash()
		f.wipeNode(2)
		require.True(t, f.Nodes[0].FileSystem.CorruptIndexPages(f.Nodes[0].Engine, f.disk.GetKey(0), 0))
		require.False(t, f.hasUnreadableChunk(0))
		f.recoverSegment(seedSlots, 0, 1, 2)
		f.resumeRepair()
		f.waitUntil(func() bool { return f.getReport(0).HasUnreadableChunks })
		blockedVersion := f.getReport(0).ConfigVersion
		require.False(t, f.RunUntil(scriptTimeout, func() bool { return f.getReport(2).IsVoting }))

		f.recoverSegment(seedSlots, 0, 1, 2)
		f.waitUntil(func() bool {
			report := f.getReport(0)
			require.False(t, report.ConfigVersion > blockedVersion && report.HasUnreadableChunks)
			return f.Authority.IsFullyReplicated()
		})
		f.requireEveryPairReads(f.coldStart("b"), engine.ChunkBlocks, 1)
	}
}
