package snapshots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
)

func TestRestoredSnapshotAndCloneOfDeletedDisksCanBeDeleted(t *testing.T) {
	c := newClusterWithSnapshot(t)
	startClone(c)
	waitForWorker(c)
	backup := c.TakeSnapshot()
	deleteAll := func() {
		coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "clone"})
		coretest.MustCall(c, coretest.AsQuery(func(leader *core.Core, request *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
			return leader.Snapshots.DeleteSnapshot(request)
		}), &apiv1.DeleteSnapshotRequest{Name: "daily"})
		coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
		c.Sleep(5 * time.Second)
	}
	deleteAll()

	c.RestoreEtcd(backup)
	c.Sleep(10 * time.Second)
	listed, err := c.Term.Core.Snapshots.ListSnapshots(&apiv1.ListSnapshotsRequest{})
	require.NoError(t, err)
	require.Equal(t, apiv1.SnapshotState_SNAPSHOT_STATE_DAMAGED, listed.Snapshots[0].State)
	require.Contains(t, coretest.ListRecords[*record.DiskClone](c)[0].Failure, "was deleted")
	coretest.RequireRefusal(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "new", VmName: "vm"}, codes.FailedPrecondition, "was deleted")
	deleteAll()
	require.Empty(t, coretest.ListRecords[*record.Disk](c))
}
