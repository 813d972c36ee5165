package grants_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestStopWithOneDiskUnavailableSurvivesARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 6)
	spec := coretest.NewSpec("vm")
	spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: 64 * coretest.Mebibyte})
	created := coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, AutoRestart: true, Wait: true})
	c.WaitForRedundancy()
	backup, firstDiskStores := c.TakeSnapshot(), c.GetDisk("vm-0").Stores
	for _, s := range c.Stores {
		if slices.Contains(firstDiskStores, s.Name) {
			s.Kill()
		}
	}
	c.StopAndWait("vm")
	c.Hosts[0].Reboot(0)
	c.RestoreEtcd(backup)
	for _, s := range c.Stores {
		s.Start()
	}
	c.Sleep(time.Minute)
	c.RequireRunningHosts(created)
}

// The host reboots, and the records are lost as soon as they show it.
func TestStopWithoutAStoreQuorumSurvivesAnUnmarkedRestore(t *testing.T) {
	for name, keepsAutoRestart := range map[string]bool{"auto_restart": true, "auto_restart only in the backup": false} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 3)
			created := c.CreateRestartingVM("vm", "host-0")
			backup := c.TakeSnapshot()
			coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: &keepsAutoRestart})
			for _, s := range c.Stores {
				s.Kill()
				c.World.Schedule(3*coretest.StoreDeadAfter, s.Start)
			}
			coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
			c.RestartController(0)
			c.WaitForVMState("vm", coretest.StateStopped)
			c.Hosts[0].Reboot(0)
			c.RestoreEtcd(backup)
			c.Sleep(time.Minute)
			c.RequireRunningHosts(created)
		})
	}
}

func TestStopWithoutAStoreQuorumDoesNotDelayARecovery(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateRestartingVM("vm", "host-0")
	c.StopWithoutQuorum()
	c.Stores = append(c.Stores, c.World.AddStore("spare-0", ""), c.World.AddStore("spare-1", ""))
	c.Sleep(time.Second)
	plan := coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"})
	coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0", ConfirmationCode: plan.ConfirmationCode})
	c.RequireRunningHosts(c.StartVM("vm", ""), "host-0")
}

func TestDeletionOfAStoppedVMNeedsNoStoreQuorum(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateRestartingVM("vm", "host-0")
	c.StopAndWait("vm")
	for _, s := range c.Stores {
		s.Kill()
	}
	c.DeleteKeepingDisks("vm")
}

func TestStopWithoutAutoRestartEndsAtOnceAndIsNeverShownAsALoss(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "host-0")
	backup := c.TakeSnapshot()
	c.Stores[0].Kill()
	c.Stores[1].Kill()
	c.StopAndWait("vm")
	c.RestartController(0)
	c.Stores[0].Start()
	c.Sleep(5 * time.Second)
	c.Hosts[0].Reboot(0)
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	require.Equal(t, apiv1.VmState_VM_STATE_UNKNOWN, c.GetVM("vm").State)
}

// requireNoRestartAfterRestore reboots the host, so that no node remembers the end of the VM "vm", and restores backup.
func requireNoRestartAfterRestore(c *coretest.Cluster, backup map[string][]byte) {
	c.Hosts[0].Reboot(0)
	c.SwitchStores(nil, c.Stores)
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	c.RequireRunningHosts(c.GetVM("vm"))
}

func TestStopWithUnmountedVotersSurvivesARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	for _, s := range c.Stores {
		s.MountPoint = "/data"
		c.DisconnectStore(s)
	}
	c.Sleep(time.Second)
	c.CreateRestartingVM("vm", "host-0")
	backup := c.TakeSnapshot()
	for _, s := range c.Stores[:2] {
		s.Wipe()
		s.MountPoint = "/"
		s.Start()
	}
	c.Sleep(time.Second)
	c.StopAndWait("vm")
	for _, s := range c.Stores[:2] {
		coretest.MustCall(c, (*core.Core).ConfirmStoreEmpty, &apiv1.ConfirmStoreEmptyRequest{Name: s.Name})
	}
	requireNoRestartAfterRestore(c, backup)
}

func TestStartThatNeverBootsDoesNotUndoAStopAfterARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateRestartingVM("vm", "host-0")
	backup := c.TakeSnapshot()
	c.StopWithoutQuorum()
	c.Hosts[0].FailsLaunches = true
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.WaitForVMState("vm", coretest.StateStopped)
	c.StopWithoutQuorum()
	c.Hosts[0].FailsLaunches = false
	requireNoRestartAfterRestore(c, backup)
}

func TestPowerOffWithoutStoreNodesSurvivesARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateRestartingVM("vm", "host-0")
	backup := c.TakeSnapshot()
	c.SwitchStores(c.Stores, nil)
	c.Hosts[0].PowerOffGuest(created.Spec.Id)
	c.Sleep(10 * time.Second)
	for range 2 {
		require.Equal(t, coretest.StateStopped, c.GetVM("vm").State)
		c.Hosts[0].Reboot(0)
		c.RestartController(0)
		c.Sleep(10 * time.Second)
	}
	c.SwitchStores(nil, c.Stores)
	require.Contains(t, c.WaitForVMState("vm", coretest.StateStopped).Reason, "powered itself off")
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	c.RequireRunningHosts(created)
}

func TestStopOnDiscardedReplicasSurvivesASecondRestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	var backup map[string][]byte
	c.RestoreWithDiscardedReplicas(func() map[string][]byte {
		coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: new(true)})
		coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
		backup = c.TakeMarkedBackup()
		coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: new(false)})
		c.Hosts[0].Reboot(0)
		return backup
	})
	c.StopAndWait("vm")
	requireNoRestartAfterRestore(c, backup)
}
