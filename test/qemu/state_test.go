//go:build qemu

package qemu

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// restartAgent runs action while the VM has no agent.
func (v *testVM) restartAgent(action func()) {
	agent := v.GetNode(v.getVM().Host)
	agent.Kill()
	waitUntil(v.t, "the host is disconnected", func() bool { return !v.getVM().IsHostConnected })
	action()
	require.NoError(v.t, agent.Start(v.getContext()))
	require.NoError(v.t, v.WaitUntilReady(v.getContext()))
}

func (v *testVM) waitForState(state string) {
	v.t.Helper()
	pattern := regexp.MustCompile(`(?m)^State: +` + state + `$`)
	waitUntil(v.t, "the VM is "+state, func() bool { return pattern.MatchString(v.runCommand("vm", "show", v.name)) })
}

// runUntilEvent runs command in the background of the guest, and waits for QEMU's event.
func (v *testVM) runUntilEvent(command, event string) {
	m, err := dialMonitor(v.getDirectory())
	require.NoError(v.t, err)
	defer m.socket.Close()
	v.startCommand(command)
	m.waitForEvent(v.t, event)
}

func TestGuestStatesAreReported(t *testing.T) { runOnEachVersion(t, testGuestStates) }

func testGuestStates(t *testing.T, c *testCluster) {
	const panicCommand = "echo c >/proc/sysrq-trigger"
	v := c.createLinuxVM(1, "")
	v.mayPanic = true
	v.waitForBootCount(1)
	v.writeMarker("states")

	t.Log("a suspended guest is woken by a drain")
	v.runUntilEvent("echo mem >/sys/power/state", "SUSPEND")
	v.waitForState("suspended")
	v.restartAgent(func() {})
	v.waitForState("suspended")
	output, err := c.tryCommand("vm", "stop", v.name, "--timeout=3s")
	require.Error(t, err)
	require.Regexp(t, "suspended to RAM.*--force", output)
	v.drainHost()
	v.waitForState("running")
	v.requireMarker("states")
	c.runCommand("vm", "stop", v.name, "--force")
	v.startCold("host-0")

	t.Log("a panic is reported until the next reset, whenever either happens")
	v.restartAgent(func() { v.runUntilEvent(panicCommand, "GUEST_PANICKED") })
	v.waitForState("crashed")
	v.drainHost()
	v.restartAgent(func() {})
	v.waitForState("crashed")
	require.Contains(t, v.getVM().Reason, "panicked")
	v.restartAgent(func() { v.runMonitorCommands("system_reset") })
	v.waitForState("running")
	c.runCommand("vm", "stop", v.name, "--force")
	v.startCold("host-0")
	v.runUntilEvent("echo 1 >/proc/sys/kernel/panic; "+panicCommand, "RESET")
	v.waitForBootCount(2)
	v.waitForState("running")

	t.Log("a power-off leaves the VM stopped, with and without an agent")
	v.startCommand("poweroff -f")
	v.waitForState("stopped")
	v.startCold("host-1")
	v.restartAgent(func() { v.runUntilEvent("poweroff -f -n", "SHUTDOWN") })
	v.waitForState("stopped")
	c.waitForProcessCount(0)
}

func TestKVMInternalErrorEndsTheVM(t *testing.T) {
	skipWithoutKVM(t)
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		// KVM cannot emulate an x87 load from the unassigned video memory.
		sector := buildBootSector()
		copy(sector, []byte{0xb8, 0, 0xa0, 0x8e, 0xd8, 0xdb, 0x2e, 0, 0}) // mov ax, 0xa000; mov ds, ax; fld tbyte [0]
		imagePath := filepath.Join(t.TempDir(), "boot.img")
		require.NoError(t, os.WriteFile(imagePath, sector, 0o600))
		c.runCommand("disk", "import", "boot", imagePath, "--size=16MiB")
		v := c.createVM("emulation", 1, "--attach=boot", "--memory=16MiB", "--accelerator=kvm", "--cpu-model=host")
		v.waitForState("lost")
		require.Contains(t, v.getVM().Reason, "KVM internal error")
		c.waitForProcessCount(0)
	})
}
