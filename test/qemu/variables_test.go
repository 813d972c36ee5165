//go:build qemu

package qemu

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/testnetwork"
)

const (
	variableDirectory     = "/sys/firmware/efi/efivars"
	variableVendor        = "8c1f6d52-3a47-4b0e-9d21-5e7a90c4b3f8"
	mountVariablesCommand = "insmod /modules/efivarfs.ko; mount -t efivarfs none " + variableDirectory
)

// createUEFIVM returns a booted guest whose /tmp/variable is a valid variable.
func (c *testCluster) createUEFIVM() *testVM {
	c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
	return c.bootUEFIVM("uefi", "root")
}

func (c *testCluster) bootUEFIVM(name, rootDisk string) *testVM {
	v := c.createVM(name, 1, append(getLinuxFlags("")[1:], "--attach="+rootDisk, "--firmware=uefi", "--memory=320MiB")...)
	v.waitForBootCount(1)
	v.run(`%s; printf '\7\0\0\0value' >/tmp/variable`, mountVariablesCommand)
	return v
}

func TestUEFIVariablesThatAreWrittenInPrecopyMove(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createUEFIVM()
		// The flash is sent at the end of the first round. Modified memory causes further rounds.
		v.run("while [ ! -e /tmp/stop ]; do dd if=/dev/urandom of=/tmp/memory bs=1M count=4 conv=notrunc; done >/dev/null 2>&1 &")
		v.run("(index=0; while [ ! -e /tmp/stop ] && [ $index -lt 1500 ]; do index=$((index+1)); cat /tmp/variable >%s/Test$index-%s; usleep 10000; done; "+
			"echo $index >/tmp/count) >/dev/null 2>&1 &", variableDirectory, variableVendor)
		for range 2 {
			v.runCommand("vm", "migrate", v.name, "--bandwidth=64MiB", "--max-pause=1m")
		}
		expectedCount := v.readNumber("touch /tmp/stop; while [ ! -s /tmp/count ]; do usleep 10000; done; cat /tmp/count")
		v.rebootGuest(2)
		require.Equal(t, expectedCount, v.readNumber(fmt.Sprintf("%s; ls %s | grep -c %s", mountVariablesCommand, variableDirectory, variableVendor)))
		v.migrate()
	})
}

// QEMU 7.2 would resume a running guest by itself, with an inactive flash drive if pre-copy has just ended.
func TestUEFIVariableCanBeWrittenAfterACancellation(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "7.2", "")
	v := c.createUEFIVM()
	m, err := dialMonitor(v.getDirectory())
	require.NoError(t, err)
	defer m.socket.Close()
	id := v.startMigration(slowPrecopyOptions)
	v.cancelInPrecopy(m, id, func() {})
	v.waitForMigration(id)
	v.run("cat /tmp/variable >%s/Test-%s", variableDirectory, variableVendor)
}

func formatVariableWrite(name string) string {
	return fmt.Sprintf("cat /tmp/variable >%s/%s-%s", variableDirectory, name, variableVendor)
}

// tryVariableWrite reports whether the write has completed within a few seconds. Otherwise it stays pending.
func tryVariableWrite(t *testing.T, directory, name string) bool {
	socket, err := dialSocket(directory, "shell.sock")
	require.NoError(t, err)
	defer socket.Close()
	_, err = fmt.Fprintf(socket, "0 %s\n", formatVariableWrite(name))
	require.NoError(t, err)
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(3*time.Second)))
	output, err := io.ReadAll(socket)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	return strings.Contains(string(output), "end 0 ")
}

// listVariables returns the sorted names of the tests' variables in a guest that has just booted.
func (v *testVM) listVariables() []string {
	return strings.Fields(v.run("%s; ls %s | sed -n 's/-%s$//p'", mountVariablesCommand, variableDirectory, variableVendor))
}

// restartAfterPowerLoss boots the VM on the other host.
func (v *testVM) restartAfterPowerLoss() {
	host := v.GetNode(v.getVM().Host)
	require.NoError(v.t, host.PowerOff())
	waitUntil(v.t, "the host is disconnected", func() bool { return !v.getVM().IsHostConnected })
	v.runCommand("host", "confirm-down", host.Name)
	v.startCold(getOtherHost(host.Name))
}

func TestUEFIVariableSurvivesAPowerLossWithoutAnAgent(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createUEFIVM()
	directory := v.getDirectory()
	runInGuest(t, directory, formatVariableWrite("WithAgent"))
	v.GetNode("host-0").Kill()
	expected := []string{"WithAgent"}
	if tryVariableWrite(t, directory, "WithoutAgent") {
		expected = append(expected, "WithoutAgent")
	}
	v.restartAfterPowerLoss()
	require.Equal(t, expected, v.listVariables())
}

func TestUEFIVariablesOfAWriterSurviveFaultsInHandoffs(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createUEFIVM()
		directory := v.getDirectory()
		v.restartAgent(func() { require.False(t, tryVariableWrite(t, directory, "Test0")) })
		v.run("(index=0; while [ ! -e /tmp/stop ] && [ $index -lt 1500 ]; do index=$((index+1)); %s; usleep 50000; done; echo $index >/tmp/count) >/dev/null 2>&1 &",
			formatVariableWrite("Test$index"))
		// The guest then spends most of its time in a write, so that some race the stop.
		c.setStorageLatency(busyStorage)
		v.migrate()
		rollback := v.waitForMigration(v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: int64(time.Millisecond)}))
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, rollback.State, rollback.Reason)
		v.migrateWithCrash(crash{fault.PhasePaused, sourceAgent})
		v.migrateWithCrash(crash{fault.PhaseCommit, destinationAgent})
		lastIndex := v.readNumber("touch /tmp/stop; while [ ! -s /tmp/count ]; do usleep 10000; done; cat /tmp/count")
		c.setStorageLatency(fault.StorageLatency{})
		v.restartAfterPowerLoss()
		require.Len(t, v.listVariables(), lastIndex+1)
	})
}

func TestUEFIGuestResumesWhileItsStoreIsStalled(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createUEFIVM()
	id := v.runAtPhase(fault.PhasePaused, heldPauseOptions, func() { v.setStorageLatency(fault.StorageLatency{Latency: time.Hour}) })
	waitUntil(t, "the guest runs on the destination", func() bool { return isGuestRunning(v.listCopyDirectories("host-1")[0]) })
	directory := v.listCopyDirectories("host-1")[0]
	require.Equal(t, "running", runInGuest(t, directory, "echo running"))
	require.False(t, tryVariableWrite(t, directory, "Test"))
	v.setStorageLatency(fault.StorageLatency{})
	v.requireCompleted(id)
	v.run("test -s %s/Test-%s", variableDirectory, variableVendor)

	t.Log("a new agent finishes a cold start that has yet to launch QEMU with the stored variables")
	v.runCommand("vm", "stop", v.name)
	v.runInSecondLaunch(func() {
		v.GetNode("host-1").Kill()
		require.NoError(t, v.GetNode("host-1").Start(v.getContext()))
	})
	require.Equal(t, []string{"Test"}, v.listVariables())
}

// runInSecondLaunch boots the VM on host-1, and runs action once the trial launch has ended and another QEMU exists.
// If the polls miss that launch, action follows it.
func (v *testVM) runInSecondLaunch(action func()) {
	waitUntil(v.t, "the last copy is removed", func() bool { return len(v.listCopyDirectories("host-1")) == 0 })
	_, err := v.Operator.StartVm(v.getContext(), &apiv1.StartVmRequest{RequestId: rand.Uint64(), Name: v.name, Host: "host-1"})
	require.NoError(v.t, err)
	waitUntil(v.t, "QEMU is launched again", func() bool {
		for _, directory := range v.listCopyDirectories("host-1") {
			machine, machineErr := os.Stat(filepath.Join(directory, "qemu.machine"))
			pid, pidErr := os.Stat(filepath.Join(directory, "qemu.pid"))
			if machineErr == nil && pidErr == nil && pid.ModTime().After(machine.ModTime()) {
				return true
			}
		}
		return v.getVM().State == apiv1.VmState_VM_STATE_RUNNING
	})
	action()
	v.console, v.consoleOffset = nil, 0
	v.waitForBootCount(1)
}

// The guests boot under release 0.3.0, which has no disks of variables, and keep running through two upgrades.
func TestUEFIGuestsOfTheReleaseKeepTheirVariables(t *testing.T) {
	t.Parallel()
	release, current := clustertest.BuildRefusedRelease(t), cluster.Program{Binary: clustertest.Build(t)}
	c := startCluster(t, func(config *cluster.Config) { config.InitialProgram = release })
	c.binary = release.Binary
	moved := c.createUEFIVM()
	c.runCommand("disk", "import", "other-root", filepath.Join(*guestDirectory, "root.img"))
	rebooted := c.bootUEFIVM("rebooted", "other-root")
	rebooted.migrate()
	writeVariables := func(name string) {
		moved.run("%s", formatVariableWrite(name))
		rebooted.run("%s", formatVariableWrite(name))
	}
	writeVariables("A")
	for _, program := range []cluster.Program{clustertest.BuildLatestRelease(t), current} {
		for _, name := range []string{"host-0", "controller-0", "store-0", "store-1", "store-2", "host-1"} {
			require.NoError(t, c.GetNode(name).Restart(c.getContext(), program))
			c.waitUntilHealthy()
			if program.Binary != current.Binary && (name == "host-0" || name == "controller-0") {
				moved.migrate()
			}
		}
		c.binary = program.Binary
	}
	require.Nil(t, moved.getVM().Spec.UefiVariablesDisk)
	const unstoredNotice = "not on the store"
	require.Contains(t, c.runCommand("vm", "show", moved.name), unstoredNotice)
	writeVariables("B")

	t.Log("a cold start imports the variables of the record, and the next one has only the disk")
	for range 2 {
		c.runCommand("vm", "stop", rebooted.name, "--force")
		rebooted.startCold("host-0")
		require.Equal(t, []string{"A", "B"}, rebooted.listVariables())
		require.NotNil(t, rebooted.getVM().Spec.UefiVariablesDisk)
	}

	t.Log("a migration imports those of the running guest")
	moved.migrate()
	require.NotContains(t, c.runCommand("vm", "show", moved.name), unstoredNotice)
	directory := moved.getDirectory()
	runInGuest(t, directory, formatVariableWrite("C"))
	c.GetNode("host-1").Kill()
	require.False(t, tryVariableWrite(t, directory, "D"))
	moved.restartAfterPowerLoss()
	require.Equal(t, []string{"A", "B", "C"}, moved.listVariables())
}

func TestUEFIVariablesCanBeExportedResetAndImported(t *testing.T) {
	const diskName = "uefi/uefi-variables"
	t.Parallel()
	v := startCluster(t).createUEFIVM()
	v.run("%s", formatVariableWrite("Test"))
	savedPath, zerosPath := filepath.Join(t.TempDir(), "saved"), filepath.Join(t.TempDir(), "zeros")
	require.NoError(t, os.WriteFile(zerosPath, make([]byte, apiv1.UEFIVariablesDiskBytes), 0o600))
	output, err := v.tryCommand("disk", "import", diskName, zerosPath, "--overwrite")
	require.Error(t, err, output)

	v.runCommand("vm", "stop", v.name, "--force")
	v.runCommand("disk", "export", diskName, savedPath)
	require.Contains(t, v.runCommand("disk", "recover", diskName), diskName)
	v.runCommand("disk", "import", diskName, zerosPath, "--overwrite")
	v.startCold("host-1")
	require.Empty(t, v.listVariables())

	v.runCommand("vm", "stop", v.name, "--force")
	v.runCommand("disk", "import", diskName, savedPath, "--overwrite")
	v.startCold("host-0")
	require.Equal(t, []string{"Test"}, v.listVariables())
}

// A cold start launches QEMU twice, each time with the guest's taps.
func TestUEFIGuestHasItsNetworkAfterAColdStartAndAMigration(t *testing.T) {
	network := createIsolatedNetwork(t)
	if network == nil {
		return
	}
	c := startCluster(t, func(config *cluster.Config) { config.NodeFlags = network.GetNodeFlags() })
	v := c.createNetworkedVM("--nic="+testnetwork.Name, "--firmware=uefi", "--memory=320MiB")
	client := startTraffic(t, network)
	client.waitForReply()
	c.waitForTapCount(1)
	v.migrate()
	client.waitForReply()
	c.waitForTapCount(1)
}

// QEMU tries to connect 0, 1, 3, 7, 15 and 31 s after the write has begun.
func TestUEFIVariableWriteDoesNotWaitForQEMUsNextRetry(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for QEMU's longest delay")
	}
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createUEFIVM()
		directory := v.getDirectory()
		var startTime time.Time
		v.restartAgent(func() {
			startTime = time.Now()
			require.False(t, tryVariableWrite(t, directory, "Test"))
			time.Sleep(time.Until(startTime.Add(17 * time.Second)))
		})
		v.run("test -s %s/Test-%s", variableDirectory, variableVendor)
		t.Log("the write took", time.Since(startTime))
		require.Less(t, time.Since(startTime), 31*time.Second)
	})
}
