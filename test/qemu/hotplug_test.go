//go:build qemu

package qemu

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
)

func (v *testVM) waitForDiskCount(count int) {
	v.t.Helper()
	waitUntil(v.t, "the guest has the disks", func() bool { return v.readNumber("ls /sys/block | grep -c ^vd") == count })
}

func (v *testVM) requireRefusal(expectedError string, arguments ...string) {
	v.t.Helper()
	output, err := v.tryCommand(arguments...)
	require.Error(v.t, err, output)
	require.Contains(v.t, output, expectedError)
}

func TestLinuxGetsAndLosesADiskWhileItRuns(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.skipOlderVersionIfShort()
		const compareData = "echo 3 >/proc/sys/vm/drop_caches; head -c 1048576 /dev/vdc | cmp - /tmp/data"
		v := c.createLinuxVM(1, "")
		v.waitForBootCount(1)
		v.startFio(4)
		v.runCommand("disk", "create", "data", "--size=16MiB")
		v.runCommand("vm", "attach", v.name, "data")
		v.waitForDiskCount(3)
		v.run("head -c 1048576 /dev/urandom >/tmp/data; dd if=/tmp/data of=/dev/vdc conv=fsync")
		require.NoError(t, v.GetNode("host-0").Replace(v.getContext()))
		v.restartOwnAgent()
		v.run(compareData)
		v.waitForMigration(v.runAtPhase(fault.PhasePrecopy, heldPauseOptions, func() {
			v.requireRefusal("migrating", "vm", "detach", v.name, "data")
		}))
		v.run(compareData)

		v.requireRefusal("after `vm stop", "vm", "detach", v.name, "linux-1")
		v.runCommand("vm", "detach", v.name, "data")
		v.waitForDiskCount(2)
		v.requireRefusal("run `vm migrate linux` once", "vm", "attach", v.name, "data")
		v.migrate()
		v.runCommand("vm", "attach", v.name, "data")
		v.waitForDiskCount(3)
		v.run(compareData)
		v.stopFio()
		v.requireCleanKernelLog()

		sum := v.run("md5sum </tmp/data")
		v.runCommand("vm", "stop", v.name)
		v.runCommand("vm", "detach", v.name, "linux-1")
		v.startCold("host-0")
		require.Equal(t, sum, v.run("head -c 1048576 /dev/vdb | md5sum"))
	})
}

// The halted guest releases no disk, so its removal stays pending.
func TestPendingDetachmentKeepsNoHostFromBeingDrained(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createHaltedVM()
	v.runCommand("disk", "create", "data", "--size=16MiB")
	v.runCommand("vm", "attach", v.name, "data")
	result := make(chan error, 1)
	go func() {
		_, err := v.Operator.DetachDisk(t.Context(), &apiv1.DetachDiskRequest{Name: v.name, DiskName: "data"})
		result <- err
	}()
	waitUntil(t, "the removal is pending", func() bool { return v.getVM().Spec.Disks[1].PlugState == apiv1.PlugState_PLUG_STATE_DETACHING })
	v.runCommand("host", "drain", "host-0", "--max-pause=1m")
	require.Len(t, v.getVM().Spec.Disks, 2)
	v.runCommand("vm", "stop", v.name, "--force")
	require.Error(t, <-result)
	v.runCommand("vm", "start", v.name)
	require.Len(t, v.getVM().Spec.Disks, 1)
	v.runCommand("disk", "delete", "data")
}
