package segments

import "drainless/internal/rpc/nodepb"

// finalPositions are the store nodes' answers to a request that followed the end of a disk's users up to grantNumber. The position
// of a verified replica then covers all their writes, and replaces an exact position that was lost with a host or a record.
type finalPositions struct {
	requestID   uint64
	grantNumber uint32
	positions   map[replicaKey]*nodepb.WitnessedPosition
}

// CollectFinalPositions requires that every holder of a grant of d up to grantNumber has ended. The result lasts for this term.
func (m *Manager) CollectFinalPositions(d *Disk, grantNumber uint32, onDone func()) {
	requestID := m.startSurvey(&Survey{diskID: d.Id, endsAtQuorum: true, onDone: func(*Survey, error) { onDone() }})
	d.finalPositions = finalPositions{requestID, grantNumber, map[replicaKey]*nodepb.WitnessedPosition{}}
}

// addAnswer relies on the heartbeat of report, whose position the node reads after its reports.
func (final *finalPositions) addAnswer(s *Store, report *nodepb.SegmentReport) {
	if final.grantNumber != 0 && report.Description.RequestId == final.requestID && report.IsVoting && !report.IsUnverified {
		final.positions[replicaKey{s.Name, report.Index}] = &nodepb.WitnessedPosition{
			Incarnation: s.Position.Incarnation, BootId: s.Position.BootId, LogPosition: s.Position.LogPosition,
		}
	}
}
