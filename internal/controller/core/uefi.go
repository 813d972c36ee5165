package core

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// variablesDiskSuffix follows the VM's name in that of its VmSpec.UefiVariablesDisk. No other disk's name has a slash.
const variablesDiskSuffix = "/uefi-variables"

const variablesSurveyReason = "waiting for the store nodes to describe the disk of its UEFI variables"

func (d *disk) hasUEFIVariables() bool { return strings.HasSuffix(d.Name, variablesDiskSuffix) }

// isListed hides a disk of UEFI variables, unless it needs attention or namePrefix asks for it.
func (d *disk) isListed(namePrefix string) bool {
	return !d.hasUEFIVariables() || d.IsDegraded() || d.DescribeWait() != "" || strings.Contains(namePrefix, "/")
}

func (c *Core) lacksVariablesDisk(spec *apiv1.VmSpec) bool {
	return spec.GetQemu().HasUEFI() && spec.UefiVariablesDisk == nil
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
	diskID := getVariablesDiskID(v.Spec.Id)
	if exists, absentNames := c.findLostVariablesDisk(v); exists || absentNames != nil {
		return // This is a migration, whose source has the variables. The next cold start adopts the disk.
	} else if c.disks[diskID] != nil || c.hasTombstone(diskID) {
		diskID = 0
	}
	if err := c.checkDiskCapacity(); err != nil {
		c.config.Logger.Warn("a VM's UEFI variables stay in its record until its next start or migration", "vm", v.Spec.Name, "error", err)
		return
	}
	created := c.createDisk(diskID, v.Spec.Name+variablesDiskSuffix, apiv1.UEFIVariablesDiskBytes, v.Spec.Id)
	created.SkipUnusedGrants(0, v.LastGrantNumber)
	c.attachVariablesDisk(v, created)
}

// attachVariablesDisk gives d to the next copy of v.
func (c *Core) attachVariablesDisk(v *vm, d *disk) {
	v.edit().VariablesDiskGrantNumber = v.LastGrantNumber + 1
	c.replaceVariablesDisk(v, d)
}

// getVariablesDiskID lets records from before the creation of that disk find it.
func getVariablesDiskID(vmID uint64) uint64 {
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64([]byte(variablesDiskSuffix), vmID))
	return max(binary.LittleEndian.Uint64(digest[:]), 1)
}

func (c *Core) mayHaveLostVariablesDisk(v *vm) bool {
	// Every restore sets MayLackRecoveries, and nothing clears it.
	return c.lacksVariablesDisk(v.Spec) && len(v.disks) > 0 && v.disks[0].MayLackRecoveries
}

// findLostVariablesDisk is segments.Manager.FindOrphanDisk for the disk that v may have got under records that are lost.
// It also finds one that an operator has adopted.
func (c *Core) findLostVariablesDisk(v *vm) (exists bool, absentNames []string) {
	diskID := getVariablesDiskID(v.Spec.Id)
	if !c.mayHaveLostVariablesDisk(v) || c.hasTombstone(diskID) {
		return false, nil
	}
	if known := c.disks[diskID]; known != nil {
		return known.vm == nil, nil
	}
	return c.storage.FindOrphanDisk(diskID)
}

// waitForVariablesDisk precedes the grant of a cold start, and reports whether that must wait.
// It adopts a disk of UEFI variables that the records lack, since the variables in the VM's record are older.
func (c *Core) waitForVariablesDisk(v *vm) bool {
	diskID, searchReason := getVariablesDiskID(v.Spec.Id), ""
	exists, absentNames := c.findLostVariablesDisk(v)
	if !exists && absentNames == nil && c.mayHaveLostVariablesDisk(v) {
		diskID, searchReason = c.searchVariablesDisk(v)
		exists = diskID != 0
	}
	switch {
	case searchReason != "":
		v.wait = lifecycle.NewWait(lifecycle.WaitForDisks, searchReason)
	case absentNames != nil:
		v.wait = lifecycle.NewWait(lifecycle.WaitForDisks, fmt.Sprintf(
			"the records were restored, and store nodes %s might have the VM's UEFI variables; start one, or run `store confirm-down %s`", strings.Join(absentNames, " and "), absentNames[0]))
	case !exists:
		return false
	case c.disks[diskID] != nil:
		c.attachVariablesDisk(v, c.disks[diskID])
	case !v.isSurveyingVariables:
		v.isSurveyingVariables = true
		c.storage.StartSurvey(diskID, func(survey *segments.Survey, err error) {
			value := &record.Disk{Id: diskID, Name: v.Spec.Name + variablesDiskSuffix, CreateUnixNs: c.clock.Now().UnixNano()}
			if v.isSurveyingVariables = false; err == nil && !v.isDeleted && c.lacksVariablesDisk(v.Spec) && c.disks[diskID] == nil && survey.RestoreSegments(value) == nil {
				record.MarkRestored(value) // Only its replicas know its grants.
				c.attachVariablesDisk(v, c.indexDisk(c.storage.AddDisk(value)))
			}
		})
		fallthrough
	default:
		v.wait = lifecycle.NewWait(lifecycle.WaitForDisks, variablesSurveyReason)
	}
	c.schedulePoll(v, blockedStartInterval)
	return true
}

// releaseUsedVariablesDisk precedes the deletion of v, and returns an error while that must wait. Records that lacked v may have
// adopted its disk of variables as an ordinary one. If another VM may use that disk, it stays under an ordinary name.
func (c *Core) releaseUsedVariablesDisk(v *vm) error {
	if v.Spec.UefiVariablesDisk == nil {
		return nil
	}
	d := c.disks[v.Spec.UefiVariablesDisk.Id]
	if _, err := d.ledger.Authorize(grants.ForDeletion); err == nil || grants.IsPending(err) {
		return err
	}
	spec := proto.CloneOf(v.Spec)
	spec.UefiVariablesDisk = nil
	replaceDisks(c, v, spec)
	c.disksByName.Delete(d.Name)
	c.writes.Delete(&record.Disk{Name: d.Name})
	writes.Edit(c.writes, d.Disk.Disk).Name = formatUniqueName(v.Spec.Name, d.Id)
	c.disksByName.Set(d.Name, d)
	return nil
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
