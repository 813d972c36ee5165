package host

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

// damageRecord changes the byte at offset in the VM's record on host, whose agent it kills.
func damageRecord(c *clustertest.LoadedFixture, host string, vmID uint64, offset int) {
	node := c.GetNode(host)
	node.Kill()
	path := filepath.Join(node.RuntimeDirectory, "records", fmt.Sprintf("%x", vmID))
	contents, err := os.ReadFile(path)
	require.NoError(c.T, err)
	contents[offset] ^= 0x10
	require.NoError(c.T, os.WriteFile(path, contents, 0o600))
}

func TestRunningVMSurvivesADamagedRecordAndAnIndestructibleOrphan(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	host := c.GetNode("host-0")
	// The agent cannot read this pid file, so it cannot prove that the VMM has ended.
	orphanPath := filepath.Join(host.RuntimeDirectory, "copies", "abc-1")
	require.NoError(t, os.MkdirAll(filepath.Join(orphanPath, "qemu.pid"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(host.RuntimeDirectory, "records", "notes.txt"), nil, 0o600))
	// The offsets are in the length, the checksum and the payload.
	for _, offset := range []int{2, 5, 10} {
		damageRecord(c, "host-0", c.GetVM(clustertest.VMName).Spec.Id, offset)
		require.NoError(t, host.Start(c.Context))
		c.RequireProgress()
	}
	c.MigrateAndWait("host-1")
	c.MigrateAndWait("host-0")
	require.NoError(t, os.Remove(filepath.Join(orphanPath, "qemu.pid")))
	c.WaitUntil("the orphan is removed", func() bool {
		_, err := os.Stat(orphanPath)
		return err != nil
	})
	c.FinishAndCheck()
}

func TestPausedCopyWithADamagedRecordNeverRuns(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	vmID := c.GetVM(clustertest.VMName).Spec.Id
	damaged := c.OnPhase(fault.PhasePaused, func() { damageRecord(c, "host-1", vmID, 10) })
	id := c.StartMigration("host-1", time.Second)
	c.WaitForSignal("the record is damaged", damaged)
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	require.NoError(t, c.GetNode("host-1").Start(c.Context))
	c.WaitForGuestCount(1)
	c.WaitUntil("the agent is connected", func() bool {
		host, err := c.Operator.GetHost(c.Context, &apiv1.GetHostRequest{Name: "host-1"})
		return err == nil && host.IsConnected
	})
	var migration *apiv1.Migration
	// The guest leaves the list of processes before its exit has finished.
	c.WaitUntil("the agent has destroyed the copy", func() bool {
		migration = c.WaitForMigration(c.StartMigration("host-1", time.Minute), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
		return !strings.Contains(migration.Reason, "its copy there is held")
	})
	require.Contains(t, migration.Reason, "record on host-1 was damaged")
	c.RequireProgress()
	c.FinishAndCheck()
}

func TestSilentGuestWithADamagedRecordIsHeld(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"it wakes": false, "it is stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.StartLoaded(t, cluster.Config{})
			pids, err := c.ListGuestPIDs()
			require.NoError(t, err)
			damageRecord(c, "host-0", c.GetVM(clustertest.VMName).Spec.Id, 10)
			require.NoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
			require.NoError(t, c.GetNode("host-0").Start(c.Context))
			c.WaitUntil("the VM is held", func() bool { return strings.Contains(c.GetVM(clustertest.VMName).Remedy, "--force") })
			require.Contains(t, c.GetVM(clustertest.VMName).Reason, "record on host-0 is damaged")
			require.Equal(t, apiv1.VmState_VM_STATE_STALLED, c.GetVM(clustertest.VMName).State)
			if isStopped {
				_, err := c.Operator.StopVm(c.Context, &apiv1.StopVmRequest{Name: c.GetVM(clustertest.VMName).Spec.Name, Force: true, Wait: true})
				require.NoError(t, err)
				c.WaitForGuestCount(0)
				return
			}
			require.NoError(t, syscall.Kill(pids[0], syscall.SIGCONT))
			c.WaitUntil("the VM runs", func() bool { return c.GetVM(clustertest.VMName).State == apiv1.VmState_VM_STATE_RUNNING })
			c.RequireProgress()
			require.Empty(t, c.FinishAndCheck().LostGuests)
		})
	}
}

func TestDeadGuestWithADamagedRecordIsSimplyLost(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	pids, err := c.ListGuestPIDs()
	require.NoError(t, err)
	damageRecord(c, "host-0", c.GetVM(clustertest.VMName).Spec.Id, 10)
	require.NoError(t, syscall.Kill(pids[0], syscall.SIGKILL))
	require.NoError(t, c.GetNode("host-0").Start(c.Context))
	c.WaitUntil("the VM is lost", func() bool { return c.GetVM(clustertest.VMName).State == apiv1.VmState_VM_STATE_LOST })
	require.Contains(t, c.GetVM(clustertest.VMName).Reason, "record on host-0 was damaged")
	_, err = c.Operator.StopVm(c.Context, &apiv1.StopVmRequest{Name: c.GetVM(clustertest.VMName).Spec.Name, Wait: true})
	require.NoError(t, err)
}
