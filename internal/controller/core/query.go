package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/record"
)

// Query is the answer to an API call.
type Query[T any] = apicall.Query[T]

// Topic names the object that a waiting call depends on.
type Topic = apicall.Topic

// NewReadyQuery returns a Query that has its result already.
func NewReadyQuery[T any](result T) Query[T] {
	return Query[T]{Poll: func() (T, bool, error) { return result, true, nil }}
}

// newImmediateQuery returns a Query whose result is ready once the core has settled.
func newImmediateQuery[T any](getResult func() T) (Query[T], error) {
	return Query[T]{Poll: func() (T, bool, error) { return getResult(), true, nil }}, nil
}

// IsWarm reports whether WaitForWarmup is ready.
func (c *Core) IsWarm() bool { return c.isWarm }

// WaitForWarmup is ready once the core's view of the nodes is complete enough to refuse a placement.
func (c *Core) WaitForWarmup() (Query[struct{}], error) {
	return Query[struct{}]{
		Topics: []Topic{{IsWarmup: true}},
		Poll:   func() (struct{}, bool, error) { return struct{}{}, c.isWarm, nil },
	}, nil
}

// applyOnce runs mutate unless requestID was applied before, and returns the id
// of the object that the first run named. A mutate that fails must change nothing.
func (c *Core) applyOnce(requestID uint64, mutate func() (objectID uint64, err error)) (uint64, error) {
	if applied := c.requests.byID[requestID]; applied != nil {
		return applied.ObjectId, nil
	}
	objectID, err := mutate()
	if err == nil && requestID != 0 {
		c.requests.add(c, &record.Request{Id: requestID, ObjectId: objectID, CreateUnixNs: c.clock.Now().UnixNano()})
	}
	c.endGroup()
	return objectID, err
}

// GetClusterStatus returns the counts, and the controllers that have ever connected.
func (c *Core) GetClusterStatus() *apiv1.ClusterStatus {
	counts, storageCounts := &c.counts, c.storage.GetCounts()
	result := &apiv1.ClusterStatus{
		HostCount: uint32(c.hostsByName.Len()), ConnectedHostCount: uint32(counts.connectedHosts), CordonedHostCount: uint32(counts.cordonedHosts),
		StoreCount: uint32(c.storage.GetStores().Len()), ConnectedStoreCount: uint32(storageCounts.ConnectedStores),
		DiskCount: uint32(len(c.disks)), SegmentCount: uint32(storageCounts.Segments), DegradedSegmentCount: uint32(storageCounts.DegradedSegments), WaitingSegmentCount: uint32(storageCounts.WaitingSegments),
		VmCount:            uint32(len(c.vms)),
		RunningVmCount:     uint32(counts.vmsByState[apiv1.VmState_VM_STATE_RUNNING]),
		PausedVmCount:      uint32(counts.vmsByState[apiv1.VmState_VM_STATE_PAUSED]),
		LostVmCount:        uint32(counts.vmsByState[apiv1.VmState_VM_STATE_LOST] + counts.vmsByState[apiv1.VmState_VM_STATE_UNKNOWN]),
		CrashedVmCount:     uint32(counts.vmsByState[apiv1.VmState_VM_STATE_CRASHED]),
		StalledVmCount:     uint32(counts.vmsByState[apiv1.VmState_VM_STATE_STALLED]),
		OpenMigrationCount: uint32(c.openAttempts.Len()),
	}
	c.describeFeatures(result)
	for _, known := range c.controllers.Values() {
		result.Controllers = append(result.Controllers, &apiv1.ControllerStatus{Name: known.Name, Address: known.Address})
	}
	return result
}
