package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/replica"
)

func TestRecoveryWaitsWhileAFormerVoterRunsOnAnEmptyDirectory(t *testing.T) {
	f := newMoveFixture(t)
	o := f.prepare("a")
	f.startWithoutEndingReplay(o, vdisk.StartReplay) // No watermark follows.
	f.write(o, 0, 1)
	o.host.Crash()
	f.Authority.ReleaseOwners(f.disk, 1)
	f.disk.FormerIncarnations = map[string]uint64{"store-2": f.Nodes[2].GetIncarnation()}
	f.replaceOnlyIntactVoter()
	snapshot := f.Nodes[2].FileSystem.Clone()
	f.Nodes[2].Wipe()
	f.Nodes[2].Start()
	o = f.prepare("b")
	f.start(o)
	f.RunFor(scriptTimeout)
	f.Nodes[2].RollBack(snapshot)
	f.Nodes[2].Start()
	f.waitUntil(o.isHolding)
	require.Equal(t, []value{1}, f.read(o, 0, 1))
}

func TestReadWaitsForTheInterimDirectoryOfANodeWhoseOriginalHasReturned(t *testing.T) {
	f := newFixture(t)
	o, node := f.coldStart("a"), f.Nodes[2]
	f.write(o, 1, 2)
	original := node.FileSystem.Clone()
	node.Wipe()
	node.Start()
	f.RunFor(quietPeriod)
	f.waitForRebuild()
	f.write(o, 0, 1)
	f.RunFor(scriptTimeout)
	interim := node.FileSystem.Clone()
	f.disk.FormerIncarnations = map[string]uint64{node.Name: node.GetIncarnation()}
	f.corruptStored(0, 1)
	f.corruptStored(1, 1)
	node.RollBack(original)
	node.Start()
	f.RunFor(replica.MissingBlockTimeout)
	f.waitForRebuild()

	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	node.RollBack(interim)
	node.Start()
	f.waitFor(read)
	require.Equal(t, []value{1}, parseBlocks(read))
}

func TestAbandoningAVoterThatRunsWithoutItsMountFailsTheReadOfADamagedBlock(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	incarnation := f.loseOnlyIntactVoter(o, false)
	f.Authority.SetDown(true) // A controller starts no rebuild on a node whose mount is missing.
	f.Nodes[2].Wipe()
	f.Nodes[2].Start()
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	for delay := time.Duration(0); delay < scriptTimeout; delay += 100 * time.Millisecond {
		f.Schedule(delay, func() {
			f.Nodes[0].ReleaseOwner(&nodepb.OwnerRelease{DiskId: uint64(f.disk.ID), AbandonedIncarnations: []uint64{incarnation}})
		})
	}
	f.waitUntil(func() bool { return f.finished[read] })
	require.ErrorIs(t, read.Err, client.ErrDataLoss)
}
