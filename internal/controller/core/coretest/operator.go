package coretest

import (
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/simhost"
)

// NewSpec returns the spec of a VM with VMMemoryBytes and one new disk.
func NewSpec(name string) *apiv1.VmSpec {
	return &apiv1.VmSpec{Name: name, MemoryBytes: VMMemoryBytes, Disks: []*apiv1.DiskSpec{{SizeBytes: 64 * Mebibyte}}}
}

// CreateVM waits until the VM runs. An empty host lets the leader choose.
func (c *Cluster) CreateVM(name, host string) *apiv1.Vm {
	c.T.Helper()
	return MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: NewSpec(name), Host: host, Wait: true})
}

// CreateVMs creates count VMs, numbered after the existing ones.
func (c *Cluster) CreateVMs(count int, host string) {
	c.T.Helper()
	firstIndex := len(c.ListVMs())
	for index := range count {
		c.CreateVM(fmt.Sprintf("vm-%d", firstIndex+index), host)
	}
}

// GetVM returns the leader's view of the VM.
func (c *Cluster) GetVM(name string) *apiv1.Vm {
	return Read(c, (*core.Core).GetVM, &apiv1.GetVmRequest{Name: name})
}

// GetHost returns the leader's view of the host.
func (c *Cluster) GetHost(name string) *apiv1.Host {
	return Read(c, (*core.Core).GetHost, &apiv1.GetHostRequest{Name: name})
}

// ListVMs returns the VMs in the order of their names.
func (c *Cluster) ListVMs() []*apiv1.Vm {
	return Read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{Page: &apiv1.Page{Size: 5000}}).Vms
}

// ListMigrations includes the archived attempts.
func (c *Cluster) ListMigrations(request *apiv1.ListMigrationsRequest) []*apiv1.Migration {
	return ReadHistory(c, (*core.Core).ListMigrations, request).Migrations
}

// GetLastMigration returns the newest attempt, or nil.
func (c *Cluster) GetLastMigration() *apiv1.Migration {
	if migrations := c.ListMigrations(&apiv1.ListMigrationsRequest{NewestFirst: true}); len(migrations) > 0 {
		return migrations[0]
	}
	return nil
}

// GetDrain returns the drain without waiting for it.
func (c *Cluster) GetDrain(id uint64) *apiv1.Drain {
	view, _, _ := Read(c, (*core.Core).GetDrain, &apiv1.GetDrainRequest{Id: id}).Poll()
	return view
}

// DrainHosts starts a drain and returns its id.
func (c *Cluster) DrainHosts(concurrency uint32, names ...string) uint64 {
	c.T.Helper()
	return MustCall(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: names, Concurrency: concurrency}).Id
}

// WaitForDrain returns the drain once it has ended.
func (c *Cluster) WaitForDrain(id uint64) *apiv1.Drain {
	c.T.Helper()
	return MustCall(c, (*core.Core).GetDrain, &apiv1.GetDrainRequest{Id: id, TimeoutNs: 1})
}

// UncordonHosts runs `host uncordon` without --force.
func (c *Cluster) UncordonHosts(names ...string) {
	c.T.Helper()
	MustCall(c, AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: names})
}

// ConfirmDown runs `host confirm-down`.
func (c *Cluster) ConfirmDown(h *simhost.Host) {
	c.T.Helper()
	MustCall(c, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: h.Name})
}

// WaitForVMState returns the VM once it has state.
func (c *Cluster) WaitForVMState(name string, state apiv1.VmState) *apiv1.Vm {
	c.T.Helper()
	c.WaitUntil(fmt.Sprintf("%s is %s", name, state), func() bool { return c.GetVM(name).State == state })
	return c.GetVM(name)
}

// WaitForMigrationState returns the newest attempt once it has state.
func (c *Cluster) WaitForMigrationState(state apiv1.MigrationState) *apiv1.Migration {
	c.T.Helper()
	c.WaitUntil(fmt.Sprintf("the last migration is %s", state), func() bool { return c.GetLastMigration().GetState() == state })
	return c.GetLastMigration()
}

// WaitForAgreement waits until no attempt is open, and each VM runs exactly where its record says.
func (c *Cluster) WaitForAgreement() {
	c.T.Helper()
	c.WaitUntil("the records match the hosts", func() bool {
		return c.Term.Core.GetClusterStatus().OpenMigrationCount == 0 && !slices.ContainsFunc(c.ListVMs(), func(v *apiv1.Vm) bool {
			running := c.World.ListRunningHosts(v.Spec.Id)
			if v.State == apiv1.VmState_VM_STATE_STOPPED || v.State == apiv1.VmState_VM_STATE_LOST {
				return len(running) > 0
			}
			return v.State != apiv1.VmState_VM_STATE_RUNNING || !v.IsHostConnected || !slices.Equal(running, []string{v.Host})
		})
	})
}

// WaitForRedundancy waits until no segment is degraded.
func (c *Cluster) WaitForRedundancy() {
	c.T.Helper()
	c.Sleep(2 * ReconnectDelay)
	c.WaitUntil("no segment is degraded", func() bool { return c.Term.Core.GetClusterStatus().DegradedSegmentCount == 0 })
	c.Sleep(ReconnectDelay)
}
