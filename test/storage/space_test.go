package storage

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func TestSparseDiskStaysCompactOnSmallNodes(t *testing.T) {
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{16, 16, 16}})
	expected := c.importDisk("other", 4)
	c.importDisk("sparse", 1, "--size=64GiB")
	c.createVM("vm", "--attach=sparse", "--read-ratio=1")
	c.WaitForRequests("vm", 20)
	c.killStores(c.stores...)
	c.startStores(c.stores...)
	c.WaitForRequests("vm", 20)
	c.RunCommand("vm", "delete", "vm", "--force", "--delete-disks")
	c.RequireContents("other", expected)
}

func TestRebuildLeavesSpaceForOverwrites(t *testing.T) {
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{32, 32, 32, 32}, controllerFlags: []string{"--store-dead-after=3s"}})
	c.importDisk("database", 2)
	// Thin disks can fill the nodes beyond the share at which no new disk is placed.
	const diskCount = 14
	for index := range diskCount {
		c.RunCommand("disk", "create", fmt.Sprint("thin-", index), "--size=2MiB")
	}
	flags := []string{"--prefill", "--read-ratio=1"}
	for index := range diskCount {
		flags = append(flags, fmt.Sprint("--attach=thin-", index))
	}
	c.createVM("filler", flags...)
	c.WaitUntil("the disks are full", func() bool {
		var usedBytes uint64
		for _, node := range c.stores {
			usedBytes += c.GetStore(node).UsedBytes
		}
		return usedBytes >= 3*2*(diskCount+1)<<20
	})
	c.createVM("vm", "--attach=database", "--read-ratio=0", "--block-sizes=4KiB", "--iops=20")
	c.killStores(c.stores[3])
	c.WaitUntil("the node is dead", func() bool { return c.GetStore(c.stores[3]).State == apiv1.StoreState_STORE_STATE_DEAD })
	time.Sleep(2 * time.Second)
	c.WaitForRequests("vm", 40)
	c.startStores(c.stores[3])
	c.WaitForRequests("vm", 40)
	c.waitForRedundancy()
}

func TestFullStoreStopsOnlyNewBlocksAndCanBeEmptied(t *testing.T) {
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{24, 24, 24, 128}})
	full, spare := c.stores[:3], c.stores[3]
	c.killStores(spare)
	c.importDisk("database", 1)
	c.createVM("neighbor", "--attach=database", "--read-ratio=0")
	c.createVM("filler", "--disk-size=48MiB", "--read-ratio=0", "--iops=0")
	c.WaitUntil("vm show gives the reason", func() bool { return strings.Contains(c.RunCommand("vm", "show", "filler"), "is full") })
	c.WaitUntil("vm show also gives the host's reason", func() bool {
		output := c.RunCommand("vm", "show", "filler")
		return strings.Contains(output, "no space") && strings.Contains(output, "is full")
	})
	require.Positive(t, c.countLogLines(full[0], "the store node is full")+c.countLogLines(full[1], "the store node is full"))
	c.WaitForRequests("neighbor", 400)

	c.RunCommand("vm", "stop", "filler", "--force")
	c.killStores(full...)
	c.startStores(full...)
	expected := c.ExportDisk("filler-0")
	c.startStores(spare)
	c.RunCommand("store", "remove", full[0].Name)
	c.RequireContents("filler-0", expected)

	emptyPath, _ := c.CreateImage(0)
	require.NoError(t, os.Truncate(emptyPath, 48<<20))
	c.RunCommand("disk", "import", "filler-0", emptyPath, "--overwrite")
	c.WaitUntil("the discard has freed the space", func() bool { return c.GetStore(full[1]).UsedBytes < 4<<20 })
	c.waitForRedundancy()
}

func TestGarbageDoesNotPreventRebuild(t *testing.T) {
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{16, 16, 16, 16, 16, 16}, controllerFlags: []string{"--store-dead-after=3s"}})
	c.createVM("vm", "--disks=15", "--disk-size=1MiB", "--prefill", "--read-ratio=0", "--block-sizes=16KiB", "--iops=0")
	c.WaitForRequests("vm", 4000)
	c.RunCommand("vm", "stop", "vm")
	expected := c.ExportDisk("vm-0")
	c.WaitUntil("the nodes have reported that the last writes are settled", func() bool {
		_, err := c.TryCommand("disk", "create", "new", "--size=1MiB")
		return err == nil
	})
	members, _ := c.splitStores("vm-0")
	c.killStores(members[0])
	c.waitForRedundancy()
	c.RequireContents("vm-0", expected)
}

func TestReleaseLogsOpenOnNodesWithoutFreeSpace(t *testing.T) {
	if !*usesRelease {
		t.Skip("it needs -release, which builds the previous release")
	}
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{64, 64, 64}})
	expected := c.importDisk("data", 8)
	// With 62% live data, garbage takes the rest of each file system.
	c.createVM("vm", "--disk-size=32MiB", "--prefill", "--read-ratio=0.2", "--block-sizes=16KiB", "--iops=0")
	c.WaitForRequests("vm", 10_000)
	for _, node := range c.stores {
		incarnation := c.GetStore(node).Incarnation
		c.killStores(node)
		require.NoError(t, node.Restart(t.Context(), cluster.Program{Binary: clustertest.Build(t)}))
		c.startStores(node)
		c.WaitForRequests("vm", 2000)
		require.Equal(t, incarnation, c.GetStore(node).Incarnation)
		require.Zero(t, c.countLogLines(node, "corrupt"))
	}
	c.RequireContents("data", expected)
}
