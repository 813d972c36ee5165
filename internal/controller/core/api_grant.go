package core

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/grants"
)

// GrantDisk implements the operator API. A repeated call issues another grant,
// which is harmless: only its last answer is used.
func (c *Core) GrantDisk(request *apiv1.GrantDiskRequest, operatorName string) (*apiv1.GrantDiskResponse, error) {
	if d, exists := c.disksByName.Get(request.Name); exists && c.Snapshots.IsCloneTarget(d.Id) {
		return nil, apicall.NewStateError("a clone is being copied to disk %q; wait for it, or delete the disk", d.Name)
	}
	return c.IssueDiskGrant(request, operatorName)
}

// IssueDiskGrant is GrantDisk that may also fence a clone, as its next attempt must.
func (c *Core) IssueDiskGrant(request *apiv1.GrantDiskRequest, operatorName string) (*apiv1.GrantDiskResponse, error) {
	d, err := apicall.FindByName(&c.disksByName, "disk", request.Name)
	if err == nil {
		err = c.checkNotInUse(d)
	}
	if err != nil {
		return nil, err
	}
	defer c.writes.Flush()
	permit, err := d.ledger.Authorize(grants.ForGrant)
	if err != nil {
		return nil, err
	}
	var imageID uint64
	if d.vm != nil {
		imageID = d.vm.image.keptID
	}
	response := d.ledger.IssueOperatorGrant(permit, operatorName, c.newID(), imageID)
	response.Disk = d.buildView()
	return response, nil
}

func (c *Core) checkNotInUse(d *disk) error {
	if d.vm != nil && d.vm.grants.IsStale() && !d.vm.IsActive {
		reason, remedy := c.explainStaleness(d.vm)
		return apicall.NewStateError("disk %q may be in use by VM %q: %s; %s", d.Name, d.vm.Spec.Name, reason, remedy)
	}
	if d.vm != nil && d.vm.mayUseDisks() {
		return apicall.NewStateError("disk %q is in use by VM %q; stop the VM first", d.Name, d.vm.Spec.Name)
	}
	if d.vm != nil {
		return c.checkNoClaimant(d.vm)
	}
	return nil
}

var errDiskDeleted = status.Error(codes.NotFound, "the disk was deleted")

// RenewDiskGrant implements the operator API.
func (c *Core) RenewDiskGrant(request *apiv1.RenewDiskGrantRequest) (*apiv1.RenewDiskGrantResponse, error) {
	defer c.writes.Flush()
	if d := c.disks[request.DiskId]; d != nil {
		return &apiv1.RenewDiskGrantResponse{}, d.ledger.RenewOperatorGrant(request)
	}
	return nil, errDiskDeleted
}

// ReleaseDisk implements the operator API.
func (c *Core) ReleaseDisk(request *apiv1.ReleaseDiskRequest) (_ *apiv1.ReleaseDiskResponse, err error) {
	defer c.writes.Flush()
	if d := c.disks[request.DiskId]; d != nil {
		err = d.ledger.ReleaseOperatorGrant(request)
	} else if request.IsImportComplete {
		err = errDiskDeleted
	}
	return &apiv1.ReleaseDiskResponse{}, err
}

// mayUseDisks reports whether, by the records, a copy of the VM runs, may run again or is about to.
func (v *vm) mayUseDisks() bool {
	return v.IsActive || v.Start != nil || v.attempt != nil || v.grants.IsStale()
}
