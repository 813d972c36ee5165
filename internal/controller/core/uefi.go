package core

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

// variablesDiskSuffix follows the VM's name in that of its VmSpec.UefiVariablesDisk. No other disk's name has a slash.
const variablesDiskSuffix = "/uefi-variables"

func (d *disk) hasUEFIVariables() bool { return strings.HasSuffix(d.Name, variablesDiskSuffix) }

// isListed hides a disk of UEFI variables, unless it needs attention or namePrefix asks for it.
func (d *disk) isListed(namePrefix string) bool {
	return !d.hasUEFIVariables() || d.IsDegraded() || d.DescribeWait() != "" || strings.Contains(namePrefix, "/")
}

func (c *Core) lacksVariablesDisk(spec *apiv1.VmSpec) bool {
	return spec.GetQemu().HasUEFI() && spec.UefiVariablesDisk == nil && c.Features.IsEnabled(feature.UEFIVariablesDisk)
}

// checkVariablesDiskFits refuses a new VM that could not get its disk.
func (c *Core) checkVariablesDiskFits(spec *apiv1.VmSpec) error {
	if !c.lacksVariablesDisk(spec) {
		return nil
	}
	return c.checkDiskCapacity()
}

// ensureVariablesDisk precedes each grant of v. The holder fills a new disk from the record, or from
// the migration. A VM of an earlier release must still start and move while no disk can be created.
func (c *Core) ensureVariablesDisk(v *vm) {
	if !c.lacksVariablesDisk(v.Spec) {
		return
	}
	if err := c.checkDiskCapacity(); err != nil {
		c.config.Logger.Warn("a VM's UEFI variables stay in its record until its next start or migration", "vm", v.Spec.Name, "error", err)
		return
	}
	writes.Edit(c.writes, v.Vm).VariablesDiskGrantNumber = v.LastGrantNumber + 1
	created := c.createDisk(v.Spec.Name+variablesDiskSuffix, apiv1.UEFIVariablesDiskBytes, v.Spec.Id)
	created.SkipUnusedGrants(0, v.LastGrantNumber)
	c.replaceVariablesDisk(v, created)
}

// adoptVariablesDisk gives v the disk, if any, of an owner that its record lacked. The record may predate that disk.
func (c *Core) adoptVariablesDisk(v *vm, h *host, assignment *nodepb.Assignment) {
	spec := assignment.GetSpec().GetUefiVariablesDisk()
	if spec.GetId() == v.Spec.UefiVariablesDisk.GetId() {
		return
	}
	if spec == nil {
		c.removeVariablesDisk(v)
		return
	}
	value := &record.Disk{Id: spec.Id, Name: v.Spec.Name + variablesDiskSuffix, SizeBytes: spec.SizeBytes, CreateUnixNs: c.clock.Now().UnixNano()}
	index := slices.IndexFunc(assignment.Disks, func(d *nodepb.DiskAssignment) bool { return c.isGrantOfCopy(d.Grant, spec.Id, h, h.reports[v.Spec.Id]) })
	if index < 0 || c.disks[spec.Id] != nil || c.hasTombstone(spec.Id) || c.storage.RestoreSegments(value, assignment.Disks[index].Segments) != nil {
		c.config.Logger.Warn("ignoring an invalid disk of UEFI variables in a host's assignment", "vm", v.Spec.Name, "host", h.Name)
		return
	}
	c.removeVariablesDisk(v)
	writes.Edit(c.writes, v.Vm).VariablesDiskGrantNumber = h.reports[v.Spec.Id].GrantNumber
	c.replaceVariablesDisk(v, c.indexDisk(c.storage.AddDisk(value)))
}

func (c *Core) removeVariablesDisk(v *vm) {
	if spec := v.Spec.UefiVariablesDisk; spec != nil {
		removed := c.disks[spec.Id]
		removed.vm = nil
		c.removeDisk(removed, v.grants.DetachPrivateDisk(removed.ledger))
		c.replaceVariablesDisk(v, nil)
	}
}

// replaceVariablesDisk attaches d, which may be nil. It replaces the spec, which commands and views share.
func (c *Core) replaceVariablesDisk(v *vm, d *disk) {
	spec := proto.CloneOf(v.Spec)
	spec.UefiVariablesDisk, v.disks = nil, slices.Clip(v.disks[:len(spec.Disks)])
	if d != nil {
		spec.UefiVariablesDisk = &apiv1.DiskSpec{Id: d.Id, Name: d.Name, SizeBytes: d.SizeBytes}
		v.disks, d.vm = append(v.disks, d), v
		v.grants.AttachDisk(d.ledger)
	}
	writes.Edit(c.writes, v.Vm).Spec = spec
}

// saveUEFIVariables keeps what the VM's owner, or the destination that has just taken it, reports
// while it runs without a disk for them. It discards them once a copy has stored them on one.
func (c *Core) saveUEFIVariables(v *vm, h *host, report *nodepb.CopyReport) {
	variables := report.UefiVariables
	if len(variables) > apiv1.MaxUEFIVariablesBytes || bytes.Equal(variables, v.UefiVariables) {
		return
	}
	isStored := v.Spec.UefiVariablesDisk != nil && report.IsHeld && report.GrantNumber >= v.VariablesDiskGrantNumber
	isOwner := v.Owner.GetHost() == h.Name && v.Owner.GrantNumber == report.GrantNumber
	isDestination := v.attempt != nil && v.attempt.destination == h && v.attempt.Id == report.AttemptId
	if (isOwner || isDestination) && (len(variables) > 0 || isStored) {
		writes.Edit(c.writes, v.Vm).UefiVariables = variables
	}
}
