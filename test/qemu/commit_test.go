//go:build qemu

package qemu

import (
	"context"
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
	"drainless/internal/testing/fault"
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

// killDestinationWithItsAgent kills the agent after Commit, calls beforeQEMUExit while QEMU is frozen
// with `cont` unread, and kills QEMU. It returns the attempt once the next agent has answered.
func (v *testVM) killDestinationWithItsAgent(beforeQEMUExit func(host string)) *apiv1.Migration {
	migration := v.freezeDestinationAtCommit()
	agent := v.GetNode(migration.Destination)
	agent.Kill()
	beforeQEMUExit(agent.Name)
	v.signalQEMU(agent.Name, syscall.SIGKILL)
	require.NoError(v.t, agent.Start(v.getContext()))
	waitUntil(v.t, "the migration has ended or is unresolvable", func() bool {
		var err error
		migration, err = v.Operator.GetMigration(v.getContext(), &apiv1.GetMigrationRequest{Id: migration.Id})
		require.NoError(v.t, err)
		return migration.EndUnixNs != 0 || migration.State == apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE
	})
	return migration
}

func TestQEMUThatDiesWithItsAgentBeforeItsFirstStepCausesRollback(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createLinuxVM(1, "")
		v.waitForBootCount(1)
		v.writeMarker("before-the-handoff")
		migration := v.killDestinationWithItsAgent(func(string) {})
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
		v.requireMarker("before-the-handoff")

		v.migrate()
		waitUntil(t, "QEMU has closed its trace", func() bool {
			pid, err := os.ReadFile(filepath.Join(v.getDirectory(), "qemu.pid"))
			require.NoError(t, err)
			links, _ := filepath.Glob(filepath.Join("/proc", strings.TrimSpace(string(pid)), "fd/*"))
			// QEMU never writes to the descriptor that it has inherited.
			return len(slices.DeleteFunc(links, func(link string) bool {
				target, _ := os.Readlink(link)
				return !strings.Contains(target, "qemu.trace")
			})) == 1
		})
	})
}

func TestQEMUThatDiesWithItsAgentAfterItsFirstStepLeavesTheSourcePaused(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createHaltedVM()
		v.waitForBootSector()
		migration := v.killDestinationWithItsAgent(func(host string) {
			c.signalQEMU(host, syscall.SIGCONT)
			m, err := dialMonitor(c.listCopyDirectories(host)[0])
			require.NoError(t, err)
			defer m.socket.Close()
			require.NoError(t, m.execute("cont", "{}", nil)) // QEMU can drop the command of a closed connection.
		})
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE, migration.State, migration.Reason)
		require.False(t, isGuestRunning(c.listCopyDirectories(migration.Source)[0]))
		c.runCommand("migration", "resolve", fmt.Sprintf("%016x", migration.Id), "--restart")
		v.console, v.consoleOffset = nil, 0
		v.waitForBootSector()
	})
}
