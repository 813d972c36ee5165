package segments_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/vdisk"
)

func TestSegmentCountFollowsTheSizesOfDiskAndStores(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 20)
	for name, test := range map[string]struct {
		sizeBytes, stripeBytes uint64
		segmentCount           uint32
	}{
		"small": {128 << 20, 0, 2}, "medium": {100 << 30, vdisk.StripeBytes, 4}, "large": {2 << 40, vdisk.StripeBytes, 8}, "largest": {64 << 40, vdisk.StripeBytes, 16},
	} {
		created := c.CreateDisk(name, test.sizeBytes)
		require.Equal(t, test.stripeBytes, created.StripeBytes, name)
		require.Equal(t, test.segmentCount, created.SegmentCount, name)
	}
	for _, s := range c.Stores {
		s.Health.CapacityBytes = 320 << 30
		s.SendHeartbeat()
	}
	c.Sleep(time.Second)
	require.EqualValues(t, 10, c.CreateDisk("on-small-stores", 100<<30).SegmentCount)
}

func TestStripedDisksAreAdoptedAndRecoveredWithTheirLayout(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	backup, spec := c.TakeMarkedBackup(), coretest.NewSpec("vm")
	spec.Disks[0].SizeBytes = 1 << 30
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	detached := c.CreateDisk("detached", 1<<30)
	c.WaitForRedundancy()
	c.RestoreEtcd(backup)
	c.WaitForVMCount(1)
	coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: detached.Id, Name: "detached"})
	c.WaitForRedundancy()
	for _, name := range []string{"vm-0", "detached"} {
		require.EqualValues(t, vdisk.StripeBytes, c.GetDisk(name).StripeBytes, name)
		require.EqualValues(t, 4, c.GetDisk(name).SegmentCount, name)
	}

	c.SwitchStores(c.Stores[:2], nil)
	c.AddStores(2)
	segment := coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "detached"}).Segments[1]
	require.Equal(t, []uint64{4 << 20, 256 << 20, 4 << 20, 16 << 20}, []uint64{segment.OffsetBytes, segment.SizeBytes, segment.StripeBytes, segment.StrideBytes})
}
