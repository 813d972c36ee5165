package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

func TestTombstoneOfADiskWaitsForItsAbsentStore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.Config.TombstoneCount = 2
	c.RestartController(0)
	diskID, absent := vdisk.ID(c.CreateEmptyDisk("data").Id), c.Stores[2]
	rotate := func() {
		for range 5 {
			c.CreateDisk("other", coretest.Mebibyte)
			coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "other"})
		}
	}
	absent.Kill()
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"})
	c.AddStores(1)
	rotate()
	require.True(t, absent.HasReplica(diskID, 0))
	absent.Start()
	c.WaitUntil("the node has deleted its replica", func() bool { return !absent.HasReplica(diskID, 0) })
	rotate()
	require.Len(t, coretest.ListRecords[*record.Tombstone](c), 2)
}

// reviveDeletedDisk returns a backup in which the disk of the running VM "vm" is deleted. No store node has had that deletion.
func reviveDeletedDisk(t *testing.T) (c *coretest.Cluster, laterBackup map[string][]byte, started *apiv1.Vm) {
	c = coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "host-0")
	c.WaitForRedundancy()
	c.StopAndWait("vm")
	earlierBackup := c.TakeSnapshot()
	c.SwitchStores(c.Stores, nil)
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", DeleteDisks: true})
	laterBackup = c.TakeSnapshot()
	c.RestoreEtcd(earlierBackup)
	c.SwitchStores(nil, c.Stores)
	c.WaitForRedundancy()
	return c, laterBackup, c.StartVM("vm", "host-0")
}

func TestRestoredTombstoneSparesADiskWhoseDeletionHadNoQuorum(t *testing.T) {
	c, laterBackup, started := reviveDeletedDisk(t)
	c.RestoreEtcd(laterBackup)
	c.Sleep(10 * time.Second)
	diskID := vdisk.ID(started.Spec.Disks[0].Id)
	for _, s := range c.Stores {
		require.True(t, s.HasReplica(diskID, 0))
	}
	c.RequireRunningHosts(started, "host-0")

	// The repeated deletion also reaches a node that returns later.
	c.Stores[0].Kill()
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
	c.RestoreEtcd(c.TakeSnapshot())
	c.Stores[0].Start()
	c.WaitUntil("the node has deleted its replica", func() bool { return !c.Stores[0].HasReplica(diskID, 0) })
}

func TestRestoredTombstoneSparesADiskWhoseConnectedNodesMissedTheDeletion(t *testing.T) {
	c, laterBackup, started := reviveDeletedDisk(t)
	// That is the tombstone of a leader that had yet to notice the outage, or of release 0.4.0.
	change := record.Encode(&record.Tombstone{Id: started.Spec.Disks[0].Id})
	laterBackup[change.Key] = change.Value
	change = record.Encode(&record.Tombstone{Id: started.Spec.Id})
	laterBackup[change.Key] = change.Value
	c.SwitchStores(c.Stores[1:], nil)
	c.RestoreEtcd(laterBackup)
	c.Sleep(time.Minute)
	c.SwitchStores(nil, c.Stores[1:])
	c.Sleep(time.Minute)
	for _, s := range c.Stores {
		require.True(t, s.HasReplica(vdisk.ID(started.Spec.Disks[0].Id), 0))
	}
	c.RequireRunningHosts(started, "host-0")
	require.Equal(t, coretest.StateRunning, c.GetVM("vm").State)
}

func TestRestoredTombstoneDeletesALeftoverOnceTheOtherMembersHaveReported(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	diskID, missed := vdisk.ID(c.CreateEmptyDisk("data").Id), c.Stores[0]
	missed.Kill()
	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"})
	c.Sleep(time.Second)
	c.Stores[1].Kill()
	c.RestoreEtcd(c.TakeSnapshot())
	missed.Start()
	c.Sleep(time.Minute)
	require.True(t, missed.HasReplica(diskID, 0))
	c.Stores[1].Start()
	c.WaitUntil("the node has deleted its replica", func() bool { return !missed.HasReplica(diskID, 0) })
	require.Empty(t, coretest.Read(c, (*core.Core).ListOrphanDisks, &apiv1.ListOrphanDisksRequest{}).Disks)
}

// Some segments of the disk keep a quorum, which answers the survey. The others were on both nodes that have deleted it.
func TestRestoredVMDoesNotBootOnADiskThatSomeSegmentsHaveDeleted(t *testing.T) {
	for name, prepareStart := range map[string]func(*coretest.Cluster){
		"the second node returns during the start": func(*coretest.Cluster) {},
		"the second node is confirmed down": func(c *coretest.Cluster) {
			coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-0"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 4)
			spec := coretest.NewSpec("vm")
			spec.Disks[0].SizeBytes = 300 * coretest.Mebibyte
			created := coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
			c.WaitForRedundancy()
			backup := c.TakeSnapshot()
			c.SwitchStores(c.Stores[2:], nil)
			coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
			c.Sleep(time.Second)
			c.Stores[0].Kill()
			c.RestoreEtcd(backup)
			c.SwitchStores(nil, c.Stores[2:])
			c.World.OnGuestBooted = func(uint64) { t.Error("the VM has booted") }
			c.Sleep(10 * time.Second)
			prepareStart(c)
			coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
			c.Sleep(10 * time.Second)
			c.Stores[0].Start()
			c.Sleep(10 * time.Second)
			c.RequireRunningHosts(created)
			require.Contains(t, c.GetVM("vm").Reason, "was deleted")
		})
	}
}

func TestTombstoneOfAVMOutlastsLaterDeletions(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Config.TombstoneCount = 2
	c.RestartController(0)
	deleted := c.CreateVM("vm", "host-0")
	rotate := func() {
		for range 5 {
			c.CreateDisk("other", coretest.Mebibyte)
			coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "other"})
		}
	}
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.DeleteKeepingDisks("vm")
	rotate()
	c.RestartController(0)
	rotate()
	c.ReconnectHost(c.Hosts[0])
	c.Sleep(10 * time.Second)
	c.RequireRunningHosts(deleted)
	require.Empty(t, c.ListVMs())
	rotate()
	require.Len(t, coretest.ListRecords[*record.Tombstone](c), 2)
}

func TestStopEndsARestoredAttemptWhoseDiskWasDeleted(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	c.WaitForRedundancy()
	scheduleCall(c, 0, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm"})
	c.World.Schedule(0, func() { c.SetReachable(c.Hosts[0], false) }) // The source never gets the command.
	c.Sleep(time.Second)
	backup := c.TakeSnapshot()
	require.Len(t, coretest.ListRecords[*record.Attempt](c), 1)
	c.ConfirmRunningHostDown(c.Hosts[0])
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
	c.Sleep(time.Second)
	c.RestoreEtcd(backup)
	c.Sleep(10 * time.Second)
	c.ReconnectHost(c.Hosts[0])
	c.StopAndWait("vm")
	c.RequireRunningHosts(created)
}
