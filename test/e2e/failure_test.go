package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

func TestFrozenDestinationCostsARollback(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	destination := c.GetNode("host-1")
	frozen := c.onPhase(fault.PhasePaused, func() { assert.NoError(t, destination.Signal(syscall.SIGSTOP)) })
	id := c.startMigration("host-1", 2*time.Second)
	c.waitForSignal("the destination is frozen", frozen)
	migration := c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	require.Contains(t, migration.Reason, "pause deadline")
	c.requireProgress()

	require.NoError(t, destination.Signal(syscall.SIGCONT))
	c.waitForGuestCount(1)
	require.Equal(t, "host-0", c.getVM().Host)
	c.finishAndCheck()
}

func TestUnreachableDestinationOrQuorumIsRefused(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	requireRefusal := func(expectedReason string) {
		migration := c.waitForMigration(c.startMigration("host-1", waitTimeout), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
		require.Contains(t, migration.Reason, expectedReason)
		require.Zero(t, migration.Result.Metrics.PauseNs)
		c.waitForGuestCount(1)
		c.requireProgress()
	}
	c.partitionNode("host-1", storeNames[:2]...)
	requireRefusal("quorum is unreachable")
	c.onPhase(fault.PhasePrepare, c.GetNode("host-1").Kill)
	requireRefusal("host-1 is unreachable")
	c.finishAndCheck()
}

func TestRestartedAgentReplaysWithoutAController(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	controller, host := c.GetNodes(pki.RoleController)[0], c.GetNode("host-0")
	controller.Kill()
	for range 3 {
		host.Kill()
		require.NoError(t, host.Start(c.ctx))
		expectedCount := c.countCompletions() + 2*fullDepth
		c.waitUntil("the guest completes requests", func() bool { return c.countCompletions() > expectedCount })
	}
	require.NoError(t, controller.Start(c.ctx))
	require.Empty(t, c.finishAndCheck().LostGuests)
}

func TestWronglyConfirmedHostIsFencedAndStopsItsVM(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.partitionNode("host-0", "controller-0")
	c.partitionNode("controller-0", "host-0")
	c.waitUntil("host-0 is disconnected", func() bool { return !c.getVM().IsHostConnected })
	_, err := c.Operator.ConfirmHostDown(c.ctx, &apiv1.ConfirmHostDownRequest{Name: "host-0"})
	require.NoError(t, err)
	_, err = c.Operator.StartVm(c.ctx, &apiv1.StartVmRequest{Name: vmName, Host: "host-1", Wait: true})
	require.NoError(t, err)

	// No controller can reach host-0, so only the replicas' rejection stops its guest.
	c.waitForGuestCount(1)
	c.requireProgress()
	require.Equal(t, "host-1", c.getVM().Host)
	require.Positive(t, c.finishAndCheck().RejectedWriteCount)
}
