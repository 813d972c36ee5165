package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/simhost"
)

// setSpace gives each replica one unit of data, and each store capacityUnits.
func (c *cluster) setSpace(capacityUnits uint64, stores ...*simhost.Store) {
	for _, s := range stores {
		s.ReplicaBytes, s.Health.CapacityBytes = 10*mebibyte, capacityUnits*10*mebibyte
		// The rest of the disk is garbage that compaction would reclaim.
		s.Health.UsedBytes = s.Health.CapacityBytes
	}
}

func (c *cluster) stallStore(s *simhost.Store) {
	c.repeat(time.Second, func() { s.Health.StalledNs += uint64(900 * time.Millisecond) })
}

func TestRebuildStopsBeforeItFillsTheOtherNodes(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.setSpace(21, c.stores...)
	c.createDisks(20)
	c.stores[3].Kill()
	c.sleep(3 * storeDeadAfter)
	for _, s := range c.stores[:3] {
		require.Equal(t, 17, s.GetReplicaCount(), "82% of 21")
	}
	requireRefusal(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "new", SizeBytes: 4096}, codes.ResourceExhausted, "free space")
	c.stores = append(c.stores, c.world.AddStore("added", ""))
	c.waitForRedundancy()
}

func TestGarbageDoesNotCountAsUsed(t *testing.T) {
	c := newCluster(t, 1, 1, 6)
	c.setSpace(21, c.stores...)
	c.createDisks(24)
	c.stores[0].Kill()
	c.waitForRedundancy()
	c.createDisk("new", 4096)
}

func TestFullNodesAreExplainedAndGiveUpReplicas(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.setSpace(100, c.stores...)
	c.createVM("vm", "")
	c.createDisks(8)
	c.setSpace(10, c.stores...)
	for _, s := range c.stores {
		s.Health.IsFull = true
	}
	c.sleep(2 * time.Second)
	require.Contains(t, c.getVM("vm").Reason, "store-0 is full")
	require.EqualValues(t, 9, c.term.core.GetClusterStatus().WaitingSegmentCount)

	c.stores = append(c.stores, c.world.AddStore("added", ""))
	c.sleep(10 * time.Second)
	for _, s := range c.stores[:3] {
		require.Equal(t, 8, s.GetReplicaCount())
	}
	c.stores = append(c.stores, c.world.AddStore("added-later", ""))
	c.sleep(time.Second)
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitForRemoval("store-0")
}

func TestReplicasThatShareAFailureDomainAreDegradedAndMoved(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	for _, s := range c.stores[:2] {
		s.FailureDomain = "rack"
		c.disconnectStore(s)
	}
	c.sleep(time.Second)
	require.Equal(t, `store-0 and store-1 are both in failure domain "rack"`, c.getDisk("disk-0").Problem)
	c.stores = append(c.stores, c.world.AddStore("store-3", "other"))
	c.waitForRedundancy()
	require.Equal(t, []string{"store-0", "store-2", "store-3"}, c.getDisk("disk-0").Stores)
}

func TestUnhealthyNodeIsReportedAndReplaced(t *testing.T) {
	for problem, damage := range map[string]func(*cluster, *simhost.Store){
		"is slower than its peers":        (*cluster).stallStore,
		"has a failing disk: fsync hangs": func(_ *cluster, s *simhost.Store) { s.Health.DiskError = "fsync hangs" },
		"disconnects repeatedly": func(c *cluster, s *simhost.Store) {
			c.repeat(3*time.Second, func() { s.Kill(); c.world.Schedule(time.Second, s.Start) })
		},
	} {
		t.Run(problem, func(t *testing.T) {
			c := newCluster(t, 1, 1, 4)
			c.createDisks(1)
			damage(c, c.stores[0])
			c.waitUntil("the problem is reported", func() bool { return c.getDisk("disk-0").Problem == "store-0 "+problem })
			require.EqualValues(t, 1, c.getSegment("disk-0").Version)
			c.waitUntil("the node is empty", func() bool { return c.stores[0].GetReplicaCount() == 0 })
		})
	}
}

func TestSlowNodesAreReplacedOnlyByComparisonAndOneAtATime(t *testing.T) {
	c := newCluster(t, 1, 1, 6)
	c.createDisks(2)
	for _, s := range c.stores {
		c.stallStore(s)
	}
	c.sleep(10 * storeDeadAfter)
	require.EqualValues(t, 2, c.getSegment("disk-0").Version+c.getSegment("disk-1").Version)

	c = newCluster(t, 1, 1, 6)
	c.createDisks(2)
	c.stallStore(c.stores[0])
	c.stallStore(c.stores[3])
	c.waitUntil("both nodes are empty", func() bool {
		require.False(t, c.getSegment("disk-0").Learner != nil && c.getSegment("disk-1").Learner != nil)
		return c.stores[0].GetReplicaCount()+c.stores[3].GetReplicaCount() == 0
	})
}

func TestMaintenanceSuspendsReplacementAndProtectsTheQuorum(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	newRequest := func(name string) *apiv1.SetStoreMaintenanceRequest {
		return &apiv1.SetStoreMaintenanceRequest{Name: name, DurationNs: int64(5 * storeDeadAfter)}
	}
	mustCall(c, (*core.Core).SetStoreMaintenance, newRequest("store-0"))
	requireRefusal(c, (*core.Core).SetStoreMaintenance, newRequest("store-1"), codes.FailedPrecondition, `disk "disk-0" needs store node store-1, because store-0 is in maintenance`)
	mustCall(c, (*core.Core).SetStoreMaintenance, newRequest("store-4"))
	c.stores[0].Kill()
	c.restartController(0)
	c.sleep(4 * storeDeadAfter)
	require.EqualValues(t, 1, c.getSegment("disk-0").Version)
	c.waitForRedundancy()
	require.Zero(t, c.getStore("store-0").MaintenanceEndUnixNs)
}

func TestEvictionDoesNotBlockARemoval(t *testing.T) {
	// With one added node an old one must be refilled. With two, one can make space, and is too small to be refilled.
	for addedCount, capacityBytes := range map[int]uint64{1: 22 * mebibyte, 2: 21 * mebibyte} {
		for seed := range uint64(20) {
			c := newCluster(t, seed, 1, 3)
			c.setSpace(100, c.stores...)
			c.createDisks(2)
			for _, s := range c.stores {
				s.Health.CapacityBytes = capacityBytes
			}
			for index := range addedCount {
				c.stores = append(c.stores, c.world.AddStore(fmt.Sprint("added-", index), ""))
			}
			c.setSpace(100, c.stores[3:]...)
			c.sleep(10 * time.Second)
			require.NotZero(t, c.stores[3].GetReplicaCount())
			name := c.stores[seed%3].Name
			mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: name})
			c.waitForRemoval(name)
		}
	}
}

// TestRemovalWaitsForAFullNodeThatHasGivenUpAReplica covers the seconds for which such a node still reports that it is full.
func TestRemovalWaitsForAFullNodeThatHasGivenUpAReplica(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.setSpace(100, c.stores...)
	c.createDisks(2)
	full := c.stores[2]
	full.Health.CapacityBytes, full.Health.IsFull = 22*mebibyte, true
	c.stores = append(c.stores, c.world.AddStore("added", ""))
	c.setSpace(100, c.stores[3])
	c.waitUntil("the full node has given up a replica", func() bool { return full.GetReplicaCount() == 1 })
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitUntil("the removal gives its reason", func() bool { return strings.Contains(c.getStore("store-0").Problem, "cannot be emptied now") })
	full.Health.IsFull = false
	c.waitForRemoval("store-0")
}

func TestRemovalFromAFullClusterIsRefused(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		c := newCluster(t, 1, 1, 4)
		c.setSpace(100, c.stores...)
		c.createDisks(4)
		for _, s := range c.stores {
			s.Health.CapacityBytes, s.Health.IsFull = 34*mebibyte, isFull
		}
		// This node is below the limit for moves, but has no space for a segment.
		c.stores[1].Health.CapacityBytes, c.stores[1].Health.IsFull = 38*mebibyte, false
		c.sleep(5 * time.Second)
		requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "with free space")
		c.addStores(1)
		mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	}
}

func TestRemovalIsRefusedOnceAnEvictingNodeHasFilledAgain(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.setSpace(100, c.stores...)
	c.createDisks(1)
	full := c.stores[2]
	full.Health.CapacityBytes, full.Health.IsFull = 11*mebibyte, true
	c.stores = append(c.stores, c.world.AddStore("added", ""))
	c.setSpace(100, c.stores[3])
	c.waitUntil("the full node has given up its replica", func() bool { return c.getStore(full.Name).UsedBytes == 0 })
	full.Health.LiveBytes = new(uint64(10 * mebibyte))
	c.sleep(2 * time.Second)
	requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "with free space")
}

func TestRemovalIsRefusedIfNoReplicaFitsBelowTheMoveLimit(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.setSpace(100, c.stores...)
	c.createDisks(4)
	for _, s := range c.stores {
		s.Health.CapacityBytes = 42 * mebibyte
	}
	c.sleep(5 * time.Second)
	requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "with free space")
	c.addStores(1)
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitForRemoval("store-0")
}

// The peers of store-0 have every segment, so only the added node can take its replicas.
func TestRemovalIgnoresTheFreeSpaceOfPeers(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.setSpace(100, c.stores...)
	c.createDisks(20)
	c.stores = append(c.stores, c.world.AddStore("added", ""))
	c.setSpace(15, c.stores[3])
	c.sleep(5 * time.Second)
	requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "exceed the free space")
	c.setSpace(100, c.stores[3])
	c.sleep(5 * time.Second)
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitForRemoval("store-0")
}

// Each node has 15 replicas, and space for 17 below the limit for moves.
func TestRemovalIsRefusedIfItsReplicasExceedTheTotalSpace(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.setSpace(21, c.stores...)
	c.createDisks(20)
	c.sleep(5 * time.Second)
	requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "exceed the free space")
	c.addStores(1)
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitForRemoval("store-0")
}

func TestRemovalIgnoresTheFreeSpaceOfADisconnectedNode(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.setSpace(100, c.stores...)
	c.createDisks(20)
	c.stores = append(c.stores, c.world.AddStore("added", ""), c.world.AddStore("absent", ""))
	c.setSpace(15, c.stores[3:]...)
	c.sleep(5 * time.Second)
	c.switchStores(c.stores[4:], nil)
	c.sleep(5 * time.Second)
	var violation error
	if _, err := call(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}); err == nil {
		c.sleep(2 * time.Minute)
		if count := c.getStore("store-0").SegmentCount; count > 0 {
			violation = fmt.Errorf("the removal was accepted, and %d replicas have not moved", count)
		}
	}
	knownissue.ExpectFailure(t, "accepted-removal-waits-for-space", violation)
}
