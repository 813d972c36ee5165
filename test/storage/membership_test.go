package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
)

// startRemoval returns the one of candidates that has begun to copy the replica of removed.
func (c *testCluster) startRemoval(removed *cluster.Node, candidates []*cluster.Node) (successor *cluster.Node) {
	c.T.Helper()
	c.RunCommand("store", "remove", removed.Name, "--no-wait")
	c.WaitUntil("a successor copies", func() bool {
		for _, candidate := range candidates {
			if c.GetStore(candidate).RepairedBlockCount > 0 {
				successor = candidate
			}
		}
		return successor != nil
	})
	return successor
}

func TestDiskLossDuringInterruptedRemovalLosesNothing(t *testing.T) {
	t.Parallel()
	for _, interruption := range []string{"removal", "restart", "restore"} {
		t.Run(interruption, func(t *testing.T) {
			c := startCluster(t, clusterOptions{storeCount: 5, storeFlags: []string{"--repair-rate=4MiB"}})
			expected := c.importDisk("data", 20)
			c.waitForRedundancy()
			members, others := c.splitStores("data")
			restoreController := c.backUpController()
			switch successor := c.startRemoval(members[0], others); interruption {
			case "removal":
				c.RunCommand("store", "remove", successor.Name, "--no-wait")
			case "restart":
				c.restartNode(members[0])
				time.Sleep(time.Second) // The node compares with its peers, and so has the new configuration.
				c.restartNode(members[0])
			case "restore":
				restoreController()
			}
			c.wipeStore(members[1])
			c.waitForRedundancy()
			c.RequireContents("data", expected)
		})
	}
}

func TestKilledNodeDuringRemovalStopsNoRequest(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 4, storeFlags: []string{"--repair-rate=16KiB"}})
	c.importDisk("data", 20)
	members, others := c.splitStores("data")
	c.createVM("vm", "--attach=data")
	c.WaitForRequests("vm", 20)
	c.startRemoval(members[0], others)
	c.killStores(members[1])
	c.WaitForRequests("vm", 100)
	require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVING, c.GetStore(members[0]).State)
}

func TestRestoredControllerFindsDiskOnOtherNodes(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 6})
	expected := c.importDisk("data", 2)
	restoreController := c.backUpController()
	members, _ := c.splitStores("data")
	for _, node := range members {
		c.RunCommand("store", "remove", node.Name)
		require.NoError(t, node.WipeData())
	}
	restoreController()
	c.waitForRedundancy()
	c.RequireContents("data", expected)
}

func TestDiskThatIsNewerThanBackupCanBeAdopted(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	restoreController := c.backUpController()
	c.createVM("vm", "--disk-size=4MiB")
	c.WaitForRequests("vm", 50)
	c.RunCommand("vm", "stop", "vm")
	expected, id := c.ExportDisk("vm-0"), fmt.Sprintf("%016x", c.GetDisk("vm-0").Id)
	restoreController()
	c.startStores(c.stores...)
	c.RunCommand("disk", "adopt", id, "found")
	c.RequireContents("found", expected)
}
