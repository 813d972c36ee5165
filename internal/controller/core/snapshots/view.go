package snapshots

import (
	"fmt"
	"math"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

// ListSnapshots implements the operator API.
func (m *Manager) ListSnapshots(request *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
	views, token, err := apicall.ListPage(&m.byName, request.Page, request.NamePrefix, func(s *snapshot) *apiv1.Snapshot {
		if request.VmName != "" && s.VmName != request.VmName || request.DiskName != "" && s.findDisk(request.DiskName) == nil {
			return nil
		}
		return m.buildView(s)
	})
	return &apiv1.ListSnapshotsResponse{Snapshots: views, NextPageToken: token}, err
}

func (s *snapshot) findDisk(name string) *record.SnapshotDisk {
	if index := slices.IndexFunc(s.Disks, func(saved *record.SnapshotDisk) bool { return saved.Name == name }); index >= 0 {
		return s.Disks[index]
	}
	return nil
}

func (m *Manager) buildView(s *snapshot) *apiv1.Snapshot {
	view := &apiv1.Snapshot{Name: s.Name, VmName: s.VmName, CreateUnixNs: s.CreateUnixNs, State: apiv1.SnapshotState_SNAPSHOT_STATE_READY, ReplicaCount: math.MaxUint32}
	for _, saved := range s.Disks {
		heldBytes, replicaCount := m.sumReports(saved.Id, s.CutId)
		view.DiskNames, view.HeldBytes, view.ReplicaCount = append(view.DiskNames, saved.Name), view.HeldBytes+heldBytes, min(view.ReplicaCount, replicaCount)
		if reason := m.explainDamage(saved); reason != "" {
			view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_DAMAGED, reason
		}
	}
	switch {
	case s.isUnknown:
		view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_UNKNOWN, "it has no record, so it can only be deleted"
	case !s.IsReady:
		view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_CREATING, ""
		if s.creation != nil {
			view.Problem = s.creation.problem
		}
	case s.IsRestored && view.Problem == "":
		view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_UNKNOWN, "no quorum has reported it since the records were restored; it may have been deleted after the backup"
	}
	return view
}

// sumReports returns the space that a cut holds on one replica of each segment, and the fewest replicas that report it.
func (m *Manager) sumReports(diskID, cutID uint64) (heldBytes uint64, replicaCount uint32) {
	d := m.config.GetDisk(diskID)
	if d == nil {
		return 0, 0
	}
	var segmentBytes [vdisk.MaxSegmentCount]uint64
	var counts [vdisk.MaxSegmentCount]uint32
	for key, report := range m.reports[diskID] {
		if space := findSpace(report, cutID); space != nil {
			counts[key.index]++
			segmentBytes[key.index] = max(segmentBytes[key.index], space.ExclusiveBytes)
		}
	}
	for _, sizeBytes := range segmentBytes {
		heldBytes += sizeBytes
	}
	return heldBytes, min(slices.Min(counts[:len(d.Segments)]), vdisk.ReplicaCount)
}

// explainDamage returns why the disk's part of a snapshot cannot be read, or "".
func (m *Manager) explainDamage(saved *record.SnapshotDisk) string {
	switch d := m.config.GetDisk(saved.Id); {
	case d == nil || d.IsDeleted():
		return fmt.Sprintf("disk %q was deleted", saved.Name)
	case getGeneration(d) != saved.Generation:
		return fmt.Sprintf("`disk recover` has discarded the snapshots of disk %q", saved.Name)
	}
	return ""
}

// findReadable returns a ready snapshot and its undamaged disk.
func (m *Manager) findReadable(name, diskName string) (*snapshot, *record.SnapshotDisk, error) {
	s, err := apicall.FindByName(&m.byName, "snapshot", name)
	if err != nil {
		return nil, nil, err
	}
	saved := s.findDisk(diskName)
	switch view := m.buildView(s); {
	case s.isUnknown || s.IsRestored && s.IsReady:
		return nil, nil, apicall.NewStateError("snapshot %q cannot be read: %s", name, view.Problem)
	case !s.IsReady:
		return nil, nil, apicall.NewStateError("snapshot %q is still being created", name)
	case saved == nil:
		return nil, nil, apicall.NewStateError("snapshot %q has the disks %q, and not %.100q", name, view.DiskNames, diskName)
	}
	if reason := m.explainDamage(saved); reason != "" {
		return nil, nil, apicall.NewStateError("snapshot %q cannot be read: %s", name, reason)
	}
	return s, saved, nil
}

// GrantSnapshot implements the operator API.
func (m *Manager) GrantSnapshot(request *apiv1.GrantSnapshotRequest, operatorName string) (*apiv1.GrantSnapshotResponse, error) {
	s, saved, err := m.findReadable(request.Name, request.DiskName)
	if err != nil {
		return nil, err
	}
	grant := vdisk.Grant{Disk: vdisk.ID(saved.Id), Host: vdisk.GetOperatorHolder(operatorName), Snapshot: vdisk.SnapshotID(s.CutId)}
	return &apiv1.GrantSnapshotResponse{
		DiskId: saved.Id, SizeBytes: saved.SizeBytes, Generation: saved.Generation,
		Grant: vdisk.SignToken(m.config.Signer, grant), Segments: m.config.Storage.SignConfigurations(m.config.GetDisk(saved.Id), 0),
	}, nil
}
