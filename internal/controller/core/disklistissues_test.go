package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/knownissue"
)

func TestDiskThatLeavesAfterAFalseConfirmationIsFenced(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	attached, err := attachSpareDisk(c)
	require.NoError(t, err)
	oldGrant, err := vdisk.VerifyToken[vdisk.Grant](coretest.VerifyInsecurely, c.Hosts[0].GetAssignment(attached.Spec.Id).Disks[1].Grant)
	require.NoError(t, err)
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.StopAndWait("vm")
	detachDisk(c, "vm", "spare")
	require.Greater(t, c.World.GetFenceGrantNumber(oldGrant.Disk), oldGrant.Number)
	c.StartVM("vm", "host-1")
}

func TestPendingDetachmentIsFencedOnceItsVMIsStoppedAndItsDiskHasAQuorum(t *testing.T) {
	c := newClusterWithPendingDetachment(t)
	diskID, grantNumber := vdisk.ID(c.GetDisk("spare").Id), c.GetVM("vm").GrantNumber
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.Sleep(10 * time.Second)
	require.Equal(t, grantNumber, c.World.GetFenceGrantNumber(diskID), "a VM that is only lost keeps its disks")
	c.SwitchStores(c.Stores[:2], nil)
	c.StopAndWait("vm")
	coretest.RequireRefusal(c, (*core.Core).DetachDisk, &apiv1.DetachDiskRequest{Name: "vm", DiskName: "spare"}, codes.Aborted, "has no quorum")
	c.RestartController(0)
	c.SwitchStores(nil, c.Stores[:2])
	c.WaitUntil("the disk has left", func() bool { return c.GetDisk("spare").VmName == "" })
	require.Greater(t, c.World.GetFenceGrantNumber(diskID), grantNumber)
}

func TestBackupFromBeforeAnEarlierReleaseReplacedTheFirstDiskBootsNoSecondCopy(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	c.StopAndWait("vm")
	backup := c.TakeSnapshot()
	delete(backup, (&record.Feature{Name: feature.Records5.Name}).GetKey())
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
	coretest.RestartWithEditedRecords(c, func(v *record.Vm) { v.Spec.Disks = v.Spec.Disks[1:] })
	started := c.StartVM("vm", "host-1")
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(20 * time.Second)
	c.RequireRunningHosts(started, "host-1")
	require.Contains(t, c.GetVM("vm").Reason, "host confirm-down host-1")
	c.SetReachable(c.Hosts[1], true)
	c.WaitUntil("the copy is adopted", func() bool { return c.GetVM("vm").State == coretest.StateRunning })
	c.RequireRunningHosts(started, "host-1")
	require.Equal(t, "spare", c.GetVM("vm").Spec.Disks[0].Name)
}

func TestBackupFromBeforeAnEarlierReleaseCreatedTheVariablesDiskFindsIt(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	diskID := c.CreateDisk("variables", apiv1.UEFIVariablesDiskBytes).Id // Release 0.4.0 chose a random id.
	c.CreateVM("vm", "host-0")
	c.StopAndWait("vm")
	backup := c.EditRecords(func(value record.Record) {
		if v, isVM := value.(*record.Vm); isVM {
			v.Spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Firmware: apiv1.Firmware_FIRMWARE_UEFI}}
		}
	})
	delete(backup, (&record.Disk{Name: "variables"}).GetKey())
	coretest.RestartWithEditedRecords(c, func(v *record.Vm) {
		v.Spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Firmware: apiv1.Firmware_FIRMWARE_UEFI}}
		v.Spec.UefiVariablesDisk = &apiv1.DiskSpec{Id: diskID, Name: "variables", SizeBytes: apiv1.UEFIVariablesDiskBytes}
	})
	c.StartVM("vm", "")
	c.Sleep(time.Second)
	c.StopAndWait("vm")
	c.RestoreEtcd(backup)
	var violation error
	started, err := coretest.Call(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
	if err == nil && started.Spec.UefiVariablesDisk.GetId() != diskID {
		violation = errors.New("the VM boots without its latest variables")
	}
	knownissue.ExpectFailure(t, "old-backup-lacks-variables-disk", violation)
}

func TestStartAfterARestoreEndsACopyThatHasLostItsSecondDisk(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	backup := c.TakeSnapshot()
	c.MigrateVM("vm", "host-1")
	attached, err := attachSpareDisk(c)
	require.NoError(t, err)
	c.ConfirmRunningHostDown(c.Hosts[1])
	c.StopAndWait("vm")
	detachDisk(c, "vm", "spare")
	c.FenceAsOperator(c.GrantDisk("spare"), 1)
	c.RestoreEtcd(backup)
	c.Sleep(10 * time.Second)
	c.GrantDisk("spare")
	c.ReconnectHost(c.Hosts[1])
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(time.Minute)
	require.Equal(t, coretest.StateRunning, c.GetVM("vm").State)
	require.Greater(t, c.GetVM("vm").GrantNumber, attached.GrantNumber)
	c.RequireRunningHosts(attached, c.GetVM("vm").Host)
}

func TestBackupOfAnEarlierReleaseBootsNoSecondCopyBesideAHostThatItLacks(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	c.StopAndWait("vm")
	backup := c.TakeSnapshot()
	delete(backup, (&record.Feature{Name: feature.Records5.Name}).GetKey())
	delete(backup, (&record.Host{Name: "host-1"}).GetKey())
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
	coretest.RestartWithEditedRecords(c, func(v *record.Vm) { v.Spec.Disks = v.Spec.Disks[1:] })
	vmID := c.StartVM("vm", "host-1").Spec.Id
	c.Hosts[1].MayBeSuperseded = true // This test reports the second copy itself.
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(20 * time.Second)
	var violation error
	if len(c.World.ListRunningHosts(vmID)) > 1 {
		violation = errors.New("the VM runs twice")
	}
	knownissue.ExpectFailure(t, "old-backup-lacks-first-disk", violation)
}
