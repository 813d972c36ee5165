//go:build qemu

package qemu

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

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
	pid, err := os.ReadFile(filepath.Join(v.getDirectory(), "qemu.pid"))
	require.NoError(v.t, err)
	directory := filepath.Join("/proc", strings.TrimSpace(string(pid)), "fd")
	entries, err := os.ReadDir(directory)
	require.NoError(v.t, err)
	require.True(v.t, slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		descriptor, _ := strconv.Atoi(entry.Name()) // Every name is a number.
		target, _ := os.Readlink(filepath.Join(directory, entry.Name()))
		return target == os.DevNull && descriptor > 2*len(entries)
	}))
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
