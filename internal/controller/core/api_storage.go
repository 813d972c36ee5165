package core

import (
	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/segments"
)

// CreateDisk implements the operator API.
func (c *Core) CreateDisk(request *apiv1.CreateDiskRequest) (query Query[*apiv1.Disk], err error) {
	diskID, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		if err := c.validateNewDisk(request.Name, request.SizeBytes); err != nil {
			return 0, err
		}
		value, err := c.placeDisk(request.Name, request.SizeBytes, segments.SplitImportBytes(request.GetImportDataBytes(), request.SizeBytes), c.storage.ChooseCell())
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
		if err := c.Snapshots.CheckDiskDeletion(d.Id, d.Name); err != nil {
			return 0, err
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
