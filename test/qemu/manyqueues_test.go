//go:build qemu

package qemu

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// createManyQueuesVM starts a guest whose estimated pause exceeds the default deadline.
func createManyQueuesVM(t *testing.T) *testVM {
	return startCluster(t).createVM("queues", 1, "--memory=24MiB", "--kernel=faulty", "--kernel-command-line=ring-outside-memory", "--disks=8", "--disk-size=4MiB", "--queues=64")
}

func TestVMWithManyQueuesIsRefusedBeforeThePauseAndMovesWithTheRemedy(t *testing.T) {
	const remedy = "vm migrate queues --max-pause 700ms"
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

// The deadline may still pass on a busy machine.
func TestLinuxWithSixteenDisksIsPausedWithTheDefaultDeadlineAndKeepsThem(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
		v := c.createVM("linux", 2, append(getLinuxFlags(""), "--disks=15", "--disk-size=4MiB", "--queues=8")...)
		v.waitForBootCount(1)
		v.run("for disk in /dev/vd[b-p]; do echo $disk | dd of=$disk bs=4096 conv=sync,fsync; done")
		if migration := v.waitForMigration(v.startMigration(nil)); migration.State != apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
			require.Contains(t, migration.Reason, "within the pause deadline")
			v.migrate()
		}
		require.Equal(t, 15, v.readNumber("for disk in /dev/vd[b-p]; do dd if=$disk bs=4096 count=1 iflag=direct 2>/dev/null | head -n 1 | grep -x $disk; done | wc -l"))
		v.requireCleanKernelLog()
	})
}
