//go:build qemu

package qemu

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/knownissue"
)

// freezeDestinationAtCommit migrates until an attempt reports the commit phase on its source,
// and stops the loaded QEMU then. It returns that attempt once its source is in doubt.
func (v *testVM) freezeDestinationAtCommit() (migration *apiv1.Migration) {
	for migration.GetState() != apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT {
		v.waitForProcessCount(1)
		var isFrozen atomic.Bool
		ctx, cancel := context.WithCancel(v.getContext())
		require.NoError(v.t, v.GetNode(v.getVM().Host).SubscribePhases(ctx, []fault.Phase{fault.PhaseCommit}, func(event fault.PhaseEvent) {
			isFrozen.Store(v.signalQEMU(event.Destination, syscall.SIGSTOP))
			assert.Eventually(v.t, func() bool { return v.isQEMUStopped(event.Destination) }, *waitTimeout, pollInterval)
		}))
		id := v.startMigration(heldPauseOptions)
		waitUntil(v.t, "the migration has ended or is in doubt", func() bool {
			var err error
			migration, err = v.Operator.GetMigration(ctx, &apiv1.GetMigrationRequest{Id: id})
			require.NoError(v.t, err)
			return migration.EndUnixNs != 0 || migration.State == apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT && isFrozen.Load()
		})
		cancel()
	}
	return migration
}

// isQEMUStopped reports whether a signal has stopped every thread of the QEMU on host.
func (c *testCluster) isQEMUStopped(host string) bool {
	var paths []string
	for _, directory := range c.listCopyDirectories(host) {
		pid, _ := os.ReadFile(filepath.Join(directory, "qemu.pid"))
		paths, _ = filepath.Glob(filepath.Join("/proc", strings.TrimSpace(string(pid)), "task/*/status"))
	}
	for _, path := range paths {
		if status, _ := os.ReadFile(path); !strings.Contains(string(status), "(stopped)") {
			return false
		}
	}
	return len(paths) > 0
}

func TestQEMUThatDiesWithItsAgentBeforeItsFirstStepCostsARollback(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.writeMarker("before-the-handoff")
	migration := v.freezeDestinationAtCommit()
	agent := c.GetNode(migration.Destination)
	agent.Kill()
	c.signalQEMU(agent.Name, syscall.SIGKILL)
	require.NoError(t, agent.Start(c.getContext()))

	waitUntil(t, "the migration has ended or is unresolvable", func() bool {
		var err error
		migration, err = c.Operator.GetMigration(c.getContext(), &apiv1.GetMigrationRequest{Id: migration.Id})
		require.NoError(t, err)
		return migration.EndUnixNs != 0 || migration.State == apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE
	})
	var violation error
	if migration.State != apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK {
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE, migration.State, migration.Reason)
		violation = fmt.Errorf("the guest never ran on %s, but stays paused on %s: %s", migration.Destination, migration.Source, migration.Reason)
		c.runCommand("migration", "resolve", fmt.Sprintf("%016x", migration.Id), "--restart")
		v.console, v.consoleOffset = nil, 0
		v.waitForBootCount(1)
	}
	v.requireMarker("before-the-handoff")
	knownissue.ExpectFailure(t, "qemu-dead-with-agent-leaves-vm-paused", violation)
}
