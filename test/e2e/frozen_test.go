package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

// findGuestPID returns the one guest process besides knownPIDs, or zero. It may be called from any goroutine.
func (c *testCluster) findGuestPID(knownPIDs ...int) int {
	pids, err := c.ListGuestPIDs()
	pids = slices.DeleteFunc(pids, func(pid int) bool { return slices.Contains(knownPIDs, pid) })
	if !assert.NoError(c.t, err) || !assert.Len(c.t, pids, 1) {
		return 0
	}
	return pids[0]
}

func freezeProcess(t *testing.T, pid int) {
	if assert.Positive(t, pid) && assert.NoError(t, syscall.Kill(pid, syscall.SIGSTOP)) {
		assert.Eventually(t, func() bool { return isStopped(pid) }, waitTimeout, pollInterval)
	}
}

func thawProcess(t *testing.T, pid int) {
	require.Positive(t, pid)
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
}

func requireFailure(t *testing.T, migration *apiv1.Migration, expectedSide apiv1.FailureSide, expectedReason string) {
	t.Helper()
	require.Contains(t, migration.Reason, expectedReason)
	require.Equal(t, expectedSide, migration.Result.FailureSide)
	require.False(t, migration.Result.IsFailurePermanent)
}

func (c *testCluster) restartAgent(name string) {
	c.GetNode(name).Kill()
	c.waitUntil("the agent is disconnected", func() bool { return !c.getVM().IsHostConnected })
	require.NoError(c.t, c.GetNode(name).Start(c.ctx))
	c.waitUntil("the agent is connected", func() bool { return c.getVM().IsHostConnected })
}

func TestFrozenGuestIsRefusedAndMigratesAfterItResumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	pid := c.findGuestPID()
	freezeProcess(t, pid)
	migration := c.waitForMigration(c.startMigration("host-1", 0), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	requireFailure(t, migration, handoff.SideSource, handoff.ErrVMMTimeout.Error())

	c.restartAgent("host-0")
	thawProcess(t, pid)
	c.requireProgress()
	c.migrateAndWait("host-1")
	require.Empty(t, c.finishAndCheck().LostGuests)
}

func TestRollbackOfAGuestThatFreezesInThePauseEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	pid, cancelled := c.findGuestPID(), make(chan struct{})
	frozen := make(chan struct{})
	c.onPhase(fault.PhasePaused, func() {
		freezeProcess(t, pid)
		close(frozen)
		assert.NoError(t, c.GetNode("host-1").Signal(syscall.SIGSTOP))
		<-cancelled
	})
	id := c.startMigration("host-1", waitTimeout)
	c.waitForSignal("the guest is frozen", frozen)
	_, err := c.Operator.CancelMigration(c.ctx, &apiv1.CancelMigrationRequest{Id: id})
	close(cancelled)
	require.NoError(t, err)
	migration := c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_CANCELLED)
	require.Contains(t, migration.Result.Reason, "the guest has not resumed")
	require.GreaterOrEqual(t, time.Duration(migration.Result.Metrics.PauseNs), handoff.VMMTimeout)

	require.NoError(t, c.GetNode("host-1").Signal(syscall.SIGCONT))
	thawProcess(t, pid)
	c.requireProgress()
	require.Empty(t, c.finishAndCheck().LostGuests)
}

func TestDestinationGuestThatFreezesBeforeItsFirstStepCausesRollback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	sourcePID := c.findGuestPID()
	c.onPhase(fault.PhasePaused, func() { freezeProcess(t, c.findGuestPID(sourcePID)) })
	migration := c.waitForMigration(c.startMigration("host-1", waitTimeout), apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	requireFailure(t, migration, handoff.SideDestination, handoff.ErrVMMTimeout.Error())
	c.requireProgress()
	require.Empty(t, c.finishAndCheck().LostGuests)
}

func TestForcedStopKillsAFrozenGuest(t *testing.T) {
	t.Parallel()
	stopGracefully := func(c *testCluster) {
		_, err := c.Operator.StopVm(c.ctx, &apiv1.StopVmRequest{Name: vmName})
		require.NoError(c.t, err)
	}
	for name, prepare := range map[string]func(*testCluster){
		"during a drain": func(c *testCluster) {
			c.startDrain("host-0", &apiv1.HandoffOptions{})
			c.waitUntil("the attempt has started", func() bool { return c.getVM().MigrationId != 0 })
		},
		"during a stop": stopGracefully,
		"during an adoption": func(c *testCluster) {
			c.restartAgent("host-0")
			stopGracefully(c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, cluster.Config{})
			freezeProcess(t, c.findGuestPID())
			prepare(c)
			_, err := c.Operator.StopVm(c.ctx, &apiv1.StopVmRequest{Name: vmName, Force: true, Wait: true})
			require.NoError(t, err)
			require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, c.getVM().State)
			c.waitForGuestCount(0)
		})
	}
}

func TestFrozenLauncherIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	getParentPID := func(pid int) int {
		process, err := procfs.NewProc(pid)
		require.NoError(t, err)
		status, err := process.Stat()
		require.NoError(t, err)
		return status.PPID
	}
	launcherPID := getParentPID(c.findGuestPID())
	require.Equal(t, c.GetNode("host-0").GetPID(), getParentPID(launcherPID))
	c.migrateAndWait("host-1")
	freezeProcess(t, launcherPID)
	c.migrateAndWait("host-0")
	c.finishAndCheck()
}
