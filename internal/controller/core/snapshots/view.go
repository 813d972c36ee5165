package snapshots

import (
	"fmt"
	"math"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

const unreportedProblem = "no quorum has reported it since the records were restored; it may have been deleted after the backup"

// ListSnapshots implements the operator API.
func (m *Manager) ListSnapshots(request *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
	views, token, err := apicall.ListPage(&m.byName, request.Page, request.NamePrefix, func(s *snapshot) *apiv1.Snapshot {
		if request.VmName != "" && s.VmName != request.VmName || request.DiskName != "" && m.findDisk(s, request.DiskName) == nil {
			return nil
		}
		return m.buildView(s)
	})
	return &apiv1.ListSnapshotsResponse{Snapshots: views, NextPageToken: token}, err
}

// findDisk prefers a disk that has a record, since the name of one without may have been given to it.
func (m *Manager) findDisk(s *snapshot, name string) (found *record.SnapshotDisk) {
	for _, saved := range s.Disks {
		if m.getDiskName(saved) == name && (found == nil || m.config.GetDisk(saved.Id) != nil) {
			found = saved
		}
	}
	return found
}

// getDiskName returns the current name, which `disk adopt` may have changed.
func (m *Manager) getDiskName(saved *record.SnapshotDisk) string {
	if d := m.config.GetDisk(saved.Id); d != nil {
		return d.Name
	}
	return saved.Name
}

// mayDiskPartBeDeleted reports whether s is from a backup or a manifest, and no quorum of the disk now reports it.
func (m *Manager) mayDiskPartBeDeleted(s *snapshot, saved *record.SnapshotDisk) bool {
	if !s.IsRestored {
		return false
	}
	// This spares most of the reports after a restore the sum.
	if d := m.config.GetDisk(saved.Id); d != nil && m.reports[saved.Id].countReplicas(m.sessions) < vdisk.Quorum*len(d.Segments) {
		return true
	}
	_, replicaCount := m.sumReports(saved.Id, s.CutId)
	return replicaCount < vdisk.Quorum
}

// isFullyReported reports whether all voters of every segment list s. Two may be former ones that the records have yet to replace.
func (m *Manager) isFullyReported(s *snapshot) bool {
	return !m.mayBeDeleted(s) && !slices.ContainsFunc(s.Disks, func(saved *record.SnapshotDisk) bool {
		_, replicaCount := m.sumReports(saved.Id, s.CutId)
		return replicaCount < vdisk.ReplicaCount
	})
}

// isFromMember reports whether report is not that of a former replica, which misses deletions. d may be nil.
func isFromMember(d *segments.Disk, report replicaReport) bool {
	if d == nil || int(report.index) >= len(d.Segments) {
		return d == nil
	}
	config, name := d.Segments[report.index], report.session.name
	return config.Learner.GetStore() == name || slices.ContainsFunc(config.Members, func(member *record.Member) bool { return member.GetStore() == name })
}

// mayBeDeleted is mayDiskPartBeDeleted for any disk of s.
func (m *Manager) mayBeDeleted(s *snapshot) bool {
	return slices.ContainsFunc(s.Disks, func(saved *record.SnapshotDisk) bool { return m.mayDiskPartBeDeleted(s, saved) })
}

func (m *Manager) buildView(s *snapshot) *apiv1.Snapshot {
	view := &apiv1.Snapshot{Name: s.Name, VmName: s.VmName, CreateUnixNs: s.CreateUnixNs, State: apiv1.SnapshotState_SNAPSHOT_STATE_READY, ReplicaCount: math.MaxUint32}
	for _, saved := range s.Disks {
		heldBytes, replicaCount := m.sumReports(saved.Id, s.CutId)
		view.DiskNames, view.HeldBytes, view.ReplicaCount = append(view.DiskNames, m.getDiskName(saved)), view.HeldBytes+heldBytes, min(view.ReplicaCount, replicaCount)
		if reason := m.explainDamage(saved); reason != "" {
			view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_DAMAGED, reason
		}
	}
	switch {
	case s.isUnknown:
		view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_UNKNOWN, "it has no record, and no quorum has reported a proof that it was ever ready, so it can only be deleted"
	case !s.IsReady:
		view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_CREATING, ""
		if s.creation != nil {
			view.Problem = s.creation.problem
		}
	case view.Problem != "":
	case m.mayBeDeleted(s):
		view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_UNKNOWN, unreportedProblem
	case s.AwaitsManifest:
		view.State, view.Problem = apiv1.SnapshotState_SNAPSHOT_STATE_CREATING, "a quorum of store nodes has yet to save its manifest"
	}
	return view
}

// sumReports returns the space that a cut holds on one replica of each segment, and the fewest members that report it.
func (m *Manager) sumReports(diskID, cutID uint64) (heldBytes uint64, replicaCount uint32) {
	d := m.config.GetDisk(diskID)
	if d == nil {
		return 0, 0
	}
	var segmentBytes [vdisk.MaxSegmentCount]uint64
	var counts [vdisk.MaxSegmentCount]uint32
	for report := range m.iterateReports(diskID) {
		if space, isListed := report.findCut(cutID); isListed && isFromMember(d, report) {
			counts[report.index]++
			segmentBytes[report.index] = max(segmentBytes[report.index], space.exclusiveBytes)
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
	case d == nil && m.reports[saved.Id].countReplicas(m.sessions) > 0 && !m.config.IsDiskDeleted(saved.Id):
		return fmt.Sprintf("disk %q has no record; run `disk adopt %s NAME`", saved.Name, vdisk.ID(saved.Id))
	case d == nil && !m.config.IsDiskDeleted(saved.Id):
		return fmt.Sprintf("disk %q has no record and no connected replica; start its store nodes, unless it was deleted", saved.Name)
	case d == nil || d.IsDeleted():
		return fmt.Sprintf("disk %q was deleted", saved.Name)
	case getGeneration(d) != saved.Generation:
		return fmt.Sprintf("`disk recover` has discarded the snapshots of disk %q", d.Name)
	}
	return ""
}

// findReadable returns a ready snapshot and its undamaged disk.
func (m *Manager) findReadable(name, diskName string) (*snapshot, *record.SnapshotDisk, error) {
	s, err := apicall.FindByName(&m.byName, "snapshot", name)
	if err != nil {
		return nil, nil, err
	}
	saved := m.findDisk(s, diskName)
	switch view := m.buildView(s); {
	case s.isUnknown:
		return nil, nil, apicall.NewStateError("snapshot %q cannot be read: %s", name, view.Problem)
	case !s.IsReady:
		return nil, nil, apicall.NewStateError("snapshot %q is still being created", name)
	case saved == nil:
		return nil, nil, apicall.NewStateError("snapshot %q has the disks %q, and not %.100q", name, view.DiskNames, diskName)
	}
	if reason := m.explainDamage(saved); reason != "" {
		return nil, nil, apicall.NewStateError("snapshot %q cannot be read: %s", name, reason)
	}
	if m.mayDiskPartBeDeleted(s, saved) {
		return nil, nil, apicall.NewStateError("snapshot %q cannot be read: %s", name, unreportedProblem)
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
