package coretest

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

// WaitForVMCount waits until the leader lists count VMs.
func (c *Cluster) WaitForVMCount(count int) {
	c.T.Helper()
	c.Sleep(2 * ReconnectDelay)
	c.WaitUntil(fmt.Sprintf("%d VMs have a record", count), func() bool { return len(c.ListVMs()) == count })
}

// EditRecords returns a copy of the committed records, after edit has run on each.
func (c *Cluster) EditRecords(edit func(record.Record)) map[string][]byte {
	edited := map[string][]byte{}
	for _, value := range c.DecodeRecords() {
		edit(value)
		edited[value.GetKey()] = record.Encode(value).Value
	}
	return edited
}

// TakeMarkedBackup returns the committed records after record.NewRestoreMarker.
func (c *Cluster) TakeMarkedBackup() map[string][]byte {
	mark := record.NewRestoreMarker(c.DecodeRecords())
	return c.EditRecords(func(value record.Record) { mark(value) })
}

// TakeSnapshot returns the committed records unchanged.
func (c *Cluster) TakeSnapshot() map[string][]byte { return maps.Clone(c.Etcd) }

// RunWithBothRestores runs test with a backup as --restore-from marks it, and with a snapshot that has no marks.
func RunWithBothRestores(t *testing.T, hostCount, storeCount int, test func(t *testing.T, c *Cluster, takeBackup func() map[string][]byte)) {
	for name, takeBackup := range map[string]func(*Cluster) map[string][]byte{"marked": (*Cluster).TakeMarkedBackup, "unmarked": (*Cluster).TakeSnapshot} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, 1, hostCount, storeCount)
			test(t, c, func() map[string][]byte { return takeBackup(c) })
		})
	}
}

// CreateRestartingVM is CreateVM with auto_restart.
func (c *Cluster) CreateRestartingVM(name, host string) *apiv1.Vm {
	return MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: NewSpec(name), Host: host, AutoRestart: true, Wait: true})
}

// StopAndWait runs `vm stop --force`.
func (c *Cluster) StopAndWait(name string) {
	MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: name, Force: true, Wait: true})
}

// DeleteKeepingDisks deletes the VM and not its disks.
func (c *Cluster) DeleteKeepingDisks(name string) {
	MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: name, Force: true})
}

// CreateEmptyDisk creates a disk that no VM has.
func (c *Cluster) CreateEmptyDisk(name string) *apiv1.Disk {
	created := MustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: name, SizeBytes: 128 * Mebibyte})
	c.WaitForRedundancy()
	return created
}

// GetFirstDisk returns the disk with the lowest name.
func (c *Cluster) GetFirstDisk() *apiv1.Disk {
	return Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks[0]
}

// RequestDiskGrant is core.Core.GrantDisk in the form that Call takes.
func RequestDiskGrant(leader *core.Core, request *apiv1.GrantDiskRequest) (core.Query[*apiv1.GrantDiskResponse], error) {
	response, err := leader.GrantDisk(request, "operator")
	return apicall.NewReadyQuery(response), err
}

// FenceAsOperator leaves on the replicas what a copy under grant leaves after startCount starts.
func (c *Cluster) FenceAsOperator(grant *apiv1.GrantDiskResponse, startCount uint32) {
	c.World.FenceDisk(vdisk.Grant{Disk: vdisk.ID(grant.Disk.Id), Number: grant.GrantNumber, Host: vdisk.GetOperatorHolder("operator")}, startCount)
}

// RequireRunningHosts fails the test unless the guest runs on exactly the expected hosts.
func (c *Cluster) RequireRunningHosts(created *apiv1.Vm, expected ...string) {
	c.T.Helper()
	require.ElementsMatch(c.T, expected, c.World.ListRunningHosts(created.Spec.Id))
}

// SwitchStores kills the nodes in stopped, and then starts those in started.
func (c *Cluster) SwitchStores(stopped, started []*simhost.Store) {
	for _, s := range stopped {
		s.Kill()
	}
	for _, s := range started {
		s.Start()
	}
}

// AddStores adds storeCount empty store nodes.
func (c *Cluster) AddStores(storeCount int) {
	for range storeCount {
		c.Stores = append(c.Stores, c.World.AddStore(fmt.Sprint("store-", len(c.Stores)), ""))
	}
	c.Sleep(time.Second)
}

// RecoverWithout kills lostStores and recovers the disk on the others.
func (c *Cluster) RecoverWithout(diskName string, lostStores []*simhost.Store) {
	c.SwitchStores(lostStores, nil)
	c.Sleep(time.Second)
	plan := MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: diskName})
	MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: diskName, ConfirmationCode: plan.ConfirmationCode})
	c.WaitForRedundancy()
}

// RestoreWithDiscardedReplicas restores a backup from before a recovery, while only the two discarded voters run.
// The recovery is on store-2 to store-4. Those that c lacks are added after the backup.
func (c *Cluster) RestoreWithDiscardedReplicas(takeBackup func() map[string][]byte) *apiv1.Vm {
	created := c.CreateVM("vm", "host-0")
	c.StopAndWait("vm")
	backup := takeBackup()
	c.AddStores(5 - len(c.Stores))
	c.RecoverWithout("vm-0", c.Stores[:2])
	c.SwitchStores(c.Stores[2:5], c.Stores[:2])
	c.RestoreEtcd(backup)
	return created
}

// The ids in the records of LoadOpenAttempt.
const (
	StaleVMID      = 1
	StaleAttemptID = 70
)

// DiscardSink is a core.Sink that drops every effect.
type DiscardSink struct{}

// Write implements core.Sink.
func (DiscardSink) Write([]record.Change) {}

// SendToHost implements core.Sink.
func (DiscardSink) SendToHost(core.Session, *nodepb.HostCommand) {}

// SendToStore implements core.Sink.
func (DiscardSink) SendToStore(core.Session, *nodepb.StoreCommand) {}

// Notify implements core.Sink.
func (DiscardSink) Notify(core.Topic) {}

// LoadOpenAttempt returns a leader whose records say that the VM runs on source
// under grant 4 and is moving to destination under grant 7.
func LoadOpenAttempt(t *testing.T) ScriptedLeader {
	return LoadLeader(t, VerifyInsecurely, []record.Record{
		&record.Host{Name: "destination", BootId: 1},
		&record.Host{Name: "source", BootId: 1},
		&record.Vm{
			Spec: &apiv1.VmSpec{Id: StaleVMID, Name: "vm"}, LastGrantNumber: 7,
			IsActive: true, Owner: &record.Holder{Host: "source", BootId: 1, GrantNumber: 4, AttemptId: 40},
		},
		&record.Attempt{SourceBootId: 1, DestinationBootId: 1, Migration: &apiv1.Migration{
			Id: StaleAttemptID, Sequence: 1, VmId: StaleVMID, VmName: "vm", Source: "source", Destination: "destination",
			GrantNumber: 7, State: apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS,
		}},
	})
}

// RequireVMState fails the test unless the leader's VM has state and migrationID.
func RequireVMState(t *testing.T, leader ScriptedLeader, state apiv1.VmState, migrationID uint64) {
	t.Helper()
	vm := leader.GetVM(t)
	require.Equal(t, state, vm.State)
	require.Equal(t, migrationID, vm.MigrationId)
}

// StopWithoutQuorum kills store-0 and store-1, and then stops the VM "vm".
func (c *Cluster) StopWithoutQuorum() {
	c.T.Helper()
	c.SwitchStores(c.Stores[:2], nil)
	c.StopAndWait("vm")
	c.RequireRunningHosts(c.GetVM("vm"))
}

// RollBackUndetected replaces the records without a new generation, which needs the rollback of every witness too.
func (c *Cluster) RollBackUndetected(snapshot map[string][]byte) {
	c.Term, c.Etcd = nil, maps.Clone(snapshot)
	c.StartController()
}
