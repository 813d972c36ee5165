package snapshots

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

// DeleteSnapshot implements the operator API. The store nodes free the space afterwards.
func (m *Manager) DeleteSnapshot(request *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
	_, err := m.config.Requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		s, err := apicall.FindByName(&m.byName, "snapshot", request.Name)
		if err != nil {
			return 0, err
		}
		if m.isCloneSource(s) {
			return 0, apicall.NewStateError("snapshot %q is being cloned; wait for the clone, or delete its disk", s.Name)
		}
		s.failure = status.Errorf(codes.Aborted, "snapshot %q was deleted", s.Name)
		m.removeSnapshot(s)
		return s.Id, nil
	})
	return &apiv1.DeleteSnapshotResponse{}, err
}

// CheckDiskDeletion returns an error if the disk has a snapshot, which would be lost with it.
func (m *Manager) CheckDiskDeletion(diskID uint64, diskName string) error {
	if existing := m.listSnapshotsOfDisk(diskID); len(existing) > 0 {
		return apicall.NewStateError("disk %q has snapshots; delete them first, such as with `snapshot delete %s`", diskName, existing[0].Name)
	}
	return nil
}

// listSnapshotsOfDisk includes the unknown snapshots.
func (m *Manager) listSnapshotsOfDisk(diskID uint64) []*snapshot {
	var unknown []*snapshot
	for _, cutID := range m.reports[diskID].getCutIDs() {
		if s := m.byCutID[cutID]; s != nil && s.isUnknown && m.isCutReported(diskID, cutID) {
			unknown = append(unknown, s)
		}
	}
	slices.SortFunc(unknown, func(a, b *snapshot) int { return cmp.Compare(a.Name, b.Name) })
	return slices.Concat(m.byDisk[diskID], unknown)
}

// RemoveDisk follows the deletion of a disk. That of a VM's UEFI variables may have snapshots, which keep their other disks.
func (m *Manager) RemoveDisk(diskID uint64) {
	if c := m.clones[diskID]; c != nil {
		m.cloneQueue.Push(c)
	}
	for _, s := range m.byDisk[diskID] {
		if s.IsReady && len(s.Disks) > 1 {
			writes.Edit(m.config.Writes, s.Snapshot).Disks = slices.DeleteFunc(slices.Clone(s.Disks), func(saved *record.SnapshotDisk) bool { return saved.Id == diskID })
		}
	}
	delete(m.byDisk, diskID)
	m.reports[diskID].unsettleCuts()
}

func (m *Manager) removeSnapshot(s *snapshot) {
	m.endCreation(s)
	m.deleteCut(s)
	m.unindexSnapshot(s)
	if !s.isUnknown {
		m.config.Writes.Delete(s.Snapshot)
	}
}

// abandonCut ends an attempt, whose id is never used again.
func (m *Manager) abandonCut(s *snapshot) {
	m.deleteCut(s)
	writes.Set(m.config.Writes, s.Snapshot, &s.CutId, 0)
}

// deleteCut tells the connected members at once. Any other replica is told when it reports the cut.
func (m *Manager) deleteCut(s *snapshot) {
	if s.CutId == 0 {
		return
	}
	tombstone := &record.CutTombstone{Id: s.CutId, CreateUnixNs: m.config.Clock.Now().UnixNano()}
	for _, saved := range s.Disks {
		tombstone.DiskIds = append(tombstone.DiskIds, saved.Id)
	}
	m.tombstones.Add(tombstone)
	delete(m.byCutID, s.CutId)
	for _, saved := range s.Disks {
		var names []string
		if d := m.config.GetDisk(saved.Id); d != nil {
			names = listStoreNames(d)
		}
		m.reports[saved.Id].unsettleCuts()
		for report := range m.iterateReports(saved.Id) {
			names = append(names, report.session.name)
		}
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			m.sendDeletion(m.stores[name], saved.Id, s.CutId)
		}
	}
}

// mayHaveReplicas reports whether a node lists the deleted cut, or a member of one of its disks has yet to report.
func (m *Manager) mayHaveReplicas(tombstone *record.CutTombstone) bool {
	isUnreported := func(name string) bool { return m.stores[name] == nil || !m.stores[name].hasReported }
	return slices.ContainsFunc(tombstone.DiskIds, func(diskID uint64) bool {
		d := m.config.GetDisk(diskID)
		return d != nil && slices.ContainsFunc(listStoreNames(d), isUnreported) || m.isCutReported(diskID, tombstone.Id)
	})
}
