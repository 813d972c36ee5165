//go:build qemu

package qemu

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

// namespaceVariable is set in a test process that has its own mount namespace.
const namespaceVariable = "DRAINLESS_TEST_IN_NAMESPACE"

// createHaltedVM returns a guest that has written to its console, and ignores the power button.
func (c *testCluster) createHaltedVM() *testVM {
	imagePath := filepath.Join(c.t.TempDir(), "boot.img")
	require.NoError(c.t, os.WriteFile(imagePath, buildBootSector(), 0o600))
	c.runCommand("disk", "import", "boot", imagePath, "--size=16MiB")
	return c.createVM("halted", 1, "--attach=boot", "--memory=16MiB")
}

func (v *testVM) waitForBootSector() {
	waitUntil(v.t, "the boot sector has run", func() bool { return strings.Contains(v.readConsole(), "OK") })
}

func (v *testVM) restartOwnAgent() {
	agent := v.GetNode(v.getVM().Host)
	agent.Kill()
	waitUntil(v.t, "the agent is disconnected", func() bool { return !v.getVM().IsHostConnected })
	require.NoError(v.t, agent.Start(v.getContext()))
	waitUntil(v.t, "the agent is connected", func() bool { return v.getVM().IsHostConnected })
}

func TestStopKillsOnlyWithForce(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createHaltedVM()
	directory := v.getDirectory()
	output, err := v.tryCommand("vm", "stop", v.name, "--timeout=12s")
	require.Error(t, err, output)
	waitUntil(t, "the guest has survived the timeout", func() bool { return isGuestRunning(directory) })

	_, err = v.Operator.StopVm(v.getContext(), &apiv1.StopVmRequest{Name: v.name})
	require.NoError(t, err)
	v.restartOwnAgent()
	time.Sleep(2 * time.Second)
	waitUntil(t, "the guest has survived the agent's restart", func() bool { return isGuestRunning(directory) })
	v.runCommand("vm", "stop", v.name, "--force")
	v.waitForProcessCount(0)
}

func TestDrainModeIsRefusedWithoutAPause(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createHaltedVM()
	output, err := v.tryCommand("vm", "migrate", v.name, "--handoff=drain", "--attempts=1")
	require.Error(t, err, output)
	require.Contains(t, output, "no drain mode")

	m, err := dialMonitor(v.getDirectory())
	require.NoError(t, err)
	defer m.socket.Close()
	var migration struct{ Status string }
	require.NoError(t, m.execute("query-migrate", "{}", &migration))
	require.Empty(t, migration.Status, "QEMU has started a migration")
}

func TestFrozenQEMUIsRefusedAndCanBeKilled(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createHaltedVM()
	require.True(t, v.signalQEMU("host-0", syscall.SIGSTOP))
	migration := v.waitForMigration(v.startMigration(nil))
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_REFUSED, migration.State)
	require.Contains(t, migration.Reason, handoff.ErrVMMTimeout.Error())
	v.restartOwnAgent()
	v.runCommand("vm", "stop", v.name, "--force")
	v.waitForProcessCount(0)
}

// An attempt reports the commit phase on its source, and so before Commit, only at random.
func TestDestinationQEMUThatFreezesBeforeCommitCausesRollback(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createHaltedVM()
	var isFrozen atomic.Bool
	for _, host := range v.GetNodes(pki.RoleHost) {
		require.NoError(t, host.SubscribePhases(t.Context(), []fault.Phase{fault.PhaseCommit}, func(event fault.PhaseEvent) {
			if event.Source == host.Name {
				isFrozen.Store(v.signalQEMU(event.Destination, syscall.SIGSTOP))
				time.Sleep(200 * time.Millisecond) // The threads stop one by one.
			}
		}))
	}
	var migration *apiv1.Migration
	for !isFrozen.Load() {
		migration = v.waitForMigration(v.startMigration(heldPauseOptions))
		v.waitForProcessCount(1)
	}
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
	require.Contains(t, migration.Reason, handoff.ErrVMMTimeout.Error())
	waitUntil(t, "the source runs the guest", func() bool { return isGuestRunning(v.getDirectory()) })
}

// QEMU ends the migration by itself, so no agent sees the start of this pause.
func TestPauseThatQEMUBeginsWithoutAnAgentIsReported(t *testing.T) {
	t.Parallel()
	const outage = time.Second
	v := startCluster(t).createHaltedVM()
	v.waitForBootSector()
	source, directory, startTime := v.GetNode("host-0"), v.getDirectory(), time.Now()
	id := v.runAtPhase(fault.PhasePrecopy, heldPauseOptions, source.Kill)
	waitUntil(t, "QEMU has paused the guest", func() bool { return !isGuestRunning(directory) })
	time.Sleep(outage)
	require.NoError(t, source.Start(v.getContext()))

	migration := v.waitForMigration(id)
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
	pause := time.Duration(migration.Result.Metrics.PauseNs)
	require.Greater(t, pause, outage)
	require.Less(t, pause, time.Since(startTime))
	v.migrate()
}

// rerunInMountNamespace runs the test in a new process that may mount file systems.
func rerunInMountNamespace(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-guest-directory="+*guestDirectory)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestFullRuntimeDirectoryRefusesNewVMsAndLetsTheRestLeave(t *testing.T) {
	t.Parallel()
	if os.Getenv(namespaceVariable) == "" {
		rerunInMountNamespace(t)
		return
	}
	c := startCluster(t)
	host := c.GetNode("host-0")
	require.NoError(t, host.PowerOff())
	require.NoError(t, os.Mkdir(host.RuntimeDirectory, 0o700))
	require.NoError(t, unix.Mount("tmpfs", host.RuntimeDirectory, "tmpfs", 0, "size=4m,mode=700"))
	defer func() {
		_ = host.PowerOff() // It destroys the guests, and cannot remove a mount point.
		require.NoError(t, unix.Unmount(host.RuntimeDirectory, unix.MNT_DETACH))
	}()
	require.NoError(t, host.Start(c.getContext()))
	require.NoError(t, c.WaitUntilReady(c.getContext()))
	for name, hostName := range map[string]string{"resident": "host-0", "stopped": "host-0", "incoming": "host-1"} {
		c.runCommand("vm", "create", name, "--vmm=standin", "--memory=16MiB", "--disk-size=4MiB", "--host="+hostName)
	}
	v := c.createHaltedVM()
	fillDirectory := func(name string) {
		require.ErrorIs(t, os.WriteFile(filepath.Join(host.RuntimeDirectory, name), make([]byte, 4<<20), 0o600), unix.ENOSPC)
	}
	fillDirectory("first")

	output, err := c.tryCommand("vm", "migrate", "incoming", "--to=host-0", "--attempts=1")
	require.Error(t, err, output)
	require.Contains(t, output, unix.ENOSPC.Error())
	v.restartOwnAgent()
	v.waitForBootSector()
	v.migrate()
	require.Contains(t, c.runCommand("vm", "console", v.name), "OK")

	c.runCommand("vm", "stop", "stopped")
	fillDirectory("second")
	c.runCommand("vm", "start", "stopped", "--host=host-1")
	c.runCommand("host", "drain", "host-0", "--max-pause=1m")
	require.Zero(t, host.GetCrashCount())
}
