package ownership

import (
	"fmt"
	"os"
	"path/filepath"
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
		c.runLine("vm create " + arguments + smallVMFlags)
	}
	c.runLine("vm stop stopped")
	c.powerOffHost("host-0")
	c.powerOffHost("host-1")
	c.runLine("host confirm-down host-0")
	c.requireFailure("vm start-lost", "--host, --wave")
	c.requireFailure("vm start-lost --host host-9", `"host-9" does not exist`)
	c.requireFailure("vm start-lost --host host-0", "2 of 2 lost VMs did not start")

	c.startNode("host-1")
	c.waitForState("other", stateLost)
	require.Regexp(t, `db +running +host-1.*\n *second +running +host-1`, c.runLine("vm start-lost --host host-0"))
	require.Equal(t, stateLost, c.GetVM("other").State)
	c.runLine("vm start-lost --all")
	c.requireProgress("other")
	require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, c.GetVM("stopped").State)
}

func TestOneCommandStartsTheLostVMsOfAWave(t *testing.T) {
	c := startCluster(t, cluster.Config{Size: cluster.Size{HostCount: 3, StoreCount: 3, ControllerCount: 1}})
	c.runLine("vm create unrelated --host host-2" + smallVMFlags)
	c.powerOffHost("host-2")
	c.runLine("host confirm-down host-2")
	hostList := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(hostList, []byte("host-0"), 0o600))
	c.runLine("wave start --no-wait --bandwidth 64KiB --hosts " + hostList)
	c.WaitUntil("the wave moves the VM", func() bool { return c.GetVM("db").MigrationId != 0 })
	waveID := c.GetHost("host-0").DrainId
	c.powerOffHost("host-0")
	c.startNode("host-0")
	c.waitForState("db", stateLost)

	c.requireFailure("vm start-lost --wave 1", "does not exist")
	c.runLine(fmt.Sprintf("vm start-lost --wave %016x", waveID))
	c.requireProgress("db")
	require.Equal(t, stateLost, c.GetVM("unrelated").State)
}

func TestRefusedCreationNamesItsCause(t *testing.T) {
	c := startCluster(t, cluster.Config{Size: cluster.Size{HostCount: 1, StoreCount: 3, ControllerCount: 1}})
	c.requireFailure("vm create other --pool missing"+smallVMFlags, `no connected, uncordoned host in pool "missing"\n`)
	c.powerOffHost("host-0")
	c.requireFailure("vm create other"+smallVMFlags, `no connected, uncordoned host[^\d]*\n`)
}

func TestAutomaticRestartNeedsProofThatTheVMHasEnded(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.runLine("vm update db --auto-restart")
	waitForRestart := func(grantNumber uint32) {
		t.Helper()
		c.WaitUntil("the VM has restarted", func() bool { return c.GetVM("db").GrantNumber > grantNumber })
		c.requireProgress("db")
	}
	require.NoError(t, syscall.Kill(c.listGuestPIDs()[0], syscall.SIGKILL))
	waitForRestart(1)

	c.runLine("vm create manual --host " + c.GetVM("db").Host + smallVMFlags)
	vm, guests := c.GetVM("db"), c.listGuestPIDs()
	c.GetNode(vm.Host).Kill()
	c.WaitUntil("the host counts as unreachable", func() bool {
		output, _ := c.tryLine("vm create probe --memory 1000GiB --vmm standin --host " + vm.Host)
		return strings.Contains(output, "is disconnected")
	})
	c.waitForState("db", stateUnreachable)
	require.Equal(t, guests, c.listGuestPIDs())

	c.powerOffHost(vm.Host)
	c.startNode(vm.Host)
	waitForRestart(vm.GrantNumber)
	require.Equal(t, stateLost, c.GetVM("manual").State)
	c.runLine("vm stop db")
	require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, c.GetVM("db").State)
}

// startWithNewCertificate starts a host whose removal has revoked its certificate.
func (c *testCluster) startWithNewCertificate(name string) {
	require.NoError(c.T, c.ReissueCertificate(c.GetNode(name)))
	c.startNode(name)
}

func TestRemovedHostBlocksNoStartAndCanJoinAgain(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.requireFailure("host remove host-0", "is connected")
	c.powerOffHost("host-0")
	c.requireFailure("host remove host-0", "host confirm-down host-0")
	c.runLine("host confirm-down host-0")
	c.runLine("host remove host-0")
	c.restartController()
	require.NotContains(t, c.runLine("host list"), "host-0")
	require.EqualValues(t, 1, c.GetStatus().HostCount)

	c.waitForConnection("host-1", true)
	c.runLine("vm start-lost --host host-0")
	c.startNode("host-0")
	c.WaitUntil("the revoked certificate is refused", func() bool { return c.GetStatus().RefusedNodeCount == 1 })
	require.Contains(t, c.GetStatus().Refusals[0], "was revoked at its removal")
	require.EqualValues(t, 1, c.GetStatus().HostCount)
	c.GetNode("host-0").Kill()
	c.startWithNewCertificate("host-0")
	c.WaitUntil("the host has joined", func() bool { return c.GetStatus().HostCount == 2 })
	c.runLine("vm migrate db --to host-0" + longPauseFlag)
}
