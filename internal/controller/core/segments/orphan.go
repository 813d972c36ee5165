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
		for _, index := range slices.Sorted(maps.Keys(reports)) {
			if int(index) < len(d.groups) {
				// Adopting a configuration would end the caller's atomic write. The store is asked again.
				reports[index].Configuration = nil
				m.applyReport(s, d.groups[index], reports[index])
			}
		}
	}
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
	value.SizeBytes, value.SegmentBytes = example.DiskBytes, example.SegmentBytes
	for index := range uint32(divideRoundingUp(value.SizeBytes, value.SegmentBytes)) {
		latest := &vdisk.SegmentConfig{}
		for slot, member := range example.Members {
			latest.Members[slot].Node = member.Node
		}
		for _, found := range survey.replicas[index] {
			if found.config.Version > latest.Version {
				latest = found.config
			}
		}
		value.Segments = append(value.Segments, convertToRecord(latest))
	}
	return nil
}
