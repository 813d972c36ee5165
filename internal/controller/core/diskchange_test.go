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
	"drainless/internal/handoff"
	"drainless/internal/rpc/vdisk"
)

// newClusterWithPendingDetachment is newClusterWithSpareDisk whose guest does not release "spare" while it is on host-0.
func newClusterWithPendingDetachment(t *testing.T) *coretest.Cluster {
	c := newClusterWithSpareDisk(t)
	attached, err := attachSpareDisk(c)
	require.NoError(t, err)
	c.Hosts[0].SetUnplugIgnored(attached.Spec.Id, true)
	coretest.RequireRefusal(c, (*core.Core).DetachDisk, &apiv1.DetachDiskRequest{Name: "vm", DiskName: "spare"}, codes.Aborted, "has not released")
	return c
}

// scheduleCall starts a call beside the one that the test makes next.
func scheduleCall[Request, Response any](c *coretest.Cluster, delay time.Duration, start func(*core.Core, Request) (Response, error), request Request) {
	c.World.Schedule(delay, func() {
		c.Term.Apply(func(leader *core.Core) {
			_, err := start(leader, request)
			require.NoError(c.T, err)
		})
	})
}

func TestStopCompletesAPendingDetachment(t *testing.T) {
	c := newClusterWithPendingDetachment(t)
	c.StopAndWait("vm")
	require.Empty(t, c.GetDisk("spare").VmName)
}

func TestDeletionOfAVMKeepsItsDetachingDisk(t *testing.T) {
	for _, isEndPresumed := range []bool{false, true} {
		c := newClusterWithPendingDetachment(t)
		if isEndPresumed {
			c.ConfirmRunningHostDown(c.Hosts[0])
		}
		coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
		require.Len(t, coretest.ListRecords[*record.Disk](c), 1)
		require.Equal(t, "spare", c.GetFirstDisk().Name)
	}
}

func TestColdStartFencesADetachingDiskBeforeItLeaves(t *testing.T) {
	c := newClusterWithPendingDetachment(t)
	c.ConfirmRunningHostDown(c.Hosts[0])
	vmID := c.GetVM("vm").Spec.Id
	oldGrant, err := vdisk.VerifyToken[vdisk.Grant](coretest.VerifyInsecurely, c.Hosts[0].GetAssignment(vmID).Disks[1].Grant)
	require.NoError(t, err)
	c.StartVM("vm", "host-1")
	c.WaitUntil("the disk has left", func() bool { return c.GetDisk("spare").VmName == "" })
	require.False(t, c.World.TryFenceDisk(oldGrant, 2))
}

func TestDetachmentWaitsThroughAMigration(t *testing.T) {
	c := newClusterWithPendingDetachment(t)
	c.Hosts[1].ResumeDelay = 100 * time.Millisecond
	c.InjectAt(c.Hosts[0], handoff.Kind_KIND_STATE, func() { c.SetReachable(c.Hosts[1], false) })
	c.World.Schedule(2*time.Second, func() { c.SetReachable(c.Hosts[1], true) })
	scheduleCall(c, 100*time.Millisecond, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm"})
	detachDisk(c, "vm", "spare")
	require.Equal(t, "host-1", c.GetVM("vm").Host)
}

func TestAttachmentThatFailsBesideAStopIsAnError(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	c.Hosts[0].DiskChangeError = errors.New("the VM is stopping")
	c.Hosts[0].SetUnplugIgnored(c.GetVM("vm").Spec.Id, true)
	scheduleCall(c, time.Second, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
	coretest.RequireRefusal(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "spare"}, codes.Aborted, "is not attached")
}

func TestStandinGetsADiskOnlyWithOverwrite(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	c.StopAndWait("vm")
	coretest.RestartWithEditedRecords(c, func(v *record.Vm) { v.Spec.Vmm = &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{}} })
	coretest.RequireRefusal(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "spare"}, codes.FailedPrecondition, "would destroy the data")
	coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "spare", Overwrite: true})
}

func TestDetachedDiskDoesNotWaitForItsFormerHost(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
	detachDisk(c, "vm", "spare")
	c.RestartController(0)
	c.Sleep(time.Second)
	c.SetReachable(c.Hosts[0], false)
	coretest.MustCall(c, (*core.Core).CreateVM, newRequestWithDisk("other", "host-1", "spare"))
}

func TestGrowthEndsWhenItsDiskIsAttachedOrDeleted(t *testing.T) {
	request := &apiv1.UpdateDiskRequest{Name: "spare", SizeBytes: new(uint64(128 * coretest.Mebibyte))}
	c := newClusterWithSpareDisk(t)
	scheduleCall(c, time.Millisecond, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "spare"})
	require.Equal(t, "vm", coretest.MustCall(c, (*core.Core).UpdateDisk, request).VmName)

	c = newClusterWithSpareDisk(t)
	scheduleCall(c, time.Millisecond, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "spare"})
	coretest.RequireRefusal(c, (*core.Core).UpdateDisk, request, codes.NotFound, "has been deleted")
}

func TestKilledExportBlocksNothingOnceItIsOverdue(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	c.StopAndWait("vm")
	c.GrantDisk("spare")
	request := &apiv1.UpdateDiskRequest{Name: "spare", SizeBytes: new(uint64(128 * coretest.Mebibyte))}
	coretest.RequireRefusal(c, (*core.Core).UpdateDisk, request, codes.FailedPrecondition, "10s after it was killed")
	c.Sleep(11 * time.Second)
	coretest.MustCall(c, (*core.Core).UpdateDisk, request)
	c.GrantDisk("spare")
	c.Sleep(11 * time.Second)
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
}

func TestRecordsOfAnEarlierReleaseWithoutADiskCanBeRepaired(t *testing.T) {
	for name, edit := range map[string]func(*record.Vm){
		"no disk":               func(v *record.Vm) { v.Spec.Disks = nil },
		"only a detaching disk": func(v *record.Vm) { v.Spec.Disks[0].PlugState = apiv1.PlugState_PLUG_STATE_DETACHING },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSpareDisk(t)
			c.StopAndWait("vm")
			coretest.RestartWithEditedRecords(c, edit)
			_, err := coretest.Call(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
			require.ErrorContains(t, err, "`vm attach vm DISK`")
			_, err = attachSpareDisk(c)
			require.NoError(t, err)
			require.Zero(t, c.StartVM("vm", "").Spec.Disks[0].BridgeSlot)
		})
	}
}
