package ownership

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/tcpproxy"
)

func TestCancelledMigrationStaysRunningAcrossAFailover(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	// The destination cannot hold the disk, so the attempt stays open.
	c.OnPhase(fault.PhasePaused, func() { c.PartitionNode("host-1", storeNames...) })
	c.runLine("host drain host-0 --no-wait" + longPauseFlag)
	c.WaitUntil("the destination runs the VM", func() bool { return c.GetVM("db").LastHost == "host-1" })
	c.GetNode("host-1").Kill()
	_, err := c.Operator.CancelMigration(t.Context(), &apiv1.CancelMigrationRequest{Id: c.GetVM("db").MigrationId})
	require.NoError(t, err)

	c.restartController()
	c.waitForConnection("host-0", true)
	require.Equal(t, "host-1", c.waitForState("db", stateUnreachable).Host)
	c.requireFailure("vm delete db", "is not stopped")

	c.PartitionNode("host-1")
	c.startNode("host-1")
	c.WaitUntil("the migration has completed", func() bool { return c.GetVM("db").MigrationCount == 1 })
	c.requireProgress("db")
}

func TestVMWhoseDestinationLostPowerIsNotRunningAfterAFailover(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	// The source learns of the handoff neither from the destination nor from the replicas.
	c.OnPhase(fault.PhaseCommit, func() { c.PartitionNode("host-0", append([]string{"host-1"}, storeNames...)...) })
	c.runLine("vm migrate db --no-wait" + longPauseFlag)
	c.WaitUntil("the destination runs the VM", func() bool { return c.GetVM("db").LastHost == "host-1" })
	c.powerOffHost("host-1")
	c.runLine("host confirm-down host-1")

	c.restartController()
	c.waitForConnection("host-0", true)
	vm := c.GetVM("db")
	require.Equal(t, apiv1.VmState_VM_STATE_PAUSED, vm.State, vm.Reason)
	c.runLine(fmt.Sprintf("migration resolve %016x --restart --no-wait", vm.MigrationId))
	c.PartitionNode("host-0")
	c.waitForState("db", stateRunning)
	c.requireProgress("db")
}

func TestStopAfterARestoreWaitsForTheHostsThatHaveNotReported(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		beforeBackup, afterBackup string
		isSourceRebooted          bool
	}{
		"migrated":              {"vm show db", "vm migrate db" + longPauseFlag, false},
		"migrated and rebooted": {"vm show db", "host drain host-0" + longPauseFlag, true},
		"started":               {"vm stop db", "vm start db --host host-1", false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, cluster.Config{})
			controller, backupPath := c.GetNode("controller-0"), filepath.Join(t.TempDir(), "backup")
			c.runLine(test.beforeBackup)
			c.runLine("controller backup " + backupPath)
			c.runLine(test.afterBackup)
			if test.isSourceRebooted {
				c.powerOffHost("host-0")
				c.startNode("host-0")
			}
			c.GetNode("host-1").Kill()
			require.NoError(t, controller.WipeData())
			c.startExtraProcess(controller.Name, "--listen", controller.Address, "--data-directory", controller.DataDirectory, "--restore-from", backupPath)
			c.waitForConnection("host-0", true)

			const reason = "host-1 has not reported since and might run the VM"
			c.requireFailure("vm delete db", reason)
			// On a busy machine the timeout can end the command before the leader has answered it.
			c.WaitUntil("the leader answers the stop", func() bool {
				output, err := c.tryLine("vm stop db --timeout 5s")
				require.Error(t, err, output)
				require.Regexp(t, "timeout|within", output)
				return strings.Contains(output, "the stop stays requested")
			})
			vm := c.waitForState("db", apiv1.VmState_VM_STATE_STOPPING)
			require.Contains(t, vm.Reason, reason)

			c.startNode("host-1")
			c.waitForState("db", apiv1.VmState_VM_STATE_STOPPED)
			require.Empty(t, c.listGuestPIDs())
		})
	}
}

func TestMigrationWaitsForTheRestartOfItsOnlyDestination(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	c.OnPhase(fault.PhasePrecopy, c.GetNode("host-1").Kill)
	c.runLine("vm migrate db --no-wait --attempts 2" + longPauseFlag)
	c.WaitUntil("the move waits", func() bool { return strings.Contains(c.GetVM("db").Reason, "waiting for a destination") })
	time.Sleep(time.Second) // Longer than the backoff of every retry.
	c.startNode("host-1")
	c.WaitUntil("the VM has moved", func() bool { return c.GetVM("db").MigrationCount == 1 })
	require.Empty(t, c.GetVM("db").Reason)
}

// The controller reaches itself as the leader through a proxy. Its second link replays every
// node's Hello, and those bytes arrive after a third link has reported later states.
func TestAbandonedLinkOfAGatewayChangesNothing(t *testing.T) {
	proxy := tcpproxy.Start(t)
	c := startCluster(t, cluster.Config{})
	controller := c.GetNodes(pki.RoleController)[0]
	controller.Kill()
	proxy.SetTarget(controller.Address)
	restarted := c.startExtraProcess(controller.Name, "--listen", controller.Address, "--advertise", proxy.Address, "--data-directory", controller.DataDirectory)
	waitForNodes := func() {
		c.WaitUntil("every node is connected", func() bool {
			status := c.GetStatus()
			return status.ConnectedHostCount == 2 && status.ConnectedStoreCount == 3
		})
	}
	waitForNodes()

	// A gateway replays a node's Hello at that node's next message.
	signalNodes := func(signal syscall.Signal) {
		for _, node := range c.Nodes {
			require.NoError(t, node.Signal(signal))
		}
	}
	signalNodes(syscall.SIGSTOP)
	connections := proxy.ListConnections()
	connections[0].Close()
	restarted.waitForCause("the link of a gateway has ended")
	c.WaitUntil("the second link is open", func() bool { return c.GetStatus().Controllers[0].IsConnected })
	abandoned := proxy.ListConnections()[len(connections)]
	release := abandoned.DelayRequests()
	defer release()
	signalNodes(syscall.SIGCONT)
	time.Sleep(nodelink.HeartbeatInterval)
	abandoned.Abandon()

	waitForNodes()
	c.runLine("vm migrate db" + longPauseFlag)
	release()
	restarted.waitForCause("(?s)(the link of a gateway has ended.*){2}")
	waitForNodes()
	require.NotRegexp(t, "rolled back|a VM is lost", c.readFile(restarted.logPath))
	c.requireProgress("db")
}
