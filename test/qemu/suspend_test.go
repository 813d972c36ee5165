//go:build qemu

package qemu

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

// hideWakeTable gives the table with _WAK a signature that guests ignore, so that they are like those of release 0.4.0.
func (c *testCluster) hideWakeTable() {
	const renaming = `for word; do shift; case $word in sig=SSDT*) word=sig=OEM1${word#sig=SSDT} ;; esac; set -- "$@" "$word"; done`
	path := filepath.Join(c.directory, "qemu-default")
	script, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(path, bytes.Replace(script, []byte("\nexec "), []byte("\n"+renaming+"\nexec "), 1), 0o755))
}

// createWokenVM returns a guest whose ACPI registers only its agent maps again.
func (c *testCluster) createWokenVM() *testVM {
	c.hideWakeTable()
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.runUntilEvent("echo mem >/sys/power/state", "SUSPEND")
	v.migrate()
	v.writeMarker("resumed")
	return v
}

func TestGuestThatWasSuspendedObeysThePowerButton(t *testing.T) {
	runOnEachVersion(t, func(_ *testing.T, c *testCluster) {
		v := c.createWokenVM()
		c.runCommand("vm", "stop", v.name, "--timeout="+waitTimeout.String())
		v.waitForState("stopped")
	})
}

func TestGuestThatWasSuspendedCanPowerOff(t *testing.T) {
	runOnEachVersion(t, func(_ *testing.T, c *testCluster) {
		v := c.createWokenVM()
		v.startCommand("poweroff -f")
		v.waitForState("stopped")
	})
}

// wakeWithoutAgent returns once the guest has written a line to its second serial port.
func wakeWithoutAgent(t *testing.T, directory string) {
	m, err := dialMonitor(directory)
	require.NoError(t, err)
	defer m.socket.Close()
	shell, err := dialSocket(directory, "shell.sock")
	require.NoError(t, err)
	defer shell.Close()
	require.NoError(t, m.execute("system_wakeup", "{}", nil))
	_, err = bufio.NewReader(shell).ReadString('\n')
	require.NoError(t, err)
}

// The guest has finished its resume before an agent can map its ACPI registers. It must also notice a hot-plug afterwards.
func TestWokenGuestGetsNoPressOfThePowerButton(t *testing.T) {
	t.Parallel()
	for _, hasWakeTable := range []bool{false, true} {
		t.Run(fmt.Sprint("hasWakeTable=", hasWakeTable), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			if c.setQEMU("default", "11.1", ""); !hasWakeTable {
				c.hideWakeTable()
			}
			v := c.createLinuxVM(1, "")
			v.waitForBootCount(1)
			v.runUntilEvent("echo mem >/sys/power/state; echo resumed >/dev/ttyS1", "SUSPEND")
			directory := v.getDirectory()
			v.restartAgent(func() { wakeWithoutAgent(t, directory) })
			v.migrate()
			require.Zero(t, v.readNumber("read count rest </sys/firmware/acpi/interrupts/ff_pwr_btn; echo $count"))
			v.runCommand("disk", "create", "data", "--size=16MiB")
			v.runCommand("vm", "attach", v.name, "data")
			v.waitForDiskCount(3)
			v.runCommand("vm", "detach", v.name, "data")
			v.requireCleanKernelLog()
			c.runCommand("vm", "stop", v.name, "--timeout="+waitTimeout.String())
		})
	}
}

func TestWokenGuestPowersOffWhileItsAgentIsDown(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.skipOlderVersionIfShort()
		v := c.createLinuxVM(1, "")
		v.waitForBootCount(1)
		v.runUntilEvent("echo mem >/sys/power/state; echo resumed >/dev/ttyS1; poweroff -f -n", "SUSPEND")
		directory := v.getDirectory()
		v.restartAgent(func() {
			wakeWithoutAgent(t, directory)
			m, err := dialMonitor(directory)
			require.NoError(t, err)
			defer m.socket.Close()
			waitUntil(t, "the guest has powered off", func() bool {
				var reply struct{ Status string }
				require.NoError(t, m.execute("query-status", "{}", &reply))
				return reply.Status == "shutdown"
			})
		})
		v.waitForState("stopped")
	})
}

func TestWokenGuestOfAnEarlierReleasePowersOffWhileItsAgentIsDown(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the guest's own timeout")
	}
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "11.1", "")
	c.hideWakeTable()
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.runUntilEvent("echo mem >/sys/power/state; echo resumed >/dev/ttyS1; poweroff -f -n", "SUSPEND")
	directory := v.getDirectory()
	var status struct{ Status string }
	v.restartAgent(func() {
		wakeWithoutAgent(t, directory)
		m, err := dialMonitor(directory)
		require.NoError(t, err)
		defer m.socket.Close()
		// Linux repeats its request once, after 10 s.
		deadline := time.Now().Add(20 * time.Second)
		waitUntil(t, "the guest has powered off or given up", func() bool {
			require.NoError(t, m.execute("query-status", "{}", &status))
			return status.Status == "shutdown" || time.Now().After(deadline)
		})
	})
	var violation error
	if output, err := c.tryCommand("vm", "stop", v.name, "--timeout=5s"); err != nil {
		require.Equal(t, "running", status.Status, output)
		violation = errors.New("the guest has halted without a power-off")
	}
	c.runCommand("vm", "stop", v.name, "--force")
	knownissue.ExpectFailure(t, "woken-guest-of-earlier-release-halts", violation)
}
