package segments_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/simhost"
)

func TestSegmentCounts(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 12)
	for sizeBytes, expectedCount := range map[uint64]uint32{
		4096: 1, 64 * coretest.Mebibyte: 1, 256 * coretest.Mebibyte: 4, 1 << 30: 4, 1 << 40: 4, 1<<40 + 4096: 5, 64 << 40: 12,
	} {
		require.Equal(t, expectedCount, c.CreateDisk(fmt.Sprint(sizeBytes), sizeBytes).SegmentCount, sizeBytes)
	}
}

func TestReplicasAreBalancedOverFailureDomains(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 6)
	for index, s := range c.Stores {
		s.Kill()
		s.FailureDomain = fmt.Sprintf("rack-%d", index/3)
		s.Start()
	}
	c.Sleep(time.Second)
	coretest.RequireRefusal(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "disk", SizeBytes: 4096}, codes.ResourceExhausted, "there are 2")
	for index := range 3 {
		c.Stores = append(c.Stores, c.World.AddStore(fmt.Sprintf("added-%d", index), "rack-2"))
	}
	c.Sleep(time.Second)
	c.CreateDisks(30)
	for _, s := range c.Stores {
		require.Equal(t, 10, s.GetReplicaCount())
	}
}

func TestLostDiskContentsGiveANewMember(t *testing.T) {
	for name, test := range map[string]struct {
		damage           func(c *coretest.Cluster, s *simhost.Store, earlier simhost.StoreImage)
		isNewIncarnation bool
	}{
		"restart": {func(_ *coretest.Cluster, s *simhost.Store, _ simhost.StoreImage) { s.Kill() }, false},
		"wipe":    {func(_ *coretest.Cluster, s *simhost.Store, _ simhost.StoreImage) { s.Wipe() }, true},
		"rollback": {func(_ *coretest.Cluster, s *simhost.Store, earlier simhost.StoreImage) {
			s.Restore(earlier)
		}, true},
		"rollback during a failover": {func(c *coretest.Cluster, s *simhost.Store, earlier simhost.StoreImage) {
			c.RestartController(time.Second)
			s.Restore(earlier)
		}, true},
		"rollback to the previous boot": {func(c *coretest.Cluster, s *simhost.Store, earlier simhost.StoreImage) {
			s.Kill()
			s.Start()
			c.Sleep(time.Second)
			s.Restore(earlier)
		}, true},
		"rollback to a retired incarnation": {func(c *coretest.Cluster, s *simhost.Store, earlier simhost.StoreImage) {
			s.Wipe()
			s.Start()
			c.WaitForRedundancy()
			s.Restore(earlier)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 3)
			diskID := c.CreateVM("vm", "").Spec.Disks[0].Id
			s := c.Stores[0]
			earlier, incarnation := s.CopyImage(), s.GetIncarnation()
			c.Sleep(5 * time.Second)
			test.damage(c, s, earlier)
			s.Start()
			c.WaitForRedundancy()
			require.Equal(t, test.isNewIncarnation, c.GetStore(s.Name).Incarnation != incarnation)
			require.Equal(t, test.isNewIncarnation, c.Hosts[0].SegmentVersions[diskID] > 1)
		})
	}
}

func TestDeadStoreIsReplacedAtABoundedRate(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(40)
	dead := c.Stores[0]
	dead.Kill()
	c.Sleep(coretest.StoreDeadAfter - time.Second)
	require.EqualValues(t, 30, c.GetStore(dead.Name).DegradedSegmentCount)
	var peakCount uint32
	c.WaitUntil("no segment is degraded", func() bool {
		peakCount = max(peakCount, c.GetStore("store-1").RebuildingSegmentCount)
		return c.Term.Core.GetClusterStatus().DegradedSegmentCount == 0
	})
	require.EqualValues(t, c.Config.MaxRebuilds, peakCount)
	require.Equal(t, apiv1.StoreState_STORE_STATE_DEAD, c.GetStore(dead.Name).State)

	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "disk-0"})
	dead.Start()
	c.WaitUntil("the former member has dropped its replicas", func() bool { return dead.GetReplicaCount() == 0 })
}

func TestNoMemberIsReplacedWithoutTwoVoters(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	c.Stores[0].Kill()
	c.Stores[1].Kill()
	c.Sleep(3 * coretest.StoreDeadAfter)
	require.Zero(t, c.Stores[3].GetReplicaCount()+c.Stores[4].GetReplicaCount())
	c.Stores[1].Start()
	c.WaitForRedundancy()
	require.Equal(t, 1, c.Stores[3].GetReplicaCount())
}

func TestRemoveAndAddStores(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(10)
	for _, s := range c.Stores[:2] {
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: s.Name})
	}
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-2"}, codes.FailedPrecondition, "2 failure domains")
	c.RestartController(time.Second)
	c.WaitUntil("both nodes are empty", func() bool { return c.Stores[0].GetReplicaCount()+c.Stores[1].GetReplicaCount() == 0 })
	require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVED, c.GetStore("store-0").State)

	coretest.RequireRefusal(c, (*core.Core).AddStore, &apiv1.AddStoreRequest{Name: "absent"}, codes.NotFound, "store run")
	coretest.MustCall(c, (*core.Core).AddStore, &apiv1.AddStoreRequest{Name: "store-0"})
	require.Contains(t, c.CreateDisk("new", 4096).Stores, "store-0")
}

func TestChangedAddressesReachTheHosts(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	diskID := c.CreateVM("vm", "").Spec.Disks[0].Id
	for _, s := range c.Stores {
		s.Kill()
		s.Address = s.Name + ":2"
		s.Start()
	}
	c.WaitForRedundancy()
	require.EqualValues(t, 4, c.Hosts[0].SegmentVersions[diskID])
}

func TestRestoredEtcdAdoptsNewerConfigurations(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(5)
	backup := maps.Clone(c.Etcd)
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitUntil("the node is empty", func() bool { return c.Stores[0].GetReplicaCount() == 0 })
	c.Stores[1].Wipe()
	c.Stores[1].Start()
	c.WaitForRedundancy()
	expected := coretest.Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{})

	c.RestoreEtcd(backup)
	c.WaitForRedundancy()
	require.Equal(t, expected.String(), coretest.Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).String())
}

func TestRemovalEndsOnlyOnceTheNewMembersVote(t *testing.T) {
	for _, isRemovedStoreDown := range []bool{false, true} {
		c := coretest.NewCluster(t, 1, 1, 4)
		c.CreateDisks(2)
		c.WaitForRedundancy()
		if isRemovedStoreDown {
			c.Stores[0].Kill()
		}
		require.NotZero(t, c.GetStore("store-0").SegmentCount)
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
		require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVING, c.GetStore("store-0").State)
		c.Sleep(100 * time.Millisecond)
		c.RestartController(time.Millisecond)
		c.WaitUntil("the node is removed", func() bool { return c.GetStore("store-0").State == apiv1.StoreState_STORE_STATE_REMOVED })
		for _, disk := range coretest.Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks {
			require.Zero(t, disk.DegradedSegmentCount, disk.Name)
		}

		c.Stores[1].Kill()
		c.Sleep(100 * time.Millisecond)
		c.RestartController(time.Second)
		require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVED, c.GetStore("store-0").State)
	}
}
