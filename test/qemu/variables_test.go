//go:build qemu

package qemu

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

const (
	variableDirectory     = "/sys/firmware/efi/efivars"
	variableVendor        = "8c1f6d52-3a47-4b0e-9d21-5e7a90c4b3f8"
	mountVariablesCommand = "insmod /modules/efivarfs.ko; mount -t efivarfs none " + variableDirectory
)

// createUEFIVM returns a booted guest whose /tmp/variable is a valid variable.
func (c *testCluster) createUEFIVM() *testVM {
	c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
	v := c.createVM("uefi", 1, append(getLinuxFlags(""), "--firmware=uefi", "--memory=320MiB")...)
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

// The guest's write completes before the host reports it.
func TestUEFIVariableSurvivesAPowerLossWithoutAnAgent(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createUEFIVM()
	directory, host := v.getDirectory(), v.GetNode("host-0")
	host.Kill()
	runInGuest(t, directory, fmt.Sprintf("cat /tmp/variable >%s/Test-%s", variableDirectory, variableVendor))
	require.NoError(t, host.PowerOff())
	waitUntil(t, "the host is disconnected", func() bool { return !v.getVM().IsHostConnected })
	v.runCommand("host", "confirm-down", host.Name)
	v.startCold("host-1")
	var violation error
	if !strings.Contains(v.run("%s; ls %s", mountVariablesCommand, variableDirectory), variableVendor) {
		violation = errors.New("the next boot lacks a variable whose write has completed")
	}
	knownissue.ExpectFailure(t, "uefi-variable-lost-at-power-loss", violation)
}
