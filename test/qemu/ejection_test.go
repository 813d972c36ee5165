//go:build qemu

package qemu

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskThatTheGuestHasEjectedDoesNotReturnInAMigration(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createLinuxVM(1, "")
		v.waitForBootCount(1)
		v.runCommand("disk", "create", "data", "--size=16MiB")
		v.runCommand("vm", "attach", v.name, "data")
		v.waitForDiskCount(3)
		v.run("echo kept | dd of=/dev/vdc conv=fsync")
		v.run(`for slot in /sys/bus/pci/slots/*; do [ $(cat $slot/address) != 0000:01:01 ] || echo 0 >$slot/power; done`)
		v.waitForDiskCount(2)
		require.Contains(t, v.waitForMigration(v.startMigration(heldPauseOptions)).Reason, "has released")
		for range 2 {
			v.migrate()
			require.NotContains(t, v.run("echo 1 >/sys/bus/pci/rescan; ls /sys/bus/pci/devices"), "0000:01:01")
		}
		v.runCommand("snapshot", "create", "ejected", "--vm", v.name)
		v.runCommand("vm", "detach", v.name, "data")
		v.migrate()
		v.runCommand("vm", "attach", v.name, "data")
		v.waitForDiskCount(3)
		v.migrate()
		require.Equal(t, "kept", v.run("head -n 1 /dev/vdc"))
	})
}
