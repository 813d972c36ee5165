package core

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// After a restore, a VM can run with other disks than its record has. Its host's signed grants say which.

func hasSameDisks(first, second *apiv1.VmSpec) bool {
	return slices.EqualFunc(first.GetDisks(), second.GetDisks(), func(a, b *apiv1.DiskSpec) bool { return a.Id == b.Id })
}

// verifyOtherDisks returns the records that the disks of assignment lack, if v may have exactly those disks.
func verifyOtherDisks(c *Core, v *vm, h *host, assignment *nodepb.Assignment) (missing []*record.Disk, err error) {
	report, spec := h.reports[v.Spec.Id], newSpecWithDisksOf(v, assignment)
	if len(spec.Disks) == 0 || len(spec.Disks) > min(maxDisksPerVM, len(assignment.Disks)) {
		return nil, fmt.Errorf("the assignment has %d disks and %d grants", len(spec.Disks), len(assignment.Disks))
	}
	for index, diskSpec := range spec.Disks {
		token, known := assignment.Disks[index].Grant, c.disks[diskSpec.Id]
		grant, _ := vdisk.VerifyToken[vdisk.Grant](c.config.Verifier, token) // isGrantOfCopy repeats it.
		switch {
		case !c.isGrantOfCopy(token, diskSpec.Id, h, report) || grant.Scope.VM != v.Spec.Id || spec.FindDisk(diskSpec.Id) != index || c.hasTombstone(diskSpec.Id):
			return nil, fmt.Errorf("disk %.100q is repeated or deleted, or has no signed grant %d for this VM and boot", diskSpec.Name, report.GrantNumber)
		case known != nil && known.vm == v && !known.hasUEFIVariables():
		case known != nil && known.vm != nil:
			return nil, fmt.Errorf("the record attaches disk %q to VM %q; delete that VM and keep its disks", known.Name, known.vm.Spec.Name)
		case known != nil && known.LastGrantNumber >= report.GrantNumber:
			return nil, fmt.Errorf("disk %q has had grant %d, and the copy has %d", known.Name, known.LastGrantNumber, report.GrantNumber)
		case known == nil:
			name := diskSpec.Name
			if err := apicall.ValidateName("disk", name); err != nil {
				return nil, err
			}
			if _, isTaken := c.disksByName.Get(name); isTaken || slices.ContainsFunc(missing, func(other *record.Disk) bool { return other.Name == name }) {
				name = formatUniqueName(name, diskSpec.Id)
			}
			value := &record.Disk{
				Id: diskSpec.Id, Name: name, SizeBytes: diskSpec.SizeBytes, CreateUnixNs: c.clock.Now().UnixNano(),
				MaxIops: diskSpec.MaxIops, MaxBytesPerSecond: diskSpec.MaxBytesPerSecond,
			}
			if err := c.storage.RestoreSegments(value, assignment.Disks[index].Segments); err != nil {
				return nil, err
			}
			missing = append(missing, value)
		}
	}
	return missing, c.config.ValidateSpec(spec)
}

func newSpecWithDisksOf(v *vm, assignment *nodepb.Assignment) *apiv1.VmSpec {
	spec, shown := proto.CloneOf(v.Spec), proto.CloneOf(assignment.GetSpec())
	spec.Disks, spec.HasDiskBridge = shown.GetDisks(), shown.GetHasDiskBridge()
	for _, diskSpec := range spec.Disks {
		diskSpec.PlugState = diskPlugged
	}
	return spec
}

// acceptsOtherDisks is verifyGrants for an assignment with other disks than v.
func acceptsOtherDisks(c *Core, v *vm, h *host, assignment *nodepb.Assignment) bool {
	_, err := verifyOtherDisks(c, v, h, assignment)
	if err == nil {
		return true
	}
	// The adoption of another VM may release a disk.
	c.scheduleReconcile(v, c.clock.Now().Add(adoptionRetryDelay))
	if reason := text.TruncateReason(fmt.Sprintf("%s reports it with other disks than the record has, and %v", h.Name, err)); reason != v.Reason {
		v.edit().Reason = reason
		c.config.Logger.Warn("ignoring a copy with other disks", "vm", v.Spec.Name, "host", h.Name, "error", err)
	}
	return false
}

// adoptDisks gives v the disks of an assignment that verifyGrants has accepted.
func adoptDisks(c *Core, v *vm, h *host, assignment *nodepb.Assignment) {
	if hasSameDisks(v.Spec, assignment.GetSpec()) {
		return
	}
	missing, err := verifyOtherDisks(c, v, h, assignment)
	if err != nil {
		return
	}
	for _, value := range missing {
		c.indexDisk(c.storage.AddDisk(value))
	}
	spec := newSpecWithDisksOf(v, assignment)
	for _, diskSpec := range spec.Disks {
		diskSpec.Name = c.disks[diskSpec.Id].Name
	}
	c.config.Logger.Warn("a VM runs with other disks than its record had; adopting them", "vm", v.Spec.Name, "host", h.Name)
	replaceDisks(c, v, spec)
}
