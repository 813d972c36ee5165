//go:build qemu

package qemu

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/knownissue"
)

// createManyQueuesVM starts a guest whose estimated pause exceeds the default deadline.
func createManyQueuesVM(t *testing.T) *testVM {
	return startCluster(t).createVM("queues", 1, "--memory=24MiB", "--kernel=faulty", "--kernel-command-line=ring-outside-memory", "--disks=8", "--disk-size=4MiB", "--queues=32")
}

func TestVMWithManyQueuesIsRefusedBeforeThePauseAndMovesWithTheRemedy(t *testing.T) {
	const remedy = "vm migrate queues --max-pause 500ms"
	t.Parallel()
	v := createManyQueuesVM(t)
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(hostsPath, []byte("host-0\n"), 0o600))
	plan, _ := v.tryCommand("wave", "plan", "--hosts="+hostsPath) // A plan with a blocker fails.
	require.Contains(t, plan, remedy)

	output, err := v.tryCommand("host", "drain", "host-0")
	require.Error(t, err, output)
	require.Contains(t, output, remedy)
	migrations, err := v.Operator.ListAllMigrations(v.getContext(), &apiv1.ListMigrationsRequest{})
	require.NoError(t, err)
	require.Len(t, migrations, 1)
	result := migrations[0].Result
	require.Contains(t, result.Reason, remedy)
	require.True(t, result.IsFailurePermanent)
	require.Zero(t, result.Metrics.GetPauseStartUnixNs())

	v.runCommand("vm", "migrate", v.name, "--max-pause=1m")
	require.Equal(t, "host-1", v.getVM().Host)
}

func TestVMWithManyQueuesMovesWithTheDefaultDeadline(t *testing.T) {
	t.Parallel()
	v := createManyQueuesVM(t)
	var violation error
	if migration := v.waitForMigration(v.startMigration(nil)); migration.State != apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
		violation = errors.New(migration.Reason)
	}
	knownissue.ExpectFailure(t, "many-queues-need-a-longer-pause", violation)
}
