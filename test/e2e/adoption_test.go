package e2e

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
	"drainless/internal/testing/fault"
)

// damageRecord changes the byte at offset in the VM's record on host, whose agent it kills.
func (c *testCluster) damageRecord(host string, vmID uint64, offset int) {
	node := c.GetNode(host)
	node.Kill()
	path := filepath.Join(node.RuntimeDirectory, "records", fmt.Sprintf("%x", vmID))
	contents, err := os.ReadFile(path)
	require.NoError(c.t, err)
	contents[offset] ^= 0x10
	require.NoError(c.t, os.WriteFile(path, contents, 0o600))
}

func TestRunningVMSurvivesADamagedRecordAndAnIndestructibleOrphan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	host := c.GetNode("host-0")
	// The agent cannot read this pid file, so it cannot prove that the VMM has ended.
	orphanPath := filepath.Join(host.RuntimeDirectory, "copies", "abc-1")
	require.NoError(t, os.MkdirAll(filepath.Join(orphanPath, "qemu.pid"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(host.RuntimeDirectory, "records", "notes.txt"), nil, 0o600))
	// The offsets are in the length, the checksum and the payload.
	for _, offset := range []int{2, 5, 10} {
		c.damageRecord("host-0", c.getVM().Spec.Id, offset)
		require.NoError(t, host.Start(c.ctx))
		c.requireProgress()
	}
	c.migrateAndWait("host-1")
	c.migrateAndWait("host-0")
	require.NoError(t, os.Remove(filepath.Join(orphanPath, "qemu.pid")))
	c.waitUntil("the orphan is removed", func() bool {
		_, err := os.Stat(orphanPath)
		return err != nil
	})
	c.finishAndCheck()
}

func TestPausedCopyWithADamagedRecordNeverRuns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	vmID := c.getVM().Spec.Id
	damaged := c.onPhase(fault.PhasePaused, func() { c.damageRecord("host-1", vmID, 10) })
	id := c.startMigration("host-1", time.Second)
	c.waitForSignal("the record is damaged", damaged)
	c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	require.NoError(t, c.GetNode("host-1").Start(c.ctx))
	c.waitForGuestCount(1)
	c.waitUntil("the agent is connected", func() bool {
		host, err := c.Operator.GetHost(c.ctx, &apiv1.GetHostRequest{Name: "host-1"})
		return err == nil && host.IsConnected
	})
	migration := c.waitForMigration(c.startMigration("host-1", time.Minute), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	require.Contains(t, migration.Reason, "record on host-1 was damaged")
	c.requireProgress()
	c.finishAndCheck()
}

func TestSilentGuestWithADamagedRecordIsHeld(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"it wakes": false, "it is stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, cluster.Config{})
			pids, err := c.ListGuestPIDs()
			require.NoError(t, err)
			c.damageRecord("host-0", c.getVM().Spec.Id, 10)
			require.NoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
			require.NoError(t, c.GetNode("host-0").Start(c.ctx))
			c.waitUntil("the VM is held", func() bool { return strings.Contains(c.getVM().Remedy, "--force") })
			require.Contains(t, c.getVM().Reason, "record on host-0 is damaged")
			require.Equal(t, apiv1.VmState_VM_STATE_STALLED, c.getVM().State)
			if isStopped {
				_, err := c.Operator.StopVm(c.ctx, &apiv1.StopVmRequest{Name: c.getVM().Spec.Name, Force: true, Wait: true})
				require.NoError(t, err)
				c.waitForGuestCount(0)
				return
			}
			require.NoError(t, syscall.Kill(pids[0], syscall.SIGCONT))
			c.waitUntil("the VM runs", func() bool { return c.getVM().State == apiv1.VmState_VM_STATE_RUNNING })
			c.requireProgress()
			require.Empty(t, c.finishAndCheck().LostGuests)
		})
	}
}

func TestDeadGuestWithADamagedRecordIsSimplyLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	pids, err := c.ListGuestPIDs()
	require.NoError(t, err)
	c.damageRecord("host-0", c.getVM().Spec.Id, 10)
	require.NoError(t, syscall.Kill(pids[0], syscall.SIGKILL))
	require.NoError(t, c.GetNode("host-0").Start(c.ctx))
	c.waitUntil("the VM is lost", func() bool { return c.getVM().State == apiv1.VmState_VM_STATE_LOST })
	require.Contains(t, c.getVM().Reason, "record on host-0 was damaged")
	_, err = c.Operator.StopVm(c.ctx, &apiv1.StopVmRequest{Name: c.getVM().Spec.Name, Wait: true})
	require.NoError(t, err)
}
