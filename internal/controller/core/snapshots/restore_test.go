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
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

func listSnapshots(c *coretest.Cluster) []*apiv1.Snapshot {
	return coretest.Read(c, func(leader *core.Core, request *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
		return leader.Snapshots.ListSnapshots(request)
	}, &apiv1.ListSnapshotsRequest{}).Snapshots
}

func requestSnapshotGrant(c *coretest.Cluster, name, diskName string) (*apiv1.GrantSnapshotResponse, error) {
	return coretest.Call(c, coretest.AsQuery(func(leader *core.Core, request *apiv1.GrantSnapshotRequest) (*apiv1.GrantSnapshotResponse, error) {
		return leader.Snapshots.GrantSnapshot(request, "operator")
	}), &apiv1.GrantSnapshotRequest{Name: name, DiskName: diskName})
}

func deleteSnapshot(c *coretest.Cluster, name string) {
	coretest.MustCall(c, coretest.AsQuery(func(leader *core.Core, request *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
		return leader.Snapshots.DeleteSnapshot(request)
	}), &apiv1.DeleteSnapshotRequest{Name: name})
}

func takeDailySnapshot(c *coretest.Cluster) *apiv1.Snapshot {
	return coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "daily", VmName: "vm"})
}

func restoreAndSettle(c *coretest.Cluster, backup map[string][]byte) {
	c.RestoreEtcd(backup)
	c.Sleep(10 * time.Second)
}

// newClusterWithBackup has the running VM "vm".
func newClusterWithBackup(t *testing.T) (*coretest.Cluster, map[string][]byte) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "")
	c.WaitForRedundancy()
	return c, c.TakeSnapshot()
}

func requireReadable(c *coretest.Cluster, name, diskName string) *apiv1.GrantSnapshotResponse {
	c.T.Helper()
	grant, err := requestSnapshotGrant(c, name, diskName)
	require.NoError(c.T, err)
	return grant
}

func TestRestoredRecordsAdoptALaterSnapshotWithItsOwnSize(t *testing.T) {
	c, backup := newClusterWithBackup(t)
	coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "vm-0", SizeBytes: new(uint64(96 * coretest.Mebibyte))})
	created := takeDailySnapshot(c)
	coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "vm-0", SizeBytes: new(uint64(128 * coretest.Mebibyte))})
	c.Stores[0].Kill()
	restoreAndSettle(c, backup)
	listed := listSnapshots(c)
	require.Len(t, listed, 1)
	require.Equal(t, []any{"daily", "vm", created.CreateUnixNs, apiv1.SnapshotState_SNAPSHOT_STATE_READY}, []any{listed[0].Name, listed[0].VmName, listed[0].CreateUnixNs, listed[0].State})
	require.EqualValues(t, 96*coretest.Mebibyte, requireReadable(c, "daily", "vm-0").SizeBytes)
}

func TestCutWithoutAManifestIsNeverReadableAndProtectsItsDisk(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	d := c.CreateEmptyDisk("logs")
	for cutID := range uint64(vdisk.MaxSnapshotCount) {
		c.World.AddCut(1+cutID, d.Id)
	}
	restoreAndSettle(c, c.TakeSnapshot())
	listed := listSnapshots(c)[0]
	require.EqualValues(t, vdisk.ReplicaCount, listed.ReplicaCount)
	_, err := requestSnapshotGrant(c, listed.Name, "logs")
	require.ErrorContains(t, err, "can only be deleted")
	_, err = coretest.Call(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "logs"})
	require.ErrorContains(t, err, "snapshot delete "+listed.Name)
	_, err = coretest.Call(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "daily", DiskName: "logs"})
	require.ErrorContains(t, err, "which is the maximum")
}

func TestForcedDeletionOfAVMKeepsTheSnapshotsOfLateStoreNodes(t *testing.T) {
	c, backup := newClusterWithBackup(t)
	takeDailySnapshot(c)
	c.SwitchStores(c.Stores, nil)
	c.RestoreEtcd(backup)
	c.World.Schedule(coretest.StoreDeadAfter-2*time.Second, func() { c.SwitchStores(nil, c.Stores) })
	_, err := coretest.Call(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
	require.ErrorContains(t, err, "has snapshots")
	c.Sleep(time.Second)
	requireReadable(c, "daily", "vm-0")
}

func TestDeletionAfterARestoreWaitsForDeadStoreNodes(t *testing.T) {
	c, backup := newClusterWithBackup(t)
	takeDailySnapshot(c)
	c.StopAndWait("vm")
	c.SwitchStores(c.Stores, nil)
	c.RestoreEtcd(backup)
	c.Sleep(2 * coretest.StoreDeadAfter)
	c.DeleteKeepingDisks("vm")
	_, err := coretest.Call(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "vm-0"})
	require.ErrorContains(t, err, "store confirm-down")
	for _, s := range c.Stores {
		coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name})
	}
	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "vm-0"})
}

func TestSnapshotIsNotReadyBeforeAQuorumHasItsManifest(t *testing.T) {
	c, _ := newClusterWithBackup(t)
	c.Stores[0].IgnoresManifests, c.Stores[1].IgnoresManifests = true, true
	_, err := coretest.Call(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "daily", VmName: "vm"})
	require.ErrorContains(t, err, "was taken and is not ready")
	require.Equal(t, apiv1.SnapshotState_SNAPSHOT_STATE_CREATING, listSnapshots(c)[0].State)
	c.Stores[0].IgnoresManifests = false
	c.RestartController(0)
	c.Sleep(10 * time.Second)
	require.Equal(t, apiv1.SnapshotState_SNAPSHOT_STATE_READY, listSnapshots(c)[0].State)
	require.Empty(t, coretest.ListRecords[*record.CutTombstone](c), "a cut with a manifest must never be abandoned")
}

func TestSnapshotWhoseDeletionOneNodeHasMissedIsNotAdopted(t *testing.T) {
	c, backup := newClusterWithBackup(t)
	takeDailySnapshot(c)
	c.Stores[0].Kill()
	deleteSnapshot(c, "daily")
	c.Sleep(time.Second)
	c.Term = nil
	c.Stores[0].Start()
	restoreAndSettle(c, backup)
	require.Len(t, listSnapshots(c), 1)
	require.Empty(t, coretest.ListRecords[*record.Snapshot](c))
}

func TestLaterSnapshotGetsASuffixIfTheBackupHasItsName(t *testing.T) {
	c := newClusterWithSnapshot(t)
	backup := c.TakeSnapshot()
	deleteSnapshot(c, "daily")
	takeDailySnapshot(c)
	cutID := vdisk.SnapshotID(coretest.ListRecords[*record.Snapshot](c)[0].CutId)
	restoreAndSettle(c, backup)
	requireReadable(c, "daily-"+cutID.String(), "vm-0")
	_, err := requestSnapshotGrant(c, "daily", "vm-0")
	require.ErrorContains(t, err, "may have been deleted")
}

func TestSuffixOfAnAdoptedSnapshotOutlastsASecondRestore(t *testing.T) {
	c, earlierBackup := newClusterWithBackup(t)
	takeDailySnapshot(c)
	backup := c.TakeSnapshot()
	deleteSnapshot(c, "daily")
	takeDailySnapshot(c)
	c.Stores[0].Kill()
	restoreAndSettle(c, backup)
	c.Stores[0].Start()
	deleteSnapshot(c, "daily")
	takeDailySnapshot(c)
	c.Sleep(5 * time.Second)
	listCreationTimes := func() map[string]int64 {
		times := map[string]int64{}
		for _, listed := range listSnapshots(c) {
			times[listed.Name] = listed.CreateUnixNs
		}
		return times
	}
	expected := listCreationTimes()
	require.Len(t, expected, 2)
	restoreAndSettle(c, earlierBackup)
	require.Equal(t, expected, listCreationTimes())
}

func TestLaterSnapshotFollowsItsDiskThroughAnAdoption(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.WaitUntil("the warmup has ended", c.IsWarm)
	backup := c.TakeSnapshot()
	diskID := c.CreateVM("vm", "").Spec.Disks[0].Id
	takeDailySnapshot(c)
	c.StopAndWait("vm")
	restoreAndSettle(c, backup)
	_, err := requestSnapshotGrant(c, "daily", "vm-0")
	require.ErrorContains(t, err, "disk adopt")
	coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "found"})
	requireReadable(c, "daily", "found")
	coretest.MustCall(c, cloneDisk, &apiv1.CloneDiskRequest{Name: "clone", SourceDiskName: "found", SnapshotName: "daily"})
	endTask(c, waitForWorker(c))
	require.True(t, getClone(c).IsComplete)
}

func TestSnapshotFromBeforeAnUpgradeGetsItsManifest(t *testing.T) {
	c, backup := newClusterWithBackup(t)
	c.AddStores(1) // It has no replica, so the upgrade restarts no node that has the cut.
	c.Stores[3].Features = slices.DeleteFunc(feature.ListNames(), func(name string) bool { return name == feature.SnapshotManifests.Name })
	delete(c.Etcd, (&record.Feature{Name: feature.SnapshotManifests.Name}).GetKey())
	coretest.RestartWithEditedRecords(c, func(stored *record.Store) { stored.Features = c.Stores[3].Features })
	takeDailySnapshot(c)
	require.False(t, c.Term.Core.Features.IsEnabled(feature.SnapshotManifests))
	c.Stores[3].Kill()
	c.Stores[3].Features = feature.ListNames()
	c.Stores[3].Start()
	c.Sleep(10 * time.Second)
	restoreAndSettle(c, backup)
	requireReadable(c, "daily", "vm-0")
}

func TestRestoredSnapshotIsReadableBesideADamagedDisk(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	spec := coretest.NewSpec("vm")
	spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: 64 * coretest.Mebibyte})
	damagedID := coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true}).Spec.Disks[1].Id
	c.WaitForRedundancy()
	takeDailySnapshot(c)
	c.World.DropCuts(damagedID)
	restoreAndSettle(c, c.TakeSnapshot())
	requireReadable(c, "daily", "vm-0")
	_, err := requestSnapshotGrant(c, "daily", "vm-1")
	require.ErrorContains(t, err, "cannot be read")
}

func TestCloneWithoutAFenceIsAdoptedAsIncomplete(t *testing.T) {
	c := newClusterWithSnapshot(t)
	backup := c.TakeSnapshot()
	startClone(c)
	diskID := getClone(c).DiskId
	c.WaitForRedundancy()
	restoreAndSettle(c, backup)
	coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: diskID, Name: "clone"})
	c.Sleep(10 * time.Second)
	require.True(t, c.GetDisk("clone").IsIncomplete)
}

const grownBytes = 600 * coretest.Mebibyte

// restoreBeforeGrowth returns the absent nodes, which leave one segment of the grown disk "vm-0" a quorum, and another none.
func restoreBeforeGrowth(t *testing.T, isStopped bool) (*coretest.Cluster, []*simhost.Store) {
	c := coretest.NewCluster(t, 1, 1, 6)
	spec := coretest.NewSpec("vm")
	spec.Disks[0].SizeBytes = grownBytes / 2
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	c.WaitForRedundancy()
	if isStopped {
		c.StopAndWait("vm")
	}
	backup := c.TakeSnapshot()
	coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "vm-0", SizeBytes: new(uint64(grownBytes))})
	c.Sleep(time.Second)
	absent := slices.DeleteFunc(slices.Clone(c.Stores), func(s *simhost.Store) bool { return s.HasReplica(vdisk.ID(c.GetFirstDisk().Id), 0) })
	c.SwitchStores(absent, nil)
	restoreAndSettle(c, backup)
	for _, s := range absent {
		coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name})
	}
	require.Less(t, c.GetFirstDisk().SizeBytes, uint64(grownBytes), "the absent nodes must have a segment")
	return c, absent
}

func TestSnapshotWaitsForAGrowthThatRestoredRecordsLack(t *testing.T) {
	c, absent := restoreBeforeGrowth(t, false)
	c.World.Schedule(5*time.Second, func() { c.SwitchStores(nil, absent) })
	takeDailySnapshot(c)
	require.EqualValues(t, grownBytes, requireReadable(c, "daily", "vm-0").SizeBytes)
}

func TestGrantsWaitForAGrowthThatRestoredRecordsLack(t *testing.T) {
	c, absent := restoreBeforeGrowth(t, true)
	_, err := coretest.Call(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: "vm-0"})
	require.ErrorContains(t, err, "may have grown")
	vmID := coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"}).Spec.Id
	c.Sleep(5 * time.Second)
	require.Empty(t, c.World.ListRunningHosts(vmID))
	c.SwitchStores(nil, absent)
	c.WaitUntil("the VM runs", func() bool { return len(c.World.ListRunningHosts(vmID)) > 0 })
	require.EqualValues(t, grownBytes, c.Hosts[0].GetAssignment(vmID).Spec.Disks[0].SizeBytes)
}

func TestFormerReplicasDoNotShowADeletedSnapshotAsReady(t *testing.T) {
	for _, areFormerReplicasFirst := range []bool{false, true} {
		c, _ := newClusterWithBackup(t)
		takeDailySnapshot(c)
		backup, formerStores := c.TakeSnapshot(), c.Stores[:2]
		c.AddStores(2)
		for _, s := range formerStores {
			s.Kill()
			c.Sleep(2 * coretest.StoreDeadAfter)
			c.WaitForRedundancy()
		}
		deleteSnapshot(c, "daily")
		c.Sleep(time.Second)
		c.SwitchStores(c.Stores, nil)
		c.RestoreEtcd(backup)
		// Two current members are a quorum, and do not make the former ones drop their replicas.
		first, second := c.Stores[2:4], formerStores
		if areFormerReplicasFirst {
			first, second = second, first
		}
		for _, stores := range [][]*simhost.Store{first, second} {
			c.SwitchStores(nil, stores)
			c.Sleep(2 * time.Second)
		}
		_, err := requestSnapshotGrant(c, "daily", "vm-0")
		require.ErrorContains(t, err, "may have been deleted")
	}
}

func TestDiskOfALaterSnapshotIsNotCalledDeletedWhileItsStoresAreLate(t *testing.T) {
	c, backup := newClusterWithBackup(t)
	c.AddStores(3)
	spec := coretest.NewSpec("later")
	spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: coretest.Mebibyte})
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	c.WaitForRedundancy()
	coretest.MustCall(c, createSnapshot, &apiv1.CreateSnapshotRequest{Name: "daily", VmName: "later"})
	c.StopAndWait("later")
	firstDisk, lateNames := c.GetDisk("later-0"), c.GetDisk("later-1").Stores
	restoreAndSettle(c, backup)
	coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: firstDisk.Id, Name: firstDisk.Name})
	c.SwitchStores(slices.DeleteFunc(slices.Clone(c.Stores), func(s *simhost.Store) bool { return !slices.Contains(lateNames, s.Name) }), nil)
	c.Sleep(time.Second)
	require.Contains(t, listSnapshots(c)[0].Problem, "start its store nodes")
}

func TestAdoptionOfASnapshotGivesEachReplicaItsManifest(t *testing.T) {
	c, backup := newClusterWithBackup(t)
	c.Stores[0].IgnoresManifests = true
	takeDailySnapshot(c)
	c.Term, c.Stores[0].IgnoresManifests = nil, false
	c.SwitchStores(c.Stores[1:], nil)
	restoreAndSettle(c, backup)
	c.Stores[1].Start()
	c.Sleep(10 * time.Second)
	require.True(t, c.Stores[0].HasManifests())
}
