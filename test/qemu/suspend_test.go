//go:build qemu

package qemu

import (
	"bufio"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

func (c *testCluster) createWokenVM() *testVM {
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

// The guest has finished its resume before an agent maps its ACPI registers.
func TestWokenGuestGetsNoPressOfThePowerButton(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.runUntilEvent("echo mem >/sys/power/state; echo resumed >/dev/ttyS1", "SUSPEND")
	directory := v.getDirectory()
	v.restartAgent(func() { wakeWithoutAgent(t, directory) })
	v.migrate()
	require.Zero(t, v.readNumber("read count rest </sys/firmware/acpi/interrupts/ff_pwr_btn; echo $count"))
}

// Linux repeats its write of the ACPI registers once, after 10 s. No agent maps them before that.
func TestWokenGuestPowersOffWhileItsAgentIsDown(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.runUntilEvent("echo mem >/sys/power/state; echo resumed >/dev/ttyS1; poweroff -f -n", "SUSPEND")
	directory := v.getDirectory()
	v.restartAgent(func() {
		wakeWithoutAgent(t, directory)
		time.Sleep(20 * time.Second)
	})
	var violation error
	if output, err := v.tryCommand("vm", "stop", v.name, "--timeout=5s"); err != nil {
		violation = errors.New(output)
	}
	knownissue.ExpectIntermittentFailure(t, "woken-guest-halts-without-agent", violation)
}
