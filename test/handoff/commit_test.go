package handoff

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

func TestGuestThatDiesAfterCommitAndBeforeItsFirstStepCausesRollback(t *testing.T) {
	killGuestAfterCommit(t, false)
}

func TestGuestThatDiesWithItsAgentBeforeItsFirstStepCausesRollback(t *testing.T) {
	killGuestAfterCommit(t, true)
}

// The destination's guest is frozen before State, so it dies with Resume unread.
func killGuestAfterCommit(t *testing.T, killsAgent bool) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	sourcePIDs, err := c.ListGuestPIDs()
	require.NoError(t, err)
	var destinationPID atomic.Int64
	frozen := c.OnPhase(fault.PhasePaused, func() {
		pids, err := c.ListGuestPIDs()
		pids = slices.DeleteFunc(pids, func(pid int) bool { return slices.Contains(sourcePIDs, pid) })
		if assert.NoError(t, err) && assert.Len(t, pids, 1) {
			destinationPID.Store(int64(pids[0]))
			assert.NoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
			assert.Eventually(t, func() bool { return clustertest.IsStopped(pids[0]) }, clustertest.WaitTimeout, clustertest.PollInterval)
		}
	})
	id := c.StartMigration("host-1", clustertest.WaitTimeout)
	c.WaitForSignal("the destination's guest is frozen", frozen)
	require.Positive(t, destinationPID.Load())
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT)

	if killsAgent {
		c.GetNode("host-1").Kill()
	}
	require.NoError(t, syscall.Kill(int(destinationPID.Load()), syscall.SIGKILL))
	if killsAgent {
		require.NoError(t, c.GetNode("host-1").Start(c.Context))
	}
	migration := c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	require.Contains(t, migration.Reason, "before the guest ran")
	c.RequireProgress()
	require.Equal(t, "host-0", c.GetVM(clustertest.VMName).Host)
	c.WaitForMigration(c.StartMigration("host-1", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.Empty(t, c.FinishAndCheck().LostGuests)
}
