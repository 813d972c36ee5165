//go:build qemu

package qemu

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/knownissue"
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

func TestOldQEMUSurvivesRapidRestartsOfItsAgent(t *testing.T) {
	if testing.Short() {
		t.Skip("it restarts an agent many times")
	}
	t.Parallel()
	const restartCount, maxUptime = 300, 120 * time.Millisecond
	c := startCluster(t)
	c.setQEMU("default", "7.2", "")
	v := c.createLinuxVM(2, "")
	v.waitForBootCount(1)
	v.startFio(4)
	agent, random := v.GetNode(v.getVM().Host), rand.New(rand.NewPCG(1, 0))
	var violation error
	for index := 0; index < restartCount && violation == nil; index++ {
		agent.Kill()
		require.NoError(t, agent.Start(v.getContext()))
		time.Sleep(time.Duration(random.Int64N(int64(maxUptime))))
		if index%10 == 9 {
			require.NoError(t, v.WaitUntilReady(v.getContext()))
		}
		if vm := v.getVM(); vm.State == apiv1.VmState_VM_STATE_LOST {
			violation = fmt.Errorf("the VM is lost after %d restarts: %s", index+1, vm.Reason)
		}
	}
	knownissue.ExpectIntermittentFailure(t, "old-qemu-exits-in-rapid-agent-restarts", violation)
}
