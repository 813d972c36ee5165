//go:build qemu

package qemu

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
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

// queuePortWrite returns once the monitor's thread has read the command, which needs no global lock.
func (m *monitor) queuePortWrite(t *testing.T, portWrite string) {
	_, err := fmt.Fprintf(m.socket, `{"execute":"human-monitor-command","arguments":{"command-line":%q}}`, portWrite)
	require.NoError(t, err)
	raw, err := m.socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		waitUntil(t, "QEMU has read the command", func() bool {
			unreadBytes, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			require.NoError(t, err)
			return unreadBytes == 0
		})
	}))
}

// discardUntilIdle reads a FIFO until it has been empty for two seconds.
func discardUntilIdle(t *testing.T, path string) {
	fifo, err := os.Open(path)
	require.NoError(t, err)
	defer fifo.Close()
	for buffer := make([]byte, 1<<20); err == nil; _, err = fifo.Read(buffer) {
		require.NoError(t, fifo.SetReadDeadline(time.Now().Add(2*time.Second)))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

// migrateWithWriteAfterSave makes QEMU handle portWrite after it has saved the devices.
func (v *testVM) migrateWithWriteAfterSave(portWrite string) *apiv1.Migration {
	m, err := dialMonitor(v.getDirectory())
	require.NoError(v.t, err)
	defer m.socket.Close()
	return v.waitForMigration(v.runAtPhase(fault.PhasePaused, heldPauseOptions, func() {
		waitUntil(v.t, "QEMU has saved the guest", func() bool { return m.getMigrationStatus(v.t) == "completed" })
		m.writePort(portWrite)
	}))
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

// requireSuspended wakes the guest, and migrates it once more.
func (v *testVM) requireSuspended(bootText string) {
	v.waitForState("suspended")
	bootCount := strings.Count(v.readConsole(), bootText)
	v.runMonitorCommands("system_wakeup")
	// The boot sector has set no waking vector, so the firmware resets the machine.
	waitUntil(v.t, "the guest has rebooted", func() bool { return strings.Count(v.readConsole(), bootText) > bootCount })
	v.migrate()
	v.waitForState("running")
	v.waitForProcessCount(1)
}

func TestGuestThatSuspendsInPrecopySurvives(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createMemoryVM()
		m, err := dialMonitor(v.getDirectory())
		require.NoError(t, err)
		migration := v.waitForMigration(v.runAfterFirstRound(func() { m.writePort(suspendPortWrite) }))
		m.socket.Close()
		require.Contains(t, migration.Reason, "has suspended itself")
		if c.qemuVersion != "7.2" { // That version wakes a guest before it stops it.
			v.waitForState("suspended")
			v.runMonitorCommands("system_wakeup")
		}
		waitUntil(t, "the guest has rebooted", func() bool { return strings.Count(v.readConsole(), "memory ready") == 2 })
		v.waitForVerifiedRounds(100)
		v.migrate() // It loses writes if the first dirty log has stayed on.
		v.waitForVerifiedRounds(2)
	})
}

// The test discards the stream while the agent is frozen, so the destination cannot save the guest.
func TestGuestThatSuspendsAtTheStopOfAFailedAttemptSurvives(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		if c.qemuVersion == "7.2" {
			t.Skip("TestGuestThatSuspendsAtTheStopSurvives shows the abort of this version")
		}
		v := c.createMemoryVMOfSize(smallMemoryMiB) // Its stream is a FIFO, which the test can open.
		for _, isAgentKilled := range []bool{false, true} {
			directory, agent := v.getDirectory(), v.GetNode(v.getVM().Host)
			m, err := dialMonitor(directory)
			require.NoError(t, err)
			id := v.startMigration(slowPrecopyOptions)
			waitUntil(t, "the first round is in progress", func() bool { return m.isInPrecopy(t) })
			require.NoError(t, agent.Signal(syscall.SIGSTOP))
			require.NoError(t, m.execute("migrate-set-parameters", `{"downtime-limit":60000}`, nil))
			// QEMU then holds its global lock, and waits for the agent to stop the disk.
			discardUntilIdle(t, filepath.Join(directory, "qemu.stream"))
			m.queuePortWrite(t, suspendPortWrite)
			if isAgentKilled {
				v.restartAgent(func() {})
			} else {
				require.NoError(t, agent.Signal(syscall.SIGCONT))
			}
			migration := v.waitForMigration(id)
			m.socket.Close()
			require.NotEqual(t, apiv1.MigrationState_MIGRATION_STATE_COMPLETED, migration.State)
			v.requireSuspended("memory ready")
			v.waitForVerifiedRounds(2)
		}
	})
}

func TestGuestThatSuspendsAtTheStopSurvives(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createHaltedVM()
		v.waitForBootSector()
		m, err := dialMonitor(v.getDirectory())
		require.NoError(t, err)
		m.writePort(sleepTypePortWrite)
		m.socket.Close()
		migration := v.migrateWithWriteAfterSave(suspendPortWrite)
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_COMPLETED, migration.State, migration.Reason)
		v.requireSuspended("OK")
	})
}
