package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
)

// startBehindAbsentHolder orders a start after a restore. It waits for host-1, whose grant the records lack.
func (c *cluster) startBehindAbsentHolder(takeBackup func() map[string][]byte) *apiv1.Vm {
	created := c.createVM("vm", "host-0")
	c.stopAndWait("vm")
	backup := takeBackup()
	c.startVM("vm", "host-1")
	c.stopAndWait("vm")
	c.setReachable(c.hosts[1], false)
	c.restoreEtcd(backup)
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-0"})
	c.sleep(time.Second)
	c.requireRunningHosts(created)
	return created
}

func TestStartAfterARestoreSurvivesAChangeOfLeader(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.startBehindAbsentHolder(takeBackup)
		c.restartController(0)
		c.reconnectHost(c.hosts[1])
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-0")
	})
}

func TestStartBetweenTwoRestoresDoesNotUndoALaterStop(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.startBehindAbsentHolder(c.takeMarkedBackup)
		backup := takeBackup()
		c.reconnectHost(c.hosts[1])
		c.waitForVMState("vm", stateRunning)
		c.stopAndWait("vm")
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		c.requireRunningHosts(created)
	})
}

func TestStartDoesNotBlockTheImportThatItsDiskNeeds(t *testing.T) {
	runWithBothRestores(t, 1, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createVM("vm", "host-0")
		c.stopAndWait("vm")
		backup := takeBackup()
		c.fenceAsOperator(c.grantDisk("vm-0"), vdisk.IncompleteStartCount)
		c.restoreEtcd(backup)
		_, err := call(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
		require.ErrorContains(t, err, "repeat it with --overwrite")
		c.requireRunningHosts(created)
		c.grantDisk("vm-0")
	})
}

func TestFailedAttemptSinceTheBackupDoesNotEndAutomaticRestarts(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	created := c.createRestartingVM("vm", "host-0")
	backup := c.takeMarkedBackup()
	c.world.RegisterGrant(vdisk.Grant{
		Disk: vdisk.ID(c.getFirstDisk().Id), Number: created.GrantNumber + 1, Host: "host-1", BootID: c.hosts[1].GetBootID(),
		Scope: vdisk.GrantScope{VM: created.Spec.Id, Source: "host-0"},
	})
	c.restoreEtcd(backup)
	c.sleep(time.Minute)
	c.restartController(time.Second)
	c.hosts[0].Reboot(0)
	c.sleep(time.Minute)
	require.Len(t, c.world.ListRunningHosts(created.Spec.Id), 1)
}

func TestVMThatMovedSinceTheBackupIsNotShownAsLost(t *testing.T) {
	for _, hasSourceRebooted := range []bool{false, true} {
		runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
			c.createVM("vm", "host-0")
			backup := takeBackup()
			c.migrateVM("vm", "host-1")
			if hasSourceRebooted {
				c.hosts[0].Reboot(0)
			}
			for _, isConfirmedDown := range []bool{false, true} {
				c.setReachable(c.hosts[1], false)
				c.restoreEtcd(backup)
				c.sleep(time.Minute)
				require.Equal(t, apiv1.VmState_VM_STATE_UNKNOWN, c.getVM("vm").State)
				require.Contains(t, c.getVM("vm").Remedy, "`host confirm-down host-1`")
				if isConfirmedDown {
					c.confirmDown(c.hosts[1])
					c.waitForVMState("vm", stateLost)
				} else {
					c.setReachable(c.hosts[1], true)
					c.waitForVMState("vm", stateRunning)
				}
			}
		})
	}
}

func TestCompletedRestoreHidesNoLaterLoss(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.restoreEtcd(c.takeMarkedBackup())
	c.sleep(time.Minute)
	c.hosts[1].PowerOff()
	snapshot := c.takeSnapshot()
	c.hosts[0].Reboot(time.Second)
	c.restoreEtcd(snapshot)
	c.sleep(time.Minute)
	require.Equal(t, apiv1.VmState_VM_STATE_LOST, c.getVM("vm").State)
}
