//go:build qemu

package qemu

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/testnetwork"
)

// The rings pass the check before pre-copy, and the reset on QEMU 10.0 then enlarges them.
func TestNICRingsThatGrowInPrecopyAreRefusedBeforeThePause(t *testing.T) {
	runWithNetworkedVM(t, []string{"11.1"}, func(v *testVM, _ *testnetwork.Network, _ func() []int) {
		v.migrateToQEMU("10.0", "")
		v.setQEMU(getOtherHost(v.getVM().Host), "11.1", "")
		m, err := dialMonitor(v.getDirectory())
		require.NoError(v.t, err)
		id := v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: heldPauseOptions.MaxPauseNs, BandwidthBytesPerSecond: 32 << 20})
		waitUntil(v.t, "QEMU has started the migration", func() bool { return m.isInPrecopy(v.t) })
		require.NoError(v.t, m.execute("system_reset", "{}", nil))
		m.socket.Close()
		migration := v.waitForMigration(id)
		v.waitForBootCount(2)
		var violation error
		if migration.State == apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK {
			violation = fmt.Errorf("the attempt has paused the guest: %s", migration.Reason)
			v.requireRefusalByQEMU("11.1", "", "of the guest's NIC 0 has 1024 entries")
		}
		knownissue.ExpectIntermittentFailure(v.t, "nic-reset-in-precopy-rolls-back", violation)
	})
}
