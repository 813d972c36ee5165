//go:build qemu

package qemu

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/knownissue"
)

// The test's monitor sends the command that an agent would have sent just before it died.
func TestQEMUSurvivesTheEndOfAMigrationAfterAMissedDisconnect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "7.2", "")
	v := c.createFaultyVM("ring-in-rom")
	v.runMonitorCommands("stop")
	v.restartAgent(func() {})
	directory := v.getDirectory()
	waitUntil(t, "the guest runs", func() bool { return isGuestRunning(directory) })

	m, err := dialMonitor(directory)
	require.NoError(t, err)
	defer m.socket.Close()
	v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: heldPauseOptions.MaxPauseNs, BandwidthBytesPerSecond: 256 << 10})
	waitUntil(t, "the first round is in progress", func() bool { return m.isInPrecopy(t) })
	v.GetNode("host-0").Kill()
	stream, err := os.Open(filepath.Join(directory, "qemu.stream"))
	require.NoError(t, err)
	defer stream.Close()
	violation := m.execute("migrate_cancel", "{}", nil)
	_, err = io.Copy(io.Discard, stream)
	require.NoError(t, err)
	waitUntil(t, "the migration or QEMU has ended", func() bool {
		var migration struct{ Status string }
		if violation == nil {
			violation = m.execute("query-migrate", "{}", &migration)
		}
		return violation != nil || migration.Status == "cancelled"
	})
	knownissue.ExpectFailure(t, "qemu-aborts-after-missed-disconnect", violation)
}
