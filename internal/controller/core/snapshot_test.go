package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

func createSnapshot(leader *core.Core, request *apiv1.CreateSnapshotRequest) (core.Query[*apiv1.Snapshot], error) {
	return leader.Snapshots.CreateSnapshot(request)
}

func listSnapshots(c *coretest.Cluster) []*apiv1.Snapshot {
	response, err := c.Term.Core.Snapshots.ListSnapshots(&apiv1.ListSnapshotsRequest{})
	require.NoError(c.T, err)
	return response.Snapshots
}

func TestSnapshotOutlastsTheVariablesOfItsDeletedVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	createUEFIVM(c, 1)
	require.Len(t, coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "last", VmName: "vm"}).DiskNames, 2)
	c.DeleteKeepingDisks("vm")
	kept := listSnapshots(c)[0]
	require.Equal(t, apiv1.SnapshotState_SNAPSHOT_STATE_READY, kept.State, kept.Problem)
	require.Equal(t, []string{"vm-0"}, kept.DiskNames)
}

func TestSnapshotFailsIfItsVMGetsAnotherDisk(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "host-0")
	c.StopAndWait("vm")
	c.CreateEmptyDisk("data")
	var creation core.Query[*apiv1.Snapshot]
	var err error
	c.Term.Apply(func(leader *core.Core) {
		creation, err = createSnapshot(leader, &apiv1.CreateSnapshotRequest{Name: "partial", VmName: "vm"})
		require.NoError(t, err)
		_, err = leader.AttachDisk(&apiv1.AttachDiskRequest{Name: "vm", DiskName: "data"})
		require.NoError(t, err)
	})
	_, _, err = creation.Poll()
	require.ErrorContains(t, err, "attached or detached meanwhile")
	require.Empty(t, listSnapshots(c))
}
