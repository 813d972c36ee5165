package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/vdisk"
)

func fillStores(c *coretest.Cluster) {
	for _, s := range c.Stores {
		s.Health.IsFull = true
	}
	c.WaitUntil("new blocks wait", func() bool { return c.GetDisk("spare").WaitingSegmentCount > 0 })
}

func TestFullStoreRefusesHotPlugOnlyWithoutAQuorumForTheFence(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	fillStores(c)
	c.SwitchStores(c.Stores[:2], nil)
	c.Sleep(10 * time.Second)
	coretest.RequireRefusal(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "spare"}, codes.FailedPrecondition, "has no quorum")
	c.SwitchStores(nil, c.Stores[:2])
	c.Sleep(10 * time.Second)
	require.Contains(t, c.GetDisk("spare").Problem, "is full")
	_, err := attachSpareDisk(c)
	require.NoError(t, err)
	requireDiskCount(c, 2)
}

func TestDiskOnAFullStoreIsFencedAndLeavesItsVM(t *testing.T) {
	c := newClusterWithPendingDetachment(t)
	diskID, grantNumber := vdisk.ID(c.GetDisk("spare").Id), c.GetVM("vm").GrantNumber
	fillStores(c)
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.StopAndWait("vm")
	c.WaitUntil("the disk has left", func() bool { return c.GetDisk("spare").VmName == "" })
	require.Greater(t, c.World.GetFenceGrantNumber(diskID), grantNumber)
}
