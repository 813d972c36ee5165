//go:build libvirt

package libvirt

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHostWithADomainIsNotSafeToReboot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	source, destination := c.hosts[0], c.hosts[1]
	moved, external := c.createIdleDomain("moved"), c.createIdleDomain("external", "--moved-externally")
	foreign := c.newDomain("foreign", "<devices>")
	foreign.define(source, removeElements(foreign.xml, "kernel", "initrd", "cmdline"))
	source.agent.Kill()
	source.runVirsh("start", foreign.name) // It needs no agent.
	require.NoError(t, source.agent.Start(t.Context()))
	source.waitUntilReady()
	source.runVirsh("start", moved.name)
	source.runVirsh("start", external.name)
	waitForReason := func(expected string) {
		t.Helper()
		c.WaitUntil("the host's reason has "+expected, func() bool {
			h := c.GetHost(source.name)
			require.False(t, h.IsSafeToReboot)
			return strings.Contains(h.UnsafeReason, expected)
		})
	}

	c.RunCommand("host", "drain", source.name, "--no-wait", "--max-pause=800ms")
	c.WaitUntil("the drain has moved its VM", func() bool {
		return c.GetVM(moved.name).Host == destination.name && c.GetVM(moved.name).MigrationId == 0
	})
	require.Equal(t, "running", destination.runVirsh("domstate", moved.name))
	waitForReason("waiting for the operator's control plane")
	require.Empty(t, c.listMigrations(external.name))
	external.migrate("--p2p")
	destination.requireVirshError("is cordoned", external.listMigrateArguments(source.getURI())...)

	waitForReason(`libvirt runs 1 domains on it, such as "foreign"`)
	source.libvirtd.kill()
	source.agent.Kill()
	waitForReason("disconnected")
	require.NoError(t, source.agent.Start(t.Context()))
	waitForReason(`such as "foreign"`)
	source.libvirtd.start()
	source.waitUntilReady()
	// Unlike a destroy, a suspend waits until libvirtd has reconnected to the domain.
	source.runVirsh("suspend", foreign.name)
	waitForReason(`such as "foreign"`)
	source.runVirsh("destroy", foreign.name)
	c.WaitUntil("the host is safe", func() bool { return c.GetHost(source.name).IsSafeToReboot })
	source.requireVirshError("reported safe to reboot", "start", foreign.name)
	source.agent.Kill()
	source.requireVirshError("reported safe to reboot", "start", foreign.name)
	require.NoError(t, source.agent.Start(t.Context()))
	source.waitUntilReady()
	c.RunCommand("host", "uncordon", source.name)
	c.WaitUntil("the host starts domains again", func() bool {
		_, err := source.tryVirsh("start", foreign.name)
		return err == nil
	})
}
