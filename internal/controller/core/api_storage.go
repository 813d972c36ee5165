package core

import (
	"errors"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/segments"
)

// maxMaintenanceDuration bounds how long a forgotten maintenance can delay a repair.
const maxMaintenanceDuration = 7 * 24 * time.Hour

// CreateDisk implements the operator API.
func (c *Core) CreateDisk(request *apiv1.CreateDiskRequest) (query Query[*apiv1.Disk], err error) {
	diskID, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		if err := c.validateNewDisk(request.Name, request.SizeBytes); err != nil {
			return 0, err
		}
		value, err := c.placeDisk(request.Name, request.SizeBytes, request.GetImportDataBytes())
		if err != nil {
			return 0, err
		}
		value.IsIncomplete = request.ImportDataBytes != nil
		return c.addNewDisk(value).Id, nil
	})
	if err != nil {
		return query, err
	}
	d := c.disks[diskID]
	if d == nil {
		return query, status.Errorf(codes.NotFound, "disk %q was created and has since been deleted", request.Name)
	}
	return apicall.NewImmediateQuery(d.buildView)
}

// DeleteDisk implements the operator API.
func (c *Core) DeleteDisk(request *apiv1.DeleteDiskRequest) (query Query[*apiv1.DeleteDiskResponse], err error) {
	_, err = c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		d, err := apicall.FindByName(&c.disksByName, "disk", request.Name)
		if err != nil {
			return 0, err
		}
		if d.vm != nil {
			return 0, apicall.NewStateError("disk %q is attached to VM %q", d.Name, d.vm.Spec.Name)
		}
		permit, err := d.ledger.Authorize(grants.ForDeletion)
		if err != nil {
			return 0, err
		}
		c.removeDisk(d, permit)
		return d.Id, nil
	})
	if err != nil {
		return query, err
	}
	return apicall.NewReadyQuery(&apiv1.DeleteDiskResponse{}), nil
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
	views, token, err := apicall.ListPage(index, request.Page, request.NamePrefix, func(d *disk) *apiv1.Disk {
		if !d.isListed(request.NamePrefix) {
			return nil
		}
		return d.buildView()
	})
	return &apiv1.ListDisksResponse{Disks: views, NextPageToken: token}, err
}

// ListStores implements the operator API.
func (c *Core) ListStores(request *apiv1.ListStoresRequest) (*apiv1.ListStoresResponse, error) {
	views, token, err := apicall.ListPage(c.storage.GetStores(), request.Page, request.NamePrefix, c.storage.BuildStoreView)
	return &apiv1.ListStoresResponse{Stores: views, NextPageToken: token}, err
}

// AddStore implements the operator API.
func (c *Core) AddStore(request *apiv1.AddStoreRequest) (Query[*apiv1.Store], error) {
	return c.changeStore(request.RequestId, request.Name, func(s *segments.Store) error {
		err := c.storage.SetRemoved(s, false)
		if err == nil {
			c.Machines.ApproveStore(s)
		}
		return err
	})
}

// RemoveStore implements the operator API.
func (c *Core) RemoveStore(request *apiv1.RemoveStoreRequest) (Query[*apiv1.Store], error) {
	return c.changeStore(request.RequestId, request.Name, func(s *segments.Store) error { return c.storage.SetRemoved(s, true) })
}

// ConfirmStoreEmpty implements the operator API.
func (c *Core) ConfirmStoreEmpty(request *apiv1.ConfirmStoreEmptyRequest) (Query[*apiv1.Store], error) {
	return c.changeStore(request.RequestId, request.Name, c.storage.ConfirmEmpty)
}

// AbandonStore implements the operator API.
func (c *Core) AbandonStore(request *apiv1.AbandonStoreRequest) (Query[*apiv1.Store], error) {
	return c.changeStore(request.RequestId, request.Name, c.storage.AbandonStore)
}

// ConfirmStoreDown implements the operator API.
func (c *Core) ConfirmStoreDown(request *apiv1.ConfirmStoreDownRequest) (Query[*apiv1.Store], error) {
	return c.changeStore(request.RequestId, request.Name, c.storage.ConfirmDown)
}

// SetStoreMaintenance implements the operator API.
func (c *Core) SetStoreMaintenance(request *apiv1.SetStoreMaintenanceRequest) (query Query[*apiv1.Store], err error) {
	duration := time.Duration(request.DurationNs)
	if duration < 0 || duration > maxMaintenanceDuration {
		return query, apicall.NewInvalidError("the duration is %s, expected 0 to %s", duration, maxMaintenanceDuration)
	}
	return c.changeStore(request.RequestId, request.Name, func(s *segments.Store) error {
		// A node that has no stream to the leader may still serve hosts.
		if duration > 0 && !request.Force {
			isReleased := func(other *segments.Store) bool { return c.Machines.IsStoreDown(other.Name) }
			if cause := c.storage.FindOutageCause(s, isReleased); cause != "" {
				return errors.New(cause)
			}
		}
		c.storage.SetMaintenance(s, duration)
		return nil
	})
}

// changeStore applies change, whose error means that the store is in the wrong state.
func (c *Core) changeStore(requestID uint64, name string, change func(*segments.Store) error) (query Query[*apiv1.Store], err error) {
	s, exists := c.storage.GetStores().Get(name)
	if !exists {
		return query, status.Errorf(codes.NotFound, "store %.100q does not exist; a store node joins when `drainless store run` first connects", name)
	}
	if _, err := c.requests.ApplyOnce(requestID, func() (uint64, error) { return 0, change(s) }); err != nil {
		return query, apicall.NewStateError("%v", err)
	}
	return apicall.NewImmediateQuery(func() *apiv1.Store { return c.storage.BuildStoreView(s) })
}
