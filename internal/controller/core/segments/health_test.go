package segments_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/simhost"
)

// setSpace gives each replica one unit of data, and each store capacityUnits.
func setSpace(capacityUnits uint64, stores ...*simhost.Store) {
	for _, s := range stores {
		s.ReplicaBytes, s.Health.CapacityBytes = 10*coretest.Mebibyte, capacityUnits*10*coretest.Mebibyte
		// The rest of the disk is garbage that compaction would reclaim.
		s.Health.UsedBytes = s.Health.CapacityBytes
	}
}

func stallStore(c *coretest.Cluster, s *simhost.Store) {
	c.Repeat(time.Second, func() { s.Health.StalledNs += uint64(900 * time.Millisecond) })
}

func TestRebuildStopsBeforeItFillsTheOtherNodes(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	setSpace(21, c.Stores...)
	c.CreateDisks(20)
	c.Stores[3].Kill()
	c.Sleep(3 * coretest.StoreDeadAfter)
	for _, s := range c.Stores[:3] {
		require.Equal(t, 17, s.GetReplicaCount(), "82% of 21")
	}
	coretest.RequireRefusal(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "new", SizeBytes: 4096}, codes.ResourceExhausted, "free space")
	c.Stores = append(c.Stores, c.World.AddStore("added", ""))
	c.WaitForRedundancy()
}

func TestGarbageDoesNotCountAsUsed(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 6)
	setSpace(21, c.Stores...)
	c.CreateDisks(24)
	c.Stores[0].Kill()
	c.WaitForRedundancy()
	c.CreateDisk("new", 4096)
}

func TestFullNodesAreExplainedAndGiveUpReplicas(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	setSpace(100, c.Stores...)
	c.CreateVM("vm", "")
	c.CreateDisks(8)
	setSpace(10, c.Stores...)
	for _, s := range c.Stores {
		s.Health.IsFull = true
	}
	c.Sleep(2 * time.Second)
	require.Contains(t, c.GetVM("vm").Reason, "store-0 is full")
	require.EqualValues(t, 9, c.Term.Core.GetClusterStatus().WaitingSegmentCount)

	c.Stores = append(c.Stores, c.World.AddStore("added", ""))
	c.Sleep(10 * time.Second)
	for _, s := range c.Stores[:3] {
		require.Equal(t, 8, s.GetReplicaCount())
	}
	c.Stores = append(c.Stores, c.World.AddStore("added-later", ""))
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitForRemoval("store-0")
}

func TestReplicasThatShareAFailureDomainAreDegradedAndMoved(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	for _, s := range c.Stores[:2] {
		s.FailureDomain = "rack"
		c.DisconnectStore(s)
	}
	c.Sleep(time.Second)
	require.Equal(t, `store-0 and store-1 are both in failure domain "rack"`, c.GetDisk("disk-0").Problem)
	c.Stores = append(c.Stores, c.World.AddStore("store-3", "other"))
	c.WaitForRedundancy()
	require.Equal(t, []string{"store-0", "store-2", "store-3"}, c.GetDisk("disk-0").Stores)
}

func TestUnhealthyNodeIsReportedAndReplaced(t *testing.T) {
	for problem, damage := range map[string]func(*coretest.Cluster, *simhost.Store){
		"is slower than its peers":        stallStore,
		"has a failing disk: fsync hangs": func(_ *coretest.Cluster, s *simhost.Store) { s.Health.DiskError = "fsync hangs" },
		"disconnects repeatedly": func(c *coretest.Cluster, s *simhost.Store) {
			c.Repeat(3*time.Second, func() { s.Kill(); c.World.Schedule(time.Second, s.Start) })
		},
	} {
		t.Run(problem, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 4)
			c.CreateDisks(1)
			damage(c, c.Stores[0])
			c.WaitUntil("the problem is reported", func() bool { return c.GetDisk("disk-0").Problem == "store-0 "+problem })
			require.EqualValues(t, 1, c.GetSegment("disk-0").Version)
			c.WaitUntil("the node is empty", func() bool { return c.Stores[0].GetReplicaCount() == 0 })
		})
	}
}

func TestSlowNodesAreReplacedOnlyByComparisonAndOneAtATime(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 6)
	c.CreateDisks(2)
	for _, s := range c.Stores {
		stallStore(c, s)
	}
	c.Sleep(10 * coretest.StoreDeadAfter)
	require.EqualValues(t, 2, c.GetSegment("disk-0").Version+c.GetSegment("disk-1").Version)

	c = coretest.NewCluster(t, 1, 1, 6)
	c.CreateDisks(2)
	stallStore(c, c.Stores[0])
	stallStore(c, c.Stores[3])
	c.WaitUntil("both nodes are empty", func() bool {
		require.False(t, c.GetSegment("disk-0").Learner != nil && c.GetSegment("disk-1").Learner != nil)
		return c.Stores[0].GetReplicaCount()+c.Stores[3].GetReplicaCount() == 0
	})
}

func TestMaintenanceSuspendsReplacementAndProtectsTheQuorum(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	newRequest := func(name string) *apiv1.SetStoreMaintenanceRequest {
		return &apiv1.SetStoreMaintenanceRequest{Name: name, DurationNs: int64(5 * coretest.StoreDeadAfter)}
	}
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, newRequest("store-0"))
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, newRequest("store-1"), codes.FailedPrecondition, `disk "disk-0" needs store node store-1, because store-0 is in maintenance`)
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, newRequest("store-4"))
	c.Stores[0].Kill()
	c.RestartController(0)
	c.Sleep(4 * coretest.StoreDeadAfter)
	require.EqualValues(t, 1, c.GetSegment("disk-0").Version)
	c.WaitForRedundancy()
	require.Zero(t, c.GetStore("store-0").MaintenanceEndUnixNs)
}

func TestEvictionDoesNotBlockARemoval(t *testing.T) {
	// With one added node an old one must be refilled. With two, one can make space, and is too small to be refilled.
	for addedCount, capacityBytes := range map[int]uint64{1: 22 * coretest.Mebibyte, 2: 21 * coretest.Mebibyte} {
		for seed := range uint64(20) {
			c := coretest.NewCluster(t, seed, 1, 3)
			setSpace(100, c.Stores...)
			c.CreateDisks(2)
			for _, s := range c.Stores {
				s.Health.CapacityBytes = capacityBytes
			}
			for index := range addedCount {
				c.Stores = append(c.Stores, c.World.AddStore(fmt.Sprint("added-", index), ""))
			}
			setSpace(100, c.Stores[3:]...)
			c.Sleep(10 * time.Second)
			require.NotZero(t, c.Stores[3].GetReplicaCount())
			name := c.Stores[seed%3].Name
			coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: name})
			c.WaitForRemoval(name)
		}
	}
}

// TestRemovalWaitsForAFullNodeThatHasGivenUpAReplica covers the seconds for which such a node still reports that it is full.
func TestRemovalWaitsForAFullNodeThatHasGivenUpAReplica(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	setSpace(100, c.Stores...)
	c.CreateDisks(2)
	full := c.Stores[2]
	full.Health.CapacityBytes, full.Health.IsFull = 22*coretest.Mebibyte, true
	c.Stores = append(c.Stores, c.World.AddStore("added", ""))
	setSpace(100, c.Stores[3])
	c.WaitUntil("the full node has given up a replica", func() bool { return full.GetReplicaCount() == 1 })
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitUntil("the removal gives its reason", func() bool { return strings.Contains(c.GetStore("store-0").Problem, "cannot be emptied now") })
	full.Health.IsFull = false
	c.WaitForRemoval("store-0")
}

func TestRemovalFromAFullClusterIsRefused(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		c := coretest.NewCluster(t, 1, 1, 4)
		setSpace(100, c.Stores...)
		c.CreateDisks(4)
		for _, s := range c.Stores {
			s.Health.CapacityBytes, s.Health.IsFull = 34*coretest.Mebibyte, isFull
		}
		// This node is below the limit for moves, but has no space for a segment.
		c.Stores[1].Health.CapacityBytes, c.Stores[1].Health.IsFull = 38*coretest.Mebibyte, false
		c.Sleep(5 * time.Second)
		coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "with free space")
		c.AddStores(1)
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	}
}

func TestRemovalIsRefusedOnceAnEvictingNodeHasFilledAgain(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	setSpace(100, c.Stores...)
	c.CreateDisks(1)
	full := c.Stores[2]
	full.Health.CapacityBytes, full.Health.IsFull = 11*coretest.Mebibyte, true
	c.Stores = append(c.Stores, c.World.AddStore("added", ""))
	setSpace(100, c.Stores[3])
	c.WaitUntil("the full node has given up its replica", func() bool { return c.GetStore(full.Name).UsedBytes == 0 })
	full.Health.LiveBytes = new(uint64(10 * coretest.Mebibyte))
	c.Sleep(2 * time.Second)
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "with free space")
}

func TestRemovalIsRefusedIfNoReplicaFitsBelowTheMoveLimit(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	setSpace(100, c.Stores...)
	c.CreateDisks(4)
	for _, s := range c.Stores {
		s.Health.CapacityBytes = 42 * coretest.Mebibyte
	}
	c.Sleep(5 * time.Second)
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "with free space")
	c.AddStores(1)
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitForRemoval("store-0")
}

// The peers of store-0 have every segment, so only the added node can take its replicas.
func TestRemovalIgnoresTheFreeSpaceOfPeers(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	setSpace(100, c.Stores...)
	c.CreateDisks(20)
	c.Stores = append(c.Stores, c.World.AddStore("added", ""))
	setSpace(15, c.Stores[3])
	c.Sleep(5 * time.Second)
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "exceed the free space")
	setSpace(100, c.Stores[3])
	c.Sleep(5 * time.Second)
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitForRemoval("store-0")
}

// Each node has 15 replicas, and space for 17 below the limit for moves.
func TestRemovalIsRefusedIfItsReplicasExceedTheTotalSpace(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	setSpace(21, c.Stores...)
	c.CreateDisks(20)
	c.Sleep(5 * time.Second)
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "exceed the free space")
	c.AddStores(1)
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitForRemoval("store-0")
}

func TestRemovalIgnoresTheFreeSpaceOfADisconnectedNode(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	setSpace(100, c.Stores...)
	c.CreateDisks(20)
	c.Stores = append(c.Stores, c.World.AddStore("added", ""), c.World.AddStore("absent", ""))
	setSpace(15, c.Stores[3:]...)
	c.Sleep(5 * time.Second)
	c.SwitchStores(c.Stores[4:], nil)
	c.Sleep(5 * time.Second)
	request := &apiv1.RemoveStoreRequest{Name: "store-0"}
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, request, codes.FailedPrecondition, "start an absent one")
	c.SwitchStores(nil, c.Stores[4:])
	c.Sleep(5 * time.Second)
	coretest.MustCall(c, (*core.Core).RemoveStore, request)
	c.WaitForRemoval("store-0")
}
