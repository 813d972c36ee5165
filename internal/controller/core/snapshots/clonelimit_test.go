package snapshots_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const maxCopiesPerWorker, maxCopiesPerSource = 2, 4

// startClones clones the snapshot "daily" or "other", and returns the names of the new disks.
func startClones(c *coretest.Cluster, snapshotName string, cloneCount int) (names []string) {
	sourceName := map[string]string{"daily": "vm-0", "other": "other-0"}[snapshotName]
	for index := range cloneCount {
		names = append(names, fmt.Sprint(snapshotName, "-clone-", index))
		coretest.MustCall(c, cloneDisk, &apiv1.CloneDiskRequest{Name: names[index], SourceDiskName: sourceName, SnapshotName: snapshotName})
	}
	c.Sleep(time.Second)
	return names
}

// listRunningClones requires that no clone has failed, and that each worker is within its limit.
func listRunningClones(t *testing.T, c *coretest.Cluster, names []string) (running []string) {
	copyCounts := map[string]int{}
	for _, name := range names {
		view := coretest.MustCall(c, func(leader *core.Core, request *apiv1.GetDiskCloneRequest) (core.Query[*apiv1.DiskClone], error) {
			return leader.Snapshots.GetDiskClone(request)
		}, &apiv1.GetDiskCloneRequest{Name: name})
		require.False(t, view.HasFailed, view.Problem)
		if view.Store != "" {
			running = append(running, name)
			copyCounts[view.Store]++
			require.LessOrEqual(t, copyCounts[view.Store], maxCopiesPerWorker, view.Store)
		}
	}
	return running
}

func deleteClone(c *coretest.Cluster, name string) {
	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: name})
}

func TestCopiesAreLimitedPerSourceAndPerWorkerAlsoAfterAFailover(t *testing.T) {
	c := newClusterWithSnapshot(t)
	c.CreateVM("other", "")
	coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "other", VmName: "other"})
	names := startClones(c, "daily", 24)
	require.Equal(t, names[:maxCopiesPerSource], listRunningClones(t, c, names))
	allNames := append(startClones(c, "other", 24), names...)
	require.Len(t, listRunningClones(t, c, allNames), len(c.Stores)*maxCopiesPerWorker)

	c.RestartController(0)
	c.Sleep(10 * time.Second)
	require.Len(t, listRunningClones(t, c, allNames), len(c.Stores)*maxCopiesPerWorker)
	require.LessOrEqual(t, len(listRunningClones(t, c, names)), maxCopiesPerSource)

	c.SwitchStores(c.Stores[:1], nil)
	c.Sleep(10 * time.Second)
	require.Len(t, listRunningClones(t, c, allNames), (len(c.Stores)-1)*maxCopiesPerWorker)
	c.SwitchStores(nil, c.Stores[:1])
	c.Sleep(10 * time.Second)
	require.Len(t, listRunningClones(t, c, allNames), len(c.Stores)*maxCopiesPerWorker)
}

func TestCutDoesNotWaitForACopySlot(t *testing.T) {
	c := newClusterWithSnapshot(t)
	c.CreateVM("other", "")
	coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "other", VmName: "other"})
	c.CreateEmptyDisk("unused")
	startClones(c, "daily", 8)
	startClones(c, "other", 8)
	for _, s := range c.Stores {
		s.Task = nil
	}
	c.Term.Apply(func(leader *core.Core) {
		_, err := createSnapshot(leader, &apiv1.CreateSnapshotRequest{RequestId: 1, Name: "cut", DiskName: "unused"})
		require.NoError(t, err)
	})
	require.NotZero(t, waitForWorker(c).Task.GetCutId())
}

func TestFailedCopyYieldsItsSlotAndDoesNotTimeOutInTheQueue(t *testing.T) {
	c := newClusterWithSnapshot(t)
	names := startClones(c, "daily", maxCopiesPerSource+2)
	worker := waitForWorker(c)
	failedName := worker.Task.Disks[0].Disk.Name
	worker.ReportTask(&nodepb.TaskReport{HasEnded: true, Error: "no quorum"})
	c.Sleep(3 * time.Minute)
	running := listRunningClones(t, c, names)
	require.NotContains(t, running, failedName)
	require.Contains(t, running, names[maxCopiesPerSource])

	deleteClone(c, names[maxCopiesPerSource+1]) // It waits before the failed one.
	deleteClone(c, names[maxCopiesPerSource])
	require.Equal(t, names[:maxCopiesPerSource], listRunningClones(t, c, names[:maxCopiesPerSource]))
}

const cloneDataBytes, fittingCloneCount = 32 * coretest.Mebibyte, 8

// fillStoresWithClones starts as many clones as the store nodes have space for.
func fillStoresWithClones(t *testing.T) (c *coretest.Cluster, names []string) {
	c = newClusterWithSnapshot(t)
	snapshots := []*nodepb.SnapshotSpace{{Id: coretest.ListRecords[*record.Snapshot](c)[0].CutId}}
	for _, s := range c.Stores {
		// New data may fill a node to 75%.
		s.Health.CapacityBytes, s.Health.LiveBytes = (1+fittingCloneCount)*cloneDataBytes*4/3+coretest.Mebibyte, new(uint64(cloneDataBytes))
		s.Health.Snapshots = []*nodepb.SnapshotReport{{DiskId: c.GetDisk("vm-0").Id, Snapshots: snapshots, CurrentBytes: cloneDataBytes}}
	}
	c.Sleep(2 * time.Second)
	return c, startClones(c, "daily", fittingCloneCount)
}

func TestQueuedCloneReservesItsSpace(t *testing.T) {
	c, names := fillStoresWithClones(t)
	request := &apiv1.CloneDiskRequest{Name: "clone", SourceDiskName: "vm-0", SnapshotName: "daily"}
	_, err := coretest.Call(c, cloneDisk, request)
	require.ErrorContains(t, err, "free space")
	deleteClone(c, names[fittingCloneCount-1])
	coretest.MustCall(c, cloneDisk, request)
}

func TestQueuedCloneKeepsItsSpaceAndItsTurn(t *testing.T) {
	c, names := fillStoresWithClones(t)
	for _, s := range c.Stores {
		s.Health.LiveBytes = new(uint64(3 * cloneDataBytes))
	}
	c.Sleep(2 * time.Second)
	deleteClone(c, names[0])
	c.Sleep(time.Second)
	require.Equal(t, names[1:1+maxCopiesPerSource], listRunningClones(t, c, names[1:]))
}

func TestCopyWaitsForTheSizeOfItsSnapshot(t *testing.T) {
	c := newClusterWithSnapshot(t)
	cutID, diskID := coretest.ListRecords[*record.Snapshot](c)[0].CutId, c.GetDisk("vm-0").Id
	reportCuts := func(cuts ...*nodepb.SnapshotSpace) {
		for _, s := range c.Stores {
			s.Health.Snapshots = []*nodepb.SnapshotReport{{DiskId: diskID, Snapshots: cuts}}
		}
		c.Sleep(5 * time.Second)
	}
	reportCuts() // A new leader has no report either.
	names := startClones(c, "daily", 1)
	require.Empty(t, listRunningClones(t, c, names))
	reportCuts(&nodepb.SnapshotSpace{Id: cutID})
	require.Equal(t, names, listRunningClones(t, c, names))
}

func TestCopiedDataIsNoLongerReserved(t *testing.T) {
	c, names := fillStoresWithClones(t)
	deleteClone(c, names[fittingCloneCount-1])
	worker := waitForWorker(c)
	for _, s := range c.Stores {
		s.Health.LiveBytes = new(uint64(2 * cloneDataBytes))
		s.SendHeartbeat(&nodepb.SegmentReport{DiskId: worker.Task.Disks[0].Disk.Id, ConfigurationVersion: 1, IsVoting: true, LiveBytes: cloneDataBytes})
	}
	c.Sleep(2 * time.Second)
	worker.ReportTask(&nodepb.TaskReport{DoneBytes: cloneDataBytes})
	c.Sleep(time.Second)
	coretest.MustCall(c, cloneDisk, &apiv1.CloneDiskRequest{Name: "clone", SourceDiskName: "vm-0", SnapshotName: "daily"})
}
