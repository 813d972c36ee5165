//go:build qemu

package qemu

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/knownissue"
)

// The port writes with which a guest requests a change of its power state. Each only sets a flag for
// QEMU's main loop, so a write through the monitor after the stop equals the guest's last instruction.
const (
	resetPortWrite    = "o /b 0xcf9 0x06"
	powerOffPortWrite = "o /h 0x604 0x2001"
	suspendPortWrite  = "o /h 0x604 0x2401"
	// sleepTypePortWrite precedes suspendPortWrite, as in Linux.
	sleepTypePortWrite = "o /h 0x604 0x0401"
)

// writePort ignores errors, because QEMU can abort before its reply.
func (m *monitor) writePort(portWrite string) {
	_ = m.execute("human-monitor-command", fmt.Sprintf(`{"command-line":%q}`, portWrite), nil)
}

// migrateWithWriteAfterSave makes QEMU handle portWrite after it has saved the devices.
func (v *testVM) migrateWithWriteAfterSave(portWrite string) *apiv1.Migration {
	m, err := dialMonitor(v.getDirectory())
	require.NoError(v.t, err)
	defer m.socket.Close()
	return v.waitForMigration(v.runAtPhase(fault.PhasePaused, heldPauseOptions, func() { m.writePort(portWrite) }))
}

// migrateWithWriteBeforeSave makes QEMU handle portWrite between its stop of the vCPUs and its save of the devices.
func (v *testVM) migrateWithWriteBeforeSave(portWrite string) *apiv1.Migration {
	m, err := dialMonitor(v.getDirectory())
	require.NoError(v.t, err)
	defer m.socket.Close()
	require.NoError(v.t, m.execute("migrate-set-capabilities", `{"capabilities":[{"capability":"pause-before-switchover","state":true}]}`, nil))
	id := v.startMigration(heldPauseOptions)
	waitUntil(v.t, "QEMU waits before its save", func() bool {
		var migration struct{ Status string }
		require.NoError(v.t, m.execute("query-migrate", "{}", &migration))
		return migration.Status == "pre-switchover"
	})
	m.writePort(portWrite)
	_ = m.execute("migrate-continue", `{"state":"pre-switchover"}`, nil) // QEMU may have aborted.
	return v.waitForMigration(id)
}

func TestResetAndPowerOffAtTheStopAreNotLost(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createHaltedVM()
		v.waitForBootSector()
		migration := v.migrateWithWriteAfterSave(resetPortWrite)
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
		require.Contains(t, migration.Reason, "has reset itself")
		waitUntil(t, "the guest has rebooted", func() bool { return strings.Count(v.readConsole(), "OK") == 2 })
		v.migrate()

		v.migrateWithWriteAfterSave(powerOffPortWrite)
		v.waitForState("stopped")
		c.waitForProcessCount(0)
	})
}

func TestGuestThatSuspendsAtTheStopSurvives(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createHaltedVM()
		v.waitForBootSector()
		requireSuspended := func(migration *apiv1.Migration) {
			require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_COMPLETED, migration.State, migration.Reason)
			v.waitForState("suspended")
			bootCount := strings.Count(v.readConsole(), "OK")
			v.runMonitorCommands("system_wakeup")
			// The boot sector has set no waking vector, so the firmware resets the machine.
			waitUntil(t, "the guest has rebooted", func() bool { return strings.Count(v.readConsole(), "OK") > bootCount })
			v.migrate()
			v.waitForState("running")
			c.waitForProcessCount(1)
		}
		m, err := dialMonitor(v.getDirectory())
		require.NoError(t, err)
		m.writePort(sleepTypePortWrite)
		m.socket.Close()
		requireSuspended(v.migrateWithWriteAfterSave(suspendPortWrite))

		migration := v.migrateWithWriteBeforeSave(suspendPortWrite)
		if c.qemuVersion != "7.2" {
			requireSuspended(migration)
			return
		}
		var violation error
		if migration.State != apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
			v.waitForState("lost")
			violation = fmt.Errorf("the VM is lost: %s", v.getVM().Reason)
		}
		knownissue.ExpectFailure(t, "suspend-at-stop-aborts-qemu", violation)
	})
}
