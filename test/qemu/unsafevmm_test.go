//go:build qemu

package qemu

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
)

// forbidUnsafeVMMs restarts the agent of host with the default of --allow-unsafe-vmms.
func (c *testCluster) forbidUnsafeVMMs(host string) {
	require.NoError(c.t, c.GetNode(host).Restart(c.getContext(), cluster.Program{Binary: c.binary, UnknownFlags: []string{"allow-unsafe-vmms"}}))
	require.NoError(c.t, c.WaitUntilReady(c.getContext()))
}

func (c *testCluster) requireUnsafeBootRefusal(accelerator string, faults ...string) {
	c.t.Helper()
	output, err := c.tryCommand("vm", "create", "refused", "--vmm=qemu", "--memory=16MiB", "--host=host-0", "--accelerator="+accelerator)
	require.Error(c.t, err)
	for _, expected := range append(faults, "--allow-unsafe-vmms") {
		require.Contains(c.t, output, expected)
	}
}

func TestTCGGuestIsAdoptedAndLeavesButIsNotBootedOrAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "11.1", "")
	v := c.createVM("firmware", 1, "--memory=16MiB", "--accelerator=tcg")
	c.forbidUnsafeVMMs("host-0")
	v.migrate()
	v.requireRefusalByQEMU("11.1", "", "it refuses TCG")
	c.requireUnsafeBootRefusal("tcg", "executes stale code after a disk read", "a pause can exceed --max-pause")
}

func TestQEMUThatAbortsAtASuspendIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "7.2", "")
	c.forbidUnsafeVMMs("host-0")
	c.requireUnsafeBootRefusal("kvm", "QEMU 7.2, which can abort if a guest suspends to RAM")
}
