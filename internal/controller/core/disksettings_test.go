package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

func TestDiskSettingsReachTheGuestAlsoDuringAMigration(t *testing.T) {
	for _, isMigrating := range []bool{false, true} {
		c := coretest.NewCluster(t, 1, 2, 3)
		vmID := c.CreateVM("vm", "host-0").Spec.Id
		if isMigrating {
			c.SetTransferTime(time.Second)
			c.StartMigration("vm", "host-1")
			c.WaitUntil("the attempt is open", func() bool { return c.GetVM("vm").MigrationId != 0 })
		}
		const sizeBytes, maxIOPS, maxBytesPerSecond = 96 * coretest.Mebibyte, 100, 8 * coretest.Mebibyte
		coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{
			Name: "vm-0", SizeBytes: new(uint64(sizeBytes)), MaxIops: new(uint64(maxIOPS)), MaxBytesPerSecond: new(uint64(maxBytesPerSecond)),
		})
		c.RestartController(0)
		view := c.GetVM("vm")
		for _, spec := range []*apiv1.DiskSpec{view.Spec.Disks[0], c.World.GetHost(view.Host).GetAssignment(vmID).Spec.Disks[0]} {
			require.Equal(t, []uint64{sizeBytes, maxIOPS, maxBytesPerSecond}, []uint64{spec.SizeBytes, spec.MaxIops, spec.MaxBytesPerSecond})
		}
	}
}

func TestRunningVMHasTheRecordedLimitAfterARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	vmID := c.CreateVM("vm", "host-0").Spec.Id
	getAppliedIOPS := func() uint64 { return c.World.GetHost(c.GetVM("vm").Host).GetAssignment(vmID).Spec.Disks[0].MaxIops }
	backup := c.TakeMarkedBackup()
	const maxIOPS uint64 = 100
	coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "vm-0", MaxIops: new(maxIOPS)})
	require.Equal(t, maxIOPS, getAppliedIOPS())
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	require.Zero(t, c.GetVM("vm").Spec.Disks[0].MaxIops)
	require.Zero(t, getAppliedIOPS())
	c.StartMigration("vm", "host-1")
	c.WaitUntil("the VM is on host-1", func() bool { return c.GetVM("vm").Host == "host-1" })
	require.Zero(t, getAppliedIOPS())
}
