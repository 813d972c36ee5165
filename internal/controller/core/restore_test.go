package core_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

// editRecords returns a copy of the committed records, after edit has run on each.
func (c *cluster) editRecords(edit func(record.Record)) map[string][]byte {
	edited := map[string][]byte{}
	for _, value := range c.decodeRecords() {
		edit(value)
		edited[value.GetKey()] = record.Encode(value).Value
	}
	return edited
}

func (c *cluster) takeMarkedBackup() map[string][]byte {
	return c.editRecords(func(value record.Record) { record.MarkRestored(value) })
}

func (c *cluster) takeSnapshot() map[string][]byte { return maps.Clone(c.etcd) }

// runWithBothRestores runs test with a backup as --restore-from marks it, and with a snapshot that has no marks.
func runWithBothRestores(t *testing.T, hostCount, storeCount int, test func(t *testing.T, c *cluster, takeBackup func() map[string][]byte)) {
	for name, takeBackup := range map[string]func(*cluster) map[string][]byte{"marked": (*cluster).takeMarkedBackup, "unmarked": (*cluster).takeSnapshot} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, hostCount, storeCount)
			test(t, c, func() map[string][]byte { return takeBackup(c) })
		})
	}
}

func (c *cluster) createRestartingVM(name, host string) *apiv1.Vm {
	return mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec(name), Host: host, AutoRestart: true, Wait: true})
}

func newRequestWithDisk(name, host, diskName string) *apiv1.CreateVmRequest {
	spec := newSpec(name)
	spec.Disks = []*apiv1.DiskSpec{{Name: diskName}}
	return &apiv1.CreateVmRequest{Spec: spec, Host: host, Wait: true}
}

func (c *cluster) stopAndWait(name string) {
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: name, Force: true, Wait: true})
}

func (c *cluster) deleteKeepingDisks(name string) {
	mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: name, Force: true})
}

func (c *cluster) createEmptyDisk(name string) *apiv1.Disk {
	created := mustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: name, SizeBytes: 128 * mebibyte})
	c.waitForRedundancy()
	return created
}

func (c *cluster) getFirstDisk() *apiv1.Disk {
	return read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks[0]
}

func requestDiskGrant(leader *core.Core, request *apiv1.GrantDiskRequest) (core.Query[*apiv1.GrantDiskResponse], error) {
	response, err := leader.GrantDisk(request, "operator")
	return core.NewReadyQuery(response), err
}

// fenceAsOperator leaves on the replicas what a copy under grant leaves after startCount starts.
func (c *cluster) fenceAsOperator(grant *apiv1.GrantDiskResponse, startCount uint32) {
	c.world.FenceDisk(vdisk.Grant{Disk: vdisk.ID(grant.Disk.Id), Number: grant.GrantNumber, Host: vdisk.GetOperatorHolder("operator")}, startCount)
}

func (c *cluster) requireRunningHosts(created *apiv1.Vm, expected ...string) {
	c.t.Helper()
	require.ElementsMatch(c.t, expected, c.world.ListRunningHosts(created.Spec.Id))
}

func TestStoppedVMDoesNotStartByItselfAfterARestore(t *testing.T) {
	for name, endVM := range map[string]func(*cluster){
		"stop":     func(c *cluster) { c.stopAndWait("vm") },
		"deletion": func(c *cluster) { c.deleteKeepingDisks("vm") },
		"stop without a store quorum": func(c *cluster) {
			c.requireUnconfirmedStop()
			c.restartController(0)
			c.stores[0].Start()
			c.sleep(10 * time.Second)
			c.stores[1].Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
				created := c.createRestartingVM("vm", "host-0")
				backup := takeBackup()
				endVM(c)
				c.hosts[0].Reboot(0)
				c.restoreEtcd(backup)
				for range 2 {
					c.sleep(time.Minute)
					c.requireRunningHosts(created)
					require.Contains(t, c.getVM("vm").Reason, "does not start by itself")
					require.Equal(t, stateStopped, c.getVM("vm").State)
					c.restartController(0)
				}

				c.world.GetHost(c.startVM("vm", "").Host).Reboot(0)
				c.restartController(0)
				c.sleep(time.Minute)
				require.Equal(t, stateRunning, c.getVM("vm").State, "automatic restarts resume after an operator's start")
			})
		})
	}
}

func TestRestoredStartDoesNotBootAVMThatWasStoppedSince(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createVM("vm", "host-0")
		c.stopAndWait("vm")
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		require.Equal(t, apiv1.VmState_VM_STATE_STARTING, c.getVM("vm").State)
		backup := takeBackup()
		c.waitForVMState("vm", stateRunning)
		c.stopAndWait("vm")
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		c.requireRunningHosts(created)
		require.Contains(t, c.getVM("vm").Reason, "a start was cancelled")
	})
}

func TestVMThatRunsAfterARestoreRestartsAutomatically(t *testing.T) {
	runWithBothRestores(t, 3, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		c.createRestartingVM("moved", "host-0")
		backup := takeBackup()
		c.migrateVM("moved", "host-1")
		c.createRestartingVM("adopted", "host-1")
		c.restoreEtcd(backup)
		c.waitForVMCount(2)
		c.waitForAgreement()
		c.hosts[1].Reboot(0)
		c.restartController(time.Second)
		c.sleep(time.Minute)
		for _, v := range c.listVMs() {
			require.Len(t, c.world.ListRunningHosts(v.Spec.Id), 1, v)
		}
	})
}

func TestDeletedVMDoesNotTakeItsDiskFromItsSuccessor(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		deleted := c.createRestartingVM("old", "host-0")
		backup := takeBackup()
		c.deleteKeepingDisks("old")
		successor := mustCall(c, (*core.Core).CreateVM, newRequestWithDisk("new", "host-1", "old-0"))
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		require.Equal(t, stateStopped, c.getVM("old").State)
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "old"})
		c.sleep(time.Minute)
		require.Contains(t, c.getVM("old").Reason, "a VM that has no record")
		c.requireRunningHosts(deleted)

		c.deleteKeepingDisks("old")
		c.waitForVMCount(1)
		c.migrateVM("new", "host-0")
		c.requireRunningHosts(successor, "host-0")
	})
}

func TestDiskOfAnUnreportedVMIsNeitherDeletedNorGranted(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		c.createEmptyDisk("data")
		backup := takeBackup()
		created := mustCall(c, (*core.Core).CreateVM, newRequestWithDisk("vm", "host-1", "data"))
		c.setReachable(c.hosts[1], false)
		c.restoreEtcd(backup)
		const expected = "host-1 has a grant of the disk"
		requireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"}, codes.FailedPrecondition, expected)
		requireRefusal(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "data"}, codes.FailedPrecondition, expected)
		requireRefusal(c, (*core.Core).CreateVM, newRequestWithDisk("other", "host-0", "data"), codes.FailedPrecondition, expected)
		requireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "data"}, codes.FailedPrecondition, expected)

		c.stores[0].Kill()
		c.stores[1].Kill()
		c.restartController(0)
		requireRefusal(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "data"}, codes.FailedPrecondition, "has no quorum")
		for _, s := range c.stores[:2] {
			mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name})
		}
		requireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"}, codes.FailedPrecondition, expected)
		c.setReachable(c.hosts[1], true)
		c.waitForVMCount(1)
		c.requireRunningHosts(created, "host-1")
	})
}

func TestBackupFromBeforeAnUpgradeKeepsTheHolderCheck(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createEmptyDisk("data")
	backup := c.editRecords(func(value record.Record) {
		record.MarkRestored(value)
		if stored, ok := value.(*record.Host); ok {
			stored.Features = nil
		}
	})
	delete(backup, (&record.Feature{Name: feature.JointConfigurations.Name}).GetKey())
	mustCall(c, (*core.Core).CreateVM, newRequestWithDisk("vm", "host-1", "data"))
	c.setReachable(c.hosts[1], false)
	c.restoreEtcd(backup)
	requireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"}, codes.FailedPrecondition, "host-1 has a grant of the disk")
}

func TestExportOfOneDiskHidesNoUserOfAnother(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		spec := newSpec("old")
		spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: mebibyte})
		mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
		c.stopAndWait("old")
		backup := takeBackup()
		c.deleteKeepingDisks("old")
		successor := mustCall(c, (*core.Core).CreateVM, newRequestWithDisk("new", "host-1", "old-1"))
		c.restoreEtcd(backup)
		for range 3 {
			c.grantDisk("old-0")
		}
		c.setReachable(c.hosts[1], false)
		c.restartController(0)
		requireRefusal(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "old-1"}, codes.FailedPrecondition, "host-1 has a grant of the disk")
		c.setReachable(c.hosts[1], true)
		c.sleep(time.Second)
		requireRefusal(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "old", DeleteDisks: true}, codes.FailedPrecondition, "a VM that has no record")
		c.deleteKeepingDisks("old")
		c.waitForVMCount(1)
		c.requireRunningHosts(successor, "host-1")
	})
}

// The simulation found this history: a false confirm-down, a cold start, a restore and then a migration.
func TestSupersededBootIsNotMigratedAfterARestore(t *testing.T) {
	for name, move := range map[string]func(*cluster){
		"migration": func(c *cluster) {
			_, _ = call(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-2"})
		},
		"drain": func(c *cluster) { c.drainHosts(1, "host-0") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothRestores(t, 3, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
				created := c.createRestartingVM("vm", "host-0")
				backup := takeBackup()
				c.setReachable(c.hosts[0], false)
				c.hosts[0].MayBeSuperseded = true
				mustCall(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-2"}})
				c.confirmDown(c.hosts[0])
				c.sleep(time.Second)
				c.requireRunningHosts(created, "host-0", "host-1")
				rightful := c.getVM("vm")

				c.setReachable(c.hosts[1], false)
				c.setReachable(c.hosts[0], true)
				c.restoreEtcd(backup)
				move(c)
				c.sleep(time.Minute)
				c.requireRunningHosts(created, "host-1")
				require.Empty(t, c.listMigrations(&apiv1.ListMigrationsRequest{}))
				c.setReachable(c.hosts[1], true)
				c.sleep(time.Second)
				require.Equal(t, rightful.GrantNumber, c.waitForVMState("vm", stateRunning).GrantNumber)
			})
		})
	}
}

func TestRestoredConfirmationDoesNotCoverALaterBoot(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createVM("vm", "host-0")
		c.hosts[1].PowerOff()
		c.sleep(reconnectDelay)
		c.confirmDown(c.hosts[1])
		backup := takeBackup()
		c.hosts[1].Start()
		c.sleep(time.Second)
		c.migrateVM("vm", "host-1")
		c.setReachable(c.hosts[1], false)
		c.hosts[0].Reboot(0) // No connected host then contradicts the records.
		c.restoreEtcd(backup)
		c.drainHosts(1, "host-1")
		c.sleep(10 * time.Second)
		require.False(t, c.getHost("host-1").IsSafeToReboot)
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-1")
	})
}

func TestConfirmationCoversOnlyTheRecordedBoot(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createRestartingVM("vm", "host-0")
		backup := takeBackup()
		c.migrateVM("vm", "host-1")
		c.hosts[0].Reboot(time.Second)
		c.sleep(2 * time.Second)
		c.migrateVM("vm", "host-0")
		c.setReachable(c.hosts[0], false)
		c.restoreEtcd(backup)
		c.confirmDown(c.hosts[0])
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-0")
		require.Contains(t, c.getVM("vm").Reason, "host confirm-down host-0")

		c.hosts[0].PowerOff()
		c.confirmDown(c.hosts[0])
		require.Equal(t, "host-1", c.waitForVMState("vm", stateRunning).Host)
	})
}

func TestConfirmationOnlyAdmitsARefusedProcessThatRunsGuests(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createRestartingVM("vm", "host-0")
	c.setReachable(c.hosts[0], false)
	hello := &nodepb.HostHello{
		BootId: c.hosts[0].GetBootID() + 1, HandoffAddress: "other:1", Origin: &nodepb.Origin{MachineId: "other"},
		Copies: []*nodepb.CopyReport{{VmId: 1, State: nodepb.CopyState_COPY_STATE_RUNNING}},
	}
	_, err := c.term.core.AdmitHost("host-0", hello)
	require.ErrorContains(t, err, "host confirm-down host-0")
	c.term.core.RecordRefusal(pki.Identity{Name: "host-0", Role: pki.RoleHost}, err.Error())
	c.confirmDown(c.hosts[0])
	c.drainHosts(1, "host-0")
	c.sleep(time.Minute)
	require.False(t, c.getHost("host-0").IsSafeToReboot)
	require.Equal(t, apiv1.VmState_VM_STATE_STARTING, c.getVM("vm").State)
	check, err := c.term.core.AdmitHost("host-0", hello)
	require.NoError(t, err)
	require.Nil(t, check)
}

func TestReplicasDecideWhetherAnImportHasCompleted(t *testing.T) {
	t.Run("completed", func(t *testing.T) {
		runWithBothRestores(t, 1, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
			mustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "root", SizeBytes: mebibyte, ImportDataBytes: new(uint64(1))})
			grant := c.grantDisk("root")
			backup := takeBackup()
			c.fenceAsOperator(grant, vdisk.IncompleteStartCount+1)
			c.restoreEtcd(backup)
			c.waitUntil("the disk is complete", func() bool { return !c.getFirstDisk().IsIncomplete })

			c.fenceAsOperator(c.grantDisk("root"), 1)
			c.restoreEtcd(backup)
			mustCall(c, (*core.Core).CreateVM, newRequestWithDisk("vm", "", "root"))
		})
	})
	t.Run("interrupted", func(t *testing.T) {
		runWithBothRestores(t, 1, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
			c.createEmptyDisk("root")
			backup := takeBackup()
			c.fenceAsOperator(c.grantDisk("root"), vdisk.IncompleteStartCount)
			c.restoreEtcd(backup)
			mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "root"})
			requireRefusal(c, (*core.Core).CreateVM, newRequestWithDisk("vm", "", "root"), codes.FailedPrecondition, "has not completed")
		})
	})
}

func TestStopOfAVMThatMovedAndEndedSinceTheBackupEnds(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createRestartingVM("vm", "host-0")
		backup := takeBackup()
		c.migrateVM("vm", "host-1")
		c.stopAndWait("vm")
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		c.requireRunningHosts(created)
		mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	})
}

func TestAdoptedDiskIsCheckedAgainBeforeItsFirstUse(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	backup := c.takeMarkedBackup()
	diskID := c.createEmptyDisk("data").Id
	// The grant reaches the replicas only after the adoption's survey, as if that had seen a lagging one.
	grant := vdisk.Grant{Disk: vdisk.ID(diskID), Number: 1, Host: "host-1", BootID: c.hosts[1].GetBootID()}
	c.setReachable(c.hosts[1], false)
	c.restoreEtcd(backup)
	mustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "found"})
	c.world.FenceDisk(grant, 1)
	requireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "found"}, codes.FailedPrecondition, "host-1 has a grant of the disk")
}

func TestAdoptedDiskFindsASegmentWhoseNodesReturnLater(t *testing.T) {
	c := newCluster(t, 1, 1, 6)
	backup := c.takeMarkedBackup()
	diskID := c.createEmptyDisk("data").Id
	c.restoreEtcd(backup)
	c.sleep(time.Second)
	var stopped []*simhost.Store
	for _, s := range c.stores {
		if s.HasReplica(vdisk.ID(diskID), 1) {
			s.Kill()
			stopped = append(stopped, s)
		}
	}
	c.sleep(time.Second)
	adopted := mustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "data"})
	require.Contains(t, adopted.Problem, "no store node with this segment has connected")
	requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: stopped[0].Name}, codes.FailedPrecondition, "may have the only replicas")
	for _, s := range stopped {
		s.Start()
	}
	c.waitForRedundancy()
	require.Len(t, c.getFirstDisk().Stores, 6)
}

func TestRemovalAndMaintenanceRespectOrphans(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	backup := c.takeMarkedBackup()
	diskID := c.createEmptyDisk("data").Id
	c.stores = append(c.stores, c.world.AddStore("store-3", ""))
	c.restoreEtcd(backup)
	requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "disk adopt")
	c.stores[0].Kill()
	c.restartController(0)
	requireRefusal(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"}, codes.FailedPrecondition, "disk adopt")
	requireRefusal(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "store-1", DurationNs: int64(time.Hour)}, codes.FailedPrecondition, "has no record")

	mustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "data"})
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitUntil("the node is removed", func() bool { return c.getStore("store-0").State == apiv1.StoreState_STORE_STATE_REMOVED })
	require.NotZero(t, c.stores[3].GetReplicaCount())
}

func TestDiskThatWasDeletedSinceTheBackupBlocksNoCommand(t *testing.T) {
	runWithBothRestores(t, 1, 4, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createRestartingVM("vm", "host-0")
		storeName := c.getFirstDisk().Stores[0]
		backup := takeBackup()
		mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
		c.sleep(time.Second)
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		c.requireRunningHosts(created)
		require.Contains(t, c.getFirstDisk().Problem, "was deleted")
		requireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"}, codes.FailedPrecondition, "was deleted")
		requireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true}, codes.Aborted, "was deleted")
		require.Equal(t, apiv1.StoreState_STORE_STATE_REMOVED, mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: storeName}).State)
		mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"})
		mustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "vm-0"})
	})
}

func TestRestoredStopSparesABootThatWasStartedSince(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createVM("vm", "host-0")
		mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
		require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, c.getVM("vm").State)
		backup := takeBackup()
		c.waitForVMState("vm", apiv1.VmState_VM_STATE_STOPPED)
		c.startVM("vm", "host-1")
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-1")
	})
}

func TestRestoredStoreConfirmationDoesNotReplaceAQuorum(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createEmptyDisk("data")
	for _, s := range c.stores[:2] {
		s.Kill()
		c.sleep(reconnectDelay)
		mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name})
	}
	c.restoreEtcd(c.takeMarkedBackup())
	requireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"}, codes.FailedPrecondition, "store confirm-down")
}

func TestVMThatWasDeletedSinceTheBackupIsNotListedAsLost(t *testing.T) {
	runWithBothRestores(t, 1, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		c.createVM("lost", "host-0")
		c.createVM("deleted-while-lost", "host-0")
		c.hosts[0].Reboot(0)
		c.waitForVMState("lost", stateLost)
		c.createVM("deleted", "host-0")
		backup := takeBackup()
		c.deleteKeepingDisks("deleted-while-lost")
		c.deleteKeepingDisks("deleted")
		c.fenceAsOperator(c.grantDisk("deleted-0"), vdisk.IncompleteStartCount+1)
		c.restoreEtcd(backup)
		c.sleep(time.Second)
		lost := read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{States: []apiv1.VmState{stateLost}}).Vms
		require.Len(t, lost, 1)
		require.Equal(t, "lost", lost[0].Spec.Name)
	})
}

func TestStopRepeatsAMarkThatReachedNoQuorum(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	created := c.createRestartingVM("vm", "host-0")
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
	c.waitUntil("the mark is sent", func() bool { return c.getVM("vm").Reason == "waiting for the store nodes to record the stop" })
	for _, s := range c.stores {
		s.Kill()
	}
	c.waitUntil("the mark has failed", func() bool { return strings.Contains(c.getVM("vm").Reason, "no disk has a quorum") })
	for _, s := range c.stores {
		s.Start()
	}
	c.waitForVMState("vm", stateStopped)
	c.waitForRedundancy()

	c.startVM("vm", "host-0")
	backup := c.takeSnapshot()
	c.stopAndWait("vm")
	c.restoreEtcd(backup)
	c.sleep(time.Minute)
	c.requireRunningHosts(created)
}

func TestSupersededVMWithoutARecordDoesNotBlockItsSuccessor(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	backup := c.takeSnapshot()
	c.createVM("old", "host-0")
	c.confirmRunningHostDown(c.hosts[0])
	c.deleteKeepingDisks("old")
	mustCall(c, (*core.Core).CreateVM, newRequestWithDisk("new", "host-1", "old-0"))
	c.restoreEtcd(backup)
	c.waitForVMCount(1)
	c.reconnectHost(c.hosts[0])
	c.restartController(0)
	require.Equal(t, "host-2", c.migrateVM("new", "host-2").Vm.Host)
}
