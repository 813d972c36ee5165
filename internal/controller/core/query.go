package core

import (
	"cmp"
	"strings"

	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/archive"
	"drainless/internal/controller/record"
)

const (
	defaultPageSize = 1000
	// maxPageBytes ends a page early, well within the size of a message that clients accept.
	maxPageBytes = 16 << 20
)

// Query is the answer to an API call, which may not be ready yet.
type Query[T any] struct {
	// Topics are notified whenever Poll may have become ready.
	Topics []Topic
	// Poll is called after Settle. Its result shares nothing mutable with the core.
	// A result that is not ready is still valid, for a call that times out.
	Poll func() (result T, isReady bool, err error)
	// AddArchived, if not nil, turns the last result of Poll into the answer. It is called once
	// the writes before that Poll are committed. It does not use the core, so it needs no lock.
	AddArchived func(result T, readArchive archive.Reader) (T, error)
}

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
		Topics: []Topic{{isWarmup: true}},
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

func validateName(kind, name string) error {
	if !apiv1.IsValidName(name) {
		return newInvalidError("%s name %.100q must be 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit", kind, name)
	}
	return nil
}

func newInvalidError(format string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, format, arguments...)
}

func newStateError(format string, arguments ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, arguments...)
}

func findByName[T any](index *btree.Map[string, T], kind, name string) (T, error) {
	item, ok := index.Get(name)
	if !ok {
		return item, status.Errorf(codes.NotFound, "%s %.100q does not exist", kind, name)
	}
	return item, nil
}

func getPageSize(page *apiv1.Page) (int, error) {
	if page.GetSize() > apiv1.MaxPageSize {
		return 0, newInvalidError("page size %d is above the maximum of %d", page.Size, apiv1.MaxPageSize)
	}
	return int(cmp.Or(page.GetSize(), defaultPageSize)), nil
}

// listPage returns one page of the items that have prefix and for which view
// does not return nil, and the token of the next page.
func listPage[T any, View proto.Message](index *btree.Map[string, T], page *apiv1.Page, prefix string, view func(T) View) ([]View, string, error) {
	pageSize, err := getPageSize(page)
	if err != nil {
		return nil, "", err
	}
	var views []View
	var nextToken string
	pageBytes := 0
	index.Ascend(max(prefix, page.GetToken()), func(name string, item T) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		switch next := view(item); {
		case !next.ProtoReflect().IsValid():
		case len(views) == pageSize || pageBytes >= maxPageBytes:
			nextToken = name
		default:
			views, pageBytes = append(views, next), pageBytes+proto.Size(next)
		}
		return nextToken == ""
	})
	return views, nextToken, nil
}

// GetClusterStatus returns the counts, and the controllers that have ever connected.
func (c *Core) GetClusterStatus() *apiv1.ClusterStatus {
	counts, storageCounts := &c.counts, c.storage.GetCounts()
	result := &apiv1.ClusterStatus{
		HostCount: uint32(c.hostsByName.Len()), ConnectedHostCount: uint32(counts.connectedHosts), CordonedHostCount: uint32(c.Machines.GetCounts().Cordoned),
		StoreCount: uint32(c.storage.GetStores().Len()), ConnectedStoreCount: uint32(storageCounts.ConnectedStores),
		DiskCount: uint32(len(c.disks)), SegmentCount: uint32(storageCounts.Segments), DegradedSegmentCount: uint32(storageCounts.DegradedSegments), WaitingSegmentCount: uint32(storageCounts.WaitingSegments),
		VmCount:        uint32(len(c.vms)),
		RunningVmCount: uint32(counts.vmsByState[apiv1.VmState_VM_STATE_RUNNING]),
		PausedVmCount:  uint32(counts.vmsByState[apiv1.VmState_VM_STATE_PAUSED]),
		LostVmCount:    uint32(counts.vmsByState[apiv1.VmState_VM_STATE_LOST] + counts.vmsByState[apiv1.VmState_VM_STATE_UNKNOWN]),
		CrashedVmCount: uint32(counts.vmsByState[apiv1.VmState_VM_STATE_CRASHED]),
		StalledVmCount: uint32(counts.vmsByState[apiv1.VmState_VM_STATE_STALLED]),

		DisconnectedVmCount: uint32(counts.vmsByState[apiv1.VmState_VM_STATE_DISCONNECTED]),
		UnreachableVmCount:  uint32(counts.vmsByState[apiv1.VmState_VM_STATE_UNREACHABLE]),

		OpenMigrationCount: uint32(c.openAttempts.Len()),
	}
	c.describeFeatures(result)
	for _, known := range c.Controllers.List() {
		result.Controllers = append(result.Controllers, &apiv1.ControllerStatus{Name: known.Name, Address: known.Address})
	}
	return result
}

// IsIsolated reports whether another controller could lead, and at most half of the nodes are connected to this one.
func (c *Core) IsIsolated() bool {
	return c.Controllers.CanAnotherLead() && 2*(c.counts.connectedHosts+c.storage.GetCounts().ConnectedStores) <= c.hostsByName.Len()+c.storage.GetStores().Len()
}
