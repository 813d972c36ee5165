package handoff

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/knownissue"
)

func TestFrozenDestinationCausesRollback(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	destination := c.GetNode("host-1")
	frozen := c.OnPhase(fault.PhasePaused, func() { assert.NoError(t, destination.Signal(syscall.SIGSTOP)) })
	id := c.StartMigration("host-1", 2*time.Second)
	c.WaitForSignal("the destination is frozen", frozen)
	migration := c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	require.Contains(t, migration.Reason, "pause deadline")
	c.RequireProgress()

	require.NoError(t, destination.Signal(syscall.SIGCONT))
	c.WaitForGuestCount(1)
	require.Equal(t, "host-0", c.GetVM(clustertest.VMName).Host)
	c.FinishAndCheck()
}

func TestUnreachableDestinationOrQuorumIsRefused(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	requireRefusal := func(expectedReason string) {
		migration := c.WaitForMigration(c.StartMigration("host-1", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
		require.Contains(t, migration.Reason, expectedReason)
		require.Zero(t, migration.Result.Metrics.PauseNs)
		c.WaitForGuestCount(1)
		c.RequireProgress()
	}
	c.PartitionNode("host-1", storeNames[:2]...)
	requireRefusal("quorum is unreachable")
	c.OnPhase(fault.PhasePrepare, c.GetNode("host-1").Kill)
	requireRefusal("host-1 is unreachable")
	c.FinishAndCheck()
}

func TestRestartedAgentReplaysWithoutAController(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	controller, host := c.GetNodes(pki.RoleController)[0], c.GetNode("host-0")
	controller.Kill()
	for range 3 {
		host.Kill()
		require.NoError(t, host.Start(c.Context))
		expectedCount := c.CountCompletions() + 2*clustertest.FullDepth
		c.WaitUntil("the guest completes requests", func() bool { return c.CountCompletions() > expectedCount })
	}
	require.NoError(t, controller.Start(c.Context))
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestWronglyConfirmedHostIsFencedAndStopsItsVM(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	c.PartitionNode("host-0", "controller-0")
	c.PartitionNode("controller-0", "host-0")
	c.WaitUntil("host-0 is disconnected", func() bool { return !c.GetVM(clustertest.VMName).IsHostConnected })
	_, err := c.Operator.ConfirmHostDown(c.Context, &apiv1.ConfirmHostDownRequest{Name: "host-0"})
	require.ErrorContains(t, err, "has just had a request from it")

	// A host that reaches no store node either looks like a dead one, once those have read its last requests.
	c.PartitionNode("host-0", "controller-0", "store-0", "store-1", "store-2")
	c.WaitUntil("host-0 is confirmed down", func() bool {
		_, err := c.Operator.ConfirmHostDown(c.Context, &apiv1.ConfirmHostDownRequest{Name: "host-0"})
		return err == nil
	})
	c.PartitionNode("host-0", "controller-0")
	_, err = c.Operator.StartVm(c.Context, &apiv1.StartVmRequest{Name: clustertest.VMName, Host: "host-1", Wait: true})
	require.NoError(t, err)

	// No controller can reach host-0, so only the replicas' rejection stops its guest.
	c.WaitForGuestCount(1)
	c.RequireProgress()
	require.Equal(t, "host-1", c.GetVM(clustertest.VMName).Host)
	require.Positive(t, c.FinishAndCheck().RejectedWriteCount)
}

func TestFrozenHostIsNotConfirmedDown(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	require.NoError(t, c.GetNode("host-0").Signal(syscall.SIGSTOP))
	defer func() { assert.NoError(t, c.GetNode("host-0").Signal(syscall.SIGCONT)) }()
	requireRefusedConfirmation(t, c, "its agent is frozen")
}

func TestHostWhoseFrozenAgentDiesDuringTheCheckIsNotConfirmedDown(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	host := c.GetNode("host-0")
	require.NoError(t, host.Signal(syscall.SIGSTOP))
	requireRefusedConfirmation(t, c, "its agent is frozen")
	// The leader then still waits for the handshake, and its first queries are over. Any other time must be refused too.
	kill := time.AfterFunc(1700*time.Millisecond, host.Kill)
	defer kill.Stop()
	_, err := c.Operator.ConfirmHostDown(c.Context, &apiv1.ConfirmHostDownRequest{Name: "host-0"})
	require.ErrorContains(t, err, "is not down")
}

// requireRefusedConfirmation repeats the command until the store nodes have read the last requests of host-0.
func requireRefusedConfirmation(t *testing.T, c *clustertest.LoadedFixture, expectedCause string) {
	c.WaitUntil("host-0 is disconnected", func() bool { return !c.GetVM(clustertest.VMName).IsHostConnected })
	c.WaitUntil("the refusal says that "+expectedCause, func() bool {
		_, err := c.Operator.ConfirmHostDown(c.Context, &apiv1.ConfirmHostDownRequest{Name: "host-0"})
		require.Error(t, err)
		return strings.Contains(err.Error(), expectedCause)
	})
}

func TestHostWithoutItsAgentIsNotConfirmedDown(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	host := c.GetNode("host-0")
	host.Kill()
	requireRefusedConfirmation(t, c, "its guests still run")
	// The second agent has only adopted the guest.
	require.NoError(t, host.Start(c.Context))
	c.WaitUntil("host-0 is connected", func() bool { return c.GetVM(clustertest.VMName).IsHostConnected })
	host.Kill()
	requireRefusedConfirmation(t, c, "its guests still run")

	require.NoError(t, host.PowerOff())
	proxy, err := (&net.ListenConfig{}).Listen(c.Context, "tcp", host.Address)
	require.NoError(t, err)
	requireRefusedConfirmation(t, c, "stop the proxy")
	require.NoError(t, proxy.Close())
	_, err = c.Operator.ConfirmHostDown(c.Context, &apiv1.ConfirmHostDownRequest{Name: "host-0"})
	require.NoError(t, err)
}

func TestHostThatCannotConnectOutIsNotConfirmedDown(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	c.PartitionNode("host-0", "controller-0", "store-0", "store-1", "store-2")
	requireRefusedConfirmation(t, c, "its agent answers")

	// No message passes either way now, exactly as after a power loss.
	c.PartitionNode("controller-0", "host-0")
	var err error
	// The check for a frozen agent has a socket without faults, on which a busy agent can answer too late.
	c.WaitUntil("the agent is not taken for frozen", func() bool {
		_, err = c.Operator.ConfirmHostDown(c.Context, &apiv1.ConfirmHostDownRequest{Name: "host-0"})
		return err == nil || !strings.Contains(err.Error(), "its agent is frozen")
	})
	var violation error
	if err == nil {
		_, err = c.Operator.StartVm(c.Context, &apiv1.StartVmRequest{Name: clustertest.VMName, Host: "host-1", Wait: true})
		require.NoError(t, err)
		pids, err := c.ListGuestPIDs()
		require.NoError(t, err)
		if len(pids) > 1 {
			violation = fmt.Errorf("the VM runs in the processes %v", pids)
		}
	}
	t.Run("isolated", func(t *testing.T) { knownissue.ExpectFailure(t, "silent-host-is-confirmed-down", violation) })
}
