package core

import (
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// GrantDisk implements the operator API. A repeated call issues another grant,
// which is harmless: only its last answer is used.
func (c *Core) GrantDisk(request *apiv1.GrantDiskRequest, operatorName string) (*apiv1.GrantDiskResponse, error) {
	d, err := findByName(&c.disksByName, "disk", request.Name)
	if err != nil {
		return nil, err
	}
	grant := vdisk.Grant{Disk: vdisk.ID(d.Id), Host: vdisk.GetOperatorHolder(operatorName), Attempt: c.newID()}
	switch v := d.vm; {
	case v == nil:
		d.LastGrantNumber++
		grant.Number = d.LastGrantNumber
		c.save(d.Disk)
	case v.mayUseDisks():
		return nil, newStateError("disk %q is in use by VM %q; stop the VM first", d.Name, v.Spec.Name)
	default:
		// This grant may fence a copy on a host that was wrongly confirmed down, and nobody reports whether it did.
		v.StoppedGrantNumber = v.LastGrantNumber
		v.LastGrantNumber++
		grant.Number = v.LastGrantNumber
		c.save(v.Vm)
	}
	c.endGroup()
	response := &apiv1.GrantDiskResponse{Disk: d.buildView(), Grant: vdisk.SignToken(c.config.Signer, grant), PreviousStoreState: d.StoreState}
	for _, s := range d.segments {
		response.Segments = append(response.Segments, c.signSegment(s))
	}
	return response, nil
}

// ReleaseDisk implements the operator API. The state is merged with the stored
// one, so a late or repeated call is harmless.
func (c *Core) ReleaseDisk(request *apiv1.ReleaseDiskRequest) (*apiv1.ReleaseDiskResponse, error) {
	defer c.endGroup()
	if d := c.disks[request.DiskId]; d != nil {
		if err := c.saveStoreState(d, request.StoreState); err != nil {
			return nil, err
		}
	}
	return &apiv1.ReleaseDiskResponse{}, nil
}

// saveStoreState keeps the latest positions that the users of a disk were acknowledged,
// in whatever order their states arrive. Nobody else may know them, so they go to the next user.
func (c *Core) saveStoreState(d *disk, state []byte) error {
	const maxStoreStateBytes = 16 << 10
	if len(state) == 0 || len(state) > maxStoreStateBytes {
		return newInvalidError("the store state of disk %q has %d bytes, expected 1 to %d", d.Name, len(state), maxStoreStateBytes)
	}
	merged, err := client.MergeStates(vdisk.ID(d.Id), len(d.segments), d.StoreState, state)
	if err != nil {
		return newInvalidError("disk %q: %v", d.Name, err)
	}
	d.StoreState = merged
	c.save(d.Disk)
	return nil
}

// mayUseDisks reports whether a copy of the VM runs, may run again or is about to.
func (v *vm) mayUseDisks() bool {
	return v.IsActive || v.Start != nil || v.attempt != nil ||
		slices.ContainsFunc(v.reporters, func(h *host) bool { return hasRightToRun(h.reports[v.Spec.Id]) })
}
