package waves

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
)

// waitForWitnesses returns once every controller is linked, every store node is a witness and every segment is whole.
func (c *testCluster) waitForWitnesses() {
	c.T.Helper()
	c.WaitUntil("the cluster is whole", func() bool {
		status := c.GetStatus()
		witnesses := status.Reconciliation.Witnesses
		return len(witnesses) == 3 && status.ConnectedStoreCount == 3 && status.DegradedSegmentCount == 0 && len(status.Controllers) == 3 &&
			!slices.ContainsFunc(witnesses, func(witness *apiv1.WitnessStatus) bool {
				return witness.State != apiv1.WitnessState_WITNESS_STATE_AGREES
			}) &&
			!slices.ContainsFunc(status.Controllers, func(controller *apiv1.ControllerStatus) bool { return !controller.IsConnected })
	})
}

func (c *testCluster) restartTogether(nodes []*cluster.Node) {
	for _, node := range nodes {
		require.NoError(c.T, node.PowerOff())
	}
	for _, node := range nodes {
		require.NoError(c.T, node.Start(c.Context))
	}
}

func TestNoSingleFailureOrFullRestartNeedsAnOperator(t *testing.T) {
	c := startConfiguredCluster(t, cluster.Config{Size: cluster.Size{HostCount: 3, StoreCount: 3, ControllerCount: 3}})
	c.fillHosts(2, 1)
	c.waitForWitnesses()
	generation, wave := c.GetStatus().Reconciliation.Generation, c.startWave(2, "")
	// Each list runs while one host is being patched.
	faults := [][]string{{"leader", "leader empty", "follower", "follower empty"}, {"store-0", "store-1 empty", "host-2"}}
	for _, hostFaults := range faults {
		started := c.waitForHook()
		for _, fault := range hostFaults {
			name, returnsEmpty := strings.CutSuffix(fault, " empty")
			node, leader := c.GetNode(name), c.GetStatus().Leader
			if controllers := c.GetNodes(pki.RoleController); node == nil {
				node = controllers[slices.IndexFunc(controllers, func(other *cluster.Node) bool { return (other.Name == leader) == (name == "leader") })]
			}
			node.Kill()
			c.runCommand(0, "vm update vm-0 --auto-restart=%t", !c.GetVM("vm-0").AutoRestart)
			if returnsEmpty {
				require.NoError(t, node.WipeData())
			}
			require.NoError(t, node.Start(c.Context))
			c.waitForWitnesses()
		}
		c.restartTogether(c.GetNodes(pki.RoleController))
		c.waitForWitnesses()
		c.rebootHost(started.host)
		started.finish(0)
	}
	wave.waitForExit(0)
	c.requireRunningCount(2)

	c.restartTogether(c.Nodes)
	require.NoError(t, c.WaitUntilReady(c.Context))
	c.createVM("last", "host-0", "")
	require.Equal(t, generation, c.GetStatus().Reconciliation.Generation)
	require.Zero(t, c.GetConfirmationCount())
}
