package snapshots_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/core/snapshots"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

func restartWithLimits(c *coretest.Cluster, limits snapshots.Limits) {
	c.Config.SnapshotLimits = limits
	c.RestartController(0)
	c.Sleep(time.Second)
}

func snapshotVM(c *coretest.Cluster, name, vmName string) {
	coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: name, VmName: vmName})
}

func deleteByName(c *coretest.Cluster, name string) {
	coretest.MustCall(c, coretest.AsQuery(func(leader *core.Core, request *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
		return leader.Snapshots.DeleteSnapshot(request)
	}), &apiv1.DeleteSnapshotRequest{Name: name})
}

// The harness fails on a group with more snapshots than one disk can have.
func TestReportsAfterARestoreAreWrittenInSmallGroups(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	for _, vmName := range []string{"a", "b"} {
		c.CreateVM(vmName, "")
		for index := range vdisk.MaxSnapshotCount {
			snapshotVM(c, fmt.Sprint(vmName, index), vmName)
		}
	}
	c.RestoreEtcd(c.TakeSnapshot())
	c.Sleep(10 * time.Second)
	stored := coretest.ListRecords[*record.Snapshot](c)
	require.Len(t, stored, 2*vdisk.MaxSnapshotCount)
	require.False(t, slices.ContainsFunc(stored, (*record.Snapshot).GetIsRestored))
}

func TestClusterRefusesSnapshotsBeyondItsLimits(t *testing.T) {
	for text, limits := range map[string]snapshots.Limits{
		"has 2 snapshots, and its maximum is 2":                {SnapshotCount: 2, DiskCount: 1000, SegmentCount: 1000},
		"cover 8 disk segments, this one would add 4, and the": {SnapshotCount: 1000, DiskCount: 1000, SegmentCount: 11},
		"cover 2 disks, this one would add 1, and the maximum": {SnapshotCount: 1000, DiskCount: 2, SegmentCount: 1000},
	} {
		c := coretest.NewCluster(t, 1, 1, 3)
		spec := coretest.NewSpec("vm")
		spec.Disks[0].SizeBytes = 2 << 40
		coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
		snapshotVM(c, "first", "vm")
		limits.TombstoneCount = 10
		restartWithLimits(c, limits)
		snapshotVM(c, "second", "vm")
		coretest.RequireRefusal(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "third", VmName: "vm"}, codes.ResourceExhausted, text)
		deleteByName(c, "first")
		snapshotVM(c, "third", "vm")
	}
}

func TestTombstoneStaysUntilEveryMemberHasDroppedItsCut(t *testing.T) {
	limits := snapshots.DefaultLimits
	limits.TombstoneCount = 2
	c := newClusterWithSnapshot(t)
	restartWithLimits(c, limits)
	rotate := func(count int) {
		for range count {
			snapshotVM(c, "other", "vm")
			deleteByName(c, "other")
		}
	}
	c.Stores[2].Kill()
	deleteByName(c, "daily")
	rotate(5)
	restartWithLimits(c, limits)
	rotate(5)
	c.Stores[2].Start()
	c.Sleep(time.Minute)
	require.Empty(t, coretest.Read(c, func(leader *core.Core, request *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
		return leader.Snapshots.ListSnapshots(request)
	}, &apiv1.ListSnapshotsRequest{}).Snapshots)
	rotate(12)
	require.Len(t, coretest.ListRecords[*record.CutTombstone](c), limits.TombstoneCount)
}
