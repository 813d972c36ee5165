package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
)

func TestColdStartDetectsARollbackThatOnlyTheStoppedVMWitnessed(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	store := c.GetNode("store-1")
	for _, witness := range []string{"store-0", "store-2", "controller-0"} {
		c.partitionNode(witness, store.Name)
	}
	require.NoError(t, store.SnapshotData())
	// Every quorum now includes store-1. The first round may predate the snapshot.
	c.GetNode("store-2").Kill()
	c.requireProgress()
	c.requireProgress()
	require.NoError(t, c.GetNode("store-2").Start(c.ctx))
	_, err := c.Operator.StopVm(c.ctx, &apiv1.StopVmRequest{Name: vmName, Wait: true})
	require.NoError(t, err)

	require.NoError(t, store.RollBackData())
	require.NoError(t, store.Start(c.ctx))
	_, err = c.Operator.StartVm(c.ctx, &apiv1.StartVmRequest{Name: vmName, Host: "host-1", Wait: true})
	require.NoError(t, err)
	c.waitUntil("host-1 has revealed the rollback", func() bool {
		log, err := os.ReadFile(store.LogPath)
		require.NoError(t, err)
		return strings.Contains(string(log), "witness=host-1")
	})

	for _, witness := range []string{"store-0", "store-2", "controller-0"} {
		c.partitionNode(witness)
	}
	c.requireProgress()
	c.finishAndCheck()
}
