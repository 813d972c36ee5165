package core

import (
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
)

func (c *Core) validateNewDisk(name string, sizeBytes uint64) error {
	if err := validateName("disk", name); err != nil {
		return err
	}
	if sizeBytes == 0 || sizeBytes%vdisk.BlockBytes != 0 || sizeBytes > maxDiskBytes {
		return newInvalidError("disk %q has size_bytes %d, expected a multiple of %d from %d to %d",
			name, sizeBytes, vdisk.BlockBytes, vdisk.BlockBytes, uint64(maxDiskBytes))
	}
	if _, exists := c.disksByName.Get(name); exists {
		return status.Errorf(codes.AlreadyExists, "disk %q already exists", name)
	}
	if err := c.checkStoreCapacity(); err != nil {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	return nil
}

// CreateDisk implements the operator API.
func (c *Core) CreateDisk(request *apiv1.CreateDiskRequest) (query Query[*apiv1.Disk], err error) {
	diskID, err := c.applyOnce(request.RequestId, func() (uint64, error) {
		if err := c.validateNewDisk(request.Name, request.SizeBytes); err != nil {
			return 0, err
		}
		return c.createDisk(request.Name, request.SizeBytes).Id, nil
	})
	if err != nil {
		return query, err
	}
	d := c.disks[diskID]
	if d == nil {
		return query, status.Errorf(codes.NotFound, "disk %q was created and has since been deleted", request.Name)
	}
	return newImmediateQuery(d.buildView)
}

// DeleteDisk implements the operator API.
func (c *Core) DeleteDisk(request *apiv1.DeleteDiskRequest) (query Query[*apiv1.DeleteDiskResponse], err error) {
	_, err = c.applyOnce(request.RequestId, func() (uint64, error) {
		d, err := findByName(&c.disksByName, "disk", request.Name)
		if err != nil {
			return 0, err
		}
		if d.vm != nil {
			return 0, newStateError("disk %q is attached to VM %q", d.Name, d.vm.Spec.Name)
		}
		c.removeDisk(d)
		return d.Id, nil
	})
	if err != nil {
		return query, err
	}
	return NewReadyQuery(&apiv1.DeleteDiskResponse{}), nil
}

// ListDisks implements the operator API.
func (c *Core) ListDisks(request *apiv1.ListDisksRequest) (*apiv1.ListDisksResponse, error) {
	index := &c.disksByName
	if request.VmName != "" {
		v, err := c.findVM(request.VmName)
		if err != nil {
			return nil, err
		}
		index = &btree.Map[string, *disk]{}
		for _, d := range v.disks {
			index.Set(d.Name, d)
		}
	}
	views, token, err := listPage(index, request.Page, request.NamePrefix, (*disk).buildView)
	return &apiv1.ListDisksResponse{Disks: views, NextPageToken: token}, err
}

func (d *disk) buildView() *apiv1.Disk {
	view := &apiv1.Disk{
		Id: d.Id, Name: d.Name, SizeBytes: d.SizeBytes, CreateUnixNs: d.CreateUnixNs,
		SegmentBytes: d.SegmentBytes, SegmentCount: uint32(len(d.segments)),
	}
	if d.vm != nil {
		view.VmName = d.vm.Spec.Name
	}
	for _, s := range d.segments {
		if s.isDegraded {
			view.DegradedSegmentCount++
		}
		for _, member := range s.Members {
			view.Stores = addItem(view.Stores, member.Store)
		}
	}
	slices.Sort(view.Stores)
	return view
}

// ListStores implements the operator API.
func (c *Core) ListStores(request *apiv1.ListStoresRequest) (*apiv1.ListStoresResponse, error) {
	views, token, err := listPage(&c.stores, request.Page, request.NamePrefix, (*store).buildView)
	return &apiv1.ListStoresResponse{Stores: views, NextPageToken: token}, err
}

// AddStore implements the operator API.
func (c *Core) AddStore(request *apiv1.AddStoreRequest) (Query[*apiv1.Store], error) {
	return c.setStoreRemoved(request.RequestId, request.Name, false)
}

// RemoveStore implements the operator API.
func (c *Core) RemoveStore(request *apiv1.RemoveStoreRequest) (Query[*apiv1.Store], error) {
	return c.setStoreRemoved(request.RequestId, request.Name, true)
}

func (c *Core) setStoreRemoved(requestID uint64, name string, isRemoved bool) (query Query[*apiv1.Store], err error) {
	s, ok := c.stores.Get(name)
	if !ok {
		return query, status.Errorf(codes.NotFound, "store %.100q does not exist; a store node joins when `drainless store run` first connects", name)
	}
	_, err = c.applyOnce(requestID, func() (uint64, error) {
		if isRemoved && len(s.segments) > 0 {
			domainCount := len(c.chooseStores(vdisk.ReplicaCount, nil, func(other *store) bool { return other != s }))
			if domainCount < vdisk.ReplicaCount {
				return 0, newStateError("without store %q, connected store nodes with free space remain in %d failure domains, and a segment needs %d",
					name, domainCount, vdisk.ReplicaCount)
			}
		}
		s.IsRemoved = isRemoved
		c.save(s.Store)
		c.addStoreLoad(s, 0)
		c.queueSegments(s)
		return 0, nil
	})
	if err != nil {
		return query, err
	}
	return newImmediateQuery(s.buildView)
}

func (s *store) buildView() *apiv1.Store {
	view := &apiv1.Store{
		Name: s.Name, State: s.getState(), Address: s.Address, FailureDomain: s.FailureDomain, Incarnation: s.Position.GetIncarnation(),
		CapacityBytes: s.heartbeat.GetCapacityBytes(), UsedBytes: s.heartbeat.GetUsedBytes(),
		StaleWriteCount: s.heartbeat.GetStaleWriteCount(), RepairedBlockCount: s.heartbeat.GetRepairedBlockCount(),
		SegmentCount: uint32(len(s.segments)), RebuildingSegmentCount: uint32(s.rebuildingCount), OrphanSegmentCount: uint32(len(s.orphans)),
	}
	if s.IsRemoved {
		view.SegmentCount += uint32(s.replacedCount)
	}
	for _, member := range s.segments {
		if member.isDegraded {
			view.DegradedSegmentCount++
		}
	}
	return view
}

func (s *store) getState() apiv1.StoreState {
	switch {
	case s.IsRemoved && len(s.segments)+s.replacedCount == 0:
		return apiv1.StoreState_STORE_STATE_REMOVED
	case s.IsRemoved:
		return apiv1.StoreState_STORE_STATE_REMOVING
	case s.isConnected():
		return apiv1.StoreState_STORE_STATE_CONNECTED
	case s.isDead:
		return apiv1.StoreState_STORE_STATE_DEAD
	}
	return apiv1.StoreState_STORE_STATE_DISCONNECTED
}
