package snapshots_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

func createSnapshot(leader *core.Core, request *apiv1.CreateSnapshotRequest) (core.Query[*apiv1.Snapshot], error) {
	return leader.Snapshots.CreateSnapshot(request)
}

func cloneDisk(leader *core.Core, request *apiv1.CloneDiskRequest) (core.Query[*apiv1.DiskClone], error) {
	return leader.Snapshots.CloneDisk(request)
}

func getClone(c *coretest.Cluster) *apiv1.DiskClone {
	return coretest.MustCall(c, func(leader *core.Core, request *apiv1.GetDiskCloneRequest) (core.Query[*apiv1.DiskClone], error) {
		return leader.Snapshots.GetDiskClone(request)
	}, &apiv1.GetDiskCloneRequest{Name: "clone"})
}

// newClusterWithSnapshot has the snapshot "daily" of the running VM "vm".
func newClusterWithSnapshot(t *testing.T) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "")
	c.WaitForRedundancy()
	coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "daily", VmName: "vm"})
	return c
}

func startClone(c *coretest.Cluster) {
	coretest.MustCall(c, cloneDisk, &apiv1.CloneDiskRequest{Name: "clone", SourceDiskName: "vm-0", SnapshotName: "daily"})
}

// waitForWorker returns the store node that gets the next task.
func waitForWorker(c *coretest.Cluster) *simhost.Store {
	hasTask := func(s *simhost.Store) bool { return s.Task != nil }
	c.WaitUntil("a store node has a task", func() bool { return slices.ContainsFunc(c.Stores, hasTask) })
	return c.Stores[slices.IndexFunc(c.Stores, hasTask)]
}

func endTask(c *coretest.Cluster, worker *simhost.Store) {
	grant := worker.Task.Disks[0]
	worker.ReportTask(&nodepb.TaskReport{HasEnded: true, StoreStates: [][]byte{coretest.EncodeStoreState(grant.Disk.Id, grant.GrantNumber, 1, 1, 1)}})
	worker.Task = nil
	c.Sleep(time.Second)
}

func TestSnapshotOutlastsAFailoverAndItsDeletionLeavesATombstone(t *testing.T) {
	c := newClusterWithSnapshot(t)
	c.RestartController(0)
	c.Sleep(time.Second)
	stored := coretest.ListRecords[*record.Snapshot](c)[0]
	require.True(t, stored.IsReady)
	coretest.MustCall(c, coretest.AsQuery(func(leader *core.Core, request *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
		return leader.Snapshots.DeleteSnapshot(request)
	}), &apiv1.DeleteSnapshotRequest{Name: "daily"})
	require.Empty(t, coretest.ListRecords[*record.Snapshot](c))
	require.Contains(t, c.Etcd, (&record.CutTombstone{Id: stored.CutId}).GetKey())
}

func TestNextLeaderRepeatsAnOpenCutUnderANewIDAndWithTheGrownSize(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	vmID := c.CreateVM("vm", "").Spec.Id
	c.WaitUntil("the warmup has ended", c.IsWarm)
	c.SetReachable(c.Hosts[0], false)
	c.Term.Apply(func(leader *core.Core) {
		_, err := createSnapshot(leader, &apiv1.CreateSnapshotRequest{RequestId: vmID, Name: "daily", VmName: "vm"})
		require.NoError(t, err)
		_, err = leader.UpdateDisk(&apiv1.UpdateDiskRequest{Name: "vm-0", SizeBytes: new(uint64(96 * coretest.Mebibyte))})
		require.NoError(t, err)
	})
	c.Sleep(time.Second)
	require.Len(t, coretest.ListRecords[*record.Snapshot](c), 1)
	const openCutID = 7
	coretest.RestartWithEditedRecords(c, func(stored *record.Snapshot) { stored.CutId = openCutID })
	c.SetReachable(c.Hosts[0], true)
	c.Sleep(10 * time.Second)
	stored := coretest.ListRecords[*record.Snapshot](c)[0]
	require.True(t, stored.IsReady)
	require.NotContains(t, []uint64{0, openCutID}, stored.CutId)
	require.Contains(t, c.Etcd, (&record.CutTombstone{Id: openCutID}).GetKey())
	require.EqualValues(t, 96*coretest.Mebibyte, stored.Disks[0].SizeBytes)
}

func TestCloneContinuesFromItsSavedProgressAfterAFailover(t *testing.T) {
	c := newClusterWithSnapshot(t)
	startClone(c)
	require.Len(t, coretest.ListRecords[*record.DiskClone](c), 1)
	worker := waitForWorker(c)
	worker.ReportTask(&nodepb.TaskReport{NextBlocks: []uint64{100}, DoneBytes: 4096})
	c.Sleep(time.Second)
	worker.Task = nil
	c.RestartController(0)
	worker = waitForWorker(c)
	require.Equal(t, []uint64{100}, worker.Task.GetCopy().NextBlocks)
	endTask(c, worker)
	require.True(t, getClone(c).IsComplete)
	require.Empty(t, coretest.ListRecords[*record.DiskClone](c))
}

func TestCloneFailsIfAnImportTakesItsDiskWhileNoWorkerIsConnected(t *testing.T) {
	c := newClusterWithSnapshot(t)
	startClone(c)
	waitForWorker(c)
	c.SwitchStores(c.Stores, nil)
	c.Sleep(time.Second)
	// No failed attempt may claim the number of a grant that it has not got.
	issuedNumber := coretest.ListRecords[*record.Disk](c)[0].LastGrantNumber
	require.Equal(t, issuedNumber, coretest.ListRecords[*record.DiskClone](c)[0].GrantNumber)
	coretest.RestartWithEditedRecords(c, func(disk *record.Disk) { disk.LastGrantNumber++ })
	c.SwitchStores(nil, c.Stores)
	c.Sleep(10 * time.Second)
	require.Contains(t, getClone(c).Problem, "has taken over the disk")
}

func TestRestoredSnapshotIsReadyWithAQuorumAndTrustedWithAllVoters(t *testing.T) {
	c := newClusterWithSnapshot(t)
	c.SwitchStores(c.Stores, nil)
	c.RestoreEtcd(c.TakeSnapshot())
	for index, s := range c.Stores {
		require.True(t, coretest.ListRecords[*record.Snapshot](c)[0].IsRestored)
		s.Start()
		c.Sleep(3 * time.Second)
		require.Equal(t, index > 0, listSnapshots(c)[0].State == apiv1.SnapshotState_SNAPSHOT_STATE_READY)
	}
	require.False(t, coretest.ListRecords[*record.Snapshot](c)[0].IsRestored)
}

// The cut may have been confirmed after the backup.
func TestRestoreEndsAnOpenSnapshotWithoutDeletingItsCut(t *testing.T) {
	c := newClusterWithSnapshot(t)
	c.SwitchStores(c.Stores, nil)
	coretest.RestartWithEditedRecords(c, func(stored *record.Snapshot) { stored.IsReady, stored.IsRestored = false, true })
	require.Empty(t, coretest.ListRecords[*record.Snapshot](c))
	require.Empty(t, coretest.ListRecords[*record.CutTombstone](c))
}
