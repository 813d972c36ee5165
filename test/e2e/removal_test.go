package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
)

func TestDiskLossDuringStoreRemovalLosesNothing(t *testing.T) {
	c := startCluster(t, cluster.Config{Size: cluster.Size{HostCount: 2, StoreCount: 4, ControllerCount: 1}})
	getStore := func(name string) *apiv1.Store {
		response, err := c.Operator.ListStores(c.ctx, &apiv1.ListStoresRequest{NamePrefix: name})
		require.NoError(t, err)
		return response.Stores[0]
	}
	require.Zero(t, getStore("store-3").SegmentCount)
	c.partitionNode("store-3", "store-0", "store-1", "store-2")
	_, err := c.Operator.RemoveStore(c.ctx, &apiv1.RemoveStoreRequest{Name: "store-0"})
	require.NoError(t, err)
	c.waitUntil("store-3 rebuilds", func() bool { return getStore("store-3").RebuildingSegmentCount > 0 })
	c.requireProgress()

	require.NoError(t, c.GetNode("store-1").WipeData())
	require.NoError(t, c.GetNode("store-1").Start(c.ctx))
	c.partitionNode("store-3")
	c.waitUntil("store-0 is removed", func() bool { return getStore("store-0").State == apiv1.StoreState_STORE_STATE_REMOVED })
	c.requireProgress()
	c.finishAndCheck()
}
