package storage

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// startClone starts a copy of the snapshot "base" of the disk "data" to the disk "copy".
func (c *testCluster) startClone() {
	_, err := c.Operator.CloneDisk(c.T.Context(), &apiv1.CloneDiskRequest{Name: "copy", SourceDiskName: "data", SnapshotName: "base"})
	require.NoError(c.T, err)
}

func (c *testCluster) waitForClone() {
	c.T.Helper()
	var clone *apiv1.DiskClone
	c.WaitUntil("the clone has ended", func() bool {
		clone, _ = c.Operator.GetDiskClone(c.T.Context(), &apiv1.GetDiskCloneRequest{Name: "copy"})
		return clone.GetIsComplete() || clone.GetHasFailed()
	})
	require.True(c.T, clone.IsComplete, clone.Problem)
}

func TestCloneIgnoresWhatHappensToTheVMOfItsSource(t *testing.T) {
	c := startCluster(t, clusterOptions{hostCount: 2, storageLatency: time.Millisecond})
	expected := c.importDisk("data", 8)
	c.RunCommand("snapshot", "create", "base", "--disk=data")
	c.createVM("vm", "--attach=data", "--read-ratio=0", "--iops=500")
	for _, disturb := range []func(){
		func() { c.RunCommand("host", "drain", c.GetVM("vm").Host, "--max-pause=1m") },
		func() { c.restartNode(c.GetNode(c.GetVM("vm").Host)) },
		func() {
			c.RunCommand("host", "uncordon", "host-0", "host-1")
			_, _ = c.TryCommand("vm", "migrate", "vm", "--max-pause=1ns", "--attempts=1") // It rolls back.
		},
	} {
		c.setStorageLatency(200 * time.Millisecond)
		c.startClone()
		disturb()
		c.setStorageLatency(0)
		c.waitForClone()
		c.RequireContents("copy", expected)
		c.RunCommand("disk", "delete", "copy")
		c.WaitForRequests("vm", 20)
	}
	require.Zero(t, c.GetGuestStatus("vm").ErrorCount)
}

func TestRestoredControllerDoesNotRepeatACloneThatAVMHasUsed(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: time.Millisecond})
	c.importDisk("data", 4)
	c.RunCommand("snapshot", "create", "base", "--disk=data")
	c.setStorageLatency(5 * time.Second)
	c.startClone()
	c.killStores(c.stores[1:]...)
	c.requireFailure("a clone is being copied", "disk", "export", "copy", filepath.Join(t.TempDir(), "image"))
	c.requireFailure("has not completed", "disk", "resize", "copy", "--size=8MiB")
	restore := c.backUpController()
	c.startStores(c.stores[1:]...)
	c.setStorageLatency(0)
	c.waitForClone()
	c.createStoppedWriter("vm", "copy")
	c.runWrites("vm", 100)
	expected := c.ExportDisk("copy")

	restore()
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.WaitUntil("the record has the end of the clone", func() bool { return !c.GetDisk("copy").IsIncomplete })
	c.RunCommand("snapshot", "delete", "base")
	c.RequireContents("copy", expected)
}
