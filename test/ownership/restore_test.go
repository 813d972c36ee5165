package ownership

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
)

const holderReason = "host-1 has a grant of the disk"

func (c *testCluster) restoreController(backupPath string) {
	controller := c.GetNode("controller-0")
	require.NoError(c.T, controller.WipeData())
	c.startExtraProcess(controller.Name, "--listen", controller.Address, "--data-directory", controller.DataDirectory, "--restore-from", backupPath)
}

// restoreWithoutHolder restores a backup whose inventory lacks host-1, while only the guests of that host run.
func (c *testCluster) restoreWithoutHolder(afterBackup string) {
	backupPath := filepath.Join(c.T.TempDir(), "backup")
	c.powerOffHost("host-1")
	c.runLine("host confirm-down host-1")
	c.runLine("host remove host-1")
	c.runLine("controller backup " + backupPath)
	c.startWithNewCertificate("host-1")
	c.WaitUntil("host-1 has joined", func() bool { return c.GetStatus().ConnectedHostCount == 2 })
	c.runLine(afterBackup)
	c.powerOffHost("host-0")
	c.startNode("host-0")
	c.GetNode("host-1").Kill()
	c.restoreController(backupPath)
	c.WaitUntil("the other nodes have connected", func() bool {
		status := c.GetStatus()
		return status.ConnectedHostCount == 1 && status.ConnectedStoreCount == 3
	})
}

func TestStopAfterARestoreWaitsForAHostThatOnlyTheReplicasKnow(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.restoreWithoutHolder("vm migrate db" + longPauseFlag)
	c.requireFailure("vm delete db --delete-disks", holderReason)
	c.requireFailure("disk export db-0 "+filepath.Join(t.TempDir(), "export"), holderReason)
	c.requireFailure("vm stop db --force --timeout 1s", "timeout|within")
	require.Contains(t, c.waitForState("db", apiv1.VmState_VM_STATE_STOPPING).Reason, holderReason)

	c.startNode("host-1")
	c.waitForState("db", apiv1.VmState_VM_STATE_STOPPED)
	require.Empty(t, c.listGuestPIDs())
	c.runLine("vm delete db --delete-disks")
}

func TestDiskOfAVMThatTheBackupLacksIsNotDeleted(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.runLine("disk create used --size 8MiB")
	c.runLine("disk create unused --size 8MiB")
	c.restoreWithoutHolder("vm create web --host host-1 --vmm standin --memory 8MiB --attach used")
	c.requireFailure("disk delete used", holderReason)
	c.requireFailure("vm create other --vmm standin --memory 8MiB --attach used", holderReason)
	c.runLine("disk delete unused")

	c.startNode("host-1")
	c.WaitUntil("the VM is adopted", func() bool { return strings.Contains(c.runLine("vm list"), "web") })
	c.requireFailure("disk delete used", `attached to VM "web"`)
	c.requireProgress("web")
}

func TestAdoptedVMKeepsAnUpdateThatItsRestartedAgentHasSaved(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runLine("controller backup " + backupPath)
	c.runLine("vm create late --host host-1 --max-pause 3s" + smallVMFlags)
	c.runLine("vm update late --label tier=updated-label")
	host := c.GetNode("host-1")
	c.WaitUntil("the agent has saved the label", func() bool {
		paths, _ := filepath.Glob(filepath.Join(host.RuntimeDirectory, "copies", "*", "assignment"))
		return slices.ContainsFunc(paths, func(path string) bool {
			contents, _ := os.ReadFile(path)
			return bytes.Contains(contents, []byte("updated-label"))
		})
	})
	host.Kill()
	c.restoreController(backupPath)
	c.startNode(host.Name)
	c.WaitUntil("the VM is adopted", func() bool { return strings.Contains(c.runLine("vm list"), "late") })
	require.Equal(t, map[string]string{"tier": "updated-label"}, c.GetVM("late").Labels)
	require.EqualValues(t, 3*time.Second, c.GetVM("late").MaxPauseNs)
}

func TestCopyDoesNotDisplaceAFrozenStoreNode(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	store := c.GetNode("store-0")
	c.runLine("vm stop db")
	require.NoError(t, store.Signal(syscall.SIGSTOP))
	directory := filepath.Join(t.TempDir(), "copy")
	c.copyDirectory(store.DataDirectory, directory)
	second := c.startExtraProcess("store-0", "--data-directory", directory)
	second.waitForCause("store confirm-down store-0")
	time.Sleep(7 * time.Second) // Several of its attempts to connect.
	require.EqualValues(t, 2, c.GetStatus().ConnectedStoreCount)
	require.EqualValues(t, 1, c.GetStatus().RefusedNodeCount)

	// The copy has left its peers no position that the original lacks.
	store.Kill()
	c.startNode("store-0")
	c.WaitUntil("the original has connected", func() bool { return c.GetStatus().ConnectedStoreCount == 3 })
	c.requireFailure("store confirm-down store-0", "is connected")
	c.GetNode("store-1").Kill()
	c.runLine("vm start db")
	c.requireProgress("db")
	require.NotContains(t, c.readFile(store.LogPath), "rolled back")
}

func TestStoreDirectoryMovesAfterAConfirmationButKeepsItsName(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	store := c.GetNode("store-0")
	store.Kill()
	c.startExtraProcess("store-1", "--data-directory", store.DataDirectory).waitForCause(`it belongs to node "store-0"`)
	moved := c.startExtraProcess("store-0", "--data-directory", store.DataDirectory, "--machine-id", "other")
	moved.waitForCause("store confirm-down store-0")
	c.runLine("store confirm-down store-0")
	c.WaitUntil("the node votes again", func() bool {
		status := c.GetStatus()
		return status.ConnectedStoreCount == 3 && status.DegradedSegmentCount == 0
	})
	c.GetNode("store-1").Kill()
	c.requireProgress("db")
	require.NotContains(t, c.readFile(moved.logPath), "rolled back")
}

func TestRenamedStoreDirectoryNeedsNoConfirmation(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	store := c.GetNode("store-0")
	store.Kill()
	require.NoError(t, os.Rename(store.DataDirectory, store.DataDirectory+".renamed"))
	address := findFreeAddress(t)
	c.startExtraProcess("store-0", "--data-directory", store.DataDirectory+".renamed", "--listen", address)
	c.WaitUntil("the node is admitted", func() bool { return strings.Contains(c.runLine("store list"), address) })
}

func TestStartLostSkipsAVMThatWasDeletedSinceTheBackup(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runLine("controller backup " + backupPath)
	c.runLine("vm delete db --force")
	c.restoreController(backupPath)
	c.waitForState("db", apiv1.VmState_VM_STATE_UNKNOWN)
	c.requireFailure("vm start-lost --all", "1 of 1 VMs are unknown and were not started")
	require.Empty(t, c.listGuestPIDs())
	c.runLine("vm start-lost --all --unknown")
	c.waitForState("db", apiv1.VmState_VM_STATE_RUNNING)
}
