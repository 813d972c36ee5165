package core

import (
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/vdisk"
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
		v.LastGrantNumber++
		grant.Number = v.LastGrantNumber
		c.save(v.Vm)
	}
	c.endGroup()
	response := &apiv1.GrantDiskResponse{Disk: d.buildView(), Grant: vdisk.SignToken(c.config.Signer, grant)}
	for _, s := range d.segments {
		response.Segments = append(response.Segments, c.signSegment(s))
	}
	return response, nil
}

// mayUseDisks reports whether a copy of the VM runs, may run again or is about to.
func (v *vm) mayUseDisks() bool {
	return v.IsActive || v.Start != nil || v.attempt != nil ||
		slices.ContainsFunc(v.reporters, func(h *host) bool { return hasRightToRun(h.reports[v.Spec.Id]) })
}
