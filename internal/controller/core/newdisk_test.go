package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
)

func TestUnverifiedReplicasOfANewDiskAreNoOutageAtFirst(t *testing.T) {
	c := newClusterWithSpareDisk(t)
	for _, s := range c.Stores {
		s.EditReport = func(report *nodepb.SegmentReport) { report.IsUnverified = true }
	}
	c.CreateVM("new", "host-0")
	c.CreateDisk("attached", 16*coretest.Mebibyte)
	c.CreateDisk("resized", 16*coretest.Mebibyte)
	c.WaitUntil("the replicas are reported", func() bool { return c.GetDisk("resized").WaitingSegmentCount > 0 })
	require.NotZero(t, c.GetDisk("new-0").WaitingSegmentCount)
	require.Empty(t, c.GetVM("new").Reason)
	coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "vm", DiskName: "attached"})
	coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "resized", SizeBytes: new(uint64(32 * coretest.Mebibyte))})

	c.Sleep(3 * time.Second)
	require.Contains(t, c.GetVM("new").Reason, "has no quorum")
	coretest.RequireRefusal(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "resized", SizeBytes: new(uint64(64 * coretest.Mebibyte))},
		codes.FailedPrecondition, "has no quorum")
}
