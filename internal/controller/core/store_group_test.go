package core_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/testing/simhost"
)

// newConfiguredCluster gives each store its own failure domain.
func newConfiguredCluster(t *testing.T, seed uint64, hostCount, storeCount int, configure func(*core.Config)) *cluster {
	c := newCluster(t, seed, hostCount, 0)
	configure(&c.config)
	c.restartController(0)
	c.addStores(storeCount)
	return c
}

func (c *cluster) addStores(count int) []*simhost.Store {
	for range count {
		c.stores = append(c.stores, c.world.AddStore(fmt.Sprintf("store-%d", len(c.stores)), ""))
	}
	c.sleep(2 * time.Second)
	return c.stores[len(c.stores)-count:]
}

func (c *cluster) listDisks() []*apiv1.Disk {
	return read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks
}

// requireConsistentCounts compares the cluster's running totals with the state of each segment.
func (c *cluster) requireConsistentCounts() {
	var expected [3]uint32
	for _, disk := range c.listDisks() {
		expected = [3]uint32{expected[0] + disk.SegmentCount, expected[1] + disk.DegradedSegmentCount, expected[2] + disk.WaitingSegmentCount}
	}
	status := c.term.core.GetClusterStatus()
	require.Equal(c.t, expected, [3]uint32{status.SegmentCount, status.DegradedSegmentCount, status.WaitingSegmentCount})
}

func TestGroupCountIsBoundedAcrossARebuildAndEndsAtZero(t *testing.T) {
	const storeCount, groupsPerStore, diskCount = 12, 6, 100
	c := newConfiguredCluster(t, 1, 1, storeCount, func(config *core.Config) { config.GroupsPerStore = groupsPerStore })
	for index := range diskCount {
		c.createDisk(fmt.Sprint(index), 1<<40)
	}
	groupCount := c.countRecords("group")
	require.LessOrEqual(t, groupCount, storeCount*groupsPerStore/2)
	require.Less(t, len(c.etcd["disk/0"]), 64)

	c.restartController(0)
	c.stores[0].Kill()
	c.waitForRedundancy()
	require.LessOrEqual(t, c.countRecords("group"), groupCount)
	c.stores[0].Start()
	c.waitUntil("the former member has dropped its replicas", func() bool { return c.stores[0].GetReplicaCount() == 0 })
	for index := range diskCount {
		mustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: fmt.Sprint(index)})
	}
	require.Zero(t, c.countRecords("group"))
}

func TestDigestRevealsANewerVersionAndAnOrphanInAKnownGroup(t *testing.T) {
	c := newConfiguredCluster(t, 1, 1, 3, func(config *core.Config) { config.GroupsPerStore = 1 })
	c.createDisks(1)
	backup := maps.Clone(c.etcd)
	c.createDisk("orphan", 4096)
	c.waitForRedundancy()
	require.Equal(t, 1, c.countRecords("group"))
	c.restoreEtcd(backup)
	c.waitForRedundancy()
	require.Len(t, read(c, (*core.Core).ListOrphanDisks, &apiv1.ListOrphanDisksRequest{}).Disks, 1)

	for _, address := range []string{"store-0:2", c.stores[0].Address} {
		c.stores[0].Address = address
		c.disconnectStore(c.stores[0])
		c.sleep(time.Second)
	}
	c.restoreEtcd(backup)
	c.waitUntil("the record has version 3", func() bool { return c.getSegment("disk-0").Version == 3 })
}

func TestNewSegmentsFollowFreeSpace(t *testing.T) {
	c := newCluster(t, 1, 1, 12)
	for _, s := range c.stores {
		s.Health.LiveBytes = new(s.Health.CapacityBytes / 2)
	}
	c.sleep(2 * time.Second)
	for index := range 40 {
		c.createDisk(fmt.Sprint("earlier-", index), 64*mebibyte)
	}
	added := c.addStores(3)
	c.createDisks(70)
	// Up to 75%, an added node has three times the space of the others.
	for _, s := range added {
		require.InDelta(t, 30, s.GetReplicaCount(), 3)
	}
	for _, s := range c.stores[:12] {
		require.InDelta(t, 10+10, s.GetReplicaCount(), 2)
	}
}

func TestRebalanceFillsAddedNodesByCapacityAtABoundedRateAndEnds(t *testing.T) {
	for seed := range uint64(3) {
		c := newConfiguredCluster(t, seed, 1, 6, func(config *core.Config) { config.MaxRebalanceMoves, config.GroupsPerStore = 2, 10 })
		c.setSpace(200, c.stores...)
		c.createDisks(180)
		added := c.addStores(2)
		c.setSpace(200, added[0])
		c.setSpace(400, added[1])
		c.restartController(0)
		var peakCount uint32
		for range 900 {
			c.sleep(100 * time.Millisecond)
			peakCount = max(peakCount, c.getStore(added[1].Name).RebuildingSegmentCount)
		}
		require.EqualValues(t, 2, peakCount)
		for _, s := range c.stores {
			require.InEpsilon(t, 0.3, float64(uint64(s.GetReplicaCount())*s.ReplicaBytes)/float64(s.Health.CapacityBytes), 0.11, s.Name)
		}
		expected := fmt.Sprint(c.listDisks())
		c.sleep(time.Minute)
		require.Equal(t, expected, fmt.Sprint(c.listDisks()))
	}
}

func TestDisksAndTheirVMStayInOneCell(t *testing.T) {
	c := newConfiguredCluster(t, 1, 24, 12, func(config *core.Config) { config.CellSize = 4 })
	c.createVMs(48, "")
	hostCells := map[string]uint32{}
	requireOneCellPerHost := func() {
		for _, disk := range c.listDisks() {
			host := c.getVM(disk.VmName).Host
			for _, name := range disk.Stores {
				if hostCells[host] == 0 {
					hostCells[host] = c.getStore(name).CellId
				}
				require.Equal(t, hostCells[host], c.getStore(name).CellId, disk.Name)
			}
		}
	}
	requireOneCellPerHost()
	require.Equal(t, []uint32{1, 2, 3}, slices.Compact(slices.Sorted(maps.Values(hostCells))))

	c.restartController(0)
	c.stores[0].Kill()
	c.waitForRedundancy()
	c.waitForDrain(c.drainHosts(4, "host-0", "host-1", "host-2"))
	require.Zero(t, c.getHost("host-0").VmCount)
	requireOneCellPerHost()

	// Redundancy goes before the cell, which has two nodes left.
	c.stores[1].Kill()
	c.waitForRedundancy()
}

func TestStoreStateIsDroppedOnlyOnceTheNodesHaveReportedItsPositions(t *testing.T) {
	for _, isRestartedEarly := range []bool{false, true} {
		c := newCluster(t, 1, 1, 3)
		diskID := vdisk.ID(c.createDisk("disk", 4096).Id)
		getPositions := func() []client.SegmentPositions {
			return client.DecodePositions(diskID, 1, c.grantDisk("disk").PreviousStoreState)
		}
		hasState := func() bool {
			value, err := record.Decode("disk/disk", c.etcd["disk/disk"])
			require.NoError(t, err)
			return len(value.(*record.Disk).StoreState) > 0
		}
		left := getPositions()
		require.Equal(t, c.stores[0].GetIncarnation(), left[0][0].Incarnation)
		left[0][0].Log += 5
		c.releaseDisk(uint64(diskID), client.EncodePositions(diskID, nil, left))
		c.sleep(2 * time.Second)
		require.True(t, hasState())
		if isRestartedEarly {
			c.stores[0].Kill()
			c.stores[0].Start()
		}
		c.restartController(0)
		c.sleep(10 * time.Second)
		require.Equal(t, isRestartedEarly, hasState())

		c.restartController(0)
		granted := getPositions()[0][0]
		require.Equal(t, left[0][0].Boot, granted.Boot)
		require.GreaterOrEqual(t, granted.Log, left[0][0].Log)
	}
}

func TestNewLeaderSignsNothingForASettledCluster(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createVMs(4, "")
	c.stores[0].Kill()
	c.waitForRedundancy()
	c.config.Signer = func(message []byte) []byte {
		t.Errorf("the leader signed %s", message)
		return signInsecurely(message)
	}
	c.restartController(0)
	c.waitForRedundancy()
}

func TestSmallDisksSpreadAfterLargeThinOnes(t *testing.T) {
	c := newCluster(t, 1, 1, 10)
	for index := range 21 {
		c.createDisk(fmt.Sprint("large-", index), 1<<40)
	}
	c.createDisks(56)
	for _, s := range c.stores {
		require.InDelta(t, (21*4+56)*3/10, s.GetReplicaCount(), 2)
	}
}

func TestRebalanceRelievesFullNodes(t *testing.T) {
	c := newConfiguredCluster(t, 1, 1, 3, func(config *core.Config) { config.MaxRebalanceMoves = 4 })
	c.setSpace(1000, c.stores...)
	c.createDisks(90)
	c.setSpace(100, slices.Concat(c.stores[:3], c.addStores(6))...)
	for _, s := range c.stores[:3] {
		s.Health.IsFull = true
	}
	c.sleep(time.Minute)
	for _, s := range c.stores {
		require.InDelta(t, 30, s.GetReplicaCount(), 3, s.Name)
	}
}

func TestLargeImportFitsSmallNodes(t *testing.T) {
	c := newCluster(t, 1, 1, 24)
	c.setSpace(100, c.stores...)
	c.sleep(2 * time.Second)
	disk := mustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "disk", SizeBytes: 4 << 30, ImportDataBytes: new(uint64(4 << 30))})
	require.LessOrEqual(t, disk.SegmentBytes, c.stores[0].Health.CapacityBytes/4)
}
