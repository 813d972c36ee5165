package waves

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/vmm"
)

func TestSingleAttemptBorrowsTheBandwidthOfIdleSlots(t *testing.T) {
	const totalBytesPerSecond, slotCount = 16 << 20, 16
	c := startCluster(t, 2)
	c.createVM("single", "host-0", "--memory 48MiB")
	c.runCommand(0, "wave start %s --no-wait --max-pause 30s --total-bandwidth 16MiB --max-per-source %d", c.writeHostList(1), slotCount)
	clustertest.WaitUntil(t, "the migration has ended", func() bool {
		migrations := c.listMigrations()
		return len(migrations) > 0 && migrations[0].EndUnixNs != 0
	})
	metrics := c.listMigrations()[0].Result.Metrics
	bytesPerSecond := float64(metrics.SentBytes-metrics.PauseSentBytes-vmm.MaxChunkBytes) / time.Duration(metrics.PauseStartUnixNs-metrics.StartUnixNs).Seconds()
	require.Greater(t, bytesPerSecond, 1.1*totalBytesPerSecond/slotCount)
	require.LessOrEqual(t, bytesPerSecond, float64(totalBytesPerSecond))
}
