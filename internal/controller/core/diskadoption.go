package core

import (
	"cmp"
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

// After a restore, a copy can have other hardware than its VM's record, or no record. Its host's signed grants say which disks it has.

// verifyDisks returns the records that are missing, if the copy of v on h may have the disks of spec. The spec is
// only the host's word, so each disk needs a signed grant for the reported copy that no record has superseded.
func (c *Core) verifyDisks(v *vm, h *host, spec *apiv1.VmSpec, assignments []*nodepb.DiskAssignment) (missing []*record.Disk, err error) {
	report, specs := h.reports[v.Spec.Id], spec.ListStoreDisks()
	if len(assignments) != len(specs) {
		return nil, fmt.Errorf("the assignment has grants for %d of %d disks", len(assignments), len(specs))
	}
	for index, diskSpec := range specs {
		known, hasVariables := c.disks[diskSpec.Id], diskSpec == spec.UefiVariablesDisk
		if err := apicall.ValidateName("disk", diskSpec.Name); err != nil && !hasVariables {
			return nil, err
		}
		// A grant of an earlier release names no VM, so it cannot give a recorded VM a further disk.
		grant, _ := vdisk.VerifyToken[vdisk.Grant](c.config.Verifier, assignments[index].Grant) // isGrantOfCopy repeats it.
		lacksScope := grant.Scope.VM == 0 && !v.isUnknown && (known == nil || known.vm != v)
		switch {
		case !c.isGrantOfCopy(assignments[index].Grant, diskSpec.Id, h, report) || lacksScope:
			return nil, fmt.Errorf("disk %.100q has no signed grant %d for this boot of %s", diskSpec.Name, report.GrantNumber, h.Name)
		case slices.ContainsFunc(specs[:index], func(other *apiv1.DiskSpec) bool { return other.Id == diskSpec.Id }):
			return nil, fmt.Errorf("the VM names disk %.100q twice", diskSpec.Name)
		case c.hasTombstone(diskSpec.Id):
			return nil, fmt.Errorf("disk %.100q has been deleted", diskSpec.Name)
		case known == nil:
			value := &record.Disk{
				Id: diskSpec.Id, Name: diskSpec.Name, SizeBytes: diskSpec.SizeBytes, CreateUnixNs: c.clock.Now().UnixNano(),
				MaxIops: diskSpec.MaxIops, MaxBytesPerSecond: diskSpec.MaxBytesPerSecond,
			}
			if err := c.storage.RestoreSegments(value, assignments[index].Segments); err != nil {
				return nil, err
			}
			missing = append(missing, value)
		case known.vm == v && hasVariables == (known.Id == v.Spec.UefiVariablesDisk.GetId()):
		case known.vm != nil && (known.vm == v || !known.canLeaveVM()):
			return nil, fmt.Errorf("the record attaches disk %q to VM %q; delete that VM and keep its disks", known.Name, known.vm.Spec.Name)
		case known.ledger.GetRecordedNumber() == report.GrantNumber && c.getOwner(v) == h && v.Owner.GrantNumber == report.GrantNumber:
			// The owner has completed an attachment of the previous generation after this one had given it up.
		case known.ledger.GetRecordedNumber() >= report.GrantNumber && !known.ledger.ConfirmLatestUser(h.Name, report.GrantNumber):
			return nil, fmt.Errorf("disk %q has had grant %d, and the copy has %d", known.Name, known.ledger.GetRecordedNumber(), report.GrantNumber)
		}
	}
	return missing, nil
}

// canLeaveVM reports whether the attached disk d can get another VM without the deletion of its own.
func (d *disk) canLeaveVM() bool {
	return d.vm.Spec.FindDisk(d.Id) > 0 && d.vm.Spec.GetLibvirt() == nil
}

// acquireDisks follows verifyDisks. It leaves each disk of spec with a record, and without another VM than that of spec.
// It returns the highest grant that the records have issued for a disk which the VM gets.
func (c *Core) acquireDisks(spec *apiv1.VmSpec, missing []*record.Disk, grantNumber uint32) (highestNumber uint32) {
	for _, value := range missing {
		if value.Id == spec.UefiVariablesDisk.GetId() {
			value.Name = spec.Name + variablesDiskSuffix
		} else if _, isTaken := c.disksByName.Get(value.Name); isTaken {
			value.Name = formatUniqueName(value.Name, value.Id)
		}
		c.indexDisk(c.storage.AddDisk(value))
	}
	for _, diskSpec := range spec.ListStoreDisks() {
		d := c.disks[diskSpec.Id]
		diskSpec.Name, diskSpec.PlugState = d.Name, diskPlugged
		if d.vm != nil && d.vm.Spec.Id != spec.Id {
			c.takeDiskFromVM(d)
		}
		if d.vm == nil {
			highestNumber = max(highestNumber, d.ledger.GetRecordedNumber())
			d.ledger.RecordUse(grantNumber)
		}
	}
	return highestNumber
}

// takeDiskFromVM repeats a detachment that the records lack.
func (c *Core) takeDiskFromVM(d *disk) {
	v := d.vm
	c.config.Logger.Warn("another VM runs with a disk of a restored VM; detaching it", "disk", d.Name, "vm", v.Spec.Name)
	index := v.Spec.FindDisk(d.Id)
	if v.Spec.Disks[index].BridgeSlot == 0 && v.IsActive {
		// Such a disk leaves only a stopped VM, and no report would show that the recorded copy has it.
		grantsVM{c, v}.SupersedeCopies(v.Owner.GrantNumber)
	}
	dropDisk(c, v, index)
	c.vmQueue.Push(v)
}

// hasSameHardware compares what can change in the life of a VM, other than the settings of its disks.
func hasSameHardware(first, second *apiv1.VmSpec) bool {
	return first.MemoryBytes == second.MemoryBytes && first.VcpuCount == second.VcpuCount && first.HasDiskBridge == second.HasDiskBridge &&
		len(first.Disks) == len(second.Disks) && slices.EqualFunc(first.ListStoreDisks(), second.ListStoreDisks(), func(a, b *apiv1.DiskSpec) bool {
		return a.Id == b.Id && a.QueueCount == b.QueueCount && a.QueueDepth == b.QueueDepth && a.BridgeSlot == b.BridgeSlot
	})
}

// verifyHardware returns the spec that v gets if the copy on h becomes its owner, and the result of verifyDisks.
func (c *Core) verifyHardware(v *vm, h *host, assignment *nodepb.Assignment) (spec *apiv1.VmSpec, missing []*record.Disk, err error) {
	spec = v.Spec
	if shown := proto.CloneOf(assignment.GetSpec()); len(shown.GetDisks()) > 0 && !hasSameHardware(spec, shown) {
		spec = proto.CloneOf(spec)
		spec.MemoryBytes, spec.VcpuCount, spec.HasDiskBridge = shown.MemoryBytes, shown.VcpuCount, shown.HasDiskBridge
		spec.Disks, spec.UefiVariablesDisk = shown.Disks, shown.UefiVariablesDisk
		if err := c.validateSpecLimits(withoutGroup(spec)); err != nil {
			return nil, nil, err
		}
		err = c.config.ValidateSpec(spec)
	}
	missing, diskErr := c.verifyDisks(v, h, spec, assignment.GetDisks())
	return spec, missing, cmp.Or(diskErr, err)
}

// verifyGrants reports whether reply lets the copy on h become the owner of v. It discards an assignment without any signed grant.
func (c *Core) verifyGrants(v *vm, h *host, reply *nodepb.CommandReply) (isValid bool) {
	if reply.GetAssignment() == nil {
		return false
	}
	_, _, err := c.verifyHardware(v, h, reply.Assignment)
	if err == nil {
		return true
	}
	if !c.protectGrantedDisks(v, h, reply.Assignment) {
		c.config.Logger.Warn("ignoring a copy whose host has no signed grant", "vm", v.Spec.Name, "host", h.Name, "error", err)
		// Later reconciliations must not verify and log the same reply again.
		reply.Assignment = nil
		return false
	}
	// The deletion of another VM may release a disk.
	c.scheduleReconcile(v, c.clock.Now().Add(adoptionRetryDelay))
	if reason := text.TruncateReason(fmt.Sprintf("%s reports it with other hardware than the record has, and %v", h.Name, err)); reason != v.Reason {
		v.edit().Reason = reason
		c.config.Logger.Warn("a copy cannot be adopted", "vm", v.Spec.Name, "host", h.Name, "error", err)
		c.surveyEarlierUsers(v, h)
	}
	return false
}

// surveyEarlierUsers is for a copy on h that cannot be adopted. It may have fenced another VM, whose owner's report has spared that a survey.
func (c *Core) surveyEarlierUsers(v *vm, h *host) {
	for _, diskID := range c.listShownDisks(v, h) {
		if d := c.disks[diskID]; d != nil && d.vm != nil && d.vm != v && d.vm.IsActive && d.vm.Owner.GrantNumber < h.reports[v.Spec.Id].GrantNumber {
			d.vm.grants.Invalidate()
		}
	}
}

// adoptHardware gives v the hardware of an assignment that verifyGrants has accepted.
func (c *Core) adoptHardware(v *vm, h *host, assignment *nodepb.Assignment) {
	spec, missing, err := c.verifyHardware(v, h, assignment)
	if err != nil || spec == v.Spec {
		return
	}
	c.config.Logger.Warn("a VM runs with other hardware than its record had; adopting that", "vm", v.Spec.Name, "host", h.Name)
	grantNumber := h.reports[v.Spec.Id].GrantNumber
	if spec.UefiVariablesDisk.GetId() != v.Spec.UefiVariablesDisk.GetId() {
		c.removeVariablesDisk(v)
		v.edit().VariablesDiskGrantNumber = grantNumber
	}
	highestNumber := c.acquireDisks(spec, missing, grantNumber)
	// The hosts have counted the old size.
	for _, bound := range v.boundHosts {
		c.scheduler.UnbindVM(&v.schedule, bound.schedule)
	}
	v.boundHosts = nil
	c.scheduler.ChangeSpec(&v.schedule, func() { replaceDisks(c, v, spec) })
	v.grants.ApplyReportedNumber(highestNumber)
	c.updateIndexes(v)
	for _, d := range v.disks {
		copySettingsToVM(c, d)
	}
}
