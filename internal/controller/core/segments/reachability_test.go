package segments_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

// setUnreachableStores makes the store at index report that it has no link to the named ones.
func setUnreachableStores(c *coretest.Cluster, index int, names ...string) {
	c.Stores[index].UnreachableStores = names
	c.DisconnectStore(c.Stores[index])
	c.Sleep(time.Second)
}

func TestStoreThatItsPeersCannotReachIsDegradedAndReplaced(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	setUnreachableStores(c, 0, "store-2")
	setUnreachableStores(c, 1, "store-2")
	setUnreachableStores(c, 2, "store-0", "store-1", "store-3")
	require.EqualValues(t, 1, c.GetDisk("disk-0").DegradedSegmentCount)
	require.Equal(t, "store-2 is unreachable from store-0", c.GetDisk("disk-0").Problem)
	request := &apiv1.SetStoreMaintenanceRequest{Name: "store-0", DurationNs: int64(time.Hour)}
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, request, codes.FailedPrecondition, "store-2 is unreachable")
	c.WaitForRedundancy()
	require.Equal(t, []string{"store-0", "store-1", "store-3"}, c.GetDisk("disk-0").Stores)
}

func TestCutBetweenTwoVotersDegradesTheirSegment(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	setUnreachableStores(c, 0, "store-1")
	require.EqualValues(t, 1, c.GetDisk("disk-0").DegradedSegmentCount)
	setUnreachableStores(c, 0)
	require.Zero(t, c.GetDisk("disk-0").DegradedSegmentCount)
}

func TestSegmentIsDegradedWhileAPeerReportsAVoterWithoutItsHost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.Stores[0].StoreWithoutHost = "store-2"
	setUnreachableStores(c, 0)
	request := &apiv1.SetStoreMaintenanceRequest{Name: "store-1", DurationNs: int64(time.Hour)}
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, request, codes.FailedPrecondition, "store-2 is unreachable from the disk's host")
	c.Stores[0].StoreWithoutHost = ""
	setUnreachableStores(c, 0)
	require.Zero(t, c.GetDisk("disk-0").DegradedSegmentCount)
}

func TestUnreachableLearnerIsAbandonedAndNeverPromoted(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	setUnreachableStores(c, 1, "store-3")
	c.StartMove()
	c.WaitForRemoval("store-0")
	require.Equal(t, []string{"store-1", "store-2", "store-4"}, c.GetDisk("disk-0").Stores)
}

func TestInterruptedElectionIsFinishedDuringAMove(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	c.StartMove()
	c.Stores[3].Kill()
	version := c.GetSegment("disk-0").Version
	c.Stores[1].SendHeartbeat(&nodepb.SegmentReport{
		DiskId: c.GetDisk("disk-0").Id, ConfigurationVersion: version, IsVoting: true, PromisedBallot: 1, AcceptedBallot: 1,
	})
	c.Sleep(time.Second)
	require.Equal(t, version+1, c.GetSegment("disk-0").Version)
	require.NotNil(t, c.GetSegment("disk-0").Learner)
}

func TestPromotionThatIsNotSignedIsDroppedWhenItsLearnerDies(t *testing.T) {
	droppedCount := 0
	for delay := time.Duration(0); ; delay += coretest.NetworkLatency / 2 {
		c := coretest.NewCluster(t, 1, 1, 4)
		c.CreateDisks(1)
		c.StartMove()
		c.Sleep(290*time.Millisecond + delay) // The copy takes 300 ms.
		c.Stores[3].Kill()
		c.Stores[2].Kill()
		// The controller signs nothing more once it has seen both sessions end.
		c.WaitUntil("the learner is disconnected", func() bool { return c.GetStore("store-3").State != apiv1.StoreState_STORE_STATE_CONNECTED })
		if !slices.Contains(c.GetDisk("disk-0").Stores, "store-0") {
			require.Greater(t, droppedCount, 8)
			return
		}
		c.Sleep(3 * time.Second)
		require.Zero(t, c.GetDisk("disk-0").WaitingSegmentCount, delay)
		droppedCount++
	}
}

func TestRemovalNamesTheHostThatItsCopyWaitsFor(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateVM("vm", "host-0")
	c.StartMove()
	c.Stores[3].Kill()
	disk := c.GetDisk("vm-0")
	c.Stores[1].SendHeartbeat(&nodepb.SegmentReport{DiskId: disk.Id, ConfigurationVersion: c.GetSegment("vm-0").Version, IsVoting: true, AwaitedGrantNumber: 1})
	c.Sleep(100 * time.Millisecond)
	require.Contains(t, c.GetStore("store-0").Problem, "host confirm-down")
	require.Contains(t, c.GetDisk("vm-0").Problem, "host confirm-down")
}
