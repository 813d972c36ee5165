package snapshots

import (
	"maps"
	"slices"
	"strings"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// A cut that a quorum lists may be an abandoned one, so only a manifest lets restored records adopt a later snapshot.

func buildManifest(s *snapshot) *nodepb.SnapshotManifest {
	manifest := &nodepb.SnapshotManifest{CutId: s.CutId, Name: s.Name, CreateUnixNs: s.CreateUnixNs, VmName: s.VmName}
	for _, saved := range s.Disks {
		manifest.Disks = append(manifest.Disks, &nodepb.ManifestDisk{Id: saved.Id, Name: saved.Name, SizeBytes: saved.SizeBytes, Generation: saved.Generation})
	}
	return manifest
}

// publishManifest follows the confirmation of the cut. The commands leave once the record is committed.
func (m *Manager) publishManifest(s *snapshot) {
	if !m.config.IsFeatureEnabled(feature.SnapshotManifests) {
		return
	}
	writes.Edit(m.config.Writes, s.Snapshot).AwaitsManifest = true
	m.sendManifest(s)
}

func (m *Manager) sendManifest(s *snapshot) {
	manifests := []*nodepb.SnapshotManifest{buildManifest(s)}
	for _, saved := range s.Disks {
		names, _ := m.listFirstReplicas(saved.Id, s.CutId)
		for _, name := range names {
			m.sendExchange(m.stores[name], &nodepb.ExchangeManifests{DiskId: saved.Id, Manifests: manifests})
		}
	}
}

// listFirstReplicas returns the members that report the cut in the disk's first segment, and those of them that have synced its manifest. Both are sorted.
func (m *Manager) listFirstReplicas(diskID, cutID uint64) (names, manifestHolders []string) {
	d := m.config.GetDisk(diskID)
	for report := range m.iterateReports(diskID) {
		if report.index != 0 || !isFromMember(d, report) {
			continue
		}
		if space, isListed := report.findCut(cutID); isListed {
			if names = append(names, report.session.name); space.hasManifest {
				manifestHolders = append(manifestHolders, report.session.name)
			}
		}
	}
	slices.Sort(names)
	slices.Sort(manifestHolders)
	return names, manifestHolders
}

// reconcileManifests sends the replica of report the manifests that it may lack, and asks for those of unknown cuts.
func (m *Manager) reconcileManifests(session *storeSession, report *nodepb.SnapshotReport) {
	if report.Index != 0 {
		return
	}
	var lacking []*nodepb.SnapshotManifest
	for _, listed := range report.Snapshots {
		switch s := m.byCutID[listed.Id]; {
		case s == nil:
		case s.isUnknown:
			m.requestManifest(report.DiskId, listed.Id)
		case s.IsReady && (!listed.HasManifest || s.isRenamed()) && m.config.IsFeatureEnabled(feature.SnapshotManifests):
			lacking = append(lacking, buildManifest(s))
		case s.AwaitsManifest && !slices.ContainsFunc(s.Disks, func(saved *record.SnapshotDisk) bool {
			_, manifestHolders := m.listFirstReplicas(saved.Id, s.CutId)
			return len(manifestHolders) < vdisk.Quorum
		}):
			writes.Edit(m.config.Writes, s.Snapshot).AwaitsManifest = false
			m.config.Notify(apicall.Topic{SnapshotID: s.Id})
		}
	}
	if len(lacking) > 0 {
		m.sendExchange(session, &nodepb.ExchangeManifests{DiskId: report.DiskId, Manifests: lacking})
	}
}

// sendEarlierManifests covers the snapshots that the node has reported before the feature was enabled.
func (m *Manager) sendEarlierManifests(s *storeSession) {
	if s.takesManifests || !m.config.IsFeatureEnabled(feature.SnapshotManifests) {
		return
	}
	s.takesManifests = true
	for _, diskID := range slices.Sorted(maps.Keys(s.earlierDiskIDs)) {
		for report := range m.iterateReports(diskID) {
			if report.session == s && report.index == 0 {
				m.reconcileManifests(s, report.buildMessage(diskID))
				m.config.Writes.Flush()
			}
		}
	}
	s.earlierDiskIDs = nil
}

// requestManifest waits for a quorum that has the cut, since a single node may only have missed its deletion.
func (m *Manager) requestManifest(diskID, cutID uint64) {
	names, manifestHolders := m.listFirstReplicas(diskID, cutID)
	if len(names) < vdisk.Quorum {
		return
	}
	for _, name := range manifestHolders {
		m.sendExchange(m.stores[name], &nodepb.ExchangeManifests{DiskId: diskID, RequestedCutIds: []uint64{cutID}})
	}
}

// adoptManifests gives each unknown cut of which report has a manifest a record, which is like one from a backup.
func (m *Manager) adoptManifests(report *nodepb.SnapshotReport) {
	for _, manifest := range report.Manifests {
		unknown := m.byCutID[manifest.CutId]
		if unknown == nil || !unknown.isUnknown || !isValidManifest(manifest, report.DiskId) {
			continue
		}
		value := &record.Snapshot{
			Id: manifest.CutId, CutId: manifest.CutId, Name: m.chooseAdoptedName(manifest), CreateUnixNs: manifest.CreateUnixNs, VmName: manifest.VmName, IsReady: true, IsRestored: true,
		}
		for _, d := range manifest.Disks {
			if !m.config.IsDiskDeleted(d.Id) {
				value.Disks = append(value.Disks, &record.SnapshotDisk{Id: d.Id, Name: d.Name, SizeBytes: d.SizeBytes, Generation: d.Generation})
			}
		}
		if _, isTaken := m.byName.Get(value.Name); isTaken || len(value.Disks) == 0 {
			continue
		}
		m.unindexSnapshot(unknown)
		m.config.Writes.Create(value)
		adopted := &snapshot{Snapshot: value}
		m.addSnapshot(adopted)
		if m.config.IsFeatureEnabled(feature.SnapshotManifests) {
			m.sendManifest(adopted) // A replica that lacks it may send no further report.
		}
		m.config.Writes.Flush()
	}
}

// chooseAdoptedName appends the cut's id to a name that is taken, as by a snapshot that was deleted after the backup.
func (m *Manager) chooseAdoptedName(manifest *nodepb.SnapshotManifest) string {
	if _, isTaken := m.byName.Get(manifest.Name); !isTaken {
		return manifest.Name
	}
	const maxPrefixBytes = 46 // A name has at most 63 bytes.
	return manifest.Name[:min(len(manifest.Name), maxPrefixBytes)] + formatNameSuffix(manifest.CutId)
}

func formatNameSuffix(cutID uint64) string { return "-" + vdisk.SnapshotID(cutID).String() }

// isRenamed reports whether a replica's manifest may have the name that s had before its adoption, which a later snapshot can have too.
func (s *snapshot) isRenamed() bool {
	return s.Id == s.CutId && strings.HasSuffix(s.Name, formatNameSuffix(s.CutId))
}

// maxManifestDiskCount is above the disks of any VM. It bounds the record that a node's report can cause.
const maxManifestDiskCount = 256

func isValidManifest(manifest *nodepb.SnapshotManifest, reportedDiskID uint64) bool {
	return apiv1.IsValidName(manifest.Name) && (manifest.VmName == "" || apiv1.IsValidName(manifest.VmName)) && len(manifest.Disks) <= maxManifestDiskCount &&
		slices.ContainsFunc(manifest.Disks, func(d *nodepb.ManifestDisk) bool { return d.Id == reportedDiskID }) &&
		!slices.ContainsFunc(manifest.Disks, func(d *nodepb.ManifestDisk) bool {
			return len(d.Name) > maxManifestNameBytes || d.SizeBytes == 0 || d.SizeBytes%vdisk.BlockBytes != 0
		})
}

// maxManifestNameBytes is above the name of any disk, which may be that of its VM with a suffix.
const maxManifestNameBytes = 128

// sendExchange accepts a nil session.
func (m *Manager) sendExchange(s *storeSession, exchange *nodepb.ExchangeManifests) {
	if s != nil {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_ExchangeManifests{ExchangeManifests: exchange}})
	}
}
