package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
)

func detachDisk(c *coretest.Cluster, vmName, diskName string) {
	c.T.Helper()
	coretest.MustCall(c, (*core.Core).DetachDisk, &apiv1.DetachDiskRequest{Name: vmName, DiskName: diskName})
}

// createStoppedVM creates the VM "old" with the disks "old-0" and "old-1".
func createStoppedVM(c *coretest.Cluster) {
	spec := coretest.NewSpec("old")
	spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: coretest.Mebibyte})
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-1", Wait: true})
	c.StopAndWait("old")
}

func TestFirstDiskCannotBeReplacedSoARestoredVMNeverRunsTwice(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	c.StopAndWait("vm")
	backup := c.TakeSnapshot()
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
	_, detachErr := coretest.Call(c, (*core.Core).DetachDisk, &apiv1.DetachDiskRequest{Name: "vm", DiskName: "vm-0"})
	started := c.StartVM("vm", "host-1")
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(20 * time.Second)
	c.ReconnectHost(c.Hosts[1])
	c.Sleep(20 * time.Second)
	c.RequireRunningHosts(started, "host-1")
	require.ErrorContains(t, detachErr, "`vm delete vm`, which keeps the disks")
}

func TestRestoredVMTakesADiskFromAnotherRecord(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	createStoppedVM(c)
	backup := c.TakeSnapshot()
	detachDisk(c, "old", "old-1")
	c.MigrateVM("vm", "host-1")
	coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "old-1"})
	c.RestoreEtcd(backup)
	c.Sleep(5 * time.Second)
	require.Equal(t, "vm", c.GetDisk("old-1").VmName)
	require.Len(t, c.StartVM("old", "").Spec.Disks, 1)
	c.MigrateVM("vm", "host-0")
	require.NoError(t, c.World.CheckDisksInUse())
}

func TestDisksOfACopyThatCannotBeAdoptedAreInUse(t *testing.T) {
	for name, finish := range map[string]func(*coretest.Cluster){
		"remedy": func(c *coretest.Cluster) {
			c.DeleteKeepingDisks("old")
			c.WaitUntil("the VM has its disks", func() bool { return len(c.GetVM("vm").Spec.Disks) == 3 })
			c.MigrateVM("vm", "host-1")
		},
		"remedy after a deletion with the disks": func(c *coretest.Cluster) {
			scheduleCall(c, time.Second, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "old", Force: true})
			coretest.RequireRefusal(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "old", Force: true, DeleteDisks: true}, codes.Aborted, "has kept its disks")
			c.WaitUntil("the VM has its disks", func() bool { return len(c.GetVM("vm").Spec.Disks) == 3 })
		},
		"forced stop": func(c *coretest.Cluster) {
			c.StopAndWait("vm")
			c.RequireRunningHosts(c.GetVM("vm"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSpareDisk(t)
			createStoppedVM(c)
			backup := c.TakeSnapshot()
			c.DeleteKeepingDisks("old")
			c.StopAndWait("vm")
			for _, diskName := range []string{"spare", "old-0"} {
				coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: diskName})
			}
			c.StartVM("vm", "host-0")
			c.RestoreEtcd(backup)
			c.Sleep(time.Minute)
			const cause = "host-0 has a grant of the disk"
			coretest.RequireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "spare"}, codes.FailedPrecondition, cause)
			coretest.RequireRefusal(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: "old-0"}, codes.FailedPrecondition, cause)
			coretest.RequireRefusal(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "old", DeleteDisks: true}, codes.FailedPrecondition, cause)
			finish(c)
		})
	}
}

func TestCommandsForTheGuestFailWhileItsCopyCannotBeAdopted(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	createStoppedVM(c)
	backup := c.TakeSnapshot()
	c.DeleteKeepingDisks("old")
	c.StopAndWait("vm")
	coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "old-0"})
	c.StartVM("vm", "host-0")
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	const remedy = "delete that VM and keep its disks"
	coretest.RequireRefusal(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "nightly", VmName: "vm"}, codes.Aborted, remedy)
	coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "one-disk", DiskName: "vm-0"})
	for _, diskName := range []string{"vm-0", "old-0"} {
		coretest.RequireRefusal(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: diskName, MaxIops: new(uint64(100))}, codes.Aborted, remedy)
	}

	c.DeleteKeepingDisks("old")
	c.WaitUntil("the VM has its disks", func() bool { return len(c.GetVM("vm").Spec.Disks) == 2 })
	require.Equal(t, []string{"vm-0", "old-0"}, coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "nightly", VmName: "vm"}).DiskNames)
	for _, spec := range c.Hosts[0].GetAssignment(c.GetVM("vm").Spec.Id).Spec.Disks {
		require.EqualValues(t, 100, spec.MaxIops, spec.Name)
	}
}

func TestFailedMigrationKeepsTheRemedyOfACopyThatCannotBeAdopted(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	createStoppedVM(c)
	c.MigrateVM("vm", "host-1")
	backup := c.TakeSnapshot()
	c.DeleteKeepingDisks("old")
	coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "old-0"})
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm"})
	getRecord := func() *record.Vm {
		records := coretest.ListRecords[*record.Vm](c)
		return records[slices.IndexFunc(records, func(v *record.Vm) bool { return v.Spec.Name == "vm" })]
	}
	c.WaitUntil("an attempt has failed", func() bool { return getRecord().FailedAttemptCount > 0 })
	require.Contains(t, getRecord().Reason, "delete that VM and keep its disks")
}

func TestFenceOfADetachedDiskStopsNoRestoredVM(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
	backup := c.TakeSnapshot()
	c.MigrateVM("vm", "host-1")
	detachDisk(c, "vm", "spare")
	for range 3 {
		c.FenceAsOperator(c.GrantDisk("spare"), 1)
	}
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	c.Sleep(20 * time.Second)
	c.ReconnectHost(c.Hosts[1])
	c.Sleep(5 * time.Second)
	c.RequireRunningHosts(c.GetVM("vm"), "host-1")
	requireDiskCount(c, 1)
}

func TestFenceOfASecondDiskKeepsASupersededCopyFromMigrating(t *testing.T) {
	for _, isHostLate := range []bool{false, true} {
		c := newClusterWithSpareDisk(t)
		_, err := attachSpareDisk(c)
		require.NoError(t, err)
		backup := c.TakeSnapshot()
		c.ConfirmRunningHostDown(c.Hosts[0])
		c.StopAndWait("vm")
		c.FenceAsOperator(c.GrantDisk("spare"), 3)
		c.Unreachable["host-0"] = isHostLate
		c.RestoreEtcd(backup)
		c.Sleep(10 * time.Second)
		c.ReconnectHost(c.Hosts[0])
		c.StartMigration("vm", "host-1")
		c.Sleep(40 * time.Second)
		c.RequireRunningHosts(c.GetVM("vm"))
	}
}

func TestRestoreRepeatsNoChangeOfDisks(t *testing.T) {
	for state, expectedCount := range map[apiv1.PlugState]int{apiv1.PlugState_PLUG_STATE_ATTACHING: 1, apiv1.PlugState_PLUG_STATE_DETACHING: 2} {
		c := newClusterWithSpareDisk(t)
		_, err := attachSpareDisk(c)
		require.NoError(t, err)
		backup := c.EditRecords(func(value record.Record) {
			if v, isVM := value.(*record.Vm); isVM {
				v.Spec.Disks[1].PlugState = state
			}
		})
		if expectedCount == 1 {
			detachDisk(c, "vm", "spare")
		}
		c.RestoreEtcd(backup)
		c.Sleep(10 * time.Second)
		requireDiskCount(c, expectedCount)
	}
}

func TestRestoredVMAdoptsTheSizeOfItsCopy(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	backup := c.TakeSnapshot()
	c.StopAndWait("vm")
	const memoryBytes uint64 = 2 * coretest.VMMemoryBytes
	coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", MemoryBytes: new(memoryBytes), VcpuCount: new(uint32(2))})
	c.StartVM("vm", "host-0")
	c.RestoreEtcd(backup)
	c.Sleep(5 * time.Second)
	require.EqualValues(t, 2, c.GetVM("vm").Spec.VcpuCount)
	require.Equal(t, memoryBytes, c.GetHost("host-0").UsedMemoryBytes)
}

func TestStoppedVMFindsTheVariablesDiskThatItsRestoredRecordLacks(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StopAndWait("vm")
	coretest.RestartWithEditedRecords(c, func(v *record.Vm) {
		v.Spec.Vmm, v.UefiVariables = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Firmware: apiv1.Firmware_FIRMWARE_UEFI}}, []byte("older")
	})
	backup := c.TakeSnapshot()
	expectedID := c.StartVM("vm", "").Spec.UefiVariablesDisk.Id
	c.StopAndWait("vm")
	c.RestoreEtcd(backup)
	require.Equal(t, expectedID, c.StartVM("vm", "").Spec.UefiVariablesDisk.Id)
	require.Empty(t, coretest.Read(c, (*core.Core).ListOrphanDisks, &apiv1.ListOrphanDisksRequest{}).Disks)
}

func TestRestoredTombstoneSparesALaterBootOfItsVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	earlierBackup := c.TakeSnapshot()
	c.Hosts[0].PowerOff()
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[0])
	c.DeleteKeepingDisks("vm")
	laterBackup := c.TakeSnapshot()
	c.RestoreEtcd(earlierBackup)
	c.ConfirmDown(c.Hosts[0])
	started := c.StartVM("vm", "host-1")
	c.RestoreEtcd(laterBackup)
	c.WaitForVMCount(1)
	c.Sleep(10 * time.Second)
	c.RequireRunningHosts(started, "host-1")
}

func TestSupersededCopyOfARestoredAttemptIsStopped(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StartMigration("vm", "host-1")
	backup := c.TakeSnapshot()
	c.WaitForMigrationState(coretest.MigrationCompleted)
	c.ConfirmRunningHostDown(c.Hosts[1])
	c.StartVM("vm", "host-0")
	c.Sleep(time.Second)
	c.StopAndWait("vm")
	c.RestoreEtcd(backup)
	c.Sleep(20 * time.Second)
	c.ReconnectHost(c.Hosts[1])
	c.RequireRunningHosts(c.StartVM("vm", "host-0"), "host-0")
}

func TestCopyIsAdoptedBelowTheUnusedGrantsOfALaterBackup(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	earlierBackup := c.TakeSnapshot()
	for range 3 {
		c.GrantDisk("spare")
	}
	laterBackup := c.TakeSnapshot()
	c.RestoreEtcd(earlierBackup)
	created := coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("other", "host-1", "spare"))
	c.Sleep(time.Second)
	c.RestoreEtcd(laterBackup)
	c.WaitForVMCount(2)
	c.MigrateVM("other", "host-0")
	require.EqualValues(t, 4, c.GetVM("other").GrantNumber)
	c.RequireRunningHosts(created, "host-0")
}

func TestDeletionOfARestoredVMKeepsAVariablesDiskThatAnotherUses(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	earlierBackup := c.TakeSnapshot()
	diskID := createUEFIVM(c, 1).UefiVariablesDisk.Id
	c.StopAndWait("vm")
	laterBackup := c.TakeSnapshot()
	c.RestoreEtcd(earlierBackup)
	coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "adopted"})
	coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("other", "host-1", "adopted"))
	c.RestoreEtcd(laterBackup)
	c.Sleep(time.Second)
	c.DeleteKeepingDisks("vm")
	c.Sleep(10 * time.Second)
	require.NoError(t, c.World.CheckDisksInUse())
	require.Equal(t, diskID, c.GetVM("other").Spec.Disks[0].Id)
}

func TestCopyIsAdoptedBelowTheGrantOfItsCancelledMigration(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	earlierBackup := c.TakeSnapshot()
	for range 3 {
		c.GrantDisk("spare")
	}
	laterBackup := c.TakeSnapshot()
	c.RestoreEtcd(earlierBackup)
	created := coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("other", "host-1", "spare"))
	c.Sleep(time.Second)
	c.StartMigration("other", "host-0")
	c.Sleep(20 * time.Millisecond) // The destination has shown its grant to the replicas.
	coretest.MustCall(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: c.GetLastMigration().Id})
	c.Sleep(time.Second)
	c.RequireRunningHosts(created, "host-1")
	c.RestoreEtcd(laterBackup)
	c.WaitForVMCount(2)
	c.MigrateVM("other", "host-0")
	require.EqualValues(t, 4, c.GetVM("other").GrantNumber)
	c.RequireRunningHosts(created, "host-0")
}
