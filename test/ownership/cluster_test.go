// Package ownership tests, on real processes, that the controller knows and says where each VM runs.
package ownership

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

const (
	smallVMFlags = " --vmm standin --memory 8MiB --disk-size 8MiB --iops 50"
	// longPauseFlag keeps a busy machine from causing rollbacks.
	longPauseFlag = " --max-pause 1m"

	stateUnreachable = apiv1.VmState_VM_STATE_UNREACHABLE
	stateRunning     = apiv1.VmState_VM_STATE_RUNNING
	stateLost        = apiv1.VmState_VM_STATE_LOST
)

var storeNames = []string{"store-0", "store-1", "store-2"}

func TestMain(m *testing.M) { clustertest.Main(m) }

// testCluster starts with the VM "db" on host-0.
type testCluster struct{ *clustertest.Fixture }

func startCluster(t *testing.T, config cluster.Config) *testCluster {
	t.Parallel()
	c := &testCluster{clustertest.StartFixture(t, config)}
	c.runLine("vm create db --host host-0" + smallVMFlags)
	return c
}

func (c *testCluster) requireFailure(line, pattern string) {
	c.T.Helper()
	output, err := c.tryLine(line)
	require.Error(c.T, err, "%s:\n%s", line, output)
	require.Regexp(c.T, pattern, output)
}

func (c *testCluster) waitForState(name string, state apiv1.VmState) (vm *apiv1.Vm) {
	c.T.Helper()
	c.WaitUntil(name+" is in "+state.String(), func() bool { vm = c.GetVM(name); return vm.State == state })
	return vm
}

func (c *testCluster) waitForConnection(name string, isConnected bool) {
	c.T.Helper()
	c.WaitUntil("the connection of "+name+" changes", func() bool { return c.GetHost(name).IsConnected == isConnected })
}

func (c *testCluster) listGuestPIDs() []int {
	pids, err := c.ListGuestPIDs()
	require.NoError(c.T, err)
	return pids
}

func (c *testCluster) startNode(name string) {
	require.NoError(c.T, c.GetNode(name).Start(c.T.Context()))
}

func (c *testCluster) powerOffHost(name string) {
	require.NoError(c.T, c.GetNode(name).PowerOff())
	c.waitForConnection(name, false)
}

func (c *testCluster) restartController() {
	c.GetNode("controller-0").Kill()
	c.startNode("controller-0")
}

func (c *testCluster) readFile(path string) string {
	contents, err := os.ReadFile(path)
	require.NoError(c.T, err)
	return string(contents)
}

func (c *testCluster) tryLine(line string) (string, error) {
	return c.TryCommand(strings.Fields(line)...)
}

func (c *testCluster) runLine(line string) string {
	c.T.Helper()
	return c.RunCommand(strings.Fields(line)...)
}

func (c *testCluster) requireProgress(name string) {
	c.T.Helper()
	c.WaitForRequests(name, 6)
}
