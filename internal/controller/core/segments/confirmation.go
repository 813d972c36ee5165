package segments

import (
	"slices"

	"drainless/internal/rpc/nodepb"
)

// The admission of a restarted node replaces the answer of an absent voter, because the records know every move that the
// node has served. Restored records do not, and the node may have been rolled back past one. So they replace only a voter
// that has reported since the restore, or that an operator has given up.

// configurationWait is the state of one session.
type configurationWait struct {
	// awaitsConfirmation is set until a nodepb.ConfirmConfigurations has named no unreported store.
	awaitsConfirmation bool
	// confirmedCount is one more than the length of Manager.unreportedStores at the last such command, or zero.
	confirmedCount int
}

// mayLackConfigurations returns that field of the admission of hello. s may be nil.
func (s *Store) mayLackConfigurations(hello *nodepb.StoreHello) bool {
	if s == nil {
		return hello.CountReports() > 0
	}
	position := &nodepb.StorePosition{BootId: getBootID(hello), BootCount: hello.Position.GetBootCount()}
	return s.HasUnwitnessedBoot || s.IsPositionRestored && !isSameBoot(position, s.Position)
}

// confirmConfigurations follows each heartbeat of s.
func (m *Manager) confirmConfigurations(s *Store) {
	if !s.awaitsConfirmation || s.confirmedCount == m.unreportedStores.Len()+1 {
		return
	}
	confirmation, isHelloAwaited := &nodepb.ConfirmConfigurations{}, false
	m.unreportedStores.Scan(func(name string) bool {
		other, _ := m.stores.Get(name)
		if other.AwaitedIncarnation != 0 {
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
	s.configurationWait = configurationWait{awaitsConfirmation: len(confirmation.UnreportedStores) > 0, confirmedCount: m.unreportedStores.Len() + 1}
	m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_ConfirmConfigurations{ConfirmConfigurations: confirmation}})
}
