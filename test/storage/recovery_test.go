package storage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// With store-2 down every completed write is on store-0, so the history must show no loss at all.
func TestRecoveryKeepsEveryWriteOfTheSurvivor(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	getDisk := func() *apiv1.Disk {
		response, err := c.Operator.ListDisks(c.Context, &apiv1.ListDisksRequest{})
		require.NoError(t, err)
		return response.Disks[0]
	}
	require.NoError(t, c.GetNode("store-2").WipeData())
	c.RequireProgress()
	c.RequireProgress()
	require.NoError(t, c.GetNode("store-1").WipeData())
	for _, name := range []string{"store-1", "store-2"} {
		require.NoError(t, c.GetNode(name).Start(c.Context))
	}
	c.WaitUntil("both nodes are back", func() bool { return strings.Count(getDisk().Problem, "has lost its replica") == 2 })
	require.Contains(t, c.GetVM(clustertest.VMName).Reason, "no quorum")
	_, err := c.Operator.StopVm(c.Context, &apiv1.StopVmRequest{Name: clustertest.VMName, Force: true, Wait: true})
	require.NoError(t, err)

	plan, err := c.Operator.RecoverDisk(c.Context, &apiv1.RecoverDiskRequest{Name: getDisk().Name})
	require.NoError(t, err)
	require.Equal(t, []string{"store-0"}, plan.Segments[0].Survivors)
	_, err = c.Operator.RecoverDisk(c.Context, &apiv1.RecoverDiskRequest{Name: getDisk().Name, ConfirmationCode: plan.ConfirmationCode})
	require.NoError(t, err)
	_, err = c.Operator.StartVm(c.Context, &apiv1.StartVmRequest{Name: clustertest.VMName, Wait: true})
	require.NoError(t, err)
	c.RequireProgress()

	c.WaitUntil("the disk has three replicas", func() bool { return getDisk().DegradedSegmentCount == 0 })
	c.GetNode("store-0").Kill()
	c.FinishAndCheck()
}
