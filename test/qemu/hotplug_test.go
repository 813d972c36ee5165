//go:build qemu

package qemu

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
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
		c.setStorageLatency(fault.StorageLatency{Latency: 50 * time.Millisecond})
		v.waitForPendingRequests(1)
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
	require.Len(t, v.getVM().Spec.Disks, 1, "the stop completes the removal")
	if err := <-result; err != nil { // A slow drain outlasts the call.
		require.ErrorContains(t, err, "has not released")
	}
	v.runCommand("vm", "start", v.name)
	require.Len(t, v.getVM().Spec.Disks, 1)
	v.runCommand("disk", "delete", "data")
}

func TestAttachmentIsWholeOrRefusedBesideARollback(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createHaltedVM()
	v.runCommand("disk", "create", "data", "--size=16MiB")
	requireRollback := func(id uint64) {
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, v.waitForMigration(id).State)
	}
	expiredPauseOptions := &apiv1.HandoffOptions{MaxPauseNs: 1}
	requireRollback(v.runAtPhase(fault.PhasePrepare, expiredPauseOptions, func() {
		v.requireRefusal("migrating", "vm", "attach", v.name, "data")
	}))
	require.Len(t, v.getVM().Spec.Disks, 1)

	v.setStorageLatency(fault.StorageLatency{Latency: 300 * time.Millisecond})
	result := make(chan error, 1)
	go func() {
		_, err := v.Operator.AttachDisk(t.Context(), &apiv1.AttachDiskRequest{Name: v.name, DiskName: "data"})
		result <- err
	}()
	waitUntil(t, "the attachment has begun", func() bool { return len(v.getVM().Spec.Disks) == 2 })
	requireRollback(v.startMigration(expiredPauseOptions))
	require.NoError(t, <-result)
	v.setStorageLatency(fault.StorageLatency{})
	v.migrate()
	require.Len(t, v.getVM().Spec.Disks, 2)
	require.False(t, slices.ContainsFunc(v.getVM().Spec.Disks, isChanging))
}

// A UEFI VM also has the disk of its variables, which follows all others.
func TestDiskChangesSurviveCrashesAndARestore(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.skipOlderVersionIfShort()
		v, controller := c.createUEFIVM(), c.GetNode("controller-0")
		backupPath := filepath.Join(t.TempDir(), "backup")
		// changeDuringCrash kills node while the host waits for the store or the guest, and returns once the change has ended.
		changeDuringCrash := func(node *cluster.Node, verb, diskName string, diskCount int) {
			v.setStorageLatency(fault.StorageLatency{Latency: 300 * time.Millisecond})
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				_, _ = v.tryCommand("vm", verb, v.name, diskName) // It may fail with the crash.
			}()
			waitUntil(t, "the change has begun", func() bool {
				disks := v.getVM().Spec.Disks
				return len(disks) == diskCount || slices.ContainsFunc(disks, isChanging)
			})
			node.Kill()
			v.setStorageLatency(fault.StorageLatency{})
			require.NoError(t, node.Start(v.getContext()))
			<-ended
			waitUntil(t, "the change has ended", func() bool { return !slices.ContainsFunc(v.getVM().Spec.Disks, isChanging) })
			require.Len(t, v.getVM().Spec.Disks, diskCount, v.getVM().Reason)
			v.waitForDiskCount(diskCount)
		}
		for _, name := range []string{"first", "second", "third"} {
			v.runCommand("disk", "create", name, "--size=16MiB")
		}
		changeDuringCrash(v.GetNode("host-0"), "attach", "first", 3)
		changeDuringCrash(controller, "attach", "second", 4)
		v.runCommand("controller", "backup", backupPath)
		changeDuringCrash(v.GetNode("host-0"), "detach", "first", 3)
		changeDuringCrash(controller, "detach", "second", 2)
		v.runCommand("vm", "attach", v.name, "third")
		v.waitForDiskCount(3)
		v.run("echo written | dd of=/dev/vdc conv=fsync")

		require.NoError(t, controller.WipeData())
		wrapperPath := filepath.Join(t.TempDir(), "controller")
		install := exec.Command("install", "/dev/stdin", wrapperPath)
		install.Stdin = strings.NewReader(fmt.Sprintf("#!/bin/sh\nexec %q \"$@\" --restore-from=%q\n", v.binary, backupPath))
		require.NoError(t, install.Run())
		require.NoError(t, controller.Restart(v.getContext(), cluster.Program{Binary: wrapperPath}))
		require.NoError(t, v.WaitUntilReady(v.getContext()))
		waitUntil(t, "the record has the VM's disks", func() bool {
			disks := v.getVM().Spec.Disks
			return len(disks) == 3 && disks[2].Name == "third"
		})
		v.migrate()
		require.Equal(t, "written", v.run("echo 3 >/proc/sys/vm/drop_caches; head -c 7 /dev/vdc"))
		v.runCommand("disk", "delete", "first")
	})
}

func isChanging(disk *apiv1.DiskSpec) bool {
	return disk.PlugState != apiv1.PlugState_PLUG_STATE_UNSPECIFIED
}
