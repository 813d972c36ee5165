package grants_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
)

// startBehindAbsentHolder orders a start after a restore. It waits for host-1, whose grant the records lack.
func startBehindAbsentHolder(c *coretest.Cluster, takeBackup func() map[string][]byte) *apiv1.Vm {
	created := c.CreateVM("vm", "host-0")
	c.StopAndWait("vm")
	backup := takeBackup()
	c.StartVM("vm", "host-1")
	c.StopAndWait("vm")
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-0"})
	c.Sleep(time.Second)
	c.RequireRunningHosts(created)
	return created
}

func TestStartAfterARestoreSurvivesAChangeOfLeader(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := startBehindAbsentHolder(c, takeBackup)
		c.RestartController(0)
		c.ReconnectHost(c.Hosts[1])
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created, "host-0")
	})
}

func TestStartBetweenTwoRestoresDoesNotUndoALaterStop(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := startBehindAbsentHolder(c, c.TakeMarkedBackup)
		backup := takeBackup()
		c.ReconnectHost(c.Hosts[1])
		c.WaitForVMState("vm", coretest.StateRunning)
		c.StopAndWait("vm")
		c.RestoreEtcd(backup)
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created)
	})
}

func TestStartDoesNotBlockTheImportThatItsDiskNeeds(t *testing.T) {
	coretest.RunWithBothRestores(t, 1, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := c.CreateVM("vm", "host-0")
		c.StopAndWait("vm")
		backup := takeBackup()
		c.FenceAsOperator(c.GrantDisk("vm-0"), vdisk.IncompleteStartCount)
		c.RestoreEtcd(backup)
		_, err := coretest.Call(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
		require.ErrorContains(t, err, "repeat it with --overwrite")
		c.RequireRunningHosts(created)
		c.GrantDisk("vm-0")
	})
}

func TestFailedAttemptSinceTheBackupDoesNotEndAutomaticRestarts(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateRestartingVM("vm", "host-0")
	backup := c.TakeMarkedBackup()
	c.World.RegisterGrant(vdisk.Grant{
		Disk: vdisk.ID(c.GetFirstDisk().Id), Number: created.GrantNumber + 1, Host: "host-1", BootID: c.Hosts[1].GetBootID(),
		Scope: vdisk.GrantScope{VM: created.Spec.Id, Source: "host-0"},
	})
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	c.RestartController(time.Second)
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Minute)
	require.Len(t, c.World.ListRunningHosts(created.Spec.Id), 1)
}

func TestVMThatMovedSinceTheBackupIsNotShownAsLost(t *testing.T) {
	for _, hasSourceRebooted := range []bool{false, true} {
		coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
			c.CreateVM("vm", "host-0")
			backup := takeBackup()
			c.MigrateVM("vm", "host-1")
			if hasSourceRebooted {
				c.Hosts[0].Reboot(0)
			}
			for _, isConfirmedDown := range []bool{false, true} {
				c.SetReachable(c.Hosts[1], false)
				c.RestoreEtcd(backup)
				c.Sleep(time.Minute)
				require.Equal(t, apiv1.VmState_VM_STATE_UNKNOWN, c.GetVM("vm").State)
				require.Contains(t, c.GetVM("vm").Remedy, "`host confirm-down host-1`")
				if isConfirmedDown {
					c.ConfirmDown(c.Hosts[1])
					c.WaitUntil("only an operator's start is missing", func() bool { return strings.Contains(c.GetVM("vm").Reason, "does not start by itself") })
				} else {
					c.SetReachable(c.Hosts[1], true)
					c.WaitForVMState("vm", coretest.StateRunning)
				}
			}
		})
	}
}

func TestCompletedRestoreHidesNoLaterLoss(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.RestoreEtcd(c.TakeMarkedBackup())
	c.Sleep(time.Minute)
	c.Hosts[1].PowerOff()
	c.Hosts[0].Reboot(time.Second)
	c.RestartController(0)
	c.Sleep(time.Minute)
	require.Equal(t, apiv1.VmState_VM_STATE_LOST, c.GetVM("vm").State)
}
