//go:build qemu

package qemu

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/testnetwork"
)

// The rings pass the check before pre-copy, and the reset on QEMU 10.0 then enlarges them.
// No check before the pause can see that, since the reset can be the guest's last instruction.
func TestNICRingsThatGrowInPrecopyCauseOneRollbackAndThenARefusal(t *testing.T) {
	runWithNetworkedVM(t, []string{"11.1"}, func(v *testVM, _ *testnetwork.Network, _ func() []int) {
		v.migrateToQEMU("10.0", "")
		source := v.getVM().Host
		v.setQEMU(getOtherHost(source), "11.1", "")
		m, err := dialMonitor(v.getDirectory())
		require.NoError(v.t, err)
		id := v.runAfterFirstRound(func() { assert.NoError(v.t, m.execute("system_reset", "{}", nil)) })
		m.socket.Close()
		migration := v.waitForMigration(id)
		v.waitForBootCount(2)
		require.Equal(v.t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
		require.Equal(v.t, source, v.getVM().Host)
		v.requireRefusalByQEMU("11.1", "", "of the guest's NIC 0 has 1024 entries")
	})
}
