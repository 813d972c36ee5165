//go:build qemu

package qemu

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	variableDirectory     = "/sys/firmware/efi/efivars"
	variableVendor        = "8c1f6d52-3a47-4b0e-9d21-5e7a90c4b3f8"
	mountVariablesCommand = "insmod /modules/efivarfs.ko; mount -t efivarfs none " + variableDirectory
)

func TestUEFIVariablesThatAreWrittenInPrecopyMove(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
		v := c.createVM("uefi", 1, append(getLinuxFlags(""), "--firmware=uefi", "--memory=320MiB")...)
		v.waitForBootCount(1)
		v.run(`%s; printf '\7\0\0\0value' >/tmp/variable`, mountVariablesCommand)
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
