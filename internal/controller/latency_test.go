package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// BenchmarkSequentialWrites commits two batches in each iteration. The witnesses' files are in TMPDIR.
func BenchmarkSequentialWrites(b *testing.B) {
	c := startCluster(b, 3, 1)
	c.createWitnessedDisk("first")
	for names := listHostNames(1); b.Loop(); {
		require.NoError(b, getError(c.client.CordonHosts(c.ctx, &apiv1.CordonHostsRequest{Names: names})))
		require.NoError(b, getError(c.client.UncordonHosts(c.ctx, &apiv1.UncordonHostsRequest{Names: names})))
	}
}
