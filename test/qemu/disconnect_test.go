//go:build qemu

package qemu

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// runAtStatus runs action directly after QEMU's event for a migration's status, and
// requires that the guest was stopped at that event.
func (m *monitor) runAtStatus(t *testing.T, status string, action func()) {
	t.Helper()
	for message := (monitorMessage{}); message.Event != "MIGRATION" || message.Data.Status != status; {
		var err error
		message, err = m.readMessage()
		require.NoError(t, err, "wait for the status %s", status)
	}
	action()
	require.True(t, m.eventTimes["STOP"].After(m.eventTimes["RESUME"]), "the guest runs at the status %s", status)
}

// cancelInPrecopy cancels the migration id, and runs action once QEMU has received that command.
func (v *testVM) cancelInPrecopy(m *monitor, id uint64, action func()) {
	waitUntil(v.t, "the first round is in progress", func() bool { return m.isInPrecopy(v.t) })
	var command sync.WaitGroup
	defer command.Wait()
	command.Go(func() { _, _ = v.tryCommand("migration", "cancel", fmt.Sprintf("%016x", id)) }) // action may fail it.
	m.runAtStatus(v.t, "cancelling", action)
}

func TestQEMUSurvivesBothEndsOfAMigrationAfterAMissedDisconnect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "7.2", "")
	v := c.createLinuxVM(2, "")
	v.waitForBootCount(1)
	v.startFio(4)
	directory := v.getDirectory()
	restartAgent := func() { v.restartAgent(func() {}) }
	v.runMonitorCommands("stop")
	restartAgent()
	for _, isCancelled := range []bool{false, true} {
		waitUntil(t, "the guest runs", func() bool { return isGuestRunning(directory) })
		m, err := dialMonitor(directory)
		require.NoError(t, err)
		id := v.startMigration(slowPrecopyOptions)
		if isCancelled {
			v.cancelInPrecopy(m, id, restartAgent)
		} else {
			m.runAtStatus(t, "setup", restartAgent)
		}
		m.socket.Close()
		v.waitForMigration(id)
	}
	v.migrate()
	v.stopFio()
}

func TestAdoptedQEMUThatHasMissedNothingStartsAMigrationWithoutAStop(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "7.2", "")
	v := c.createMemoryVM()
	v.restartAgent(func() {})
	m, err := dialMonitor(v.getDirectory())
	require.NoError(t, err)
	defer m.socket.Close()
	v.startMigration(slowPrecopyOptions)
	m.waitForEvent(t, "MIGRATION")
	require.False(t, m.eventTimes["STOP"].After(m.eventTimes["RESUME"]))
}
