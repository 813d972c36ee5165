package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
)

// Query is the answer to an API call.
type Query[T any] = apicall.Query[T]

// Topic names the object that a waiting call depends on.
type Topic = apicall.Topic

// IsWarm reports whether WaitForWarmup is ready.
func (c *Core) IsWarm() bool { return c.isWarm }

// WaitForWarmup is ready once the core's view of the nodes is complete enough to refuse a placement.
func (c *Core) WaitForWarmup() (Query[struct{}], error) {
	return Query[struct{}]{
		Topics: []Topic{{IsWarmup: true}},
		Poll:   func() (struct{}, bool, error) { return struct{}{}, c.isWarm, nil },
	}, nil
}

// GetClusterStatus returns the counts, and the controllers that have ever connected.
func (c *Core) GetClusterStatus() *apiv1.ClusterStatus {
	counts, storageCounts := &c.counts, c.storage.GetCounts()
	result := &apiv1.ClusterStatus{
		HostCount: uint32(c.hostsByName.Len()), ConnectedHostCount: uint32(counts.connectedHosts), CordonedHostCount: uint32(c.Machines.GetCounts().Cordoned),
		StoreCount: uint32(c.storage.GetStores().Len()), ConnectedStoreCount: uint32(storageCounts.ConnectedStores),
		DiskCount: uint32(len(c.disks)), SegmentCount: uint32(storageCounts.Segments), DegradedSegmentCount: uint32(storageCounts.DegradedSegments), WaitingSegmentCount: uint32(storageCounts.WaitingSegments),
		UnreportedSegmentCount: uint32(storageCounts.UnreportedSegments),

		VmCount:        uint32(len(c.vms)),
		RunningVmCount: uint32(counts.vmsByState[apiv1.VmState_VM_STATE_RUNNING]),
		PausedVmCount:  uint32(counts.vmsByState[apiv1.VmState_VM_STATE_PAUSED]),
		LostVmCount:    uint32(counts.vmsByState[apiv1.VmState_VM_STATE_LOST] + counts.vmsByState[apiv1.VmState_VM_STATE_UNKNOWN]),
		CrashedVmCount: uint32(counts.vmsByState[apiv1.VmState_VM_STATE_CRASHED]),
		StalledVmCount: uint32(counts.vmsByState[apiv1.VmState_VM_STATE_STALLED]),

		DisconnectedVmCount: uint32(counts.vmsByState[apiv1.VmState_VM_STATE_DISCONNECTED]),
		UnreachableVmCount:  uint32(counts.vmsByState[apiv1.VmState_VM_STATE_UNREACHABLE]),

		OpenMigrationCount: uint32(c.attempts.CountOpen()),
	}
	c.Features.DescribeStatus(result)
	for _, known := range c.Controllers.ListCurrent() {
		result.Controllers = append(result.Controllers, &apiv1.ControllerStatus{Name: known.Name, Address: known.Address})
	}
	return result
}

// IsIsolated reports whether another controller could lead, and at most half of the nodes are connected to this one.
func (c *Core) IsIsolated() bool {
	return c.Controllers.CanAnotherLead() && 2*(c.counts.connectedHosts+c.storage.GetCounts().ConnectedStores) <= c.hostsByName.Len()+c.storage.GetStores().Len()
}
