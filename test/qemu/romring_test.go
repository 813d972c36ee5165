//go:build qemu

package qemu

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// sendKey bypasses the agent, which holds input back late in a migration, and waits for the guest's echo.
func (v *testVM) sendKey(key string) {
	v.t.Helper()
	echoCount := strings.Count(v.readConsole(), "<"+key+">")
	require.NoError(v.t, os.WriteFile(filepath.Join(v.getDirectory(), "qemu.serial.in"), []byte(key), 0o600))
	waitUntil(v.t, "the guest has handled the key", func() bool { return strings.Count(v.readConsole(), "<"+key+">") > echoCount })
}

func TestMigrationDoesNotKillAGuestWithARingInROM(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createFaultyVM("ring-in-rom")
		v.sendKey("r")
		// QEMU 10.0.13 does not start such a ring, and migrates the guest.
		if result := v.waitForMigration(v.startMigration(heldPauseOptions)).Result; result.Outcome != apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED {
			require.Contains(t, result.Reason, "is in the firmware's ROM")
			require.Equal(t, apiv1.FailureSide_FAILURE_SIDE_SOURCE, result.FailureSide)
			require.True(t, result.IsFailurePermanent)
			require.Zero(t, result.Metrics.GetPauseStartUnixNs())
		}
		v.sendKey("m")
		v.migrate()

		t.Log("the ring moves to ROM during pre-copy")
		m, err := dialMonitor(v.getDirectory())
		require.NoError(t, err)
		defer m.socket.Close()
		id := v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: heldPauseOptions.MaxPauseNs, BandwidthBytesPerSecond: 1 << 20})
		waitUntil(t, "the first round is in progress", func() bool { return m.isInPrecopy(t) })
		v.sendKey("r")
		migration := v.waitForMigration(id)
		t.Log(migration.State, migration.Reason)
		v.sendKey("m")
		v.migrate()
	})
}
