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
	c.T.Helper()
	c.killStores(c.stores[1], c.stores[0], c.stores[2])
	c.startStores(c.stores[0], c.stores[2])
}

func TestLostVMWaitsForTheAbsentStoreUntilItIsAbandoned(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.createVM("db")
	c.WaitForRequests("db", 100)
	host := c.GetNode("host-0")
	require.NoError(t, host.PowerOff())
	c.restartWithoutSecondStore()
	require.NoError(t, host.Start(t.Context()))
	c.WaitUntil("the VM is lost", func() bool {
		vm, err := c.Operator.GetVm(t.Context(), &apiv1.GetVmRequest{Name: "db"})
		return err == nil && vm.State == apiv1.VmState_VM_STATE_LOST
	})
	c.RunCommand("store", "confirm-down", "store-1")
	c.RunCommand("vm", "start", "db", "--no-wait")
	c.WaitUntil("`vm show` names the node and the command", func() bool {
		return strings.Contains(c.RunCommand("vm", "show", "db"), "`store abandon store-1`")
	})

	c.RunCommand("store", "abandon", "store-1")
	c.WaitUntil("the VM runs", func() bool {
		vm, err := c.Operator.GetVm(t.Context(), &apiv1.GetVmRequest{Name: "db"})
		return err == nil && vm.State == apiv1.VmState_VM_STATE_RUNNING
	})
	c.WaitForRequests("db", 100)
}

func TestCleanlyLeftDisksServeAfterARestartWithOneStoreDown(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	contents := c.importDisk("imported", 2)
	c.RunCommand("disk", "create", "unused", "--size=1MiB")
	c.createVM("db")
	c.WaitForRequests("db", 100)
	c.waitForRedundancy()
	c.RunCommand("vm", "stop", "db")
	c.restartWithoutSecondStore()

	c.RequireContents("imported", contents)
	c.RequireContents("unused", make([]byte, 1<<20))
	c.RunCommand("vm", "start", "db")
	c.WaitForRequests("db", 100)
}

func TestInterruptedImportLeavesItsPositions(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: 300 * time.Millisecond})
	c.RunCommand("disk", "create", "data", "--size=2MiB")
	path, _ := c.CreateImage(2)
	interrupted := c.NewCommand(t.Context(), "disk", "import", "data", path, "--overwrite")
	require.NoError(t, interrupted.Start())
	exited := make(chan error, 1)
	go func() { exited <- interrupted.Wait() }()
	c.WaitUntil("the import writes", func() bool { return len(exited) > 0 || c.GetDisk("data").IsIncomplete })
	_ = interrupted.Process.Signal(os.Interrupt) // On a busy machine it may have completed.
	t.Log("the import has ended:", <-exited)

	c.restartWithoutSecondStore()
	c.RequireContents("data", c.importDisk("data", 2, "--overwrite"))
}
