package core

import (
	"cmp"
	"slices"

	"drainless/internal/rpc/nodepb"
)

// A copy raises its host's grant floor, so the report of its end is a binding answer. That answer
// stays true whatever the records lose later, and a cold start can use it while the host is down.

// maxEndedGrantsCount bounds record.Disk.EndedGrants. A cold start asks a host whose entry was dropped.
const maxEndedGrantsCount = 32

// recordEndedGrants is for a report without a copy.
func (c *Core) recordEndedGrants(v *vm, h *host, report *nodepb.CopyReport) {
	if report.HasDamagedRecord || report.GrantNumber == 0 {
		return
	}
	for _, d := range v.disks {
		// The floor binds the host only for v, and a number above the recorded ones may yet go to another VM.
		if report.GrantNumber > d.getRecordedGrantNumber() || nodepb.HasGrantEnded(d.EndedGrants, h.Name, h.BootId, report.GrantNumber) {
			continue
		}
		// Queued assignments share the old slice.
		entries := slices.DeleteFunc(slices.Clone(d.EndedGrants), func(entry *nodepb.EndedGrants) bool {
			return entry.Host == h.Name && entry.BootId == h.BootId
		})
		entries = append(entries, &nodepb.EndedGrants{Host: h.Name, BootId: h.BootId, LastNumber: report.GrantNumber})
		slices.SortStableFunc(entries, func(a, b *nodepb.EndedGrants) int { return cmp.Compare(b.LastNumber, a.LastNumber) })
		d.EndedGrants = entries[:min(len(entries), maxEndedGrantsCount)]
		// The destination's fence removes a source's grant from the replicas, so a handoff needs no write.
		if report.HasEndedHere || report.GrantNumber > v.Owner.GetGrantNumber() {
			c.saveDisk(d)
		}
	}
}

// hasOwnerReportedEnd requires v.Owner. The replicas list any later grant of its host.
func (v *vm) hasOwnerReportedEnd() bool {
	return slices.ContainsFunc(v.disks, func(d *disk) bool {
		return nodepb.HasGrantEnded(d.EndedGrants, v.Owner.Host, v.Owner.BootId, v.Owner.GrantNumber)
	})
}
