//go:build testhooks

package upgrade

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// mixedCluster starts with every node on release. Its commands are those of the current build.
type mixedCluster struct {
	*clustertest.Fixture
	release, current cluster.Program
	isUpgraded       map[string]bool
}

func startMixedCluster(t *testing.T, release cluster.Program) *mixedCluster {
	config := cluster.Config{Size: cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 3}, InitialProgram: release, HistoryDirectory: t.TempDir()}
	return &mixedCluster{
		Fixture: clustertest.StartFixture(t, config), release: release, current: cluster.Program{Binary: clustertest.Build(t)}, isUpgraded: map[string]bool{},
	}
}

// useReleaseCLI calls run with the commands of c.release.
func (c *mixedCluster) useReleaseCLI(run func()) {
	c.OperatorBinary = c.release.Binary
	defer func() { c.OperatorBinary = c.current.Binary }()
	run()
}

func (c *mixedCluster) waitUntilHealthy() {
	c.T.Helper()
	clustertest.WaitUntil(c.T, "every node is connected and no segment is degraded", func() bool {
		status := c.GetStatus()
		require.Zero(c.T, status.LostVmCount)
		return status.ConnectedHostCount == status.HostCount && status.ConnectedStoreCount == status.StoreCount && status.DegradedSegmentCount == 0 &&
			!slices.ContainsFunc(status.Controllers, func(controller *apiv1.ControllerStatus) bool { return !controller.IsConnected })
	})
}

func (c *mixedCluster) waitForFeatures() {
	c.T.Helper()
	clustertest.WaitUntil(c.T, "every feature is enabled", func() bool {
		return !slices.ContainsFunc(c.GetStatus().Features, func(feature *apiv1.FeatureStatus) bool { return !feature.IsEnabled })
	})
}

func (c *mixedCluster) upgradeNode(name string) {
	c.T.Helper()
	require.NoError(c.T, c.GetNode(name).Restart(c.T.Context(), c.current))
	c.isUpgraded[name] = true
	c.waitUntilHealthy()
}

// electLeader restarts each leader until one of the expected release leads.
func (c *mixedCluster) electLeader(isUpgraded bool) {
	c.T.Helper()
	require.True(c.T, slices.ContainsFunc(c.GetNodes(pki.RoleController), func(node *cluster.Node) bool { return c.isUpgraded[node.Name] == isUpgraded }))
	for leader := c.GetStatus().Leader; c.isUpgraded[leader] != isUpgraded; leader = c.GetStatus().Leader {
		c.GetNode(leader).Kill()
		clustertest.WaitUntil(c.T, "another controller leads", func() bool { return c.GetStatus().Leader != leader })
		require.NoError(c.T, c.GetNode(leader).Start(c.T.Context()))
		c.waitUntilHealthy()
	}
}

// wipeStore returns once the node has its replicas again.
func (c *mixedCluster) wipeStore(name string) {
	c.T.Helper()
	getIncarnation := func() uint64 {
		stores, err := c.Operator.ListAllStores(c.T.Context(), &apiv1.ListStoresRequest{NamePrefix: name})
		require.NoError(c.T, err)
		return stores[0].Incarnation
	}
	node, previous := c.GetNode(name), getIncarnation()
	node.Kill()
	require.NoError(c.T, node.WipeData())
	require.NoError(c.T, node.Start(c.T.Context()))
	clustertest.WaitUntil(c.T, name+" has a new incarnation", func() bool { return getIncarnation() != previous })
	c.waitUntilHealthy()
}
