package core_test

import (
	"fmt"
	"slices"
	"strings"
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

func TestStartCancelsTheDetachmentOfADiskThatCannotBeUnplugged(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	spec := coretest.NewSpec("old")
	spec.Vmm, spec.Disks = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}, append(spec.Disks, &apiv1.DiskSpec{SizeBytes: coretest.Mebibyte})
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-1", Wait: true})
	c.ConfirmRunningHostDown(c.Hosts[1])
	c.StopAndWait("old")
	c.SwitchStores(c.Stores[:2], nil)
	scheduleCall(c, 2*time.Second, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "old"})
	coretest.RequireRefusal(c, (*core.Core).DetachDisk, &apiv1.DetachDiskRequest{Name: "old", DiskName: "old-1"}, codes.Aborted, "was cancelled")
	c.SwitchStores(nil, c.Stores[:2])
	c.WaitForRedundancy()
	c.WaitUntil("the VM runs", func() bool { return c.GetVM("old").State == coretest.StateRunning })
	require.Equal(t, apiv1.PlugState_PLUG_STATE_UNSPECIFIED, c.GetVM("old").Spec.Disks[1].PlugState)
	coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "old", DiskName: "spare"})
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

// restoreBeforeVariablesDisk restores a backup of release 0.3.0. Since then, 0.4.0 has booted each UEFI VM with a disk of variables whose id is random.
func restoreBeforeVariablesDisk(t *testing.T, beforeBoot func(*coretest.Cluster)) (c *coretest.Cluster, diskIDs map[string]uint64) {
	c, diskIDs = coretest.NewCluster(t, 1, 1, 3), map[string]uint64{}
	names, firmware := []string{"first", "second"}, &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Firmware: apiv1.Firmware_FIRMWARE_UEFI}}
	for _, name := range names {
		c.CreateVM(name, "host-0")
		c.StopAndWait(name)
	}
	backup := c.EditRecords(func(value record.Record) {
		if v, isVM := value.(*record.Vm); isVM {
			v.Spec.Vmm = firmware
		}
	})
	delete(backup, (&record.Feature{Name: feature.Records5.Name}).GetKey())
	for _, name := range names {
		diskIDs[name] = c.CreateDisk(name+"-variables", apiv1.UEFIVariablesDiskBytes).Id
	}
	coretest.RestartWithEditedRecords(c, func(v *record.Vm) {
		v.Spec.Vmm = firmware
		v.Spec.UefiVariablesDisk = &apiv1.DiskSpec{Id: diskIDs[v.Spec.Name], Name: v.Spec.Name + "-variables", SizeBytes: apiv1.UEFIVariablesDiskBytes}
	})
	beforeBoot(c)
	for _, name := range names { // Both boots have one host and one grant number.
		c.StartVM(name, "")
		c.Sleep(time.Second)
		c.StopAndWait(name)
	}
	c.RestoreEtcd(backup)
	return c, diskIDs
}

func TestBackupFromBeforeAnEarlierReleaseCreatedTheVariablesDiskFindsIt(t *testing.T) {
	c, diskIDs := restoreBeforeVariablesDisk(t, func(*coretest.Cluster) {})
	for _, name := range []string{"second", "first"} {
		require.Equal(t, diskIDs[name], c.StartVM(name, "").Spec.UefiVariablesDisk.GetId())
	}
}

func TestOrphanWithDataIsNotTakenForTheVariablesDisk(t *testing.T) {
	var dataID uint64
	c, diskIDs := restoreBeforeVariablesDisk(t, func(c *coretest.Cluster) {
		dataID = c.CreateDisk("data", apiv1.UEFIVariablesDiskBytes).Id
		coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "first", DiskName: "data"})
	})
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "first"})
	c.Sleep(10 * time.Second)
	require.Contains(t, c.GetVM("first").Reason, vdisk.ID(dataID).String())
	coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: dataID, Name: "data"})
	c.WaitUntil("the VM runs", func() bool { return c.GetVM("first").State == coretest.StateRunning })
	require.Equal(t, diskIDs["first"], c.GetVM("first").Spec.UefiVariablesDisk.GetId())
}

func TestBackupOfAnEarlierReleaseFindsTheVariablesDiskAfterAnExport(t *testing.T) {
	c, diskIDs := restoreBeforeVariablesDisk(t, func(*coretest.Cluster) {})
	c.Sleep(10 * time.Second)
	c.FenceAsOperator(c.GrantDisk("first-0"), 1) // The replicas then forget the grant of the boot.
	c.Sleep(time.Minute)
	c.RestoreEtcd(c.TakeSnapshot())
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "first"})
	c.Sleep(10 * time.Second)
	require.Contains(t, c.GetVM("first").Reason, vdisk.ID(diskIDs["first"]).String()+"; run `disk adopt ID first/uefi-variables`")
	require.NotContains(t, c.GetVM("first").Reason, vdisk.ID(diskIDs["second"]).String())

	require.Equal(t, diskIDs["second"], c.StartVM("second", "").Spec.UefiVariablesDisk.GetId())
	request := &apiv1.AdoptDiskRequest{DiskId: diskIDs["first"], Name: "second/uefi-variables"}
	coretest.RequireRefusal(c, (*core.Core).AdoptDisk, request, codes.FailedPrecondition, "has a disk of UEFI variables already")
	request.Name = "third/uefi-variables"
	coretest.RequireRefusal(c, (*core.Core).AdoptDisk, request, codes.NotFound, "third")
	request.Name = "first/uefi-variables"
	coretest.MustCall(c, (*core.Core).AdoptDisk, request)
	require.Equal(t, diskIDs["first"], c.WaitForVMState("first", coretest.StateRunning).Spec.UefiVariablesDisk.GetId())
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

func TestBackupOfAnEarlierReleaseBootsNoSecondCopyIfItLacksEveryNodeOfTheFirst(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StopAndWait("vm")
	backup := c.TakeSnapshot()
	delete(backup, (&record.Feature{Name: feature.Records5.Name}).GetKey())
	delete(backup, (&record.Host{Name: "host-1"}).GetKey())
	c.AddStores(3)
	c.SwitchStores(c.Stores[:3], nil)
	c.Sleep(time.Second)
	spare := c.CreateDisk("spare", 64*coretest.Mebibyte)
	c.SwitchStores(nil, c.Stores[:3])
	c.WaitForRedundancy()
	coretest.RestartWithEditedRecords(c, func(v *record.Vm) {
		v.Spec.Disks = []*apiv1.DiskSpec{{Id: spare.Id, Name: spare.Name, SizeBytes: spare.SizeBytes}}
	})
	started := c.StartVM("vm", "host-1")
	c.SetReachable(c.Hosts[1], false)
	c.SwitchStores(c.Stores[3:], nil)
	c.RestoreEtcd(backup)
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(20 * time.Second)
	var violation error
	if hosts := c.World.ListRunningHosts(started.Spec.Id); len(hosts) > 1 {
		violation = fmt.Errorf("the VM runs on %v", hosts)
		c.World.Violations = slices.DeleteFunc(c.World.Violations, func(text string) bool { return strings.HasPrefix(text, "VM vm runs on") })
	}
	knownissue.ExpectFailure(t, "old-backup-lacks-all-nodes-of-vm", violation)
}

func TestBackupOfAnEarlierReleaseBootsNoSecondCopyBesideAHostThatItLacks(t *testing.T) {
	for _, isDiskRecorded := range []bool{false, true} {
		for confirmationCount := range 2 {
			c := newClusterWithSpareDisk(t)
			c.StopAndWait("vm")
			backup := c.TakeSnapshot()
			delete(backup, (&record.Feature{Name: feature.Records5.Name}).GetKey())
			delete(backup, (&record.Host{Name: "host-1"}).GetKey())
			if !isDiskRecorded {
				delete(backup, (&record.Disk{Name: "spare"}).GetKey())
			}
			_, err := attachSpareDisk(c)
			require.NoError(t, err)
			coretest.RestartWithEditedRecords(c, func(v *record.Vm) { v.Spec.Disks = v.Spec.Disks[1:] })
			started := c.StartVM("vm", "host-1")
			c.SetReachable(c.Hosts[1], false)
			c.RestoreEtcd(backup)
			for range confirmationCount {
				c.Sleep(20 * time.Second)
				c.RestoreEtcd(c.TakeSnapshot())
			}
			coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
			for range 2 {
				c.Sleep(20 * time.Second)
				c.RequireRunningHosts(started, "host-1")
				require.Contains(t, c.GetVM("vm").Reason, "host confirm-down host-1")
				c.RestartController(0)
			}
			c.Hosts[1].PowerOff()
			coretest.MustCall(c, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: "host-1"})
			c.WaitForVMState("vm", coretest.StateRunning)
			require.False(t, coretest.ListRecords[*record.Vm](c)[0].MayLackDisks)
		}
	}
}
