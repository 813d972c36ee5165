package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
)

func TestDeletedVMLeavesATombstoneIfItsStartPresumedAHostDown(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	c.StopAndWait("vm")
	backup := c.TakeSnapshot()
	c.StartVM("vm", "host-1")
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	c.ConfirmRunningHostDown(c.Hosts[1])
	c.StartVM("vm", "host-0")
	c.DeleteKeepingDisks("vm")
	c.WaitForVMCount(0)
	require.Contains(t, c.Etcd, (&record.Tombstone{Id: created.Spec.Id}).GetKey())

	c.ReconnectHost(c.Hosts[1])
	c.Sleep(time.Minute)
	c.RequireRunningHosts(created)
	require.Empty(t, c.ListVMs())
}

// Only the replicas know where the VM has gone, so without a quorum of them its disk may be in use.
func TestStopAfterAnUnrecordedMigrationWaitsForAbsentVoters(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	snapshot := c.TakeSnapshot()
	c.MigrateVM("vm", "host-1")
	c.Hosts[1].Reboot(0)
	c.SwitchStores(c.Stores[1:], nil)
	// Unlike RestoreEtcd, this marks no record.
	c.Term, c.Etcd, c.Config.StoreDeadAfter = nil, snapshot, time.Hour
	c.StartController()
	c.Sleep(10 * time.Second)

	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
	c.Sleep(time.Minute)
	require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, c.GetVM("vm").State)
	c.SwitchStores(nil, c.Stores[1:])
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_STOPPED)
}

func TestHostThatOnlyTheReplicasKnowGetsARecord(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StopAndWait("vm")
	backup, hostKey := c.TakeSnapshot(), (&record.Host{Name: "host-1"}).GetKey()
	delete(backup, hostKey)
	c.StartVM("vm", "host-1")
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(time.Minute)
	require.Contains(t, c.GetVM("vm").Reason, "host-1")
	require.Contains(t, c.Etcd, hostKey)
}

func TestCopyWhoseFirstDiskAnotherVMHasFencedIsStoppedAfterARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	deleted := c.CreateVM("deleted", "host-0")
	c.CreateVM("user", "host-1")
	c.StopAndWait("user")
	backup := c.TakeSnapshot()
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.DeleteKeepingDisks("deleted")
	coretest.MustCall(c, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: "user", DiskName: "deleted-0"})
	user := c.StartVM("user", "host-1")
	c.Sleep(time.Second)
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	c.SetReachable(c.Hosts[0], true)
	c.Sleep(10 * time.Second)
	c.SetReachable(c.Hosts[1], true)
	c.Sleep(10 * time.Second)
	c.RequireRunningHosts(deleted)
	c.DeleteKeepingDisks("deleted")
	c.WaitForVMState("user", coretest.StateRunning)
	c.RequireRunningHosts(user, "host-1")
}
