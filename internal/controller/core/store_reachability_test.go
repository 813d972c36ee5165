package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

// setUnreachableStores makes the store at index report that it has no link to the named ones.
func (c *cluster) setUnreachableStores(index int, names ...string) {
	c.stores[index].UnreachableStores = names
	c.disconnectStore(c.stores[index])
	c.sleep(time.Second)
}

func TestStoreThatItsPeersCannotReachIsDegradedAndReplaced(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	c.setUnreachableStores(0, "store-2")
	c.setUnreachableStores(1, "store-2")
	c.setUnreachableStores(2, "store-0", "store-1", "store-3")
	require.EqualValues(t, 1, c.getDisk("disk-0").DegradedSegmentCount)
	require.Equal(t, "store-2 is unreachable from store-0", c.getDisk("disk-0").Problem)
	request := &apiv1.SetStoreMaintenanceRequest{Name: "store-0", DurationNs: int64(time.Hour)}
	requireRefusal(c, (*core.Core).SetStoreMaintenance, request, codes.FailedPrecondition, "store-2 is unreachable")
	c.waitForRedundancy()
	require.Equal(t, []string{"store-0", "store-1", "store-3"}, c.getDisk("disk-0").Stores)
}

func TestCutBetweenTwoVotersDegradesTheirSegment(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	c.setUnreachableStores(0, "store-1")
	require.EqualValues(t, 1, c.getDisk("disk-0").DegradedSegmentCount)
	c.setUnreachableStores(0)
	require.Zero(t, c.getDisk("disk-0").DegradedSegmentCount)
}

func TestSegmentIsDegradedWhileAPeerReportsAVoterWithoutItsHost(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	c.stores[0].StoreWithoutHost = "store-2"
	c.setUnreachableStores(0)
	request := &apiv1.SetStoreMaintenanceRequest{Name: "store-1", DurationNs: int64(time.Hour)}
	requireRefusal(c, (*core.Core).SetStoreMaintenance, request, codes.FailedPrecondition, "store-2 is unreachable from the disk's host")
	c.stores[0].StoreWithoutHost = ""
	c.setUnreachableStores(0)
	require.Zero(t, c.getDisk("disk-0").DegradedSegmentCount)
}

func TestUnreachableLearnerIsAbandonedAndNeverPromoted(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	c.setUnreachableStores(1, "store-3")
	c.startMove()
	c.waitForRemoval("store-0")
	require.Equal(t, []string{"store-1", "store-2", "store-4"}, c.getDisk("disk-0").Stores)
}

func TestInterruptedElectionIsFinishedDuringAMove(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	c.startMove()
	c.stores[3].Kill()
	version := c.getSegment("disk-0").Version
	c.stores[1].SendHeartbeat(&nodepb.SegmentReport{
		DiskId: c.getDisk("disk-0").Id, ConfigurationVersion: version, IsVoting: true, PromisedBallot: 1, AcceptedBallot: 1,
	})
	c.sleep(time.Second)
	require.Equal(t, version+1, c.getSegment("disk-0").Version)
	require.NotNil(t, c.getSegment("disk-0").Learner)
}

func TestPromotionThatIsNotSignedIsDroppedWhenItsLearnerDies(t *testing.T) {
	droppedCount := 0
	for delay := time.Duration(0); ; delay += networkLatency / 2 {
		c := newCluster(t, 1, 1, 4)
		c.createDisks(1)
		c.startMove()
		c.sleep(290*time.Millisecond + delay) // The copy takes 300 ms.
		c.stores[3].Kill()
		c.stores[2].Kill()
		// The controller signs nothing more once it has seen both sessions end.
		c.waitUntil("the learner is disconnected", func() bool { return c.getStore("store-3").State != apiv1.StoreState_STORE_STATE_CONNECTED })
		if !slices.Contains(c.getDisk("disk-0").Stores, "store-0") {
			require.Greater(t, droppedCount, 8)
			return
		}
		c.sleep(3 * time.Second)
		require.Zero(t, c.getDisk("disk-0").WaitingSegmentCount, delay)
		droppedCount++
	}
}

func TestRemovalNamesTheHostThatItsCopyWaitsFor(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createVM("vm", "host-0")
	c.startMove()
	c.stores[3].Kill()
	disk := c.getDisk("vm-0")
	c.stores[1].SendHeartbeat(&nodepb.SegmentReport{DiskId: disk.Id, ConfigurationVersion: c.getSegment("vm-0").Version, IsVoting: true, AwaitedGrantNumber: 1})
	c.sleep(100 * time.Millisecond)
	require.Contains(t, c.getStore("store-0").Problem, "host confirm-down")
	require.Contains(t, c.getDisk("vm-0").Problem, "host confirm-down")
}
