package segments

import (
	"cmp"
	"slices"
	"time"

	"drainless/internal/rpc/vdisk"
)

// A deletion may have reached no quorum, and the records of an earlier backup may have used the disk since. So after
// a restore, the replicas of a deleted disk are orphans until the other members show that they are only leftovers.

// deletionCheckInterval is how often a check is repeated while a member is absent.
const deletionCheckInterval = 10 * time.Second

func (m *Manager) scheduleDeletionCheck(diskID uint64, delay time.Duration) {
	if m.checkedDeletions[diskID] {
		return
	}
	if m.checkedDeletions == nil {
		m.checkedDeletions = map[uint64]bool{}
	}
	m.checkedDeletions[diskID] = true
	m.scheduleAfter(delay, func() {
		m.StartSurvey(diskID, func(survey *Survey, err error) {
			delete(m.checkedDeletions, diskID)
			if m.config.IsDeletionRestored(diskID) && !m.checkRestoredDeletion(survey, err == nil) {
				m.scheduleDeletionCheck(diskID, deletionCheckInterval)
			}
		})
	})
}

// checkRestoredDeletion withdraws the deletion if a segment has a quorum, and repeats it if none can have one.
// It reports whether no further check is needed until a store reports the disk again.
func (m *Manager) checkRestoredDeletion(survey *Survey, isComplete bool) (isDecided bool) {
	diskID, mayHaveQuorum := survey.diskID, !isComplete
	for index, found := range survey.replicas {
		latest := slices.MaxFunc(found, func(a, b surveyedReplica) int { return cmp.Compare(a.config.Version, b.config.Version) }).config
		reportedCount, possibleCount := 0, 0
		for _, member := range latest.ListMembers() {
			switch s, _ := m.stores.Get(member.Node); {
			case s != nil && s.orphans[diskID][index] != nil:
				reportedCount++
			case s == nil || !s.IsConnected() || s.Position.GetIncarnation() != member.Incarnation:
				possibleCount++ // Also a wiped member: `disk recover` needs the last replica.
			}
		}
		if reportedCount >= vdisk.Quorum {
			m.config.WithdrawDeletion(diskID)
			return true
		}
		mayHaveQuorum = mayHaveQuorum || reportedCount+possibleCount >= vdisk.Quorum
	}
	var holders []*Store
	m.visitReportedReplicas(diskID, func(s *Store, index uint32, _ bool) {
		isSurveyed := slices.ContainsFunc(survey.replicas[index], func(found surveyedReplica) bool { return found.store == s })
		holders, mayHaveQuorum = append(holders, s), mayHaveQuorum || !isSurveyed
	})
	if mayHaveQuorum {
		return len(holders) == 0
	}
	for _, s := range holders {
		delete(s.orphans, diskID)
		m.queueDiskDeletion(s, diskID)
	}
	return true
}
