package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func TestDiskLossDuringStoreRemovalLosesNothing(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{Size: cluster.Size{HostCount: 2, StoreCount: 4, ControllerCount: 1}})
	getStore := func(name string) *apiv1.Store {
		response, err := c.Operator.ListStores(c.Context, &apiv1.ListStoresRequest{NamePrefix: name})
		require.NoError(t, err)
		return response.Stores[0]
	}
	require.Zero(t, getStore("store-3").SegmentCount)
	c.PartitionNode("store-3", "store-0", "store-1", "store-2")
	_, err := c.Operator.RemoveStore(c.Context, &apiv1.RemoveStoreRequest{Name: "store-0"})
	require.NoError(t, err)
	c.WaitUntil("store-3 rebuilds", func() bool { return getStore("store-3").RebuildingSegmentCount > 0 })
	c.RequireProgress()

	require.NoError(t, c.GetNode("store-1").WipeData())
	require.NoError(t, c.GetNode("store-1").Start(c.Context))
	c.PartitionNode("store-3")
	c.WaitUntil("store-0 is removed", func() bool { return getStore("store-0").State == apiv1.StoreState_STORE_STATE_REMOVED })
	c.RequireProgress()
	c.FinishAndCheck()
}
