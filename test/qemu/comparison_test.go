//go:build qemu

package qemu

import (
	"fmt"
	"testing"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/knownissue"
)

// maxPause is scaled down with the guest. The comparison of a busy guest with 3 GiB exceeds the default.
func TestComparisonOfATCGGuestCountsTowardsMaxPause(t *testing.T) {
	const maxPause = 12 * time.Millisecond
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "11.1", "")
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.run("dd if=/dev/urandom of=/tmp/data bs=1M count=64")
	// The writes end, so pre-copy converges on any machine.
	v.run("timeout 3 sh -c 'while :; do dd if=/tmp/data of=/tmp/data bs=1M conv=notrunc; done' >/dev/null 2>&1 &")
	migration := v.waitForMigration(v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: int64(maxPause)}))
	metrics := migration.GetResult().GetMetrics()
	var violation error
	if elapsed := time.Duration(metrics.GetStopNs() + metrics.GetTransferNs()); migration.State == apiv1.MigrationState_MIGRATION_STATE_COMPLETED && elapsed > maxPause {
		violation = fmt.Errorf("the attempt has completed, although State was sent %s into a pause of at most %s", elapsed, maxPause)
	}
	knownissue.ExpectIntermittentFailure(t, "tcg-comparison-exceeds-max-pause", violation)
}
