package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestDelayedReleaseDoesNotReplaceALaterStoreState(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.ExitGuestWithState(created, coretest.EncodeStoreState(diskID, 1, 10, 10, 10))
	c.GrantDisk("vm-0")
	expected := coretest.EncodeStoreState(diskID, 3, 30, 30, 30)
	c.ExitGuestWithState(c.StartVM("vm", ""), expected)
	c.RestartController(0)
	c.ReleaseDisk(diskID, coretest.EncodeStoreState(diskID, 2, 20, 20, 20))
	require.Equal(t, expected, c.GrantDisk("vm-0").MergedStoreState)
}

// The VM starts before the release arrives, and never reaches the first member.
func TestStopDoesNotReplaceALaterPositionOfAnEarlierGrant(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.ExitGuestWithState(created, coretest.EncodeStoreState(diskID, 1, 10, 10, 10))
	c.GrantDisk("vm-0")
	running := c.StartVM("vm", "")
	c.ReleaseDisk(diskID, coretest.EncodeStoreState(diskID, 2, 20, 20, 20))
	c.ExitGuestWithState(running, coretest.EncodeStoreState(diskID, 3, 10, 30, 30))
	c.RestartController(0)
	require.Equal(t, coretest.EncodeStoreState(diskID, 3, 20, 30, 30), c.GrantDisk("vm-0").MergedStoreState)
}

func TestInvalidStoreStateDoesNotReplaceAValidOne(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	expected := coretest.EncodeStoreState(diskID, 1, 10, 10, 10)
	c.ExitGuestWithState(created, expected)
	c.ExitGuestWithState(c.StartVM("vm", ""), []byte("invalid"))
	request := &apiv1.ReleaseDiskRequest{DiskId: diskID, StoreState: coretest.EncodeStoreState(diskID+1, 3, 30, 30, 30)}
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).ReleaseDisk), request, codes.InvalidArgument, "belongs to disk")
	require.Equal(t, expected, c.GrantDisk("vm-0").MergedStoreState)
}
