package cells_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/coretest"
)

const hostCount, storeCount, maxCellHostCount = 32, 24, 16

var layout = cells.NewLayout(hostCount, maxCellHostCount)

func getCell(name string) int { return layout.GetIndex(cells.HashName(name)) }

func splitCells(c *coretest.Cluster) {
	c.Config.MaxCellHostCount = maxCellHostCount
	c.RestartController(0)
	c.WaitUntil("the leader is warm", c.IsWarm)
	c.WaitForRedundancy()
}

func newSplitCluster(t *testing.T) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, hostCount, storeCount)
	splitCells(c)
	return c
}

func requireDisksInCellsOfHosts(c *coretest.Cluster) {
	c.T.Helper()
	for _, v := range c.ListVMs() {
		for _, store := range c.GetDisk(v.Spec.Disks[0].Name).Stores {
			require.Equal(c.T, getCell(v.Host), getCell(store), "%s on %s uses %s", v.Spec.Name, v.Host, store)
		}
	}
}

// getMaxLinkCount returns the highest number of hosts that use one store node.
func getMaxLinkCount(c *coretest.Cluster) (maxCount int) {
	hostsByStore := map[string]map[string]bool{}
	for _, v := range c.ListVMs() {
		for _, store := range c.GetDisk(v.Spec.Disks[0].Name).Stores {
			if hostsByStore[store] == nil {
				hostsByStore[store] = map[string]bool{}
			}
			hostsByStore[store][v.Host] = true
			maxCount = max(maxCount, len(hostsByStore[store]))
		}
	}
	return maxCount
}

func listCellHosts(c *coretest.Cluster, cell int) (names []string) {
	for _, h := range c.Hosts {
		if getCell(h.Name) == cell {
			names = append(names, h.Name)
		}
	}
	return names
}

func TestCellsDoubleWithTheHosts(t *testing.T) {
	for hostCount, expectedCount := range map[int]int{0: 1, 4000: 1, 4001: 2, 8000: 2, 8001: 4, 40_000: 16, 10_000_000: 256} {
		require.Equal(t, expectedCount, cells.NewLayout(hostCount, 0).GetCount(), "%d hosts", hostCount)
	}
	require.EqualValues(t, 0x1234, cells.Layout{}.MoveID(0x1234, 0xff))
	require.EqualValues(t, uint64(0xafff_0000_0000_0001), cells.NewLayout(40_000, 0).MoveID(0x5fff_0000_0000_0001, 0xa0))
}

func TestVMsStayWithTheirDisksThroughAWaveAndARebuild(t *testing.T) {
	c := newSplitCluster(t)
	c.CreateVMs(48, "")
	c.CreateVMs(2, "host-1")
	for index := range 8 {
		spec := coretest.NewSpec(fmt.Sprint("imported-", index))
		spec.Disks[0] = &apiv1.DiskSpec{Name: c.CreateDisk(spec.Name, 64*coretest.Mebibyte).Name}
		coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	}
	requireDisksInCellsOfHosts(c)

	c.StartWave(coretest.NewHookPolicy(4), c.ListHostNames(hostCount)...)
	require.EqualValues(t, hostCount, c.RebootClaimedHosts(time.Second, func(string) {}).DoneCount)
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitForRemoval("store-0")
	requireDisksInCellsOfHosts(c)
}

func TestVMLeavesACellWithoutRoomAndReturnsAtItsNextMove(t *testing.T) {
	c := newSplitCluster(t)
	home := listCellHosts(c, 0)
	c.CreateVM("vm", home[0])
	c.WaitForDrain(c.DrainHosts(1, home...))
	require.Equal(t, 1, getCell(c.GetVM("vm").Host))
	c.UncordonHosts(home...)
	c.WaitForDrain(c.DrainHosts(1, c.GetVM("vm").Host))
	requireDisksInCellsOfHosts(c)
}

func TestDiskUsesAnotherCellIfItsOwnHasNoSpace(t *testing.T) {
	c := newSplitCluster(t)
	for _, s := range c.Stores {
		if getCell(s.Name) == 0 {
			s.Health.LiveBytes = new(s.Health.CapacityBytes / 5 * 4)
			s.SendHeartbeat()
		}
	}
	c.Sleep(time.Second)
	v := c.CreateVM("vm", listCellHosts(c, 0)[0])
	for _, store := range c.GetDisk(v.Spec.Disks[0].Name).Stores {
		require.Equal(t, 1, getCell(store))
	}
}

// Disks from before a split, as of release e5a5bb6, are on the store nodes of both halves.
func TestStoreWithTooManyLinksAfterASplitGivesUpReplicas(t *testing.T) {
	const maxLinkCount = maxCellHostCount * 9 / 8
	c := coretest.NewCluster(t, 1, hostCount, storeCount)
	c.CreateVMs(256, "")
	require.Greater(t, getMaxLinkCount(c), maxLinkCount)
	splitCells(c)
	c.StartWave(coretest.NewHookPolicy(4), c.ListHostNames(hostCount)...)
	require.EqualValues(t, hostCount, c.RebootClaimedHosts(time.Second, func(string) {}).DoneCount)
	c.WaitUntil("no store node has too many links", func() bool {
		c.Sleep(time.Second)
		require.Zero(t, c.Term.Core.GetClusterStatus().DegradedSegmentCount)
		return getMaxLinkCount(c) <= maxLinkCount
	})
}
