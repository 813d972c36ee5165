package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

// The log files of newFullFixture are large enough for compaction to let a node reach its limits.
const fullNodeFileBytes, fullNodeBlockCount, firstRefusedBlock = 512 << 10, 8192, 12288

// newFullFixture limits the space of the first fullNodeCount nodes.
func newFullFixture(t *testing.T, fullNodeCount int) *fixture {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4, FileBytes: fullNodeFileBytes}, 2*fullNodeBlockCount, 2*fullNodeBlockCount)
	for _, node := range f.Nodes[:fullNodeCount] {
		node.FileSystem.SetCapacity(fullNodeBlockCount * vdisk.BlockBytes)
	}
	return f
}

// restartWithRefusedWrites restarts all nodes after the loss of the host. Nodes 0 and 1 are full, and have refused
// writeCount writes of 2 from firstRefusedBlock on. The first block of each has a completed write of 1.
func restartWithRefusedWrites(t *testing.T, writeCount uint64) *fixture {
	f := newFullFixture(t, 2)
	o := f.coldStart("a")
	for index := range writeCount {
		f.write(o, firstRefusedBlock+index*pendingWriteBlocks, 1)
	}
	f.writeUntilRefused(o)
	for index := range writeCount {
		f.submit(o, newWrite(firstRefusedBlock+index*pendingWriteBlocks, pendingWriteBlocks, 2))
	}
	f.RunFor(quietPeriod)
	f.restartWithoutHost(o)
	return f
}

func (f *fixture) restartWithoutHost(o *owner) {
	o.host.Crash()
	for _, index := range allNodes {
		f.restartNode(index)
	}
}

func (f *fixture) requireCoveredWritesSurvive(o *owner, writeCount uint64) {
	f.t.Helper()
	for index := range writeCount {
		require.Contains(f.t, []value{1, 2}, f.read(o, firstRefusedBlock+index*pendingWriteBlocks, 1)[0])
	}
}

func (f *fixture) requireWithinRepairLimit(nodeIndex int) {
	f.t.Helper()
	statistics := f.Nodes[nodeIndex].Engine.GetStatistics()
	require.LessOrEqual(f.t, 100*statistics.UsedBytes/statistics.CapacityBytes, uint64(engine.RepairLimitPercent))
}

// wipeLargeNode also gives the full nodes space.
func (f *fixture) wipeLargeNode() {
	f.Authority.AbandonIncarnations(f.Nodes[2].GetIncarnation())
	f.Nodes[2].Wipe()
	for _, node := range f.Nodes {
		node.SetFull(false)
		node.Start()
	}
}

// fewWriteCount refused writes exceed the repair limit, and fit into the space of a recovery.
const fewWriteCount, manyWriteCount = 9, 32

func TestFullVotersHideNoBlockUnderAWriteOfOneVoter(t *testing.T) {
	f := restartWithRefusedWrites(t, fewWriteCount)
	o := f.prepare("b")
	f.waitUntil(func() bool { return !f.getReport(0).IsUnverified && !f.getReport(1).IsUnverified })
	require.Positive(t, f.Nodes[0].Engine.GetStatistics().RefusedRepairCount)
	f.wipeLargeNode()
	f.start(o)
	f.requireCoveredWritesSurvive(o, fewWriteCount)
}

func TestFullVotersRecoverAFewWritesOfOneVoter(t *testing.T) {
	f := restartWithRefusedWrites(t, fewWriteCount)
	f.requireCoveredWritesSurvive(f.coldStart("b"), fewWriteCount)
}

func TestFullVotersWaitForSpaceForManyWritesOfOneVoter(t *testing.T) {
	for name, endWait := range map[string]func(*fixture){
		"one grows":           func(f *fixture) { f.Nodes[0].SetFull(false) },
		"one is replaced":     func(f *fixture) { f.Authority.AddLearner(f.disk, 0, 0, f.Nodes[3]) },
		"the holder is wiped": (*fixture).wipeLargeNode,
	} {
		t.Run(name, func(t *testing.T) {
			f := restartWithRefusedWrites(t, manyWriteCount)
			o, read := f.startAndRead(nil)
			f.RunFor(4 * replica.CompareDelay)
			f.requirePending(read)
			stall, _ := o.attachment.GetStall()
			for index, node := range f.Nodes[:2] {
				require.Contains(t, stall.Detail, node.Name+` ("restarted, and lacks the space to catch up from store-2;`)
				require.True(t, f.getReport(index).IsOutOfSpace)
				f.requireWithinRepairLimit(index)
			}
			endWait(f)
			f.requireCoveredWritesSurvive(o, manyWriteCount)
		})
	}
}

func TestFullVoterIsReplacedWhileAColdStartRegisters(t *testing.T) {
	f := restartWithRefusedWrites(t, manyWriteCount)
	f.disk.LastGrantNumber++
	grant := vdisk.Grant{Disk: f.disk.ID, Number: f.disk.LastGrantNumber, Host: "b", BootID: 1, Scope: vdisk.GrantScope{VM: 1}}
	o := newOwner(f.Cluster, f.NewHost("b"), vdisk.SignToken(storetest.Sign, grant), f.disk.Tokens)
	f.Authority.AddLearner(f.disk, 0, 0, f.Nodes[3])
	_, err := f.register(o)
	require.NoError(t, err)
	f.start(o)
	f.requireCoveredWritesSurvive(o, manyWriteCount)
}

const largeDiskBlockCount = fullNodeBlockCount + pendingBlockCount

// restartWithOneFullNode restarts all nodes after the loss of the host. Node 0 is full, and lacks completed writes of 1.
func restartWithOneFullNode(t *testing.T) *fixture {
	f := newFullFixture(t, 1)
	o := f.coldStart("a")
	for block := uint64(0); block < largeDiskBlockCount; block += pendingWriteBlocks {
		f.waitFor(f.submit(o, newWrite(block, pendingWriteBlocks, 1)))
	}
	f.restartWithoutHost(o)
	return f
}

// TestFullVoterIsVerifiedWithinTheRepairLimit overwrites blocks between the transfers from the two peers.
func TestFullVoterIsVerifiedWithinTheRepairLimit(t *testing.T) {
	f := restartWithOneFullNode(t)
	f.hold(func(packet *storetest.Packet) bool {
		return packet.From == "store-0" && packet.To == "store-2" && isPull(packet) && !packet.Message.IsReply()
	})
	o := f.coldStart("b")
	f.RunFor(replica.CompareDelay)
	for block := uint64(fullNodeBlockCount); block < largeDiskBlockCount; block += pendingWriteBlocks {
		f.waitFor(f.submit(o, newWrite(block, pendingWriteBlocks, 2)))
	}
	require.True(t, f.getReport(0).IsUnverified)
	f.releaseAll()
	f.RunFor(scriptTimeout)
	require.False(t, f.getReport(0).IsUnverified)
	f.requireWithinRepairLimit(0)
	f.Nodes[2].Crash()
	f.write(o, 0, 2)
	require.Equal(t, []value{1, 2}, f.read(o, fullNodeBlockCount-1, 2))
}

func TestFullVoterIsVerifiedByOnePeerOnceTheOtherIsAbandoned(t *testing.T) {
	f := restartWithOneFullNode(t)
	f.Nodes[2].Crash()
	o, read := f.startAndRead(nil)
	f.RunFor(replica.CompareDelay)
	f.requirePending(read)
	f.Authority.AbandonIncarnations(f.Nodes[2].GetIncarnation())
	require.Equal(t, []value{1}, f.read(o, largeDiskBlockCount-1, 1))
}
