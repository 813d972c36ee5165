package segments_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

// newClusterWithLostBlock has replaced the absent store-0 with store-3, which lacks a block.
func newClusterWithLostBlock(t *testing.T) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	c.Stores[3].DamagedBlockCount = 1
	c.Stores[0].Kill()
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitUntil("the learner is promoted", func() bool { return c.GetSegment("disk-0").Members[0].Store == "store-3" })
	c.RestartController(0)
	c.Sleep(2 * coretest.StoreDeadAfter)
	require.EqualValues(t, 1, c.GetDisk("disk-0").DegradedSegmentCount)
	require.Contains(t, c.GetDisk("disk-0").Problem, "store abandon store-0")
	require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVING, c.GetStore("store-0").State)
	require.Contains(t, c.GetStore("store-0").Problem, "store abandon store-0")
	return c
}

func TestFormerReplicaIsDroppedOnlyAfterItWasSearched(t *testing.T) {
	c := newClusterWithLostBlock(t)
	c.Stores[3].Kill()
	c.Stores[0].Start()
	c.Sleep(time.Second)
	require.Equal(t, 1, c.Stores[0].GetReplicaCount())
	coretest.RequireRefusal(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "is connected")
	c.Stores[3].Start()
	c.WaitUntil("store-0 is empty", func() bool { return c.Stores[0].GetReplicaCount() == 0 })
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.GetDisk("disk-0").Problem)
}

func TestAbandoningAStoreEndsTheWaitForItsFormerReplicas(t *testing.T) {
	c := newClusterWithLostBlock(t)
	coretest.MustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
	c.WaitForRemoval("store-0")
	c.RestartController(0)
	c.Sleep(time.Second)
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.GetDisk("disk-0").Problem)
}

func TestMaintenanceIsRefusedWhileAPeerNeedsARepair(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.Stores[0].DamagedBlockCount = 2
	c.DisconnectStore(c.Stores[0])
	c.Sleep(time.Second)
	request := &apiv1.SetStoreMaintenanceRequest{Name: "store-1", DurationNs: int64(time.Hour)}
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, request, codes.FailedPrecondition, "store-0 has no intact copy of 2 blocks")
}

func TestLearnerThatWaitsForAVoterNamesTheCommandThatEndsTheWait(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	c.Stores[0].Kill()
	c.StartMove()
	c.Stores[3].SendHeartbeat(&nodepb.SegmentReport{DiskId: c.GetDisk("disk-0").Id, ConfigurationVersion: c.GetSegment("disk-0").Version, AwaitedVoters: 1})
	c.Sleep(10 * time.Millisecond)
	require.Contains(t, c.GetDisk("disk-0").Problem, "store abandon store-0")
	require.Contains(t, c.GetStore("store-0").Problem, "store abandon store-0")
	c.Stores[3].DamagedBlockCount = 1
	coretest.MustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
	c.WaitForRemoval("store-0")
}

func TestAbandonedVoterIsAnnouncedToADamagedOneUntilItReturns(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.Stores[0].DamagedBlockCount = 1
	c.DisconnectStore(c.Stores[0])
	c.Stores[2].Kill()
	c.Sleep(time.Second)
	require.Contains(t, c.GetDisk("disk-0").Problem, "store abandon store-2")
	var abandoned []uint64
	session := c.Term.Sessions["store-0"]
	receiveCommand := c.Term.Receivers[session]
	c.Term.Receivers[session] = func(command proto.Message) {
		for _, release := range command.(*nodepb.StoreCommand).GetReleaseOwners().GetReleases() {
			abandoned = release.AbandonedIncarnations
		}
		receiveCommand(command)
	}
	collectAnnouncement := func() []uint64 {
		abandoned = nil
		c.Sleep(time.Second)
		return abandoned
	}
	require.Empty(t, collectAnnouncement())
	coretest.MustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-2"})
	for range 2 {
		require.Equal(t, []uint64{c.Stores[2].GetIncarnation()}, collectAnnouncement())
	}
	require.NotContains(t, c.GetDisk("disk-0").Problem, "store abandon")
	c.Stores[2].Start()
	c.Sleep(time.Second)
	c.Stores[2].Kill()
	require.Empty(t, collectAnnouncement())
}

func TestLearnerThatWaitsForAConnectedNodeNamesItsDataDirectory(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	c.Stores[0].Kill()
	c.StartMove()
	c.Stores[0].Wipe()
	c.Stores[0].Start()
	c.Sleep(100 * time.Millisecond)
	c.Stores[3].SendHeartbeat(&nodepb.SegmentReport{DiskId: c.GetDisk("disk-0").Id, ConfigurationVersion: c.GetSegment("disk-0").Version, AwaitedVoters: 1})
	c.Sleep(10 * time.Millisecond)
	require.Contains(t, c.GetDisk("disk-0").Problem, "its data directory was rolled back or replaced")
	require.Contains(t, c.GetDisk("disk-0").Problem, "store abandon store-0")
	require.NotContains(t, c.GetDisk("disk-0").Problem, "start that node")
	coretest.MustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
	c.WaitUntil("the learner is promoted", func() bool { return c.GetSegment("disk-0").Members[0].Store == "store-3" })
}

func TestEmptyDirectoryOfAFormerReplicaDoesNotCountAsSearched(t *testing.T) {
	c := newClusterWithLostBlock(t)
	image := c.Stores[0].CopyImage()
	c.Stores[0].Wipe()
	c.Stores[0].Start()
	requireDirectoryWait(c)
	c.Stores[0].Restore(image)
	c.Stores[0].Start()
	c.DisconnectStore(c.Stores[3]) // A simulated member searches only when it receives the set. A real one retries.
	c.WaitUntil("store-0 is empty", func() bool { return c.Stores[0].GetReplicaCount() == 0 })
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.GetDisk("disk-0").Problem)
}

func TestAbandoningAConnectedStoreEndsTheWaitForItsPreviousDirectory(t *testing.T) {
	c := newClusterWithLostBlock(t)
	c.Stores[0].Wipe()
	c.Stores[0].Start()
	requireDirectoryWait(c)
	coretest.MustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
	c.WaitForRemoval("store-0")
	c.RestartController(0)
	c.Sleep(time.Second)
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.GetDisk("disk-0").Problem)
}

func TestOnlyDamagedBlocksWaitForADirectoryThatWasRebuiltInPlace(t *testing.T) {
	for damagedBlockCount := range uint64(2) {
		c := coretest.NewCluster(t, 1, 1, 3)
		c.CreateDisks(1)
		c.Stores[0].Wipe()
		c.Stores[0].DamagedBlockCount = damagedBlockCount
		c.Stores[0].Start()
		c.WaitUntil("the learner is promoted", func() bool { return c.GetSegment("disk-0").Members[0].Incarnation == c.Stores[0].GetIncarnation() })
		if damagedBlockCount > 0 {
			requireDirectoryWait(c)
			coretest.MustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
		}
		c.Sleep(time.Second)
		require.NotContains(t, c.GetDisk("disk-0").Problem, "store abandon")
		require.Empty(t, c.GetSegment("disk-0").ReplacedVoters)
	}
}

// requireDirectoryWait checks that disk-0 waits for the previous directory of store-0, before and after a failover.
func requireDirectoryWait(c *coretest.Cluster) {
	for range 2 {
		c.Sleep(time.Second)
		require.Contains(c.T, c.GetDisk("disk-0").Problem, "restart that node with the previous one, or give them up with `store abandon store-0`")
		c.RestartController(0)
	}
	c.Sleep(time.Second)
}

func TestReplacedVoterIsAwaitedWhileItIsAConnectedLearner(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	c.Stores[3].DamagedBlockCount = 1
	c.Stores[0].Kill()
	c.Sleep(2 * coretest.StoreDeadAfter)
	require.Equal(t, "store-3", c.GetSegment("disk-0").Members[0].Store)
	c.Stores[3].UnreachableStores = []string{"store-0"}
	c.Stores[0].Start()
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-1"})
	c.WaitUntil("store-0 is the learner", func() bool { return c.GetSegment("disk-0").Learner.GetStore() == "store-0" })
	c.Sleep(100 * time.Millisecond)
	require.Contains(t, c.GetDisk("disk-0").Problem, "or stop it and give them up with `store abandon store-0`")
	c.Stores[0].Kill()
	c.Sleep(2 * coretest.StoreDeadAfter)
	require.Nil(t, c.GetSegment("disk-0").Learner)
	require.Contains(t, c.GetDisk("disk-0").Problem, "start that node, or give them up with `store abandon store-0`")

	// The wait does not delay the promotion, which ends it.
	c.Stores[3].UnreachableStores = nil
	c.Stores[0].Start()
	c.WaitForRemoval("store-1")
	require.Equal(t, "store-3 has no intact copy of 1 blocks", c.GetDisk("disk-0").Problem)
}
