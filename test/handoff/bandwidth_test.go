package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/vmm"
)

func TestPrecopyKeepsToItsBandwidth(t *testing.T) {
	const bytesPerSecond = 8 << 20
	c := clustertest.StartLoaded(t, cluster.Config{})
	startTime := time.Now()
	response, err := c.Operator.MigrateVm(c.Context, &apiv1.MigrateVmRequest{
		Name: clustertest.VMName, Destination: "host-1", MaxAttemptCount: 1, Wait: true,
		Options: &apiv1.HandoffOptions{MaxPauseNs: int64(clustertest.WaitTimeout), BandwidthBytesPerSecond: bytesPerSecond},
	})
	require.NoError(t, err)
	elapsed, migration := time.Since(startTime), response.Attempts[0]
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_COMPLETED, migration.State, migration.Reason)
	// The limit allows a burst of one chunk, and does not apply in the pause.
	metrics := migration.Result.Metrics
	limitedBytes := float64(metrics.SentBytes) - float64(metrics.PauseSentBytes) - vmm.MaxChunkBytes
	require.Greater(t, limitedBytes, float64(bytesPerSecond))
	require.LessOrEqual(t, limitedBytes/elapsed.Seconds(), float64(bytesPerSecond))
}
