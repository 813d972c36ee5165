package ownership

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
)

func TestOneCommandStartsTheLostVMsOfAHost(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	for _, arguments := range []string{"second --host host-0", "stopped --host host-0", "other --host host-1"} {
		c.runCommand("vm create " + arguments + smallVMFlags)
	}
	c.runCommand("vm stop stopped")
	c.powerOffHost("host-0")
	c.powerOffHost("host-1")
	c.runCommand("host confirm-down host-0")
	c.requireFailure("vm start-lost", "--host, --wave")
	c.requireFailure("vm start-lost --host host-9", `"host-9" does not exist`)
	c.requireFailure("vm start-lost --host host-0", "2 of 2 lost VMs did not start")

	c.startNode("host-1")
	c.waitForState("other", stateLost)
	require.Regexp(t, `db +running +host-1.*\n *second +running +host-1`, c.runCommand("vm start-lost --host host-0"))
	require.Equal(t, stateLost, c.getVM("other").State)
	c.runCommand("vm start-lost --all")
	c.requireProgress("other")
	require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, c.getVM("stopped").State)
}

func TestAutomaticRestartNeedsProofThatTheVMHasEnded(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.runCommand("vm update db --auto-restart")
	waitForRestart := func(grantNumber uint32) {
		t.Helper()
		c.waitUntil("the VM has restarted", func() bool { return c.getVM("db").GrantNumber > grantNumber })
		c.requireProgress("db")
	}
	require.NoError(t, syscall.Kill(c.listGuestPIDs()[0], syscall.SIGKILL))
	waitForRestart(1)

	c.runCommand("vm create manual --host " + c.getVM("db").Host + smallVMFlags)
	vm, guests := c.getVM("db"), c.listGuestPIDs()
	c.GetNode(vm.Host).Kill()
	c.waitUntil("the host counts as unreachable", func() bool {
		output, _ := c.tryCommand("vm create probe --memory 1000GiB --vmm standin --host " + vm.Host)
		return strings.Contains(output, "is disconnected")
	})
	require.Equal(t, stateRunning, c.getVM("db").State)
	require.Equal(t, guests, c.listGuestPIDs())

	c.powerOffHost(vm.Host)
	c.startNode(vm.Host)
	waitForRestart(vm.GrantNumber)
	require.Equal(t, stateLost, c.getVM("manual").State)
	c.runCommand("vm stop db")
	require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, c.getVM("db").State)
}

func TestRemovedHostBlocksNoStartAndCanJoinAgain(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.requireFailure("host remove host-0", "is connected")
	c.powerOffHost("host-0")
	c.requireFailure("host remove host-0", "host confirm-down host-0")
	c.runCommand("host confirm-down host-0")
	c.runCommand("host remove host-0")
	c.restartController()
	require.NotContains(t, c.runCommand("host list"), "host-0")
	require.EqualValues(t, 1, c.getStatus().HostCount)

	c.waitForConnection("host-1", true)
	c.runCommand("vm start-lost --host host-0")
	c.startNode("host-0")
	c.waitUntil("the host has joined", func() bool { return c.getStatus().HostCount == 2 })
	c.runCommand("vm migrate db --to host-0" + longPauseFlag)
}
