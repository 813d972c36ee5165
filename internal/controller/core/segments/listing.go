package segments

import (
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/summary"
)

// maxKeysPerListing bounds the work that one answer to ListGroups causes.
const maxKeysPerListing = 8

// applyHello applies the summaries and reports of hello, and has s list the groups that differ from the records.
func (m *Manager) applyHello(s *Store, hello *nodepb.StoreHello) {
	summaries := make(map[uint64]*nodepb.GroupSummary, len(hello.Groups))
	for _, reported := range hello.Groups {
		summaries[reported.Key] = reported
	}
	for _, g := range s.groups {
		slot, reported := g.findSlot(s), summaries[g.key]
		if slot < 0 {
			continue
		}
		g.unverifiedSlots |= 1 << slot
		for index := range g.entries {
			if g.entries[index].setBehind(slot, reported.GetIsBehind()); !g.hasExactSizes {
				g.entries[index].liveBytes = float32(reported.GetLiveBytes()) / float32(len(g.entries))
			}
		}
	}
	// This removes from the groups' digests the segments that the summaries omit.
	m.applyReports(s, hello.Segments)
	for _, g := range s.groups {
		slot := g.findSlot(s)
		if slot < 0 {
			continue
		}
		if summaries[g.key].GetDigest() == g.digest {
			g.unverifiedSlots &^= 1 << slot
		} else {
			m.requestListing(s, g.key)
		}
		delete(summaries, g.key)
	}
	for _, reported := range hello.Groups {
		if summaries[reported.Key] != nil {
			m.requestListing(s, reported.Key)
		}
	}
}

func (m *Manager) requestListing(s *Store, key uint64) {
	if !slices.Contains(s.unlistedKeys, key) {
		m.setUnlistedKeys(s, append(s.unlistedKeys, key))
	}
}

func (m *Manager) setUnlistedKeys(s *Store, keys []uint64) {
	m.counts.UnlistedGroups += len(keys) - len(s.unlistedKeys)
	if s.unlistedKeys = keys; len(keys) > 0 {
		m.getOutbox(s)
	}
}

// sendListingRequest keeps one request outstanding while s has unlisted groups.
func (m *Manager) sendListingRequest(s *Store) {
	if len(s.unlistedKeys) > 0 && !s.isListing {
		s.isListing = true
		keys := slices.Clone(s.unlistedKeys[:min(len(s.unlistedKeys), maxKeysPerListing)])
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_ListGroups{ListGroups: &nodepb.ListGroups{Keys: keys}}})
	}
}

// requireExactSizes reports whether g has the size of each entry, and otherwise asks a member.
func (m *Manager) requireExactSizes(g *group) bool {
	for slot, s := range g.stores {
		if !g.hasExactSizes && g.isVerified(slot) {
			if m.requestListing(s, g.key); !m.isSilent(s) {
				break
			}
		}
	}
	return g.hasExactSizes
}

// applyListings tracks the entries that s lacks in the groups that heartbeat lists. The caller then applies its reports.
func (m *Manager) applyListings(s *Store, heartbeat *nodepb.StoreHeartbeat) {
	testhook.MarkBranch("controller.group_listed")
	isListed := make(map[segmentKey]bool, len(heartbeat.Segments))
	for _, report := range heartbeat.Segments {
		isListed[segmentKey{report.DiskId, report.Index}] = true
	}
	for _, key := range heartbeat.ListedGroupKeys {
		g := m.groupsByKey[key]
		if g == nil || g.findSlot(s) < 0 {
			continue
		}
		g.unverifiedSlots |= 1 << g.findSlot(s)
		for _, entry := range slices.Clone(g.entries) {
			if !isListed[segmentKey{entry.diskID, uint32(entry.index)}] {
				m.trackEntry(entry)
			}
		}
		g.unverifiedSlots &^= 1 << g.findSlot(s)
		g.hasExactSizes = true
		m.queueGroup(g)
	}
	s.isListing = false
	m.setUnlistedKeys(s, slices.DeleteFunc(s.unlistedKeys, func(key uint64) bool { return slices.Contains(heartbeat.ListedGroupKeys, key) }))
}

// applyEntryReport applies report, and returns true, if it is of an untracked segment that can stay so.
func (m *Manager) applyEntryReport(s *Store, d *Disk, report *nodepb.SegmentReport) bool {
	if d.findTracked(report.Index) != nil {
		return false
	}
	g := d.getGroup(report.Index)
	slot := g.findSlot(s)
	if slot < 0 || !summary.IsSteady(report) || report.GroupKey != g.key || report.ConfigurationVersion != d.GetVersion(report.Index) {
		return false
	}
	entry := &g.entries[g.findEntry(d.Id, report.Index)]
	if entry.setBehind(slot, report.IsBehind); !report.IsBehind || entry.liveBytes == 0 {
		entry.liveBytes = float32(d.limitLiveBytes(report))
	}
	m.queueGroup(g)
	return true
}
