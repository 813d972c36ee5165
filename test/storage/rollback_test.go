package storage

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// restartWithoutSecondStore kills all store nodes, and starts all but store-1.
func (c *testCluster) restartWithoutSecondStore() {
	c.t.Helper()
	c.killStores(c.stores[1], c.stores[0], c.stores[2])
	c.startStores(c.stores[0], c.stores[2])
}

func TestLostVMWaitsForTheAbsentStoreUntilItIsAbandoned(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.createVM("db")
	c.waitForRequests("db", 100)
	host := c.GetNode("host-0")
	require.NoError(t, host.PowerOff())
	c.restartWithoutSecondStore()
	require.NoError(t, host.Start(t.Context()))
	c.waitUntil("the VM is lost", func() bool {
		vm, err := c.Operator.GetVm(t.Context(), &apiv1.GetVmRequest{Name: "db"})
		return err == nil && vm.State == apiv1.VmState_VM_STATE_LOST
	})
	c.runCommand("store", "confirm-down", "store-1")
	c.runCommand("vm", "start", "db", "--no-wait")
	c.waitUntil("`vm show` names the node and the command", func() bool {
		return strings.Contains(c.runCommand("vm", "show", "db"), "`store abandon store-1`")
	})

	c.runCommand("store", "abandon", "store-1")
	c.waitUntil("the VM runs", func() bool {
		vm, err := c.Operator.GetVm(t.Context(), &apiv1.GetVmRequest{Name: "db"})
		return err == nil && vm.State == apiv1.VmState_VM_STATE_RUNNING
	})
	c.waitForRequests("db", 100)
}

func TestCleanlyLeftDisksServeAfterARestartWithOneStoreDown(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	contents := c.importDisk("imported", 2)
	c.runCommand("disk", "create", "unused", "--size=1MiB")
	c.createVM("db")
	c.waitForRequests("db", 100)
	c.waitForRedundancy()
	c.runCommand("vm", "stop", "db")
	c.restartWithoutSecondStore()

	c.requireContents("imported", contents)
	c.requireContents("unused", make([]byte, 1<<20))
	c.runCommand("vm", "start", "db")
	c.waitForRequests("db", 100)
}

func TestInterruptedImportLeavesItsPositions(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: 300 * time.Millisecond})
	c.runCommand("disk", "create", "data", "--size=2MiB")
	path, _ := c.createImage(2)
	interrupted := c.newCommand(t.Context(), "disk", "import", "data", path, "--overwrite")
	require.NoError(t, interrupted.Start())
	exited := make(chan error, 1)
	go func() { exited <- interrupted.Wait() }()
	c.waitUntil("the import writes", func() bool { return len(exited) > 0 || c.getDisk("data").IsIncomplete })
	_ = interrupted.Process.Signal(os.Interrupt) // On a busy machine it may have completed.
	t.Log("the import has ended:", <-exited)

	c.restartWithoutSecondStore()
	c.requireContents("data", c.importDisk("data", 2, "--overwrite"))
}
