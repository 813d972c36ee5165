package core_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

func (c *cluster) getStore(name string) *apiv1.Store {
	return read(c, (*core.Core).ListStores, &apiv1.ListStoresRequest{NamePrefix: name}).Stores[0]
}

func (c *cluster) createDisk(name string, sizeBytes uint64) *apiv1.Disk {
	c.t.Helper()
	return mustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: name, SizeBytes: sizeBytes})
}

func (c *cluster) createDisks(count int) {
	c.t.Helper()
	for index := range count {
		c.createDisk(fmt.Sprintf("disk-%d", index), 64*mebibyte)
	}
	c.waitForRedundancy()
}

func TestSegmentCounts(t *testing.T) {
	c := newCluster(t, 1, 1, 12)
	for sizeBytes, expectedCount := range map[uint64]uint32{
		4096: 1, 64 * mebibyte: 1, 256 * mebibyte: 4, 1 << 30: 8, 1<<30 + 4096: 9, 100 << 30: 25, 1 << 40: vdisk.MaxSegmentCount, 64 << 40: vdisk.MaxSegmentCount,
	} {
		require.Equal(t, expectedCount, c.createDisk(fmt.Sprint(sizeBytes), sizeBytes).SegmentCount, sizeBytes)
	}
}

func TestReplicasAreBalancedOverFailureDomains(t *testing.T) {
	c := newCluster(t, 1, 1, 6)
	for index, s := range c.stores {
		s.Kill()
		s.FailureDomain = fmt.Sprintf("rack-%d", index/3)
		s.Start()
	}
	c.sleep(time.Second)
	requireRefusal(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "disk", SizeBytes: 4096}, codes.ResourceExhausted, "there are 2")
	for index := range 3 {
		c.stores = append(c.stores, c.world.AddStore(fmt.Sprintf("added-%d", index), "rack-2"))
	}
	c.sleep(time.Second)
	c.createDisks(30)
	for _, s := range c.stores {
		require.Equal(t, 10, s.GetReplicaCount())
	}
}

func TestLostDiskContentsGiveANewMember(t *testing.T) {
	for name, test := range map[string]struct {
		damage           func(c *cluster, s *simhost.Store, earlier simhost.StoreImage)
		isNewIncarnation bool
	}{
		"restart": {func(_ *cluster, s *simhost.Store, _ simhost.StoreImage) { s.Kill() }, false},
		"wipe":    {func(_ *cluster, s *simhost.Store, _ simhost.StoreImage) { s.Wipe() }, true},
		"rollback": {func(_ *cluster, s *simhost.Store, earlier simhost.StoreImage) {
			s.Restore(earlier)
		}, true},
		"rollback during a failover": {func(c *cluster, s *simhost.Store, earlier simhost.StoreImage) {
			c.restartController(time.Second)
			s.Restore(earlier)
		}, true},
		"rollback to the previous boot": {func(c *cluster, s *simhost.Store, earlier simhost.StoreImage) {
			s.Kill()
			s.Start()
			c.sleep(time.Second)
			s.Restore(earlier)
		}, true},
		"rollback to a retired incarnation": {func(c *cluster, s *simhost.Store, earlier simhost.StoreImage) {
			s.Wipe()
			s.Start()
			c.waitForRedundancy()
			s.Restore(earlier)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 1, 3)
			diskID := c.createVM("vm", "").Spec.Disks[0].Id
			s := c.stores[0]
			earlier, incarnation := s.CopyImage(), s.GetIncarnation()
			c.sleep(5 * time.Second)
			test.damage(c, s, earlier)
			s.Start()
			c.waitForRedundancy()
			require.Equal(t, test.isNewIncarnation, c.getStore(s.Name).Incarnation != incarnation)
			require.Equal(t, test.isNewIncarnation, c.hosts[0].SegmentVersions[diskID] > 1)
		})
	}
}

func TestDeadStoreIsReplacedAtABoundedRate(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(40)
	dead := c.stores[0]
	dead.Kill()
	c.sleep(storeDeadAfter - time.Second)
	require.EqualValues(t, 30, c.getStore(dead.Name).DegradedSegmentCount)
	var peakCount uint32
	c.waitUntil("no segment is degraded", func() bool {
		peakCount = max(peakCount, c.getStore("store-1").RebuildingSegmentCount)
		return c.term.core.GetClusterStatus().DegradedSegmentCount == 0
	})
	require.EqualValues(t, c.config.MaxRebuilds, peakCount)
	require.Equal(t, apiv1.StoreState_STORE_STATE_DEAD, c.getStore(dead.Name).State)

	mustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "disk-0"})
	dead.Start()
	c.waitUntil("the former member has dropped its replicas", func() bool { return dead.GetReplicaCount() == 0 })
}

func TestNoMemberIsReplacedWithoutTwoVoters(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	c.stores[0].Kill()
	c.stores[1].Kill()
	c.sleep(3 * storeDeadAfter)
	require.Zero(t, c.stores[3].GetReplicaCount()+c.stores[4].GetReplicaCount())
	c.stores[1].Start()
	c.waitForRedundancy()
	require.Equal(t, 1, c.stores[3].GetReplicaCount())
}

func TestRemoveAndAddStores(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(10)
	for _, s := range c.stores[:2] {
		mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: s.Name})
	}
	requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-2"}, codes.FailedPrecondition, "2 failure domains")
	c.restartController(time.Second)
	c.waitUntil("both nodes are empty", func() bool { return c.stores[0].GetReplicaCount()+c.stores[1].GetReplicaCount() == 0 })
	require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVED, c.getStore("store-0").State)

	requireRefusal(c, (*core.Core).AddStore, &apiv1.AddStoreRequest{Name: "absent"}, codes.NotFound, "store run")
	mustCall(c, (*core.Core).AddStore, &apiv1.AddStoreRequest{Name: "store-0"})
	require.Contains(t, c.createDisk("new", 4096).Stores, "store-0")
}

func TestChangedAddressesReachTheHosts(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	diskID := c.createVM("vm", "").Spec.Disks[0].Id
	for _, s := range c.stores {
		s.Kill()
		s.Address = s.Name + ":2"
		s.Start()
	}
	c.waitForRedundancy()
	require.EqualValues(t, 4, c.hosts[0].SegmentVersions[diskID])
}

func TestRestoredEtcdAdoptsNewerConfigurations(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(5)
	backup := maps.Clone(c.etcd)
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitUntil("the node is empty", func() bool { return c.stores[0].GetReplicaCount() == 0 })
	c.stores[1].Wipe()
	c.stores[1].Start()
	c.waitForRedundancy()
	expected := read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{})

	c.restoreEtcd(backup)
	c.waitForRedundancy()
	require.Equal(t, expected.String(), read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).String())
}

func TestRemovalEndsOnlyOnceTheNewMembersVote(t *testing.T) {
	for _, isRemovedStoreDown := range []bool{false, true} {
		c := newCluster(t, 1, 1, 4)
		c.createDisks(2)
		c.waitForRedundancy()
		if isRemovedStoreDown {
			c.stores[0].Kill()
		}
		require.NotZero(t, c.getStore("store-0").SegmentCount)
		mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
		require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVING, c.getStore("store-0").State)
		c.sleep(100 * time.Millisecond)
		c.restartController(time.Millisecond)
		c.waitUntil("the node is removed", func() bool { return c.getStore("store-0").State == apiv1.StoreState_STORE_STATE_REMOVED })
		for _, disk := range read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks {
			require.Zero(t, disk.DegradedSegmentCount, disk.Name)
		}

		c.stores[1].Kill()
		c.sleep(100 * time.Millisecond)
		c.restartController(time.Second)
		require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVED, c.getStore("store-0").State)
	}
}
