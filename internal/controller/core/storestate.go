package core

import (
	"slices"

	"drainless/internal/rpc/nodepb"
)

// saveCopyStates takes the store states in the report of an ended copy, if it is the VM's owner on record.
func (c *Core) saveCopyStates(v *vm, h *host, report *nodepb.CopyReport) {
	if len(report.StoreStates) == 0 || v.Owner.GetHost() != h.Name || v.Owner.GrantNumber != report.GrantNumber {
		return
	}
	exactGrantNumber := report.GrantNumber
	if report.HasEndedHere && v.IsActive && !v.isStale() && v.Start.GetTarget().GetGrantNumber() <= report.GrantNumber {
		// The copy had the right to run until its end, so the later grants are those of failed attempts.
		exactGrantNumber = v.LastGrantNumber
	}
	c.saveReportedStates(v, h, report, exactGrantNumber)
}

// saveStartStates takes the store states of a cold start's copy that has ended before any report showed it running.
func (c *Core) saveStartStates(v *vm, h *host, report *nodepb.CopyReport) {
	if target := v.Start.GetTarget(); target.GetHost() == h.Name && target.AttemptId == report.AttemptId && target.GrantNumber == report.GrantNumber {
		c.saveReportedStates(v, h, report, report.GrantNumber)
	}
}

func (c *Core) saveReportedStates(v *vm, h *host, report *nodepb.CopyReport, exactGrantNumber uint32) {
	for index, state := range report.StoreStates[:min(len(report.StoreStates), len(v.disks))] {
		if err := c.saveStoreState(v.disks[index], state, exactGrantNumber); err != nil {
			c.config.Logger.Warn("ignoring a host's store state", "host", h.Name, "error", err)
		}
	}
}

// getExactGrantNumber returns the argument of MergeStoreState for an import or export under grantNumber.
func (d *disk) getExactGrantNumber(grantNumber uint32) uint32 {
	if grantNumber != 0 && grantNumber == d.OperatorGrantNumber {
		return d.getLastGrantNumber() // The later ones are for other disks of its VM.
	}
	return min(grantNumber, d.getLastGrantNumber())
}

// listSiblings returns the other disks of the VM of d, which share its grant numbers.
func (d *disk) listSiblings() []*disk {
	if d.vm == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(d.vm.disks), func(other *disk) bool { return other == d })
}

// skipUnusedGrant keeps the positions of disks exact across a grant under which nothing uses them.
func (c *Core) skipUnusedGrant(grantNumber uint32, disks []*disk) {
	for _, d := range disks {
		if d.SkipUnusedGrants(grantNumber-1, grantNumber) {
			c.saveDisk(d)
		}
	}
}

// skipOtherDisksGrants does the same for a new VM, whose grants continue the highest of its disks.
func (c *Core) skipOtherDisksGrants(v *vm) {
	for _, d := range v.disks {
		if d.SkipUnusedGrants(d.LastGrantNumber, v.LastGrantNumber) {
			c.saveDisk(d)
		}
	}
}

// IsDiskUnusedSince implements segments.Environment.
func (e storageEnvironment) IsDiskUnusedSince(diskID uint64, grantNumber uint32) bool {
	return grantNumber >= e.c.disks[diskID].getLastGrantNumber() && e.HasGrantEnded(diskID, grantNumber)
}
