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
)

// newClusterWithSpareDisk has the QEMU VM "vm" on host-0, and the detached disk "spare".
func newClusterWithSpareDisk(t *testing.T) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, 2, 3)
	spec := coretest.NewSpec("vm")
	spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
	c.CreateDisk("spare", 64*coretest.Mebibyte)
	c.WaitForRedundancy()
	return c
}

func attachSpareDisk(c *coretest.Cluster) (*apiv1.Vm, error) {
	return coretest.Call(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "spare"})
}

// requireDiskCount checks both the record of "vm" and the assignment of its copy.
func requireDiskCount(c *coretest.Cluster, expectedCount int) {
	c.T.Helper()
	view := c.GetVM("vm")
	require.Len(c.T, view.Spec.Disks, expectedCount)
	require.Len(c.T, c.World.GetHost(view.Host).GetAssignment(view.Spec.Id).Spec.Disks, expectedCount)
}

func TestAttachedDiskMovesWithItsVMUntilItIsDetached(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	attached, err := attachSpareDisk(c)
	require.NoError(t, err)
	require.Equal(t, apiv1.PlugState_PLUG_STATE_UNSPECIFIED, attached.Spec.Disks[1].PlugState)
	c.RestartController(0)
	c.MigrateVM("vm", "host-1")
	requireDiskCount(c, 2)
	coretest.MustCall(c, (*core.Core).DetachDisk, &apiv1.DetachDiskRequest{Name: "vm", DiskName: "spare"})
	requireDiskCount(c, 1)
	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "spare"})
}

func TestFailedAttachmentReportsItsCauseAndLeavesTheDiskDetached(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	c.Hosts[0].DiskChangeError = errors.New("the bridge has no free slot")
	coretest.RequireRefusal(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "spare"}, codes.Aborted, "no free slot")
	requireDiskCount(c, 1)
}

func TestRestoredVMAdoptsAnAttachedDiskOnceNoOtherRecordHasIt(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	spec := coretest.NewSpec("other")
	spec.Disks = []*apiv1.DiskSpec{{Name: "spare"}}
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	backup := c.TakeSnapshot()
	c.DeleteKeepingDisks("other")
	c.WaitForVMCount(1)
	c.MigrateVM("vm", "host-1")
	_, err := attachSpareDisk(c)
	require.NoError(t, err)

	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	require.Contains(t, coretest.ListRecords[*record.Vm](c)[1].Reason, `attaches disk "spare" to VM "other"`)
	c.DeleteKeepingDisks("other")
	c.WaitForVMState("vm", coretest.StateRunning)
	requireDiskCount(c, 2)
}

func TestDetachedDiskIsExactOnlyUpToItsOwnLastGrant(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
	c.StopAndWait("vm")
	coretest.RestartWithEditedRecords(c, func(disk *record.Disk) { disk.ExactGrantNumber = 100 })
	coretest.MustCall(c, (*core.Core).DetachDisk, &apiv1.DetachDiskRequest{Name: "vm", DiskName: "spare"})
	detached := coretest.ListRecords[*record.Disk](c)[0]
	require.Equal(t, detached.LastGrantNumber, detached.ExactGrantNumber)
}

func TestVMOfAnEarlierReleaseGetsItsBridgeAtItsNextStart(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	c.StopAndWait("vm")
	coretest.RestartWithEditedRecords(c, func(vm *record.Vm) { vm.Spec.HasDiskBridge = false })
	c.StartVM("vm", "")
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
}

func TestSuspendedGuestGetsADiskOnlyAfterItWakes(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	vmID := c.GetVM("vm").Spec.Id
	c.Hosts[0].SetGuestState(vmID, apiv1.GuestState_GUEST_STATE_SUSPENDED)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_SUSPENDED)
	coretest.RequireRefusal(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "spare"}, codes.FailedPrecondition, "vm migrate vm")
	requireDiskCount(c, 1)

	c.Hosts[0].SetGuestState(vmID, apiv1.GuestState_GUEST_STATE_UNSPECIFIED)
	c.WaitForVMState("vm", coretest.StateRunning)
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
}
