package segments

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

const (
	// positionSaveInterval bounds how much of a store's position a failover forgets.
	positionSaveInterval = 2 * time.Second
	// reconnectTimeout covers a restart of a node and a failover of the controller.
	reconnectTimeout = 3 * time.Second
)

// Store is a store node.
type Store struct {
	*record.Store
	writes *writes.Group
	storeHealth
	rebalanceState
	configurationWait
	cellKey cells.Key
	// foreignSegments are to move to the cells of their VMs.
	foreignSegments []segmentID

	// session is zero unless the store is admitted.
	session uint64
	// reportedMountPoint is that of the latest admitted Hello.
	reportedMountPoint string
	// refusal is the cause for which a process under this name was last refused, until one is admitted.
	refusal string
	// heartbeat is the last one of the incarnation, without its segments.
	heartbeat        *nodepb.StoreHeartbeat
	savedLogPosition uint64
	positionSaveTime time.Time

	// replicas are its memberships in groups, in no order. Those have segmentCount segments.
	replicas     []*replica
	segmentCount int
	copysets     []*copyset
	// helloSizes are from its first Hello of this term, in the order of compareSegments.
	helloSizes []reportedSize
	// orphans are its replicas of disks that have no record, by disk id and segment index.
	orphans map[uint64]map[uint32]*nodepb.SegmentReport
	// lastOrphans are those of its latest session that has ended.
	lastOrphans map[uint64]map[uint32]*nodepb.SegmentReport
	// load is the sum of getLoad over its segments, and reservedBytes the data that moves and imports will add.
	load, reservedBytes int64
	// incomingCount and outgoingCount are the moves, proposed or running, to and from it.
	// suspendedCount is the part of incomingCount that has move.isSuspended.
	incomingCount, outgoingCount, suspendedCount int
	// moveEndTime is when outgoingCount last changed.
	moveEndTime time.Time
	// evictionTime is when a voter last left it. unreportedFreedBytes is that voter's data, until its live bytes fall.
	evictionTime         time.Time
	unreportedFreedBytes int64
	// spaceRequestTime is when a removal last needed space on it.
	spaceRequestTime time.Time
	// wasOverfull is set once it has been above evictionShare in this term.
	wasOverfull bool
	// tieBreaker orders the stores that have equal load.
	tieBreaker uint64
	// replacedCount is the number of groups that it has left and that have not had three voters since.
	replacedCount int
	isOrdered     bool
	outbox        *outbox
}

// IsConnected reports whether the store has an admitted session.
func (s *Store) IsConnected() bool { return s.session != 0 }

// HasSession reports whether session is the admitted one.
func (s *Store) HasSession(session uint64) bool { return s.session == session }

// GetAbsenceTime returns since when a disconnected store has been absent.
func (s *Store) GetAbsenceTime() time.Time { return s.absenceTime }

// IsInService reports whether the store is neither dead nor removed and empty.
func (s *Store) IsInService() bool { return !s.isDead && (!s.IsRemoved || len(s.replicas) > 0) }

func (s *Store) newMember(version uint32) *record.Member {
	return &record.Member{Store: s.Name, Address: s.Address, Incarnation: s.Position.GetIncarnation(), JoinedVersion: version}
}

func (m *Manager) addStore(value *record.Store) *Store {
	s := cmp.Or(m.unloadedStores[value.Name], &Store{})
	s.Store, s.cellKey, s.writes, s.savedLogPosition = value, cells.HashName(value.Name), m.config.Writes, value.Position.GetLogPosition()
	s.absenceTime = m.config.GetTime()
	s.loadHealth()
	m.stores.Set(s.Name, s)
	if !s.IsConfirmedDown {
		m.unreportedStores.Insert(s.Name)
	}
	for _, former := range s.FormerIncarnations {
		m.incarnations[former.Position.GetIncarnation()] = s
	}
	if s.Position != nil {
		m.incarnations[s.Position.Incarnation] = s
	}
	return s
}

// GetOrAddStore saves the record of a store that has none.
func (m *Manager) GetOrAddStore(name string) *Store {
	s, _ := m.stores.Get(name)
	if s == nil {
		s = m.addStore(&record.Store{Name: name})
		m.config.Writes.Create(s.Store)
	}
	return s
}

// ConnectStore answers a Hello. If it admits the sender, session replaces any earlier one.
// Otherwise no record changes, because the Hello may be the late message of an ended process.
func (m *Manager) ConnectStore(name string, session uint64, hello *nodepb.StoreHello) {
	defer m.config.EndWrite()
	s, _ := m.stores.Get(name)
	remembered := s.findIncarnation(hello.Position.GetIncarnation())
	result := classifyHello(s, remembered, hello)
	reports, mayLackConfigurations := m.filterReports(s, hello), s.mayLackConfigurations(hello)
	switch cause := m.findRefusalCause(name, hello, result); {
	case cause != "":
		m.refuseStore(name, session, cause)
		return
	case result == admissionRolledBack:
		testhook.MarkBranch("controller.store_rolled_back")
		m.config.Logger.Warn("a store process lacks a position that its node has reported; if it still runs, it was rolled back",
			"store", name, "remembered", remembered.GetPosition().String(), "recovered", hello.RecoveredPosition.String())
		m.sendAdmission(session, &nodepb.AdmitStore{IsRolledBack: true})
		return
	case result == admissionCurrent && remembered != nil && m.isIncarnationObsolete(s, hello):
		m.config.Logger.Warn("a store node has returned with an earlier data directory, whose replicas were all replaced; it takes a new incarnation", "store", name)
		m.sendAdmission(session, &nodepb.AdmitStore{IsRolledBack: true})
		return
	case result != admissionCurrent && s.IsConnected():
		return
	case result != admissionUndecided:
		admission := &nodepb.AdmitStore{PreviousBootId: s.getLastAdmittedBoot(), MayLackConfigurations: mayLackConfigurations}
		m.describeMissedChanges(admission, s, reports)
		m.sendAdmission(session, admission)
	}

	m.DisconnectStore(name)
	s = m.GetOrAddStore(name)
	position := proto.CloneOf(hello.Position)
	position.BootId, position.LogPosition = getBootID(hello), max(position.LogPosition, remembered.GetPosition().GetLogPosition())
	s.checkRestoredBoot(position)
	s.configurationWait = configurationWait{awaitsConfirmation: mayLackConfigurations}
	m.setIncarnation(s, position, hello.RecoveredPosition)
	s.edit().MachineId = hello.MachineId
	s.edit().Address, s.edit().FailureDomain, s.edit().Features, s.edit().Origin = hello.Address, hello.FailureDomain, hello.Features, hello.Origin
	s.session, s.refusal, s.reportedMountPoint, s.edit().IsConfirmedDown = session, "", hello.MountPoint, false
	m.counts.ConnectedStores++
	m.config.NotifyStore(s)
	m.recordSessionStart(s)
	m.checkMountPoint(s, hello)
	m.applyReportedDirectory(s, remembered.GetPosition(), hello)
	m.savePosition(s)
	m.updateStoreOrder(s, 0)
	m.queueGroupsOf(s)
	m.applyHelloReports(s, reports)
}

// getLastAdmittedBoot returns zero if s is nil, or if restored records may lack a later boot.
func (s *Store) getLastAdmittedBoot() uint64 {
	if s == nil || s.IsPositionRestored {
		return 0
	}
	return s.Position.GetBootId()
}

func (m *Manager) sendAdmission(session uint64, admission *nodepb.AdmitStore) {
	admission.CanReleaseOwners, admission.CanListFormerReplicas, admission.CanVerifyReplicas, admission.TakesPackedSnapshots = true, true, true, true
	m.config.Send(session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: admission}})
}

func (m *Manager) refuseStore(name string, session uint64, cause string) {
	m.config.RecordRefusal(name, cause)
	if s, _ := m.stores.Get(name); s != nil {
		s.refusal = cause
	}
	m.config.Send(session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Refuse{Refuse: &nodepb.RefuseStore{Reason: cause}}})
}

func (m *Manager) savePosition(s *Store) {
	s.savedLogPosition, s.positionSaveTime = s.Position.GetLogPosition(), m.config.GetTime()
	m.config.Writes.Create(s.Store)
}

// saveChangedPosition makes the controller a witness of everything that s has reported.
func (m *Manager) saveChangedPosition(s *Store) {
	if s.savedLogPosition != s.Position.GetLogPosition() {
		m.savePosition(s)
	}
}

// DisconnectStore ends the store's session.
func (m *Manager) DisconnectStore(name string) {
	s, _ := m.stores.Get(name)
	if s == nil || !s.IsConnected() {
		return
	}
	s.session, s.outbox = 0, nil
	s.orphans, s.lastOrphans = nil, s.orphans
	m.counts.ConnectedStores--
	m.config.NotifyStore(s)
	m.recordSessionEnd(s)
	m.updateStoreOrder(s, 0)
	for _, r := range s.replicas {
		r.replicaState = replicaState{}
		m.endElection(r.group)
	}
	m.removeFromSurveys(s)
	m.saveChangedPosition(s)
	m.config.EndWrite()
}

// HandleHeartbeat applies a heartbeat of the store's current session.
func (m *Manager) HandleHeartbeat(name string, heartbeat *nodepb.StoreHeartbeat) {
	s, _ := m.stores.Get(name)
	// A node that takes a new incarnation sends a new Hello.
	if s == nil || !s.IsConnected() || heartbeat.Position.GetIncarnation() != s.Position.GetIncarnation() {
		return
	}
	s.Position.LogPosition = max(s.Position.LogPosition, heartbeat.Position.GetLogPosition())
	if m.getTimeSince(s.positionSaveTime) >= positionSaveInterval {
		m.saveChangedPosition(s)
	}
	heartbeat.VisitSnapshotReports(func(_ int, report *nodepb.SnapshotReport) { m.applySnapshotReport(report) })
	m.setHeartbeat(s, &nodepb.StoreHeartbeat{
		CapacityBytes: heartbeat.CapacityBytes, UsedBytes: heartbeat.UsedBytes, LiveBytes: heartbeat.LiveBytes,
		StaleWriteCount: heartbeat.StaleWriteCount, RepairedBlockCount: heartbeat.RepairedBlockCount,
		IsFull: heartbeat.IsFull, StalledNs: heartbeat.StalledNs, DiskError: heartbeat.DiskError, SlowPeers: heartbeat.SlowPeers,
		EvidenceAgeNs: heartbeat.EvidenceAgeNs,
	})
	s.wasOverfull = s.wasOverfull || s.exceedsShare(0, evictionShare)
	m.updateStoreOrder(s, 0)
	m.applyReports(s, heartbeat.Segments)
	m.endUnwitnessedBoot(s)
	m.checkEmptiedStore(s)
	m.checkMissedRecovery(s)
	m.confirmConfigurations(s)
	m.config.EndWrite()
}

func (m *Manager) applyReports(s *Store, reports []*nodepb.SegmentReport) {
	for _, report := range reports {
		switch d := m.disks[report.DiskId]; {
		case report.IsDiskDeleted:
			m.recordDeletedDisk(s, d)
		case d != nil && int(report.Index) < len(d.groups):
			m.applyReport(s, segmentID{d, report.Index}, report)
		case d != nil:
		case m.config.IsDeletionRestored(report.DiskId):
			m.addOrphan(s, report)
			m.scheduleDeletionCheck(report.DiskId, 0)
		case m.config.IsDiskDeleted(report.DiskId):
			m.queueDiskDeletion(s, report.DiskId)
		default:
			m.addOrphan(s, report)
		}
		if report.Description != nil {
			m.applyDescription(s, report)
		}
	}
}
