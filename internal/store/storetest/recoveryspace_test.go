package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
)

const (
	smallNodeBlockCount = 4096
	// pendingBlockCount is more than a full node can add.
	pendingBlockCount, pendingWriteBlocks = 1024, 32
)

// abandonWritesOnLargeNode fills the first two nodes, and leaves a dead owner's writes from
// firstPendingBlock on, which only the third has accepted.
func abandonWritesOnLargeNode(t *testing.T) (f *fixture, firstPendingBlock uint64) {
	f, o, firstPendingBlock := submitWritesToLargeNode(t)
	o.host.Crash()
	return f, firstPendingBlock
}

// submitWritesToLargeNode is abandonWritesOnLargeNode with an owner that still runs.
func submitWritesToLargeNode(t *testing.T) (f *fixture, o *owner, firstPendingBlock uint64) {
	f = newCustomFixture(t, storetest.Config{}, 2*smallNodeBlockCount, 2*smallNodeBlockCount)
	for _, node := range f.Nodes[:2] {
		node.FileSystem.SetCapacity(smallNodeBlockCount * vdisk.BlockBytes)
	}
	o = f.coldStart("a")
	firstPendingBlock = f.writeUntilRefused(o)
	for offset := uint64(pendingWriteBlocks); offset < pendingBlockCount; offset += pendingWriteBlocks {
		f.submit(o, newWrite(firstPendingBlock+offset, pendingWriteBlocks, 2))
	}
	f.waitUntil(func() bool { return f.getUnsettledCount(2) >= pendingBlockCount })
	return f, o, firstPendingBlock
}

// writeUntilRefused writes 1 from block 0 on, and returns the first block of the write that stays pending.
func (f *fixture) writeUntilRefused(o *owner) (block uint64) {
	for ; ; block += pendingWriteBlocks {
		write := f.submit(o, newWrite(block, pendingWriteBlocks, 1))
		if !f.RunUntil(2*time.Second, func() bool { return f.finished[write] }) {
			return block
		}
	}
}

// startWaitingRecovery returns an owner whose recovery lacks the first node and has written nothing.
func (f *fixture) startWaitingRecovery() *owner {
	f.t.Helper()
	f.hold(f.selectRequests("b", []int{0}))
	o := f.prepare("b")
	f.start(o)
	f.RunFor(5 * time.Second)
	require.False(f.t, o.isHolding())
	statistics := f.Nodes[1].Engine.GetStatistics()
	require.LessOrEqual(f.t, 100*statistics.UsedBytes/statistics.CapacityBytes, uint64(92))
	return o
}

func TestRecoveryOnFullNodesWaitsForQuorumWithoutTheRefusedWrites(t *testing.T) {
	f, firstPendingBlock := abandonWritesOnLargeNode(t)
	o := f.startWaitingRecovery()
	f.releaseAll()
	f.waitUntil(o.isHolding)
	f.requireEveryPairReads(o, firstPendingBlock-1, 1)
	f.requireEveryPairReads(o, firstPendingBlock+pendingBlockCount-1, 0)
	f.write(o, 0, 3)
}

func TestReadDuringAWaitForSpaceAgreesWithTheNextRecovery(t *testing.T) {
	for holder, expectedValue := range map[int]value{0: 3, 2: 0} {
		f, o, firstPendingBlock := submitWritesToLargeNode(t)
		block := firstPendingBlock + pendingBlockCount - 1
		if f.hold(isRepair); holder == 0 {
			block = 0
			f.hold(f.selectRequests("a", []int{1, 2}))
			f.submit(o, newWrite(block, 1, 3))
			f.RunFor(time.Second)
		}
		o.host.Crash()
		o = f.startWaitingRecovery()
		read := f.submit(o, newRead(block, 1))
		f.RunFor(quietPeriod)
		o.host.Crash()

		f.hold(f.selectRequests("c", []int{2}))
		expected := f.read(f.coldStart("c"), block, 1)
		require.Equal(t, []value{expectedValue}, expected)
		if f.finished[read] {
			require.Equal(t, expected, parseBlocks(read), "only node %d had the block's last write", holder)
		}
	}
}

func TestRecoveryWithoutThirdNodeContinuesOnceFullNodeHasSpace(t *testing.T) {
	f, firstPendingBlock := abandonWritesOnLargeNode(t)
	f.Nodes[0].Crash()
	o := f.startWaitingRecovery()
	stall, _ := o.attachment.GetStall()
	require.Equal(t, client.StallNoSpace, stall.Reason)
	require.Contains(t, stall.Detail, `store-1 ("full")`)
	f.Nodes[1].FileSystem.SetCapacity(0)
	_, err := f.Nodes[1].Engine.Maintain() // The daemon does so every second.
	require.NoError(t, err)
	f.waitUntil(o.isHolding)
	require.Equal(t, []value{2}, f.read(o, firstPendingBlock+pendingBlockCount-1, 1))
}
