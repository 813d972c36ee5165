package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
	"drainless/internal/rpc/nodepb"
)

// A disk that any copy has is in use, whatever the records say. A copy is recorded if the records have its grant and
// its disks. Any other one is unidentified, and may have any disk that its host has a grant of, until it has shown its grants.

type copyKey struct {
	vmID uint64
	host *host
}

// shownCopy is a copy that has shown signed grants, and could not be adopted.
type shownCopy struct {
	// descriptionNumber is the result of getDescriptionNumber.
	descriptionNumber uint64
	diskIDs           []uint64
	// isFenced is set once a survey has shown a later fence on one of those disks. nextSurveyTime limits the surveys.
	isFenced       bool
	nextSurveyTime time.Time
}

// getDescriptionNumber changes whenever the copy in report gets another assignment or other disks.
func getDescriptionNumber(report *nodepb.CopyReport) uint64 {
	number := uint64(report.GetGrantNumber())
	for _, diskID := range report.GetBridgeDiskIds() {
		number = 31*number + diskID
	}
	return number
}

// hasReportedDisks reports whether the record has the hot-plugged disks of a running copy, apart from one that is changing.
func (v *vm) hasReportedDisks(report *nodepb.CopyReport) bool {
	expectedIDs, reportedIDs := v.Spec.ListBridgeDiskIDs(), report.BridgeDiskIds
	if index := v.findChangingDisk(); index >= 0 {
		isChanging := func(id uint64) bool { return id == v.Spec.Disks[index].Id }
		expectedIDs, reportedIDs = slices.DeleteFunc(expectedIDs, isChanging), slices.DeleteFunc(slices.Clone(reportedIDs), isChanging)
	}
	return slices.Equal(expectedIDs, reportedIDs)
}

// hasUnrecordedCopy accepts a placeholder.
func (v *vm) hasUnrecordedCopy(h *host) bool {
	report := h.reports[v.Spec.Id]
	if !hasCopy(report) {
		return false
	}
	isHolder := func(holder *record.Holder) bool {
		return holder.GetHost() == h.Name && holder.GrantNumber == report.GrantNumber
	}
	a := v.attempt
	hasGrant := isHolder(v.Owner) && (v.IsActive || !v.grants.NeedsManualStart()) || isHolder(v.Start.GetTarget()) ||
		a != nil && (isHolder(ownership.GetDestinationHolder(a.stored)) || a.source == h && report.GrantNumber < a.GrantNumber)
	return !hasGrant || report.State == copyRunning && !v.hasReportedDisks(report)
}

// listShownDisks returns nil unless the current copy on h is a shownCopy.
func (c *Core) listShownDisks(v *vm, h *host) []uint64 {
	if shown := c.shownCopies[copyKey{v.Spec.Id, h}]; shown != nil && v.hasUnrecordedCopy(h) && shown.descriptionNumber == getDescriptionNumber(h.reports[v.Spec.Id]) {
		return shown.diskIDs
	}
	return nil
}

// CheckRecordedDisks implements snapshots.Environment.
func (e snapshotsEnvironment) CheckRecordedDisks(vmID uint64) error {
	if v := e.c.vms[vmID]; v.hasUnrecordedCopy(e.c.getOwner(v)) {
		return fmt.Errorf("VM %q may have other disks than its record: %s", v.Spec.Name, cmp.Or(v.Reason, "its host has yet to show them"))
	}
	return nil
}

// findUnadoptedUser returns the VM or placeholder whose shownCopy has the disk, or nil.
func (c *Core) findUnadoptedUser(diskID uint64) *vm {
	for _, vmID := range c.unknownVMsByDisk[diskID] {
		v := cmp.Or(c.vms[vmID], c.unknownVMs[vmID])
		if v != nil && slices.ContainsFunc(v.reporters, func(h *host) bool { return slices.Contains(c.listShownDisks(v, h), diskID) }) {
			return v
		}
	}
	return nil
}

// protectGrantedDisks is for a copy that cannot be adopted. It reports whether the assignment has a signed grant.
func (c *Core) protectGrantedDisks(v *vm, h *host, assignment *nodepb.Assignment) bool {
	report, specs := h.reports[v.Spec.Id], assignment.GetSpec().ListStoreDisks()
	shown := &shownCopy{descriptionNumber: getDescriptionNumber(report)}
	for index, spec := range specs[:min(len(specs), len(assignment.GetDisks()), maxDisksPerVM+1)] {
		if c.isGrantOfCopy(assignment.Disks[index].Grant, spec.Id, h, report) {
			shown.diskIDs, c.unknownVMsByDisk[spec.Id] = append(shown.diskIDs, spec.Id), sliceset.Add(c.unknownVMsByDisk[spec.Id], report.VmId)
		}
	}
	if len(shown.diskIDs) == 0 {
		return false
	}
	if c.shownCopies == nil {
		c.shownCopies = map[copyKey]*shownCopy{}
	}
	if known := c.shownCopies[copyKey{v.Spec.Id, h}]; known == nil || known.descriptionNumber != shown.descriptionNumber || !slices.Equal(known.diskIDs, shown.diskIDs) {
		c.shownCopies[copyKey{v.Spec.Id, h}] = shown
	}
	return true
}

// ensureLaterFence reports whether the copy on h has shown a disk that a later grant has fenced, as after a false confirm-down.
// Its host would end it at its next request to that disk, and until then it could neither be adopted nor replaced.
func (c *Core) ensureLaterFence(v *vm, h *host) bool {
	diskIDs := c.listShownDisks(v, h)
	if diskIDs == nil {
		return false
	}
	shown, grantNumber := c.shownCopies[copyKey{v.Spec.Id, h}], h.reports[v.Spec.Id].GrantNumber
	if shown.isFenced || !c.isWarm || !c.clock.IsDeadlineReached(shown.nextSurveyTime) {
		return shown.isFenced
	}
	shown.nextSurveyTime = c.clock.Now().Add(claimSurveyInterval)
	for _, diskID := range diskIDs {
		c.storage.StartSurvey(diskID, func(survey *segments.Survey, _ error) { // One replica's fence is enough.
			if survey.GetSupersedingGrantNumber() > grantNumber {
				shown.isFenced = true
				c.vmQueue.Push(v)
			}
		})
	}
	return false
}

// areCopiesRecorded reports whether the record describes each reported copy of v that can become its owner.
func (c *Core) areCopiesRecorded(v *vm) bool {
	return !slices.ContainsFunc(v.reporters, func(h *host) bool {
		return hasRightToRun(h.reports[v.Spec.Id]) && v.hasUnrecordedCopy(h) && (!c.isClaimOverdue(v, h) || c.listShownDisks(v, h) != nil)
	})
}

// queueUnrecordedUsers repeats the adoptions that the VM of disks may have prevented.
func (c *Core) queueUnrecordedUsers(disks []*disk) {
	for _, d := range disks {
		for _, vmID := range c.unknownVMsByDisk[d.Id] {
			if user := cmp.Or(c.vms[vmID], c.unknownVMs[vmID]); user != nil {
				c.vmQueue.Push(user)
			}
		}
	}
}
