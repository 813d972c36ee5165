package storage

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

func (c *testCluster) startCommand(arguments ...string) *exec.Cmd {
	command := clustertest.NewOperatorCommand(c.T.Context(), c.T, c.Cluster, arguments...)
	require.NoError(c.T, command.Start())
	return command
}

func TestAdoptedDiskKeepsTheStateOfItsImport(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: 500 * time.Millisecond})
	restore := c.backUpController()
	path, _ := c.CreateImage(64)
	interrupted := c.startCommand("disk", "import", "partial", path)
	c.WaitUntil("the import writes", func() bool { return c.GetStore(c.stores[0]).UsedBytes >= 1<<20 })
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())
	for _, node := range c.stores {
		require.NoError(t, node.UpdateFaults(t.Context(), func(settings *fault.Settings) { *settings = fault.Settings{} }))
	}
	output, err := c.TryCommand("disk", "export", "partial", filepath.Join(t.TempDir(), "export"))
	require.Error(t, err)
	require.Contains(t, output, "has only a part of its image")
	c.importDisk("complete", 1)
	disks := []*apiv1.Disk{c.GetDisk("partial"), c.GetDisk("complete")}

	restore()
	require.NoError(t, c.WaitUntilReady(t.Context()))
	for _, disk := range disks {
		c.RunCommand("disk", "adopt", fmt.Sprintf("%016x", disk.Id), disk.Name)
	}
	output, err = c.TryCommand(strings.Fields("vm create vm --vmm=standin --attach=partial")...)
	require.Error(t, err)
	require.Contains(t, output, "has not completed")
	c.createVM("vm", "--attach=complete")
}

// The mark of the stop replaces the exact positions that were lost with the host, or with restored records.
func TestStopOfALostVMLetsItsReplicasRestartWithOneStoreDown(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.createVM("db")
	c.WaitForRequests("db", 100)
	c.killStores(c.stores[1])
	host := c.GetNode("host-0")
	require.NoError(t, host.PowerOff())
	require.NoError(t, host.Start(t.Context()))
	c.RunCommand("vm", "stop", "db", "--force")

	c.killStores(c.stores[0], c.stores[2])
	c.WaitUntil("the disk has no quorum", func() bool { return c.GetDisk("db-0").WaitingSegmentCount > 0 })
	c.startStores(c.stores[0], c.stores[2])
	c.WaitUntil("the replicas are verified", func() bool { return c.GetDisk("db-0").WaitingSegmentCount == 0 })
	c.RunCommand("vm", "start", "db")
	c.WaitForRequests("db", 100)
}
