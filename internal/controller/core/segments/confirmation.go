package segments

import (
	"maps"
	"slices"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// The admission of a restarted node replaces the answer of an absent voter, because the records know every move that the
// node has served. Restored records do not, and the node may have been rolled back past one. So they replace only a voter
// that has reported since the restore, or that an operator has given up.

// configurationWait is the state of one session.
type configurationWait struct {
	// awaitsConfirmation is set until a nodepb.ConfirmConfigurations has named no unreported store.
	awaitsConfirmation bool
	// confirmedCount is the result of countStoreChanges at the last such command, or zero.
	confirmedCount int
	// queuedOrphanIDs are the node's disks without a record that have not been surveyed. It is nil until the first survey.
	queuedOrphanIDs []uint64
	openSurveyCount int
}

// mayLackConfigurations returns that field of the admission of hello. s may be nil.
func (s *Store) mayLackConfigurations(hello *nodepb.StoreHello) bool {
	if s == nil {
		return hello.CountReports() > 0
	}
	position := &nodepb.StorePosition{BootId: getBootID(hello), BootCount: hello.Position.GetBootCount()}
	return s.HasUnwitnessedBoot || s.IsPositionRestored && !isSameBoot(position, s.Position)
}

// maxOrphanSurveyCount bounds configurationWait.openSurveyCount.
const maxOrphanSurveyCount = 64

// countStoreChanges rises whenever m.unreportedStores changes.
func (m *Manager) countStoreChanges() int { return 2*m.stores.Len() - m.unreportedStores.Len() }

// recordOrphanMembers gives each member of the orphans of s a record, and reports whether that is done.
func (m *Manager) recordOrphanMembers(s *Store) bool {
	wait, session := &s.configurationWait, s.session
	if wait.queuedOrphanIDs == nil {
		wait.queuedOrphanIDs = slices.AppendSeq([]uint64{}, maps.Keys(s.orphans))
		slices.Sort(wait.queuedOrphanIDs)
	}
	for range min(len(wait.queuedOrphanIDs), maxOrphanSurveyCount-wait.openSurveyCount) {
		diskID := wait.queuedOrphanIDs[0]
		wait.queuedOrphanIDs, wait.openSurveyCount = wait.queuedOrphanIDs[1:], wait.openSurveyCount+1
		m.StartSurvey(diskID, func(survey *Survey, _ error) { // Only the answer of s is needed, and another node may be silent.
			if s.session != session {
				return
			}
			wait.openSurveyCount--
			for _, index := range slices.Sorted(maps.Keys(survey.replicas)) {
				for _, found := range survey.replicas[index] {
					if found.store == s {
						m.recordMembers(found.config)
					}
				}
			}
		})
	}
	return len(wait.queuedOrphanIDs)+wait.openSurveyCount == 0
}

func (m *Manager) recordMembers(config *vdisk.SegmentConfig) {
	for _, member := range config.ListMembers() {
		m.GetOrAddStore(member.Node)
	}
}

// confirmConfigurations follows each heartbeat of s.
func (m *Manager) confirmConfigurations(s *Store) {
	if !s.awaitsConfirmation || s.confirmedCount == m.countStoreChanges() || !m.recordOrphanMembers(s) {
		return
	}
	confirmation, isHelloAwaited := &nodepb.ConfirmConfigurations{}, false
	m.unreportedStores.Scan(func(name string) bool {
		other, _ := m.stores.Get(name)
		// A store without a position has joined since the backup.
		if other.AwaitedIncarnation != 0 || other.Position == nil && !other.IsRemoved {
			confirmation.UnreportedStores, isHelloAwaited = append(confirmation.UnreportedStores, name), other.isHelloAwaited
		}
		return !isHelloAwaited // Early in a term the list would have the whole fleet.
	})
	if isHelloAwaited || slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.group.isRecordStale() }) {
		return
	}
	for _, r := range s.replicas {
		if g := r.group; !g.isShared() && g.Version > max(1, r.reportedVersion) {
			confirmation.OutdatedSegments = append(confirmation.OutdatedSegments, &nodepb.SegmentVersion{DiskId: g.disk.Id, Index: g.index, ConfigurationVersion: g.Version})
		}
	}
	s.awaitsConfirmation, s.confirmedCount = len(confirmation.UnreportedStores) > 0, m.countStoreChanges()
	m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_ConfirmConfigurations{ConfirmConfigurations: confirmation}})
}
