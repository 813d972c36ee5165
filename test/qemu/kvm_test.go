//go:build qemu

package qemu

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
)

func skipWithoutKVM(t *testing.T) {
	if err := unix.Access("/dev/kvm", unix.R_OK|unix.W_OK); err != nil {
		t.Skip("/dev/kvm: ", err)
	}
}

func TestKVMGuestKeepsItsDirtyMemory(t *testing.T) {
	skipWithoutKVM(t)
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createVM("memory", 1, "--accelerator=kvm", "--cpu-model=host", "--memory=48MiB", "--kernel=memory")
		countRounds := func() int {
			_, output, _ := strings.Cut(v.readConsole(), "memory ready")
			return strings.Count(output, ".")
		}
		verifyMemory := func() {
			startCount := countRounds()
			waitUntil(t, "the guest has verified all its memory", func() bool { return countRounds() >= startCount+2 })
		}
		verifyMemory()
		migration := v.waitForMigration(v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: int64(100 * time.Microsecond)}))
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
		var pauses, selfStops []time.Duration
		for range selectSize(3, 20) {
			metrics := v.migrate()
			verifyMemory()
			require.Positive(t, metrics.SelfStopNs)
			require.Equal(t, metrics.PauseNs, metrics.StopNs+metrics.TransferNs+metrics.LoadNs+metrics.CommitNs)
			pauses, selfStops = append(pauses, roundDuration(time.Duration(metrics.PauseNs))), append(selfStops, roundDuration(time.Duration(metrics.SelfStopNs)))
		}
		t.Logf("pause: %s; of which before STOP: %s", formatSpread(pauses), formatSpread(selfStops))
	})
}
