package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/client"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func TestPublicClientFollowsTheLeader(t *testing.T) {
	directory := t.TempDir()
	started := clustertest.Start(t, cluster.Config{Directory: directory, Size: cluster.Size{HostCount: 1, StoreCount: 3, ControllerCount: 3}})
	operator, err := client.New(started.Plan.GetControllerAddresses(), cluster.GetOperatorDirectory(directory))
	require.NoError(t, err)
	defer operator.Close()
	_, err = operator.CordonHosts(t.Context(), &apiv1.CordonHostsRequest{Names: []string{"host-0"}})
	require.NoError(t, err)
	before, err := operator.GetClusterStatus(t.Context(), &apiv1.GetClusterStatusRequest{})
	require.NoError(t, err)

	started.GetNode(before.Leader).Kill()
	after, err := operator.GetClusterStatus(t.Context(), &apiv1.GetClusterStatusRequest{})
	require.NoError(t, err)
	require.NotEqual(t, before.Leader, after.Leader)
	require.EqualValues(t, 1, after.CordonedHostCount)
}
