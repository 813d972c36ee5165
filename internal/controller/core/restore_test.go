package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

func newRequestWithDisk(name, host, diskName string) *apiv1.CreateVmRequest {
	spec := coretest.NewSpec(name)
	spec.Disks = []*apiv1.DiskSpec{{Name: diskName}}
	return &apiv1.CreateVmRequest{Spec: spec, Host: host, Wait: true}
}

func TestStoppedVMDoesNotStartByItselfAfterARestore(t *testing.T) {
	for name, endVM := range map[string]func(*coretest.Cluster){
		"stop":     func(c *coretest.Cluster) { c.StopAndWait("vm") },
		"deletion": func(c *coretest.Cluster) { c.DeleteKeepingDisks("vm") },
		"stop without a store quorum": func(c *coretest.Cluster) {
			c.StopWithoutQuorum()
			c.RestartController(0)
			c.Stores[0].Start()
			c.Sleep(10 * time.Second)
			c.Stores[1].Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
				created := c.CreateRestartingVM("vm", "host-0")
				backup := takeBackup()
				endVM(c)
				c.Hosts[0].Reboot(0)
				c.RestoreEtcd(backup)
				for range 2 {
					c.Sleep(time.Minute)
					c.RequireRunningHosts(created)
					require.Contains(t, c.GetVM("vm").Reason, "does not start by itself")
					require.Equal(t, apiv1.VmState_VM_STATE_UNKNOWN, c.GetVM("vm").State)
					c.RestartController(0)
				}

				c.World.GetHost(c.StartVM("vm", "").Host).Reboot(0)
				c.RestartController(0)
				c.Sleep(time.Minute)
				require.Equal(t, coretest.StateRunning, c.GetVM("vm").State, "automatic restarts resume after an operator's start")
			})
		})
	}
}

func TestRestoredStartDoesNotBootAVMThatWasStoppedSince(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := c.CreateVM("vm", "host-0")
		c.StopAndWait("vm")
		coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		require.Equal(t, apiv1.VmState_VM_STATE_STARTING, c.GetVM("vm").State)
		backup := takeBackup()
		c.WaitForVMState("vm", coretest.StateRunning)
		c.StopAndWait("vm")
		c.RestoreEtcd(backup)
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created)
		require.Contains(t, c.GetVM("vm").Reason, "a start was cancelled")
	})
}

func TestVMThatRunsAfterARestoreRestartsAutomatically(t *testing.T) {
	coretest.RunWithBothRestores(t, 3, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		c.CreateRestartingVM("moved", "host-0")
		backup := takeBackup()
		c.MigrateVM("moved", "host-1")
		c.CreateRestartingVM("adopted", "host-1")
		c.RestoreEtcd(backup)
		c.WaitForVMCount(2)
		c.WaitForAgreement()
		c.Hosts[1].Reboot(0)
		c.RestartController(time.Second)
		c.Sleep(time.Minute)
		for _, v := range c.ListVMs() {
			require.Len(t, c.World.ListRunningHosts(v.Spec.Id), 1, v)
		}
	})
}

func TestDeletedVMDoesNotTakeItsDiskFromItsSuccessor(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		deleted := c.CreateRestartingVM("old", "host-0")
		backup := takeBackup()
		c.DeleteKeepingDisks("old")
		successor := coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("new", "host-1", "old-0"))
		c.RestoreEtcd(backup)
		c.Sleep(time.Minute)
		require.Equal(t, apiv1.VmState_VM_STATE_UNKNOWN, c.GetVM("old").State)
		coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "old"})
		c.Sleep(time.Minute)
		require.Contains(t, c.GetVM("old").Reason, "a VM that has no record")
		c.RequireRunningHosts(deleted)

		c.DeleteKeepingDisks("old")
		c.WaitForVMCount(1)
		c.MigrateVM("new", "host-0")
		c.RequireRunningHosts(successor, "host-0")
	})
}

func TestDiskOfAnUnreportedVMIsNeitherDeletedNorGranted(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		c.CreateEmptyDisk("data")
		backup := takeBackup()
		created := coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("vm", "host-1", "data"))
		c.SetReachable(c.Hosts[1], false)
		c.RestoreEtcd(backup)
		const expected = "host-1 has a grant of the disk"
		coretest.RequireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"}, codes.FailedPrecondition, expected)
		coretest.RequireRefusal(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: "data"}, codes.FailedPrecondition, expected)
		coretest.RequireRefusal(c, (*core.Core).CreateVM, newRequestWithDisk("other", "host-0", "data"), codes.FailedPrecondition, expected)
		coretest.RequireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "data"}, codes.FailedPrecondition, expected)

		c.Stores[0].Kill()
		c.Stores[1].Kill()
		c.RestartController(0)
		coretest.RequireRefusal(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: "data"}, codes.FailedPrecondition, "has no quorum")
		for _, s := range c.Stores[:2] {
			coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name})
		}
		coretest.RequireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"}, codes.FailedPrecondition, expected)
		c.SetReachable(c.Hosts[1], true)
		c.WaitForVMCount(1)
		c.RequireRunningHosts(created, "host-1")
	})
}

func TestBackupFromBeforeAnUpgradeKeepsTheHolderCheck(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateEmptyDisk("data")
	backup := c.EditRecords(func(value record.Record) {
		record.MarkRestored(value)
		if stored, ok := value.(*record.Host); ok {
			stored.Features = nil
		}
	})
	delete(backup, (&record.Feature{Name: "joint-configurations"}).GetKey())
	coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("vm", "host-1", "data"))
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	coretest.RequireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"}, codes.FailedPrecondition, "host-1 has a grant of the disk")
}

func TestExportOfOneDiskHidesNoUserOfAnother(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		spec := coretest.NewSpec("old")
		spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: coretest.Mebibyte})
		coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
		c.StopAndWait("old")
		backup := takeBackup()
		c.DeleteKeepingDisks("old")
		successor := coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("new", "host-1", "old-0"))
		c.RestoreEtcd(backup)
		for range 3 {
			c.GrantDisk("old-1")
		}
		c.SetReachable(c.Hosts[1], false)
		c.RestartController(0)
		coretest.RequireRefusal(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: "old-0"}, codes.FailedPrecondition, "host-1 has a grant of the disk")
		c.SetReachable(c.Hosts[1], true)
		c.Sleep(time.Second)
		coretest.RequireRefusal(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "old", DeleteDisks: true}, codes.FailedPrecondition, "a VM that has no record")
		c.DeleteKeepingDisks("old")
		c.WaitForVMCount(1)
		c.RequireRunningHosts(successor, "host-1")
	})
}

// The simulation found this history: a false confirm-down, a cold start, a restore and then a migration.
func TestSupersededBootIsNotMigratedAfterARestore(t *testing.T) {
	for name, move := range map[string]func(*coretest.Cluster){
		"migration": func(c *coretest.Cluster) {
			_, _ = coretest.Call(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-2"})
		},
		"drain": func(c *coretest.Cluster) { c.DrainHosts(1, "host-0") },
	} {
		t.Run(name, func(t *testing.T) {
			coretest.RunWithBothRestores(t, 3, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
				created := c.CreateRestartingVM("vm", "host-0")
				backup := takeBackup()
				c.SetReachable(c.Hosts[0], false)
				c.Hosts[0].MayBeSuperseded = true
				coretest.MustCall(c, coretest.AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-2"}})
				c.ConfirmDown(c.Hosts[0])
				c.Sleep(time.Second)
				c.RequireRunningHosts(created, "host-0", "host-1")
				rightful := c.GetVM("vm")
				c.UncordonHosts("host-2")
				c.Sleep(time.Second)

				c.SetReachable(c.Hosts[1], false)
				c.SetReachable(c.Hosts[0], true)
				c.RestoreEtcd(backup)
				move(c)
				c.Sleep(time.Minute)
				c.RequireRunningHosts(created, "host-1")
				require.Empty(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}))
				c.SetReachable(c.Hosts[1], true)
				c.Sleep(time.Second)
				require.Equal(t, rightful.GrantNumber, c.WaitForVMState("vm", coretest.StateRunning).GrantNumber)
			})
		})
	}
}

func TestRestoredConfirmationDoesNotCoverALaterBoot(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := c.CreateVM("vm", "host-0")
		c.Hosts[1].PowerOff()
		c.Sleep(coretest.ReconnectDelay)
		c.ConfirmDown(c.Hosts[1])
		backup := takeBackup()
		c.Hosts[1].Start()
		c.Sleep(time.Second)
		c.MigrateVM("vm", "host-1")
		c.SetReachable(c.Hosts[1], false)
		c.Hosts[0].Reboot(0) // No connected host then contradicts the records.
		c.RestoreEtcd(backup)
		c.DrainHosts(1, "host-1")
		c.Sleep(10 * time.Second)
		require.False(t, c.GetHost("host-1").IsSafeToReboot)
		coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created, "host-1")
	})
}

func TestConfirmationCoversOnlyTheRecordedBoot(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := c.CreateRestartingVM("vm", "host-0")
		backup := takeBackup()
		c.MigrateVM("vm", "host-1")
		c.Hosts[0].Reboot(time.Second)
		c.Sleep(2 * time.Second)
		c.MigrateVM("vm", "host-0")
		c.SetReachable(c.Hosts[0], false)
		c.RestoreEtcd(backup)
		c.ConfirmDown(c.Hosts[0])
		coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created, "host-0")
		require.Contains(t, c.GetVM("vm").Reason, "host confirm-down host-0")

		c.Hosts[0].PowerOff()
		c.ConfirmDown(c.Hosts[0])
		require.Equal(t, "host-1", c.WaitForVMState("vm", coretest.StateRunning).Host)
	})
}

func TestConfirmationOnlyAdmitsARefusedProcessThatRunsGuests(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateRestartingVM("vm", "host-0")
	c.SetReachable(c.Hosts[0], false)
	hello := &nodepb.HostHello{
		BootId: c.Hosts[0].GetBootID() + 1, HandoffAddress: "other:1", Origin: &nodepb.Origin{MachineId: "other"},
		Copies: []*nodepb.CopyReport{{VmId: 1, State: nodepb.CopyState_COPY_STATE_RUNNING}},
	}
	_, err := c.Term.Core.Machines.AdmitHost("host-0", hello)
	require.ErrorContains(t, err, "host confirm-down host-0")
	c.Term.Core.Features.RecordRefusal(pki.Identity{Name: "host-0", Role: pki.RoleHost}, err.Error())
	c.ConfirmDown(c.Hosts[0])
	c.DrainHosts(1, "host-0")
	c.Sleep(time.Minute)
	require.False(t, c.GetHost("host-0").IsSafeToReboot)
	require.Equal(t, apiv1.VmState_VM_STATE_STARTING, c.GetVM("vm").State)
	check, err := c.Term.Core.Machines.AdmitHost("host-0", hello)
	require.NoError(t, err)
	require.Nil(t, check)
}

func TestReplicasDecideWhetherAnImportHasCompleted(t *testing.T) {
	t.Run("completed", func(t *testing.T) {
		coretest.RunWithBothRestores(t, 1, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
			coretest.MustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "root", SizeBytes: coretest.Mebibyte, ImportDataBytes: new(uint64(1))})
			grant := c.GrantDisk("root")
			backup := takeBackup()
			c.FenceAsOperator(grant, vdisk.IncompleteStartCount+1)
			c.RestoreEtcd(backup)
			c.WaitUntil("the disk is complete", func() bool { return !c.GetFirstDisk().IsIncomplete })

			c.FenceAsOperator(c.GrantDisk("root"), 1)
			c.RestoreEtcd(backup)
			coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("vm", "", "root"))
		})
	})
	t.Run("interrupted", func(t *testing.T) {
		coretest.RunWithBothRestores(t, 1, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
			c.CreateEmptyDisk("root")
			backup := takeBackup()
			c.FenceAsOperator(c.GrantDisk("root"), vdisk.IncompleteStartCount)
			c.RestoreEtcd(backup)
			coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "root"})
			coretest.RequireRefusal(c, (*core.Core).CreateVM, newRequestWithDisk("vm", "", "root"), codes.FailedPrecondition, "has not completed")
		})
	})
}

func TestStopOfAVMThatMovedAndEndedSinceTheBackupEnds(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := c.CreateRestartingVM("vm", "host-0")
		backup := takeBackup()
		c.MigrateVM("vm", "host-1")
		c.StopAndWait("vm")
		c.RestoreEtcd(backup)
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created)
		coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	})
}

func TestAdoptedDiskIsCheckedAgainBeforeItsFirstUse(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	backup := c.TakeMarkedBackup()
	diskID := c.CreateEmptyDisk("data").Id
	// The grant reaches the replicas only after the adoption's survey, as if that had seen a lagging one.
	grant := vdisk.Grant{Disk: vdisk.ID(diskID), Number: 1, Host: "host-1", BootID: c.Hosts[1].GetBootID()}
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "found"})
	c.World.FenceDisk(grant, 1)
	coretest.RequireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "found"}, codes.FailedPrecondition, "host-1 has a grant of the disk")
}

func TestAdoptedDiskFindsASegmentWhoseNodesReturnLater(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 6)
	backup := c.TakeMarkedBackup()
	diskID := c.CreateEmptyDisk("data").Id
	c.RestoreEtcd(backup)
	c.Sleep(time.Second)
	var stopped []*simhost.Store
	for _, s := range c.Stores {
		if s.HasReplica(vdisk.ID(diskID), 1) {
			s.Kill()
			stopped = append(stopped, s)
		}
	}
	c.Sleep(time.Second)
	adopted := coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "data"})
	require.Contains(t, adopted.Problem, "no store node with this segment has connected")
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: stopped[0].Name}, codes.FailedPrecondition, "may have the only replicas")
	for _, s := range stopped {
		s.Start()
	}
	c.WaitForRedundancy()
	require.Len(t, c.GetFirstDisk().Stores, 6)
}

func TestRemovalAndMaintenanceRespectOrphans(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	backup := c.TakeMarkedBackup()
	diskID := c.CreateEmptyDisk("data").Id
	c.Stores = append(c.Stores, c.World.AddStore("store-3", ""))
	c.RestoreEtcd(backup)
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "disk adopt")
	c.Stores[0].Kill()
	c.RestartController(0)
	coretest.RequireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "disk adopt")
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "store-1", DurationNs: int64(time.Hour)}, codes.FailedPrecondition, "has no record")

	coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "data"})
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitUntil("the node is removed", func() bool { return c.GetStore("store-0").State == apiv1.StoreState_STORE_STATE_REMOVED })
	require.NotZero(t, c.Stores[3].GetReplicaCount())
}

func TestDiskThatWasDeletedSinceTheBackupBlocksNoCommand(t *testing.T) {
	coretest.RunWithBothRestores(t, 1, 4, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := c.CreateRestartingVM("vm", "host-0")
		storeName := c.GetFirstDisk().Stores[0]
		backup := takeBackup()
		coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
		c.Sleep(time.Second)
		c.RestoreEtcd(backup)
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created)
		require.Contains(t, c.GetFirstDisk().Problem, "was deleted")
		coretest.RequireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"}, codes.FailedPrecondition, "was deleted")
		coretest.RequireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true}, codes.Aborted, "was deleted")
		require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVED, coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: storeName}).State)
		coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"})
		coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "vm-0"})
	})
}

func TestRestoredStopSparesABootThatWasStartedSince(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := c.CreateVM("vm", "host-0")
		coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
		require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, c.GetVM("vm").State)
		backup := takeBackup()
		c.WaitForVMState("vm", apiv1.VmState_VM_STATE_STOPPED)
		c.StartVM("vm", "host-1")
		c.RestoreEtcd(backup)
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created, "host-1")
	})
}

func TestRestoredStoreConfirmationDoesNotReplaceAQuorum(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateEmptyDisk("data")
	for _, s := range c.Stores[:2] {
		s.Kill()
		c.Sleep(coretest.ReconnectDelay)
		coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name})
	}
	c.RestoreEtcd(c.TakeMarkedBackup())
	coretest.RequireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"}, codes.FailedPrecondition, "store confirm-down")
}

func TestVMThatWasDeletedSinceTheBackupIsNotListedAsLost(t *testing.T) {
	coretest.RunWithBothRestores(t, 1, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		c.CreateVM("lost", "host-0")
		c.CreateVM("deleted-while-lost", "host-0")
		c.Hosts[0].Reboot(0)
		c.WaitForVMState("lost", coretest.StateLost)
		c.CreateVM("deleted", "host-0")
		backup := takeBackup()
		c.DeleteKeepingDisks("deleted-while-lost")
		c.DeleteKeepingDisks("deleted")
		c.FenceAsOperator(c.GrantDisk("deleted-0"), vdisk.IncompleteStartCount+1)
		c.RestoreEtcd(backup)
		c.Sleep(time.Second)
		lost := coretest.Read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{States: []apiv1.VmState{coretest.StateLost}}).Vms
		require.Empty(t, lost)
		for _, v := range c.ListVMs() {
			require.Equal(t, apiv1.VmState_VM_STATE_UNKNOWN, v.State)
			require.Contains(t, v.Remedy, "`vm start ")
		}
		c.StopAndWait("deleted")
		require.Equal(t, coretest.StateStopped, c.GetVM("deleted").State)
		c.RequireRunningHosts(c.StartVM("lost", ""), "host-0")
	})
}

func TestStopThatLosesItsStoreNodesSurvivesARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateRestartingVM("vm", "host-0")
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
	for _, s := range c.Stores {
		s.Kill()
	}
	c.WaitForVMState("vm", coretest.StateStopped)
	for _, s := range c.Stores {
		s.Start()
	}
	c.WaitForRedundancy()

	c.StartVM("vm", "host-0")
	backup := c.TakeSnapshot()
	c.StopAndWait("vm")
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	c.RequireRunningHosts(created)
}

func TestSupersededVMWithoutARecordDoesNotBlockItsSuccessor(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	backup := c.TakeSnapshot()
	c.CreateVM("old", "host-0")
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.DeleteKeepingDisks("old")
	coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("new", "host-1", "old-0"))
	c.RestoreEtcd(backup)
	c.WaitForVMCount(1)
	c.ReconnectHost(c.Hosts[0])
	c.RestartController(0)
	require.Equal(t, "host-2", c.MigrateVM("new", "host-2").Vm.Host)
}

func TestRestoredAttemptOfAStoppedVMIsNeverShownAsRunning(t *testing.T) {
	for name, endVM := range map[string]func(*coretest.Cluster){
		"stop on the destination": func(c *coretest.Cluster) { c.StopAndWait("vm") },
		"reboot of the destination": func(c *coretest.Cluster) {
			c.StopAndWait("vm")
			c.Hosts[1].Reboot(0)
		},
		"stop on a third host": func(c *coretest.Cluster) {
			c.MigrateVM("vm", "host-2")
			c.StopAndWait("vm")
		},
	} {
		t.Run(name, func(t *testing.T) {
			coretest.RunWithBothRestores(t, 3, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
				created := c.CreateVM("vm", "host-0")
				coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1"})
				require.NotZero(t, c.GetVM("vm").MigrationId)
				backup := takeBackup()
				c.Sleep(time.Minute)
				endVM(c)
				c.RestoreEtcd(backup)
				for range 300 {
					c.Sleep(100 * time.Millisecond)
					c.RequireRunningHosts(created)
					if v := c.GetVM("vm"); v.IsHostConnected {
						require.NotEqual(t, coretest.StateRunning, v.State, v)
					}
					require.NotContains(t, c.GetVM("vm").Reason, "has its fence")
				}
				require.Equal(t, apiv1.VmState_VM_STATE_UNKNOWN, c.GetVM("vm").State)
				require.Zero(t, c.GetVM("vm").MigrationId)
			})
		})
	}
}
