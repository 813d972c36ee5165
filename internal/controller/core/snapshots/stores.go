package snapshots

import (
	"fmt"
	"maps"
	"slices"
	"sync"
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
	// earlierDiskIDs are those whose first segment it has reported before that.
	earlierDiskIDs map[uint64]bool
	// number is its index in Manager.sessions.
	number int
	// unknownCutIDs has each unknown cut that it lists, and may have more.
	unknownCutIDs map[uint64]bool
	tasks         map[uint64]*task
	// copyCount is the number of its tasks that are copies.
	copyCount int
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
		m.stores[name] = &storeSession{
			name: name, session: session, number: len(m.sessions), reportTime: m.getDeadline(reportDelay),
			earlierDiskIDs: map[uint64]bool{}, unknownCutIDs: map[uint64]bool{}, tasks: map[uint64]*task{},
		}
		m.sessions = append(m.sessions, m.stores[name])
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
	m.sessions[s.number] = nil
	for cutID := range s.unknownCutIDs {
		m.dropUnreportedCut(cutID)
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
	if len(heartbeat.Snapshots)+len(heartbeat.PackedSnapshots) > 0 {
		m.applyReports(s, heartbeat)
	}
	for _, report := range heartbeat.Tasks {
		if t := s.tasks[report.Id]; t != nil {
			m.applyTaskReport(t, report)
			m.config.Writes.Flush()
		}
	}
}

// applyReports first stores all reports, in parallel, and then takes the steps that a few of them need.
func (m *Manager) applyReports(s *storeSession, heartbeat *nodepb.StoreHeartbeat) {
	needsStep := make([]bool, heartbeat.CountSnapshotReports())
	var addedReports sync.Map
	heartbeat.VisitSnapshotReports(func(index int, report *nodepb.SnapshotReport) {
		if report.Index >= vdisk.MaxSegmentCount {
			return
		}
		reports := m.reports[report.DiskId]
		if reports == nil {
			added, _ := addedReports.LoadOrStore(report.DiskId, &diskReports{})
			reports = added.(*diskReports)
		}
		reports.setReport(m.sessions, s, report)
		needsStep[index] = !m.isReportSettled(reports, report) || report.Index == 0 && !s.takesManifests
	})
	for diskID, added := range addedReports.Range {
		m.reports[diskID.(uint64)] = added.(*diskReports)
	}
	for report := range heartbeat.IterateSnapshotReports() {
		if needsStep[0] {
			m.reconcileReport(s, report)
			m.config.Writes.Flush()
		}
		needsStep = needsStep[1:]
	}
}

// isReportSettled reports whether report, which reports has, lists only and all its cuts, and needs no step. It changes only reports.
func (m *Manager) isReportSettled(reports *diskReports, report *nodepb.SnapshotReport) bool {
	if len(report.Snapshots) == 0 || len(report.Snapshots) != len(reports.cutIDs) ||
		report.Index == 0 && slices.ContainsFunc(report.Snapshots, func(listed *nodepb.SnapshotSpace) bool { return !listed.HasManifest }) {
		return false
	}
	if !reports.areCutsSettled {
		reports.areCutsSettled = !slices.ContainsFunc(reports.cutIDs, func(cutID uint64) bool { return !m.isCutSettled(report.DiskId, cutID) })
	}
	return reports.areCutsSettled
}

func (m *Manager) reconcileReport(s *storeSession, report *nodepb.SnapshotReport) {
	diskID := report.DiskId
	if !s.takesManifests && report.Index == 0 {
		s.earlierDiskIDs[diskID] = true
	}
	m.adoptManifests(report)
	var deletedIDs []uint64
	for _, listed := range report.Snapshots {
		if m.tombstones.Get(listed.Id) != nil {
			deletedIDs = append(deletedIDs, listed.Id)
		} else if known := m.byCutID[listed.Id]; known != nil && known.IsRestored && known.IsReady {
			writes.Set(m.config.Writes, known.Snapshot, &known.IsRestored, !m.isFullyReported(known))
		} else if m.isCutReported(diskID, listed.Id) { // A later report of the heartbeat may lack it.
			m.addUnknownCut(listed.Id, diskID)
		}
	}
	m.sendDeletion(s, diskID, deletedIDs...)
	m.reconcileManifests(s, report)
	reports := m.reports[diskID]
	if reports == nil {
		return
	}
	for _, cutID := range reports.cutIDs {
		m.dropUnreportedCut(cutID)
	}
	if reports.dropUnlistedCuts(m.sessions); len(reports.cutIDs) == 0 {
		delete(m.reports, diskID)
	}
}

// isCutSettled reports whether no report of the cut has an effect, unless it lacks the manifest. Only deleteCut and RemoveDisk end that.
func (m *Manager) isCutSettled(diskID, cutID uint64) bool {
	s := m.byCutID[cutID]
	return s != nil && s.IsReady && !s.IsRestored && !s.AwaitsManifest && !s.isRenamed() && m.tombstones.Get(cutID) == nil && slices.Contains(m.byDisk[diskID], s)
}

// dropUnreportedCut forgets an unknown cut that no store lists any more.
func (m *Manager) dropUnreportedCut(cutID uint64) {
	if s := m.byCutID[cutID]; s != nil && s.isUnknown && !m.isReported(s) {
		m.unindexSnapshot(s)
	}
}

// addUnknownCut shows a cut without a record to the operator, who alone may delete it. Nothing proves that it was confirmed.
func (m *Manager) addUnknownCut(cutID, diskID uint64) {
	s := m.byCutID[cutID]
	if s != nil && !s.isUnknown {
		return
	}
	name := "unknown-" + vdisk.SnapshotID(cutID).String()
	if s == nil {
		if _, isTaken := m.byName.Get(name); isTaken || cutID == 0 {
			return
		}
		s = &snapshot{Snapshot: &record.Snapshot{Id: cutID, CutId: cutID, Name: name}, isUnknown: true}
		m.addSnapshot(s)
	}
	// Others may have listed it while it had a record or a tombstone.
	for report := range m.iterateReports(diskID) {
		report.session.unknownCutIDs[cutID] = true
	}
	if !slices.ContainsFunc(s.Disks, func(saved *record.SnapshotDisk) bool { return saved.Id == diskID }) {
		s.Snapshot = &record.Snapshot{Id: cutID, CutId: cutID, Name: name, Disks: append(s.Disks, m.describeUnknownDisk(diskID))}
	}
}

func (m *Manager) describeUnknownDisk(diskID uint64) *record.SnapshotDisk {
	if d := m.config.GetDisk(diskID); d != nil {
		return &record.SnapshotDisk{Id: diskID, Name: d.Name}
	}
	return &record.SnapshotDisk{Id: diskID, Name: vdisk.ID(diskID).String()}
}

func (m *Manager) isReported(s *snapshot) bool {
	return slices.ContainsFunc(s.Disks, func(saved *record.SnapshotDisk) bool { return m.isCutReported(saved.Id, s.CutId) })
}

func (m *Manager) isCutReported(diskID, cutID uint64) bool {
	return m.reports[diskID].isCutListed(m.sessions, cutID)
}

// sendDeletion accepts a nil session.
func (m *Manager) sendDeletion(s *storeSession, diskID uint64, cutIDs ...uint64) {
	if s != nil && len(cutIDs) > 0 {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_DeleteSnapshots{DeleteSnapshots: &nodepb.DeleteSnapshots{DiskId: diskID, SnapshotIds: cutIDs}}})
	}
}
