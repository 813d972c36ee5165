//go:build qemu

package qemu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/fault"
)

func TestCarriedRequestsAreForwarded(t *testing.T) { runOnEachVersion(t, testForwarding) }

func testForwarding(t *testing.T, c *testCluster) {
	v := c.createLinuxVM(2, "")
	v.waitForBootCount(1)
	v.startFio(4)
	v.setStorageLatency(fault.StorageLatency{Latency: time.Second})
	var carriedCount, forwardedCount uint64
	// A pause may fall between two passes.
	for migrationCount := 0; migrationCount < 2 || carriedCount < 100; migrationCount++ {
		require.Less(t, migrationCount, 15, "too few requests were carried")
		v.waitForPendingRequests(100)
		id := v.startMigration(heldPauseOptions)
		carriedCount += uint64(v.requireCompleted(id).CarriedRequestCount)
		forwardedCount += v.waitForMigration(id).ForwardedCompletionCount
	}
	t.Logf("%d of %d carried requests were forwarded", forwardedCount, carriedCount)
	require.Greater(t, forwardedCount, carriedCount/2)
	v.setStorageLatency(fault.StorageLatency{})
	v.stopFio()
}
