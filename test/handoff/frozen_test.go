package handoff

import (
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

func TestFrozenGuestIsRefusedAndMigratesAfterItResumes(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	pid := c.FindGuestPID()
	clustertest.FreezeProcess(t, pid)
	migration := c.WaitForMigration(c.StartMigration("host-1", 0), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	clustertest.RequireTransientFailure(t, migration, handoff.SideSource, handoff.ErrVMMTimeout.Error())

	c.RestartAgent("host-0")
	clustertest.ThawProcess(t, pid)
	c.RequireProgress()
	c.MigrateAndWait("host-1")
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestRollbackOfAGuestThatFreezesInThePauseEnds(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	pid, cancelled := c.FindGuestPID(), make(chan struct{})
	frozen := make(chan struct{})
	c.OnPhase(fault.PhasePaused, func() {
		clustertest.FreezeProcess(t, pid)
		close(frozen)
		assert.NoError(t, c.GetNode("host-1").Signal(syscall.SIGSTOP))
		<-cancelled
	})
	id := c.StartMigration("host-1", clustertest.WaitTimeout)
	c.WaitForSignal("the guest is frozen", frozen)
	_, err := c.Operator.CancelMigration(c.Context, &apiv1.CancelMigrationRequest{Id: id})
	close(cancelled)
	require.NoError(t, err)
	migration := c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_CANCELLED)
	require.Contains(t, migration.Result.Reason, "the guest has not resumed")
	require.GreaterOrEqual(t, time.Duration(migration.Result.Metrics.PauseNs), handoff.VMMTimeout)

	require.NoError(t, c.GetNode("host-1").Signal(syscall.SIGCONT))
	clustertest.ThawProcess(t, pid)
	c.RequireProgress()
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestDestinationGuestThatFreezesBeforeItsFirstStepCausesRollback(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	sourcePID := c.FindGuestPID()
	c.OnPhase(fault.PhasePaused, func() { clustertest.FreezeProcess(t, c.FindGuestPID(sourcePID)) })
	migration := c.WaitForMigration(c.StartMigration("host-1", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	clustertest.RequireTransientFailure(t, migration, handoff.SideDestination, handoff.ErrVMMTimeout.Error())
	c.RequireProgress()
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestGuestThatFreezesInThePrecopyIsRefusedWithoutAPause(t *testing.T) {
	t.Parallel()
	for name, side := range map[string]apiv1.FailureSide{"source": handoff.SideSource, "destination": handoff.SideDestination} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.StartLoaded(t, cluster.Config{})
			sourcePID := c.FindGuestPID()
			c.OnPhase(fault.PhasePrecopy, func() {
				pid := sourcePID
				if side == handoff.SideDestination {
					pid = c.FindGuestPID(sourcePID)
				}
				clustertest.FreezeProcess(t, pid)
			})
			migration := c.WaitForMigration(c.StartMigration("host-1", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
			clustertest.RequireTransientFailure(t, migration, side, handoff.ErrVMMTimeout.Error())
			clustertest.ThawProcess(t, sourcePID)
			c.RequireProgress()
			require.Empty(t, c.FinishAndCheck().LostGuests)
		})
	}
}

func TestForcedStopKillsAFrozenGuest(t *testing.T) {
	t.Parallel()
	stopGracefully := func(c *clustertest.LoadedFixture) {
		_, err := c.Operator.StopVm(c.Context, &apiv1.StopVmRequest{Name: clustertest.VMName})
		require.NoError(c.T, err)
	}
	for name, prepare := range map[string]func(*clustertest.LoadedFixture){
		"during a drain": func(c *clustertest.LoadedFixture) {
			startDrain(c, "host-0", &apiv1.HandoffOptions{})
			c.WaitUntil("the attempt has started", func() bool { return c.GetVM(clustertest.VMName).MigrationId != 0 })
		},
		"during a stop": stopGracefully,
		"during an adoption": func(c *clustertest.LoadedFixture) {
			c.RestartAgent("host-0")
			stopGracefully(c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.StartLoaded(t, cluster.Config{})
			clustertest.FreezeProcess(t, c.FindGuestPID())
			prepare(c)
			_, err := c.Operator.StopVm(c.Context, &apiv1.StopVmRequest{Name: clustertest.VMName, Force: true, Wait: true})
			require.NoError(t, err)
			require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, c.GetVM(clustertest.VMName).State)
			c.WaitForGuestCount(0)
		})
	}
}

func TestFrozenLauncherIsReplaced(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	getParentPID := func(pid int) int {
		process, err := procfs.NewProc(pid)
		require.NoError(t, err)
		status, err := process.Stat()
		require.NoError(t, err)
		return status.PPID
	}
	launcherPID := getParentPID(c.FindGuestPID())
	require.Equal(t, c.GetNode("host-0").GetPID(), getParentPID(launcherPID))
	c.MigrateAndWait("host-1")
	clustertest.FreezeProcess(t, launcherPID)
	c.MigrateAndWait("host-0")
	c.FinishAndCheck()
}
