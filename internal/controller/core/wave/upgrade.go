package wave

import (
	"cmp"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// upgradeWaveHost adds what a leader of release 58714f6 does not record.
func upgradeWaveHost(w *Wave, stored *record.WaveHost) {
	member := stored.Host
	if member.Stage == 0 && member.Phase > hostQueued && member.Phase <= hostDone {
		member.Stage = w.stored.StageNumber
	}
	if member.Phase == hostDone {
		member.Proof = cmp.Or(member.Proof, proofPending)
	}
}

// guardEndedMember assumes the worst of what an earlier release does not record about a host that has left its
// wave unpatched: that an operator has cordoned it since.
func (s *Scheduler) guardEndedMember(member *Member) {
	h := member.host
	if s.environment.IsFeatureEnabled(feature.SafetyRecords) || member.Phase <= hostDone || !h.IsCordoned {
		return
	}
	member.stored.StaysCordoned, member.stored.IsCordonInherited, member.candidate.StaysCordoned = true, false, true
	s.guardedMembers = append(s.guardedMembers, member)
}

// SaveGuardedMembers precedes the write of feature.SafetyRecords, after which no leader repeats guardEndedMember.
func (s *Scheduler) SaveGuardedMembers() {
	for _, member := range s.guardedMembers {
		if s.getWave(member.wave.Id) != nil {
			s.writes.Create(member.stored)
		}
		s.writes.Flush()
	}
	s.guardedMembers = nil
}
