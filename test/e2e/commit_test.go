package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

// isStopped reports whether SIGSTOP has reached every thread of pid.
func isStopped(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	return !slices.ContainsFunc(paths, func(path string) bool {
		status, err := os.ReadFile(path)
		return err != nil || !strings.Contains(string(status), "State:\tT")
	})
}

func TestGuestThatDiesAfterCommitAndBeforeItsFirstStepCostsARollback(t *testing.T) {
	killGuestAfterCommit(t, false)
}

func TestGuestThatDiesWithItsAgentBeforeItsFirstStepCostsARollback(t *testing.T) {
	killGuestAfterCommit(t, true)
}

// The destination's guest is frozen before State, so it dies with Resume unread.
func killGuestAfterCommit(t *testing.T, killsAgent bool) {
	c := startCluster(t, cluster.Config{})
	sourcePIDs, err := c.ListGuestPIDs()
	require.NoError(t, err)
	var destinationPID atomic.Int64
	frozen := c.onPhase(fault.PhasePaused, func() {
		pids, err := c.ListGuestPIDs()
		pids = slices.DeleteFunc(pids, func(pid int) bool { return slices.Contains(sourcePIDs, pid) })
		if assert.NoError(t, err) && assert.Len(t, pids, 1) {
			destinationPID.Store(int64(pids[0]))
			assert.NoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
			assert.Eventually(t, func() bool { return isStopped(pids[0]) }, waitTimeout, pollInterval)
		}
	})
	id := c.startMigration("host-1", waitTimeout)
	c.waitForSignal("the destination's guest is frozen", frozen)
	require.Positive(t, destinationPID.Load())
	c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT)

	if killsAgent {
		c.GetNode("host-1").Kill()
	}
	require.NoError(t, syscall.Kill(int(destinationPID.Load()), syscall.SIGKILL))
	if killsAgent {
		require.NoError(t, c.GetNode("host-1").Start(c.ctx))
	}
	migration := c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	require.Contains(t, migration.Reason, "before the guest ran")
	c.requireProgress()
	require.Equal(t, "host-0", c.getVM().Host)
	c.waitForMigration(c.startMigration("host-1", waitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.Empty(t, c.finishAndCheck().LostGuests)
}
