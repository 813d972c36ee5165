package segments_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/testing/simhost"
)

const replicaBytes, storeCapacityBytes = 1 << 30, 100 << 30

func setSizes(stores ...*simhost.Store) {
	for _, s := range stores {
		s.ReplicaBytes, s.Health.CapacityBytes = replicaBytes, storeCapacityBytes
		s.SendHeartbeat()
	}
}

// newFilledCluster has 60 replicas of replicaBytes on each of four store nodes, and then gets two empty nodes.
func newFilledCluster(t *testing.T) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, 1, 4)
	setSizes(c.Stores...)
	for _, name := range "abcdefghijklmnopqrst" {
		c.CreateDisk(string(name), 4*replicaBytes)
	}
	c.WaitForRedundancy()
	c.AddStores(2)
	setSizes(c.Stores[4:]...)
	return c
}

func listReplicaCounts(c *coretest.Cluster) (counts []int) {
	for _, s := range c.Stores {
		counts = append(counts, s.GetReplicaCount())
	}
	return counts
}

func TestNewStoresGetTheirShareWithoutDegradingASegment(t *testing.T) {
	c := newFilledCluster(t)
	c.WaitUntil("the rebalance shows its progress", func() bool { return c.GetStore("store-4").RebalanceRemainingBytes > 0 })
	c.RestartController(0)
	c.Sleep(time.Second)
	for range 300 {
		c.Sleep(500 * time.Millisecond)
		for _, name := range []string{"store-4", "store-5"} {
			require.LessOrEqual(t, c.GetStore(name).RebuildingSegmentCount, uint32(2))
		}
		require.Zero(t, c.Term.Core.GetClusterStatus().DegradedSegmentCount)
	}
	counts := listReplicaCounts(c)
	require.InDeltaSlice(t, []int{38, 38}, counts[4:], 2)
	for _, count := range counts[:4] {
		require.InDelta(t, 42, count, 4)
	}
	require.Zero(t, c.GetStore("store-4").RebalanceRemainingBytes)
	c.Sleep(2 * time.Minute)
	require.Equal(t, counts, listReplicaCounts(c))
}

func TestRebalanceLeavesOutSegmentsOfAStoreThatMayStop(t *testing.T) {
	c := newFilledCluster(t)
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "store-0", DurationNs: int64(time.Hour)})
	before := c.DecodeRecords()
	c.Sleep(time.Minute)
	require.NotZero(t, c.Stores[4].GetReplicaCount())
	require.Equal(t, listVersions(before, "store-0"), listVersions(c.DecodeRecords(), "store-0"))
}

// listVersions returns the versions of the segments of which storeName is a voter.
func listVersions(records []record.Record, storeName string) (versions []uint32) {
	for _, value := range records {
		disk, _ := value.(*record.Disk)
		for _, segment := range disk.GetSegments() {
			if slices.ContainsFunc(segment.Members, func(member *record.Member) bool { return member.Store == storeName }) {
				versions = append(versions, segment.Version)
			}
		}
	}
	return versions
}

// The simulation found this: a wave released the source of a move and a remaining voter together.
func TestReplacedVoterMayNotStopBeforeAQuorumHasItsSuccessor(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisk("data", coretest.Mebibyte)
	c.WaitForRedundancy()
	c.StartMove()
	c.WaitUntil("the leader has promoted the learner", func() bool {
		stored := &record.Disk{Name: "data"}
		require.NoError(t, proto.Unmarshal(c.Term.WrittenValues[stored.GetKey()], stored))
		return stored.Segments[0].Version == 3
	})
	request := &apiv1.SetStoreMaintenanceRequest{Name: "store-0", DurationNs: int64(time.Hour)}
	_, err := c.Term.Core.SetStoreMaintenance(request)
	require.ErrorContains(t, err, "until two running voters have the configuration that replaces it")
	c.WaitForRemoval("store-0")
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, request)
}

func TestNewStoreGetsItsShareOfOneOfThreeFailureDomains(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 0)
	addStore := func(rackIndex int) {
		c.Stores = append(c.Stores, c.World.AddStore(fmt.Sprint("store-", len(c.Stores)), fmt.Sprint("rack-", rackIndex)))
		c.Sleep(time.Second)
		setSizes(c.Stores...)
	}
	for index := range 12 {
		addStore(index % 3)
	}
	c.CreateDisks(100)
	addStore(0)
	c.Sleep(5 * time.Minute)
	require.InDelta(t, 100/5, c.Stores[12].GetReplicaCount(), 1)
}
