//go:build qemu

package qemu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

// duplicateDiskSocket returns the end that process pid has of the connection of disk 0.
func duplicateDiskSocket(t *testing.T, pid int) (socket int) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	require.NoError(t, err)
	defer unix.Close(pidfd)
	for descriptor := range 1024 {
		if socket, err = unix.PidfdGetfd(pidfd, descriptor, 0); errors.Is(err, unix.EPERM) {
			t.Skip("the test needs the right to trace its daemons")
		} else if err != nil {
			continue
		}
		local, _ := unix.Getsockname(socket)
		if peer, err := unix.Getpeername(socket); err == nil && slices.ContainsFunc([]unix.Sockaddr{local, peer}, func(address unix.Sockaddr) bool {
			path, isUnix := address.(*unix.SockaddrUnix)
			return isUnix && strings.HasSuffix(path.Name, "/0.sock")
		}) {
			return socket
		}
		require.NoError(t, unix.Close(socket))
	}
	require.FailNow(t, "the process has no connection of disk 0")
	return -1
}

func writeWords(t *testing.T, socket int, words ...uint32) {
	message, err := binary.Append(nil, binary.LittleEndian, words)
	require.NoError(t, err)
	_, err = unix.Write(socket, message)
	require.NoError(t, err)
}

func TestQEMUSurvivesAnAgentThatDiesWithTheStartOfTheDirtyLogUnread(t *testing.T) {
	const setLogBase, setConfig, requestFlags, replyFlags = 6, 25, 1, 5
	const setLogBaseBytes, setFeaturesBytes = 28, 20
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createMemoryVM()
		agent := c.GetNode("host-0")
		m, err := dialMonitor(v.getDirectory())
		require.NoError(t, err)
		defer m.socket.Close()
		frontend, backend := duplicateDiskSocket(t, v.getQEMUPID()), duplicateDiskSocket(t, agent.GetPID())
		// The agent takes SET_LOG_BASE for a part of this request, so QEMU waits for the test's reply.
		writeWords(t, frontend, setConfig, requestFlags, 128)
		id := v.startMigration(slowPrecopyOptions)
		m.waitForEvent(t, "MIGRATION")
		require.NoError(t, agent.Signal(unix.SIGSTOP))
		writeWords(t, backend, setLogBase, replyFlags, 8, 0, 0)
		waitUntil(t, "QEMU has sent SET_FEATURES", func() bool {
			unreadBytes, err := unix.IoctlGetInt(backend, unix.SIOCINQ)
			require.NoError(t, err)
			return unreadBytes%setLogBaseBytes == setFeaturesBytes
		})
		require.NoError(t, errors.Join(unix.Close(frontend), unix.Close(backend)))
		v.restartAgent(func() {})
		require.Equal(t, "the agent restarted", v.waitForMigration(id).Reason)
		v.migrate()
		v.waitForVerifiedRounds(2)
	})
}
