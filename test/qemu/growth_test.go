//go:build qemu

package qemu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/fault"
)

func (v *testVM) waitForDiskMiB(device string, sizeMiB int) {
	v.t.Helper()
	const sectorsPerMiB = 2048
	waitUntil(v.t, "the guest has the new size", func() bool { return v.readNumber("cat /sys/block/"+device+"/size") == sizeMiB*sectorsPerMiB })
}

func TestLinuxSeesItsDiskGrow(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.skipOlderVersionIfShort()
		v := c.createLinuxVM(1, "")
		v.waitForBootCount(1)
		v.startFio(4)
		v.runCommand("disk", "resize", "linux-1", "--size=1GiB")
		v.waitForDiskMiB("vdb", 1024)
		v.run("head -c 1048576 /dev/urandom >/tmp/data; dd if=/tmp/data of=/dev/vdb bs=1M seek=1023 conv=fsync")

		// The growth begins during the pre-copy, and reaches the guest on its next host.
		result := make(chan error, 1)
		v.waitForMigration(v.runAtPhase(fault.PhasePrecopy, heldPauseOptions, func() {
			go func() {
				_, err := v.tryCommand("disk", "resize", "linux-1", "--size=2GiB")
				result <- err
			}()
			waitUntil(t, "the store has the size", func() bool { return v.getVM().Spec.Disks[1].SizeBytes == 2<<30 })
		}))
		require.NoError(t, <-result)
		v.waitForDiskMiB("vdb", 2048)

		c.setStorageLatency(fault.StorageLatency{Latency: 50 * time.Millisecond})
		v.waitForPendingRequests(1)
		require.NoError(t, v.GetNode(v.getVM().Host).Replace(v.getContext()))
		v.runCommand("disk", "resize", "linux-1", "--size=4TiB")
		v.waitForDiskMiB("vdb", 4<<20)
		v.migrate()
		v.run("dd if=/tmp/data of=/dev/vdb bs=1M seek=4194303 conv=fsync; echo 3 >/proc/sys/vm/drop_caches")
		v.run("for offset in 1023 4194303; do dd if=/dev/vdb bs=1M skip=$offset count=1 | cmp - /tmp/data || exit; done")
		v.stopFio()
		v.requireCleanKernelLog()
	})
}
