//go:build testhooks

package segments_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"
	"drainless/internal/platform/testhook"
)

func TestGroupsWithoutAQuorumStaySharedUntilTheyCanMove(t *testing.T) {
	const branch = "controller.split_group"
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(20)
	c.WaitForRedundancy()
	c.AddStores(1)
	countBefore := testhook.GetBranchCounts()[branch]
	c.Stores[0].Kill()
	c.Stores[1].Kill()
	c.Sleep(2 * coretest.StoreDeadAfter)
	require.Equal(t, countBefore, testhook.GetBranchCounts()[branch])

	c.Stores[1].Start()
	c.WaitForRedundancy()
	require.Equal(t, c.Stores[2].GetReplicaCount(), c.Stores[3].GetReplicaCount())
}
