//go:build qemu

package qemu

import "testing"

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
