// Package ownership tests, on real processes, that the controller knows and says where each VM runs.
package ownership

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

const (
	commandTimeout = 2 * time.Minute
	smallVMFlags   = " --vmm standin --memory 8MiB --disk-size 8MiB --iops 50"
	// longPauseFlag keeps a busy machine from causing rollbacks.
	longPauseFlag = " --max-pause 1m"

	stateRunning = apiv1.VmState_VM_STATE_RUNNING
	stateLost    = apiv1.VmState_VM_STATE_LOST
)

var storeNames = []string{"store-0", "store-1", "store-2"}

func TestMain(m *testing.M) { clustertest.Main(m) }

// testCluster starts with the VM "db" on host-0.
type testCluster struct {
	*cluster.Cluster
	t *testing.T
}

func startCluster(t *testing.T, config cluster.Config) *testCluster {
	t.Parallel()
	c := &testCluster{Cluster: clustertest.Start(t, config), t: t}
	c.runCommand("vm create db --host host-0" + smallVMFlags)
	return c
}

func (c *testCluster) tryCommand(line string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), commandTimeout)
	defer cancel()
	output, err := clustertest.NewOperatorCommand(ctx, c.t, c.Cluster, strings.Fields(line)...).CombinedOutput()
	return string(output), err
}

func (c *testCluster) runCommand(line string) string {
	c.t.Helper()
	output, err := c.tryCommand(line)
	require.NoError(c.t, err, "%s:\n%s", line, output)
	return output
}

func (c *testCluster) requireFailure(line, pattern string) {
	c.t.Helper()
	output, err := c.tryCommand(line)
	require.Error(c.t, err, "%s:\n%s", line, output)
	require.Regexp(c.t, pattern, output)
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, description, condition)
}

func (c *testCluster) getVM(name string) *apiv1.Vm {
	vm, err := c.Operator.GetVm(c.t.Context(), &apiv1.GetVmRequest{Name: name})
	require.NoError(c.t, err)
	return vm
}

func (c *testCluster) getHost(name string) *apiv1.Host {
	host, err := c.Operator.GetHost(c.t.Context(), &apiv1.GetHostRequest{Name: name})
	require.NoError(c.t, err)
	return host
}

func (c *testCluster) getStatus() *apiv1.ClusterStatus {
	status, err := c.Operator.GetClusterStatus(c.t.Context(), &apiv1.GetClusterStatusRequest{})
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) waitForState(name string, state apiv1.VmState) (vm *apiv1.Vm) {
	c.t.Helper()
	c.waitUntil(name+" is in "+state.String(), func() bool { vm = c.getVM(name); return vm.State == state })
	return vm
}

func (c *testCluster) waitForConnection(name string, isConnected bool) {
	c.t.Helper()
	c.waitUntil("the connection of "+name+" changes", func() bool { return c.getHost(name).IsConnected == isConnected })
}

func (c *testCluster) listGuestPIDs() []int {
	pids, err := c.ListGuestPIDs()
	require.NoError(c.t, err)
	return pids
}

func (c *testCluster) requireProgress(name string) {
	c.t.Helper()
	getCompletedCount := func() uint64 {
		status, err := c.Operator.ControlGuest(c.t.Context(), &apiv1.ControlGuestRequest{Name: name})
		require.NoError(c.t, err)
		return status.CompletedCount
	}
	initialCount := getCompletedCount()
	c.waitUntil(name+" completes requests", func() bool { return getCompletedCount() > initialCount+5 })
}

func (c *testCluster) startNode(name string) {
	require.NoError(c.t, c.GetNode(name).Start(c.t.Context()))
}

func (c *testCluster) powerOffHost(name string) {
	require.NoError(c.t, c.GetNode(name).PowerOff())
	c.waitForConnection(name, false)
}

func (c *testCluster) restartController() {
	c.GetNode("controller-0").Kill()
	c.startNode("controller-0")
}

// partitionNode holds everything that node receives from peers. No peers lifts it.
func (c *testCluster) partitionNode(node string, peers ...string) {
	assert.NoError(c.t, c.GetNode(node).UpdateFaults(c.t.Context(), func(settings *fault.Settings) {
		settings.Links = nil
		for _, peer := range peers {
			settings.Links = append(settings.Links, fault.LinkFault{Peer: peer, IsPartitioned: true})
		}
	}))
}

// runAtPhase runs action while the first attempt waits in phase.
func (c *testCluster) runAtPhase(phase fault.Phase, action func()) {
	action = sync.OnceFunc(action)
	for _, host := range c.GetNodes(pki.RoleHost) {
		require.NoError(c.t, host.SubscribePhases(c.t.Context(), []fault.Phase{phase}, func(fault.PhaseEvent) { action() }))
	}
}

func (c *testCluster) readFile(path string) string {
	contents, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return string(contents)
}
