//go:build qemu

package qemu

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
)

// buildBootSector returns a boot sector that prints "OK" on the serial port and halts.
func buildBootSector() []byte {
	sector := make([]byte, 512)
	copy(sector, []byte{
		0xba, 0xf8, 0x03, // mov dx, 0x3f8
		0xb0, 'O', 0xee, // mov al, 'O'; out dx, al
		0xb0, 'K', 0xee,
		0xfa, 0xf4, 0xeb, 0xfd, // cli; hlt; jmp to hlt
	})
	sector[510], sector[511] = 0x55, 0xaa
	return sector
}

// requireSpareDescriptors requires that QEMU has inherited a descriptor far above
// those that it uses, so that its table need not grow in a pause.
func (v *testVM) requireSpareDescriptors() {
	directory := filepath.Join("/proc", strconv.Itoa(v.getQEMUPID()), "fd")
	entries, err := os.ReadDir(directory)
	require.NoError(v.t, err)
	require.True(v.t, slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		descriptor, _ := strconv.Atoi(entry.Name()) // Every name is a number.
		target, _ := os.Readlink(filepath.Join(directory, entry.Name()))
		return target == os.DevNull && descriptor > 2*len(entries)
	}))
}

func (v *testVM) getQEMUPID() int {
	text, err := os.ReadFile(filepath.Join(v.getDirectory(), "qemu.pid"))
	require.NoError(v.t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(v.t, err)
	return pid
}

func (v *testVM) waitForNormalPriority() {
	waitUntil(v.t, "no thread of QEMU has real-time priority", func() bool {
		threads, err := procfs.AllThreads(v.getQEMUPID())
		require.NoError(v.t, err)
		return !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			status, _ := thread.Stat() // A thread that has exited has no priority.
			return status.RTPriority != 0
		})
	})
}

func TestDrainNamesAVMWhoseQEMUDies(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		pid := c.createVM("dying", 1, "--memory=16MiB").getQEMUPID()
		require.NoError(t, c.GetNode("host-0").SubscribePhases(t.Context(), []fault.Phase{fault.PhasePrepare}, func(fault.PhaseEvent) {
			assert.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		}))
		output, err := c.tryCommand("host", "drain", "host-0")
		require.Error(t, err)
		require.Contains(t, output, "1 VM was lost during the drain: dying on host-0")
	})
}

// A halted guest dirties no page, which is when QEMU would end pre-copy by itself.
func TestHaltedGuestFromABootDiskMigrates(t *testing.T) { runOnEachVersion(t, testHaltedGuest) }

func testHaltedGuest(t *testing.T, c *testCluster) {
	imagePath := filepath.Join(t.TempDir(), "boot.img")
	require.NoError(t, os.WriteFile(imagePath, buildBootSector(), 0o600))
	c.runCommand("disk", "import", "boot", imagePath, "--size=16MiB")
	v := c.createVM("halted", 1, "--attach=boot", "--memory=16MiB")
	v.migrate()
	v.requireSpareDescriptors()
	v.waitForNormalPriority()
	waitUntil(t, "the boot sector has run", func() bool { return strings.Contains(v.readConsole(), "OK") })

	// The guest must keep running while the destination waits for the store.
	c.setStorageLatency(fault.StorageLatency{Latency: time.Hour})
	directory, id := v.getDirectory(), v.startMigration(heldPauseOptions)
	c.waitForProcessCount(2)
	time.Sleep(time.Second)
	waitUntil(t, "the source reports a running guest", func() bool { return isGuestRunning(directory) })
	c.setStorageLatency(fault.StorageLatency{})
	v.requireCompleted(id)
	require.Contains(t, c.runCommand("vm", "console", v.name), "OK")

	output, err := c.tryCommand("disk", "export", "boot", imagePath, "--overwrite")
	require.Error(t, err)
	require.Contains(t, output, "is in use")
	output, err = c.tryCommand("vm", "create", "missing", "--vmm=qemu", "--accelerator=tcg", "--memory=16MiB", "--kernel=../vmlinuz")
	require.Error(t, err)
	require.Contains(t, output, "expected a name without a directory")
	configPath := filepath.Join(t.TempDir(), "network-config")
	require.NoError(t, os.WriteFile(configPath, []byte("version: 2\n"), 0o600))
	output, err = c.tryCommand("vm", "create", "refused", "--vmm=qemu", "--host=missing", "--network-config="+configPath)
	require.Error(t, err)
	require.Contains(t, output, `"missing" does not exist`)
	require.NotContains(t, c.runCommand("disk", "list"), "cloud-init")
}

func TestGuestWithoutADriverMigrates(t *testing.T) { runOnEachVersion(t, testGuestWithoutADriver) }

func testGuestWithoutADriver(t *testing.T, c *testCluster) {
	v := c.createLinuxVM(1, "driver=none")
	v.migrate()
	v.waitForBootCount(1)

	// After a rollback, the next pause must not wait for a replay that never starts.
	migration := v.waitForMigration(v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: int64(100 * time.Microsecond)}))
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
	v.migrate()

	v.run("insmod /modules/virtio_blk.ko")
	v.writeMarker("driver")
	v.migrate()
	v.requireMarker("driver")
	v.requireCleanKernelLog()
}
