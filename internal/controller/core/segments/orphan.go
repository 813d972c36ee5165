package segments

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func (m *Manager) addOrphan(s *Store, report *nodepb.SegmentReport) {
	if s.orphans == nil {
		s.orphans = map[uint64]map[uint32]*nodepb.SegmentReport{}
	}
	if s.orphans[report.DiskId] == nil {
		s.orphans[report.DiskId] = map[uint32]*nodepb.SegmentReport{}
	}
	s.orphans[report.DiskId][report.Index] = report
	m.orphanDiskIDs[report.DiskId] = true
}

// claimOrphans applies what the store nodes reported of d before it had a record.
func (m *Manager) claimOrphans(d *Disk) {
	if !m.orphanDiskIDs[d.Id] {
		return
	}
	delete(m.orphanDiskIDs, d.Id)
	for _, s := range m.stores.Values() {
		reports := s.orphans[d.Id]
		delete(s.orphans, d.Id)
		delete(s.lastOrphans, d.Id)
		for _, index := range slices.Sorted(maps.Keys(reports)) {
			if int(index) < len(d.groups) {
				// Adopting a configuration would end the caller's atomic write. The store is asked again.
				reports[index].Configuration = nil
				m.applyReport(s, segmentID{d, index}, reports[index])
			}
		}
	}
}

// FindOrphanDisk reports whether a connected store has a replica of a disk without a record.
// If none has, it returns two absent stores that may be a quorum of that disk, or nil.
func (m *Manager) FindOrphanDisk(diskID uint64) (exists bool, absentNames []string) {
	if slices.ContainsFunc(m.stores.Values(), func(s *Store) bool { return len(s.orphans[diskID]) > 0 }) {
		return true, nil
	}
	return false, m.FindAbsentQuorum()
}

// FindAbsentQuorum returns two disconnected stores that no operator has given up, or nil.
func (m *Manager) FindAbsentQuorum() (names []string) {
	if m.stores.Len()-m.counts.ConnectedStores >= vdisk.Quorum {
		m.stores.Scan(func(name string, s *Store) bool {
			if s.isUnconfirmedAbsence() {
				names = append(names, name)
			}
			return len(names) < vdisk.Quorum
		})
	}
	if len(names) < vdisk.Quorum {
		return nil
	}
	return names
}

// CountOrphanIDs returns the number of disks without a record that a store has reported in this term.
func (m *Manager) CountOrphanIDs() int { return len(m.orphanDiskIDs) }

// ListOrphanIDs returns the ids of those disks, sorted.
func (m *Manager) ListOrphanIDs() []uint64 { return slices.Sorted(maps.Keys(m.orphanDiskIDs)) }

// ListAttemptIDs returns those of the grants that the replicas of the first segment know.
func (survey *Survey) ListAttemptIDs() (attemptIDs []uint64) {
	for _, found := range survey.replicas[0] {
		for _, grant := range found.Grants {
			if grant.AttemptId != 0 && !slices.Contains(attemptIDs, grant.AttemptId) {
				attemptIDs = append(attemptIDs, grant.AttemptId)
			}
		}
	}
	return attemptIDs
}

const orphanRemedy = "`disk orphans` lists such disks, and `disk adopt` gives each a record, after which it can be moved or deleted"

// describeOrphans returns "" if orphans is empty.
func describeOrphans(orphans map[uint64]map[uint32]*nodepb.SegmentReport) string {
	if len(orphans) == 0 {
		return ""
	}
	return fmt.Sprintf("has replicas of %d disks without a record; %s", len(orphans), orphanRemedy)
}

// findUnrecordedData returns why s may have replicas that no record names, or "".
func (m *Manager) findUnrecordedData(s *Store) string {
	if s.IsConnected() {
		if problem := describeOrphans(s.orphans); problem != "" {
			return "it " + problem
		}
		return ""
	}
	for _, other := range m.stores.Values() {
		if len(other.orphans) > 0 {
			return "it is disconnected, and may have replicas of a disk without a record; " + orphanRemedy
		}
	}
	if s.IsConfirmedDown {
		return ""
	}
	isUnlocated := func(g *group) bool { return g.Version == 0 }
	if len(s.lastOrphans) > 0 || len(m.listMatchingGroups(isUnlocated)) > 0 {
		return fmt.Sprintf("it is disconnected, and may have the only replicas of a disk that the records lack; start it or, if its data is gone, run `store confirm-down %s`", s.Name)
	}
	return ""
}

// findOrphanOutageCause is FindOutageCause for the segments without a record, which a VM may use all the same.
func (m *Manager) findOrphanOutageCause(s *Store, isRunning func(*Store) bool) string {
	for _, diskID := range slices.Sorted(maps.Keys(s.orphans)) {
		for _, own := range s.orphans[diskID] {
			voterCount := 0
			for _, other := range m.stores.Values() {
				if report := other.orphans[diskID][own.Index]; report.GetIsVoting() && !report.IsBehind && other.isHealthy() && isRunning(other) {
					voterCount++
				}
			}
			if own.IsVoting && voterCount < vdisk.Quorum {
				return fmt.Sprintf("disk %s, which has no record, needs store node %s; %s", vdisk.ID(diskID), s.Name, orphanRemedy)
			}
		}
	}
	return ""
}

// ListOrphanDisks returns the disks that connected stores have and the records lack, by formatted id.
func (m *Manager) ListOrphanDisks() *btree.Map[string, *apiv1.OrphanDisk] {
	views := &btree.Map[string, *apiv1.OrphanDisk]{}
	type segmentKey struct {
		diskID uint64
		index  uint32
	}
	segmentBytes := map[segmentKey]uint64{}
	for _, s := range m.stores.Values() {
		for diskID, reports := range s.orphans {
			view, _ := views.Get(vdisk.ID(diskID).String())
			if view == nil {
				view = &apiv1.OrphanDisk{Id: diskID}
				views.Set(vdisk.ID(diskID).String(), view)
			}
			view.Stores = append(view.Stores, s.Name)
			for index, report := range reports {
				previousBytes, isCounted := segmentBytes[segmentKey{diskID, index}]
				if !isCounted {
					view.SegmentCount++
				}
				segmentBytes[segmentKey{diskID, index}] = max(previousBytes, report.LiveBytes)
				view.DataBytes += max(previousBytes, report.LiveBytes) - previousBytes
			}
		}
	}
	return views
}

// RestoreSegments gives the record of an orphan disk its size and the latest configurations that were found.
// A segment of which none was found gets version 0, which any replica that appears later corrects.
func (survey *Survey) RestoreSegments(value *record.Disk) error {
	if len(survey.replicas) == 0 {
		return fmt.Errorf("no connected store node has a replica of disk %s", vdisk.ID(survey.diskID))
	}
	example := survey.replicas[slices.Min(slices.Collect(maps.Keys(survey.replicas)))][0].config
	value.SegmentBytes, value.StripeBytes = example.SegmentBytes, example.StripeBytes
	for index := range uint32(example.GetLayout().SegmentCount) {
		latest := &vdisk.SegmentConfig{}
		for slot, member := range example.Members {
			latest.Members[slot].Node = member.Node
		}
		for _, found := range survey.replicas[index] {
			if found.config.Supersedes(latest) {
				latest = found.config
			}
		}
		value.Segments = append(value.Segments, convertToRecord(latest))
	}
	value.SizeBytes, value.LayoutBytes, value.RequestedBytes = computeSizes(value, example.DiskBytes)
	return nil
}
