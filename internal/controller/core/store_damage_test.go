package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

// newClusterWithLostBlock has replaced the absent store-0 with store-3, which lacks a block.
func newClusterWithLostBlock(t *testing.T) *cluster {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	c.stores[3].DamagedBlockCount = 1
	c.stores[0].Kill()
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitUntil("the learner is promoted", func() bool { return c.getSegment("disk-0").Members[0].Store == "store-3" })
	c.restartController(0)
	c.sleep(2 * storeDeadAfter)
	require.EqualValues(t, 1, c.getDisk("disk-0").DegradedSegmentCount)
	require.Contains(t, c.getDisk("disk-0").Problem, "store abandon store-0")
	require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVING, c.getStore("store-0").State)
	require.Contains(t, c.getStore("store-0").Problem, "store abandon store-0")
	return c
}

func TestFormerReplicaIsDroppedOnlyAfterItWasSearched(t *testing.T) {
	c := newClusterWithLostBlock(t)
	c.stores[3].Kill()
	c.stores[0].Start()
	c.sleep(time.Second)
	require.Equal(t, 1, c.stores[0].GetReplicaCount())
	requireRefusal(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "is connected")
	c.stores[3].Start()
	c.waitUntil("store-0 is empty", func() bool { return c.stores[0].GetReplicaCount() == 0 })
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.getDisk("disk-0").Problem)
}

func TestAbandoningAStoreEndsTheWaitForItsFormerReplicas(t *testing.T) {
	c := newClusterWithLostBlock(t)
	mustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
	c.waitForRemoval("store-0")
	c.restartController(0)
	c.sleep(time.Second)
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.getDisk("disk-0").Problem)
}

func TestMaintenanceIsRefusedWhileAPeerNeedsARepair(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	c.stores[0].DamagedBlockCount = 2
	c.disconnectStore(c.stores[0])
	c.sleep(time.Second)
	request := &apiv1.SetStoreMaintenanceRequest{Name: "store-1", DurationNs: int64(time.Hour)}
	requireRefusal(c, (*core.Core).SetStoreMaintenance, request, codes.FailedPrecondition, "store-0 has no intact copy of 2 blocks")
}

func TestLearnerThatWaitsForAVoterNamesTheCommandThatEndsTheWait(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	c.stores[0].Kill()
	c.startMove()
	c.stores[3].SendHeartbeat(&nodepb.SegmentReport{DiskId: c.getDisk("disk-0").Id, ConfigurationVersion: c.getSegment("disk-0").Version, AwaitedVoters: 1})
	c.sleep(10 * time.Millisecond)
	require.Contains(t, c.getDisk("disk-0").Problem, "store abandon store-0")
	require.Contains(t, c.getStore("store-0").Problem, "store abandon store-0")
	c.stores[3].DamagedBlockCount = 1
	mustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
	c.waitForRemoval("store-0")
}

func TestAbandonedVoterIsAnnouncedToADamagedOneUntilItReturns(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	c.stores[0].DamagedBlockCount = 1
	c.disconnectStore(c.stores[0])
	c.stores[2].Kill()
	c.sleep(time.Second)
	require.Contains(t, c.getDisk("disk-0").Problem, "store abandon store-2")
	var abandoned []uint64
	session := c.term.sessions["store-0"]
	receiveCommand := c.term.receivers[session]
	c.term.receivers[session] = func(command proto.Message) {
		for _, release := range command.(*nodepb.StoreCommand).GetReleaseOwners().GetReleases() {
			abandoned = release.AbandonedIncarnations
		}
		receiveCommand(command)
	}
	collectAnnouncement := func() []uint64 {
		abandoned = nil
		c.sleep(time.Second)
		return abandoned
	}
	require.Empty(t, collectAnnouncement())
	mustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-2"})
	for range 2 {
		require.Equal(t, []uint64{c.stores[2].GetIncarnation()}, collectAnnouncement())
	}
	require.NotContains(t, c.getDisk("disk-0").Problem, "store abandon")
	c.stores[2].Start()
	c.sleep(time.Second)
	c.stores[2].Kill()
	require.Empty(t, collectAnnouncement())
}

func TestLearnerThatWaitsForAConnectedNodeNamesItsDataDirectory(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	c.stores[0].Kill()
	c.startMove()
	c.stores[0].Wipe()
	c.stores[0].Start()
	c.sleep(100 * time.Millisecond)
	c.stores[3].SendHeartbeat(&nodepb.SegmentReport{DiskId: c.getDisk("disk-0").Id, ConfigurationVersion: c.getSegment("disk-0").Version, AwaitedVoters: 1})
	c.sleep(10 * time.Millisecond)
	require.Contains(t, c.getDisk("disk-0").Problem, "its data directory was rolled back or replaced")
	require.Contains(t, c.getDisk("disk-0").Problem, "store abandon store-0")
	require.NotContains(t, c.getDisk("disk-0").Problem, "start that node")
	mustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
	c.waitUntil("the learner is promoted", func() bool { return c.getSegment("disk-0").Members[0].Store == "store-3" })
}

func TestEmptyDirectoryOfAFormerReplicaDoesNotCountAsSearched(t *testing.T) {
	c := newClusterWithLostBlock(t)
	image := c.stores[0].CopyImage()
	c.stores[0].Wipe()
	c.stores[0].Start()
	c.requireDirectoryWait()
	c.stores[0].Restore(image)
	c.stores[0].Start()
	c.disconnectStore(c.stores[3]) // A simulated member searches only when it receives the set. A real one retries.
	c.waitUntil("store-0 is empty", func() bool { return c.stores[0].GetReplicaCount() == 0 })
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.getDisk("disk-0").Problem)
}

func TestAbandoningAConnectedStoreEndsTheWaitForItsPreviousDirectory(t *testing.T) {
	c := newClusterWithLostBlock(t)
	c.stores[0].Wipe()
	c.stores[0].Start()
	c.requireDirectoryWait()
	mustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
	c.waitForRemoval("store-0")
	c.restartController(0)
	c.sleep(time.Second)
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.getDisk("disk-0").Problem)
}

func TestOnlyDamagedBlocksWaitForADirectoryThatWasRebuiltInPlace(t *testing.T) {
	for damagedBlockCount := range uint64(2) {
		c := newCluster(t, 1, 1, 3)
		c.createDisks(1)
		c.stores[0].Wipe()
		c.stores[0].DamagedBlockCount = damagedBlockCount
		c.stores[0].Start()
		c.waitUntil("the learner is promoted", func() bool { return c.getSegment("disk-0").Members[0].Incarnation == c.stores[0].GetIncarnation() })
		if damagedBlockCount > 0 {
			c.requireDirectoryWait()
			mustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
		}
		c.sleep(time.Second)
		require.NotContains(t, c.getDisk("disk-0").Problem, "store abandon")
		require.Empty(t, c.getSegment("disk-0").ReplacedVoters)
	}
}

// requireDirectoryWait checks that disk-0 waits for the previous directory of store-0, before and after a failover.
func (c *cluster) requireDirectoryWait() {
	for range 2 {
		c.sleep(time.Second)
		require.Contains(c.t, c.getDisk("disk-0").Problem, "restart that node with the previous one, or give them up with `store abandon store-0`")
		c.restartController(0)
	}
	c.sleep(time.Second)
}

func TestReplacedVoterIsAwaitedWhileItIsAConnectedLearner(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	c.stores[3].DamagedBlockCount = 1
	c.stores[0].Kill()
	c.sleep(2 * storeDeadAfter)
	require.Equal(t, "store-3", c.getSegment("disk-0").Members[0].Store)
	c.stores[3].UnreachableStores = []string{"store-0"}
	c.stores[0].Start()
	c.sleep(time.Second)
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-1"})
	c.waitUntil("store-0 is the learner", func() bool { return c.getSegment("disk-0").Learner.GetStore() == "store-0" })
	c.sleep(100 * time.Millisecond)
	require.Contains(t, c.getDisk("disk-0").Problem, "or stop it and give them up with `store abandon store-0`")
	c.stores[0].Kill()
	c.sleep(2 * storeDeadAfter)
	require.Nil(t, c.getSegment("disk-0").Learner)
	require.Contains(t, c.getDisk("disk-0").Problem, "start that node, or give them up with `store abandon store-0`")

	// The wait does not delay the promotion, which ends it.
	c.stores[3].UnreachableStores = nil
	c.stores[0].Start()
	c.waitForRemoval("store-1")
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.getDisk("disk-0").Problem)
}
