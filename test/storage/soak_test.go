package storage

import (
	"flag"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/history/check"
)

var (
	soakDuration = flag.Duration("soak", 0, "duration of TestRandomStoreFaultsUnderLoad")
	soakSeed     = flag.Uint64("seed", 1, "seed of TestRandomStoreFaultsUnderLoad")
)

// TestRandomStoreFaultsUnderLoad damages one node at a time, and restarts any node during the repair.
func TestRandomStoreFaultsUnderLoad(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("it needs -soak")
	}
	historyDirectory, random := t.TempDir(), rand.New(rand.NewPCG(*soakSeed, 0))
	c := startCluster(t, clusterOptions{
		capacitiesMiB: []int{64, 64, 64, 64, 64}, historyDirectory: historyDirectory,
		storeFlags: []string{"--repair-rate=32MiB", "--scrub-rate=32MiB", "--scrub-interval=1s"},
	})
	expected := c.importDisk("data", 8)
	c.createVM("vm", "--disks=8", "--disk-size=4MiB", "--iops=1000")
	for deadline := time.Now().Add(*soakDuration); time.Now().Before(deadline); {
		node := c.stores[random.IntN(len(c.stores))]
		fault := []string{"remove", "wipe", "rollback", "page", "pages", "file"}[random.IntN(6)]
		restarted := c.Nodes[random.IntN(len(c.Nodes))]
		t.Log(time.Now().Format(time.TimeOnly), fault, node.Name, "and restart", restarted.Name)
		switch fault {
		case "remove":
			c.RunCommand("store", "remove", node.Name, "--no-wait")
		case "wipe":
			c.wipeStore(node)
		case "rollback":
			require.NoError(t, node.SnapshotData())
			c.WaitForRequests("vm", 1500)
			c.killStores(node)
			require.NoError(t, os.RemoveAll(node.DataDirectory+"/log"))
			require.NoError(t, os.CopyFS(node.DataDirectory+"/log", os.DirFS(node.DataDirectory+".snapshot/log")))
		case "page", "pages":
			c.killStores(node)
			c.damageCheckpoint(node, map[string]int{"page": 1, "pages": 2 + random.IntN(100)}[fault], zeroBytes)
		case "file":
			c.killStores(node)
			paths := c.listLogFiles(node)
			require.NoError(t, os.Remove(paths[random.IntN(len(paths))]))
		}
		require.NoError(t, node.Start(t.Context()))
		time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
		restarted.Kill()
		require.NoError(t, restarted.Start(t.Context()))
		time.Sleep(time.Second)
		require.NoError(t, c.WaitUntilReady(t.Context()))
		c.RunCommand("store", "add", node.Name)
		c.WaitForRequests("vm", 500)
		c.waitForRedundancy()
	}
	c.WaitUntil("the guest has read every block back", func() bool {
		status, err := c.Operator.ControlGuest(t.Context(), &apiv1.ControlGuestRequest{Name: "vm", Action: apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD})
		require.NoError(t, err)
		require.Zero(t, status.ErrorCount)
		return status.Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED
	})
	c.RequireContents("data", expected)
	for _, node := range c.Nodes {
		require.Zero(t, node.GetCrashCount(), node.Name)
	}
	require.NoError(t, c.Stop())
	report, err := check.Run(historyDirectory)
	require.NoError(t, err)
	require.True(t, report.IsClean(), "%+v", report)
}
