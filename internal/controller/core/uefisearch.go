package core

import (
	"fmt"
	"slices"
	"strings"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
)

// Release 0.4.0 gave a disk of UEFI variables a random id. Records from before its creation find it as the
// orphan of that size whose replicas know a grant of the same attempt as those of the VM's first disk.

// maxListedOrphanCount bounds the ids in the reason of a VM.
const maxListedOrphanCount = 8

// diskAttempts is what the replicas of a disk know of its users.
type diskAttempts struct {
	diskID     uint64
	attemptIDs []uint64
	// hasLatestBoot is false if an operator's fence has made them forget that grant, or they report no attempts.
	hasLatestBoot bool
}

func newDiskAttempts(diskID uint64, survey *segments.Survey) diskAttempts {
	attemptIDs := survey.ListAttemptIDs()
	return diskAttempts{diskID, attemptIDs, survey.HasHostGrant && len(attemptIDs) > 0}
}

// variablesIndex has the results of a fleetSurvey for the first disks of VMs without a disk of variables, and for the orphans of that size.
type variablesIndex struct {
	firstDisks         map[uint64]diskAttempts
	isFirstDiskAttempt map[uint64]bool
	orphans            []diskAttempts
}

func newVariablesIndex() variablesIndex {
	return variablesIndex{firstDisks: map[uint64]diskAttempts{}, isFirstDiskAttempt: map[uint64]bool{}}
}

func (x *variablesIndex) addFirstDisk(diskID uint64, survey *segments.Survey) {
	x.firstDisks[diskID] = newDiskAttempts(diskID, survey)
	for _, attemptID := range x.firstDisks[diskID].attemptIDs {
		x.isFirstDiskAttempt[attemptID] = true
	}
}

func (x *variablesIndex) addOrphan(diskID uint64, survey *segments.Survey) {
	if survey.Fence != 0 {
		x.orphans = append(x.orphans, newDiskAttempts(diskID, survey))
	}
}

// listOrphans returns those that a copy has used with a first disk, and those of which that is unknown.
func (x *variablesIndex) listOrphans(firstDiskID uint64) (sharedIDs, possibleIDs []uint64) {
	first := x.firstDisks[firstDiskID]
	for _, orphan := range x.orphans {
		switch {
		case slices.ContainsFunc(orphan.attemptIDs, func(id uint64) bool { return slices.Contains(first.attemptIDs, id) }):
			sharedIDs = append(sharedIDs, orphan.diskID)
		case slices.ContainsFunc(orphan.attemptIDs, func(id uint64) bool { return x.isFirstDiskAttempt[id] }):
		case !first.hasLatestBoot || !orphan.hasLatestBoot:
			possibleIDs = append(possibleIDs, orphan.diskID)
		}
	}
	return sharedIDs, possibleIDs
}

func (c *Core) isFirstDiskWithoutVariables(d *disk) bool {
	return d.vm != nil && d.vm.disks[0] == d && c.lacksVariablesDisk(d.vm.Spec)
}

// searchVariablesDisk requires mayHaveLostVariablesDisk. It returns the id of that orphan or zero, or why the start must wait.
func (c *Core) searchVariablesDisk(v *vm) (diskID uint64, waitReason string) {
	if !v.MayLackDisks && c.Features.WasEnabledInBackup(feature.Records5) {
		return 0, ""
	}
	if waitReason = c.advanceFleetSurvey(); waitReason != "" {
		return 0, waitReason
	}
	hasRecord := func(id uint64) bool { return c.disks[id] != nil || c.hasTombstone(id) }
	sharedIDs, possibleIDs := c.fleetSurvey.variables.listOrphans(v.disks[0].Id)
	diskIDs := slices.DeleteFunc(sharedIDs, hasRecord)
	if len(diskIDs) == 1 {
		return diskIDs[0], ""
	} else if len(diskIDs) == 0 {
		diskIDs = slices.DeleteFunc(possibleIDs, hasRecord)
	}
	if len(diskIDs) == 0 {
		return 0, ""
	}
	var formattedIDs []string
	for _, id := range diskIDs[:min(len(diskIDs), maxListedOrphanCount)] {
		formattedIDs = append(formattedIDs, vdisk.ID(id).String())
	}
	return 0, fmt.Sprintf("the records were restored, and %d orphans may have the VM's UEFI variables, such as %s; run `disk adopt ID %s` for the one that has, or adopt each under another name",
		len(diskIDs), strings.Join(formattedIDs, ", "), v.Spec.Name+variablesDiskSuffix)
}

// findVMForVariables returns the VM for which an operator adopts value, whose name has variablesDiskSuffix.
func (c *Core) findVMForVariables(value *record.Disk) (*vm, error) {
	v, err := apicall.FindByName(&c.vmsByName, "VM", strings.TrimSuffix(value.Name, variablesDiskSuffix))
	switch {
	case err != nil:
		return nil, err
	case !c.lacksVariablesDisk(v.Spec):
		return nil, apicall.NewStateError("VM %q has no UEFI, or has a disk of UEFI variables already", v.Spec.Name)
	case v.mayRun() || v.Start.GetTarget() != nil:
		return nil, apicall.NewStateError("VM %q may run; stop it first", v.Spec.Name)
	case value.SizeBytes != apiv1.UEFIVariablesDiskBytes:
		return nil, apicall.NewStateError("disk %s has %d bytes, expected %d for UEFI variables", vdisk.ID(value.Id), value.SizeBytes, apiv1.UEFIVariablesDiskBytes)
	}
	return v, nil
}
