package snapshots

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// reportDelay after its admission, the heartbeats of a node are taken to follow its first snapshot reports.
const reportDelay = 30 * time.Second

// storeSession is the stream of one admitted store node.
type storeSession struct {
	name                     string
	session                  uint64
	usedBytes, capacityBytes uint64
	isFull                   bool
	// hasReported is set by the first heartbeat from reportTime on.
	reportTime  time.Time
	hasReported bool
	// takesManifests is set at the first heartbeat with feature.SnapshotManifests.
	takesManifests bool
	// replicas has the segment indexes of its reports, as a bit mask by disk id.
	replicas map[uint64]uint64
	tasks    map[uint64]*task
	// copyCount is the number of its tasks that are copies.
	copyCount int
}

type replicaKey struct {
	store string
	index uint32
}

// listStoreNames returns the nodes of all members, sorted.
func listStoreNames(d *segments.Disk) (names []string) {
	for index := range d.Segments {
		config := d.BuildConfiguration(index)
		for _, member := range config.ListMembers() {
			names = append(names, member.Node)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ConnectStore follows the answer to a Hello. An admitted node then reports all of its snapshots, and has no task.
func (m *Manager) ConnectStore(name string, session uint64) {
	m.DisconnectStore(name)
	if s, exists := m.config.Storage.GetStores().Get(name); exists && s.IsConnected() {
		m.stores[name] = &storeSession{name: name, session: session, reportTime: m.getDeadline(reportDelay), replicas: map[uint64]uint64{}, tasks: map[uint64]*task{}}
		m.limiter.mayHaveSlot = true
	}
}

// DisconnectStore ends the node's tasks, and forgets its reports.
func (m *Manager) DisconnectStore(name string) {
	s := m.stores[name]
	if s == nil {
		return
	}
	delete(m.stores, name)
	for _, id := range slices.Sorted(maps.Keys(s.tasks)) {
		m.endTask(s.tasks[id], fmt.Errorf("%s has disconnected", name))
	}
	for diskID, mask := range s.replicas {
		for index := range uint32(vdisk.MaxSegmentCount) {
			if mask>>index&1 != 0 {
				m.applyReport(s, &nodepb.SnapshotReport{DiskId: diskID, Index: index})
			}
		}
	}
}

// HandleHeartbeat applies the reports of a heartbeat of the node's current session.
func (m *Manager) HandleHeartbeat(name string, heartbeat *nodepb.StoreHeartbeat) {
	s := m.stores[name]
	if s == nil {
		return
	}
	s.usedBytes, s.capacityBytes, s.isFull = heartbeat.GetLiveBytes(), heartbeat.CapacityBytes, heartbeat.IsFull
	s.hasReported = m.config.Clock.IsDeadlineReached(s.reportTime)
	m.sendEarlierManifests(s)
	if len(heartbeat.Snapshots)+len(heartbeat.Tasks) == 0 {
		return
	}
	for _, report := range heartbeat.Snapshots {
		if report.Index < vdisk.MaxSegmentCount {
			m.applyReport(s, report)
			m.config.Writes.Flush()
		}
	}
	for _, report := range heartbeat.Tasks {
		if t := s.tasks[report.Id]; t != nil {
			m.applyTaskReport(t, report)
			m.config.Writes.Flush()
		}
	}
}

func (m *Manager) applyReport(s *storeSession, report *nodepb.SnapshotReport) {
	diskID, key := report.DiskId, replicaKey{s.name, report.Index}
	previous := m.reports[diskID][key]
	if len(report.Snapshots) == 0 {
		if delete(m.reports[diskID], key); len(m.reports[diskID]) == 0 {
			delete(m.reports, diskID)
		}
		if s.replicas[diskID] &^= 1 << report.Index; s.replicas[diskID] == 0 {
			delete(s.replicas, diskID)
		}
	} else {
		if m.reports[diskID] == nil {
			m.reports[diskID] = map[replicaKey]*nodepb.SnapshotReport{}
		}
		m.reports[diskID][key] = report
		s.replicas[diskID] |= 1 << report.Index
	}
	m.adoptManifests(report)
	var deletedIDs []uint64
	for _, listed := range report.Snapshots {
		if m.tombstones.Get(listed.Id) != nil {
			deletedIDs = append(deletedIDs, listed.Id)
		} else if known := m.byCutID[listed.Id]; known != nil && known.IsRestored && known.IsReady {
			writes.Set(m.config.Writes, known.Snapshot, &known.IsRestored, m.mayBeDeleted(known))
		} else {
			m.addUnknownCut(listed.Id, diskID)
		}
	}
	m.sendDeletion(s, diskID, deletedIDs...)
	m.reconcileManifests(s, report)
	for _, listed := range previous.GetSnapshots() {
		if known := m.byCutID[listed.Id]; known != nil && known.isUnknown && !m.isReported(known) {
			m.unindexSnapshot(known)
		}
	}
}

// addUnknownCut shows a cut without a record to the operator, who alone may delete it. Nothing proves that it was confirmed.
func (m *Manager) addUnknownCut(cutID, diskID uint64) {
	s, name := m.byCutID[cutID], "unknown-"+vdisk.SnapshotID(cutID).String()
	if s == nil {
		if _, isTaken := m.byName.Get(name); isTaken || cutID == 0 {
			return
		}
		s = &snapshot{Snapshot: &record.Snapshot{Id: cutID, CutId: cutID, Name: name}, isUnknown: true}
		m.indexSnapshot(s)
	}
	if s.isUnknown && !slices.ContainsFunc(s.Disks, func(saved *record.SnapshotDisk) bool { return saved.Id == diskID }) {
		s.Snapshot = &record.Snapshot{Id: cutID, CutId: cutID, Name: name, Disks: append(s.Disks, m.describeUnknownDisk(diskID))}
	}
}

func (m *Manager) describeUnknownDisk(diskID uint64) *record.SnapshotDisk {
	if d := m.config.GetDisk(diskID); d != nil {
		return &record.SnapshotDisk{Id: diskID, Name: d.Name}
	}
	return &record.SnapshotDisk{Id: diskID, Name: vdisk.ID(diskID).String()}
}

func findSpace(report *nodepb.SnapshotReport, cutID uint64) *nodepb.SnapshotSpace {
	if index := slices.IndexFunc(report.Snapshots, func(listed *nodepb.SnapshotSpace) bool { return listed.Id == cutID }); index >= 0 {
		return report.Snapshots[index]
	}
	return nil
}

func (m *Manager) isReported(s *snapshot) bool {
	return slices.ContainsFunc(s.Disks, func(saved *record.SnapshotDisk) bool { return m.isCutReported(saved.Id, s.CutId) })
}

func (m *Manager) isCutReported(diskID, cutID uint64) bool {
	for _, report := range m.reports[diskID] {
		if findSpace(report, cutID) != nil {
			return true
		}
	}
	return false
}

// sendDeletion accepts a nil session.
func (m *Manager) sendDeletion(s *storeSession, diskID uint64, cutIDs ...uint64) {
	if s != nil && len(cutIDs) > 0 {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_DeleteSnapshots{DeleteSnapshots: &nodepb.DeleteSnapshots{DiskId: diskID, SnapshotIds: cutIDs}}})
	}
}
