package storage

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func TestColdStartDetectsARollbackThatOnlyTheStoppedVMWitnessed(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	store := c.GetNode("store-1")
	for _, witness := range []string{"store-0", "store-2", "controller-0"} {
		c.PartitionNode(witness, store.Name)
	}
	require.NoError(t, store.SnapshotData())
	// Every quorum now includes store-1. The first round may predate the snapshot.
	c.GetNode("store-2").Kill()
	c.RequireProgress()
	c.RequireProgress()
	require.NoError(t, c.GetNode("store-2").Start(c.Context))
	_, err := c.Operator.StopVm(c.Context, &apiv1.StopVmRequest{Name: clustertest.VMName, Wait: true})
	require.NoError(t, err)

	require.NoError(t, store.RollBackData())
	require.NoError(t, store.Start(c.Context))
	_, err = c.Operator.StartVm(c.Context, &apiv1.StartVmRequest{Name: clustertest.VMName, Host: "host-1", Wait: true})
	require.NoError(t, err)
	c.WaitUntil("host-1 has revealed the rollback", func() bool {
		log, err := os.ReadFile(store.LogPath)
		require.NoError(t, err)
		return strings.Contains(string(log), "witness=host-1")
	})

	for _, witness := range []string{"store-0", "store-2", "controller-0"} {
		c.PartitionNode(witness)
	}
	c.RequireProgress()
	c.FinishAndCheck()
}
