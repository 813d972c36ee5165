package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestStopIsMarkedOnAnyDiskThatHasAQuorum(t *testing.T) {
	c := newCluster(t, 1, 1, 6)
	spec := newSpec("vm")
	spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: 64 * mebibyte})
	created := mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, AutoRestart: true, Wait: true})
	c.waitForRedundancy()
	backup, firstDiskStores := c.takeSnapshot(), c.getDisk("vm-0").Stores
	for _, s := range c.stores {
		if slices.Contains(firstDiskStores, s.Name) {
			s.Kill()
		}
	}
	c.stopAndWait("vm")
	c.hosts[0].Reboot(0)
	c.restoreEtcd(backup)
	for _, s := range c.stores {
		s.Start()
	}
	c.sleep(time.Minute)
	c.requireRunningHosts(created)
}

// requireUnconfirmedStop kills store-0 and store-1, and then stops the VM "vm", whose guest must end all the same.
func (c *cluster) requireUnconfirmedStop() {
	c.t.Helper()
	c.stores[0].Kill()
	c.stores[1].Kill()
	requireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true}, codes.Aborted, "the guest has ended")
	c.requireRunningHosts(c.getVM("vm"))
}

// Only the replicas can remember the stop: the host reboots, and the records are lost as soon as they show it.
func TestStopWithoutAStoreQuorumSurvivesAnUnmarkedRestore(t *testing.T) {
	for name, keepsAutoRestart := range map[string]bool{"auto_restart": true, "auto_restart only in the backup": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 1, 3)
			created := c.createRestartingVM("vm", "host-0")
			backup := c.takeSnapshot()
			mustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: &keepsAutoRestart})
			for _, s := range c.stores {
				s.Kill()
				c.world.Schedule(3*storeDeadAfter, s.Start)
			}
			mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
			c.restartController(0)
			c.waitForVMState("vm", stateStopped)
			c.hosts[0].Reboot(0)
			c.restoreEtcd(backup)
			c.sleep(time.Minute)
			c.requireRunningHosts(created)
		})
	}
}

func TestStopWithoutAStoreQuorumEndsOnceItsNodesAreConfirmedDown(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createRestartingVM("vm", "host-0")
	c.requireUnconfirmedStop()
	for _, s := range c.stores[:2] {
		require.Contains(t, c.getVM("vm").Remedy, "`store confirm-down`")
		mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name})
		c.sleep(time.Second)
	}
	require.Equal(t, stateStopped, c.getVM("vm").State)
}

func TestStopWithoutAStoreQuorumDoesNotDelayARecovery(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createRestartingVM("vm", "host-0")
	c.requireUnconfirmedStop()
	c.stores = append(c.stores, c.world.AddStore("spare-0", ""), c.world.AddStore("spare-1", ""))
	c.sleep(time.Second)
	plan := mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"})
	mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0", ConfirmationCode: plan.ConfirmationCode})
	c.requireRunningHosts(c.startVM("vm", ""), "host-0")
}

func TestDeletionOfAMarkedVMNeedsNoStoreQuorum(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createRestartingVM("vm", "host-0")
	c.stopAndWait("vm")
	for _, s := range c.stores {
		s.Kill()
	}
	c.deleteKeepingDisks("vm")
}

func TestStopWithoutAutoRestartEndsAtOnceAndIsMarkedLater(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createVM("vm", "host-0")
	backup := c.takeSnapshot()
	c.stores[0].Kill()
	c.stores[1].Kill()
	c.stopAndWait("vm")
	c.restartController(0)
	c.stores[0].Start()
	c.sleep(5 * time.Second)
	c.hosts[0].Reboot(0)
	c.restoreEtcd(backup)
	c.sleep(time.Minute)
	require.Equal(t, stateStopped, c.getVM("vm").State)
}

func TestStopFailsIfAStartWithdrawsItBeforeItsMark(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createRestartingVM("vm", "host-0")
	c.requireUnconfirmedStop()
	request := &apiv1.StopVmRequest{Name: "vm", Force: true}
	mustCall(c, (*core.Core).StopVM, request)
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	request.Wait = true // With the same request_id, the call only waits.
	requireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "withdrew the stop")
}

func TestStopWaitsForVotersWithoutTheirMounts(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	for _, s := range c.stores {
		s.MountPoint = "/data"
		c.disconnectStore(s)
	}
	c.sleep(time.Second)
	c.createRestartingVM("vm", "host-0")
	for _, s := range c.stores[:2] {
		s.Wipe()
		s.MountPoint = "/"
		s.Start()
	}
	c.sleep(time.Second)
	requireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true}, codes.Aborted, "`store confirm-empty")
	for _, s := range c.stores[:2] {
		mustCall(c, (*core.Core).ConfirmStoreEmpty, &apiv1.ConfirmStoreEmptyRequest{Name: s.Name})
	}
	c.waitForVMState("vm", stateStopped)
}

func TestStartThatNeverBootsLeavesTheStopMarkPending(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createRestartingVM("vm", "host-0")
	c.requireUnconfirmedStop()
	c.hosts[0].FailsLaunches = true
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.waitForVMState("vm", stateStopped)
	c.requireUnconfirmedStop()
}

func TestPowerOffIsShownAsStoppedOnlyOnceItIsMarked(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createRestartingVM("vm", "host-0")
	backup := c.takeSnapshot()
	c.switchStores(c.stores, nil)
	c.hosts[0].PowerOffGuest(created.Spec.Id)
	c.sleep(10 * time.Second)
	for range 2 {
		require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, c.getVM("vm").State)
		require.Contains(t, c.getVM("vm").Remedy, "restore the store nodes")
		c.hosts[0].Reboot(0)
		c.restartController(0)
		c.sleep(10 * time.Second)
	}
	c.switchStores(nil, c.stores)
	require.Contains(t, c.waitForVMState("vm", stateStopped).Reason, "powered itself off")
	c.restoreEtcd(backup)
	c.sleep(time.Minute)
	c.requireRunningHosts(created)
}

func TestStopIsNotMarkedOnDiscardedReplicas(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.restoreWithDiscardedReplicas(func() map[string][]byte {
		mustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: new(true)})
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
		backup := c.takeMarkedBackup()
		mustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: new(false)})
		c.hosts[0].Reboot(0)
		return backup
	})
	requireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true}, codes.Aborted, "store-2")
	c.switchStores(nil, c.stores[2:])
	c.waitForVMState("vm", stateStopped)
}
