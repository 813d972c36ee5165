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
	c.t.Helper()
	c.runCommand("store", "remove", removed.Name, "--no-wait")
	c.waitUntil("a successor copies", func() bool {
		for _, candidate := range candidates {
			if c.getStore(candidate).RepairedBlockCount > 0 {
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
				c.runCommand("store", "remove", successor.Name, "--no-wait")
			case "restart":
				c.restartNode(members[0])
				time.Sleep(time.Second) // The node compares with its peers, and so has the new configuration.
				c.restartNode(members[0])
			case "restore":
				restoreController()
			}
			c.wipeStore(members[1])
			c.waitForRedundancy()
			c.requireContents("data", expected)
		})
	}
}

func TestKilledNodeDuringRemovalStopsNoRequest(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 4, storeFlags: []string{"--repair-rate=16KiB"}})
	c.importDisk("data", 20)
	members, others := c.splitStores("data")
	c.createVM("vm", "--attach=data")
	c.waitForRequests("vm", 20)
	c.startRemoval(members[0], others)
	c.killStores(members[1])
	c.waitForRequests("vm", 100)
	require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVING, c.getStore(members[0]).State)
}

func TestRestoredControllerFindsDiskOnOtherNodes(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 6})
	expected := c.importDisk("data", 2)
	restoreController := c.backUpController()
	members, _ := c.splitStores("data")
	for _, node := range members {
		c.runCommand("store", "remove", node.Name)
		require.NoError(t, node.WipeData())
	}
	restoreController()
	c.waitForRedundancy()
	c.requireContents("data", expected)
}

func TestDiskThatIsNewerThanBackupCanBeAdopted(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	restoreController := c.backUpController()
	c.createVM("vm", "--disk-size=4MiB")
	c.waitForRequests("vm", 50)
	c.runCommand("vm", "stop", "vm")
	expected, id := c.exportDisk("vm-0"), fmt.Sprintf("%016x", c.getDisk("vm-0").Id)
	restoreController()
	c.startStores(c.stores...)
	c.runCommand("disk", "adopt", id, "found")
	c.requireContents("found", expected)
}
