package simhost

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

type cutKey struct{ diskID, cutID uint64 }

// snapshotState is a store node's part in snapshots. A rollback or a wipe of its disk does not change it.
type snapshotState struct {
	deletedCuts map[cutKey]bool
	manifests   map[cutKey]*nodepb.SnapshotManifest
	// sentReports has the latest reports since the admission that list a cut.
	sentReports        map[segmentKey]*nodepb.SnapshotReport
	requestedManifests []cutKey
	seeded             seededReports
}

func newSnapshotState() snapshotState {
	return snapshotState{deletedCuts: map[cutKey]bool{}, manifests: map[cutKey]*nodepb.SnapshotManifest{}, sentReports: map[segmentKey]*nodepb.SnapshotReport{}}
}

// AddCut gives every replica of the disks a cut.
func (w *World) AddCut(cutID uint64, diskIDs ...uint64) {
	if w.seededCuts != nil {
		w.addSeededCut(cutID, diskIDs)
		return
	}
	if w.cuts == nil {
		w.cuts = map[uint64][]uint64{}
	}
	for _, diskID := range diskIDs {
		if !slices.Contains(w.cuts[diskID], cutID) {
			w.cuts[diskID] = append(w.cuts[diskID], cutID)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.stores)) {
		w.stores[name].SendHeartbeat()
	}
}

// takeTaskCut applies the cut of s.Task if report is that of its success.
func (s *Store) takeTaskCut(report *nodepb.TaskReport) {
	if !report.HasEnded || report.Error != "" || s.Task.GetCutId() == 0 {
		return
	}
	for _, grant := range s.Task.Disks {
		s.world.AddCut(s.Task.GetCutId(), grant.Disk.Id)
	}
}

// applySnapshotCommand returns whether a heartbeat must follow.
func (s *Store) applySnapshotCommand(command *nodepb.StoreCommand) bool {
	if s.world.seededCuts != nil {
		s.applySeededCommand(command)
		return command.GetAdmit() != nil
	}
	switch body := command.Body.(type) {
	case *nodepb.StoreCommand_Admit:
		clear(s.snapshots.sentReports)
		return len(s.world.cuts) > 0
	case *nodepb.StoreCommand_DeleteSnapshots:
		for _, cutID := range body.DeleteSnapshots.SnapshotIds {
			s.deleteCut(cutKey{body.DeleteSnapshots.DiskId, cutID})
		}
	case *nodepb.StoreCommand_ExchangeManifests:
		exchange := body.ExchangeManifests
		for _, manifest := range exchange.Manifests {
			if !s.IgnoresManifests {
				s.snapshots.manifests[cutKey{exchange.DiskId, manifest.CutId}] = manifest
			}
		}
		for _, cutID := range exchange.RequestedCutIds {
			s.snapshots.requestedManifests = append(s.snapshots.requestedManifests, cutKey{exchange.DiskId, cutID})
		}
	default:
		return false
	}
	return true
}

// deleteCut also keeps any later replica from getting the cut, once every present one has deleted it.
func (s *Store) deleteCut(key cutKey) {
	s.snapshots.deletedCuts[key] = true
	for _, other := range s.world.stores {
		if other.HasReplica(vdisk.ID(key.diskID), 0) && !other.snapshots.deletedCuts[key] {
			return
		}
	}
	if cuts, exists := s.world.cuts[key.diskID]; exists {
		s.world.cuts[key.diskID] = slices.DeleteFunc(cuts, func(cutID uint64) bool { return cutID == key.cutID })
	}
}

// takeSnapshotReports returns the reports that have changed.
func (s *Store) takeSnapshotReports() (reports []*nodepb.SnapshotReport) {
	if s.world.seededCuts != nil {
		return s.takeSeededReports()
	}
	for _, diskID := range slices.Sorted(maps.Keys(s.world.cuts)) {
		for index := range uint32(vdisk.MaxSegmentCount) {
			key := segmentKey{vdisk.ID(diskID), index}
			if _, exists := s.world.segments[key]; !exists {
				break
			}
			report, previous := s.buildSnapshotReport(key), s.snapshots.sentReports[key]
			if len(report.Snapshots) == 0 && previous == nil || len(report.Manifests) == 0 && proto.Equal(report, previous) {
				continue
			}
			if reports, s.snapshots.sentReports[key] = append(reports, report), report; len(report.Snapshots) == 0 {
				delete(s.snapshots.sentReports, key)
			}
		}
	}
	s.snapshots.requestedManifests = nil
	return reports
}

func (s *Store) buildSnapshotReport(segment segmentKey) *nodepb.SnapshotReport {
	report := &nodepb.SnapshotReport{DiskId: uint64(segment.disk), Index: segment.index}
	for _, cutID := range s.world.cuts[report.DiskId] {
		key := cutKey{report.DiskId, cutID}
		if s.snapshots.deletedCuts[key] || !s.HasReplica(segment.disk, segment.index) {
			continue
		}
		hasManifest := segment.index == 0 && s.snapshots.manifests[key] != nil
		report.Snapshots = append(report.Snapshots, &nodepb.SnapshotSpace{Id: cutID, HasManifest: hasManifest})
		if hasManifest && slices.Contains(s.snapshots.requestedManifests, key) {
			report.Manifests = append(report.Manifests, s.snapshots.manifests[key])
		}
	}
	return report
}

// DropCuts removes the cuts of a disk from every replica, as a new generation does.
func (w *World) DropCuts(diskID uint64) { w.cuts[diskID] = nil }

// HasManifests reports whether the node has saved the manifest of any snapshot.
func (s *Store) HasManifests() bool { return len(s.snapshots.manifests) > 0 }
