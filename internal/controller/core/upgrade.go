package core

import (
	"cmp"
	"strings"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// This file converts the records of earlier releases as they are loaded. Each leader
// derives the same result, so a conversion is written only with the record's next change.

// upgradeVM fills in StopFailure, for which release 1396873 has only the text of Reason.
func upgradeVM(v *record.Vm) {
	if strings.HasPrefix(v.Reason, stopFailurePrefix) {
		v.StopFailure = v.Reason
	}
}

// alignArrival completes an arrival that only one of the two records has, as
// earlier releases could write each without the other.
func alignArrival(v *record.Vm, a *record.Attempt) {
	if a.HasArrived && v.Owner.GetGrantNumber() < a.Migration.GrantNumber {
		v.Owner, v.IsActive, v.IsLost, v.Reason = ownership.GetDestinationHolder(a), true, false, ""
	}
	a.HasArrived = a.HasArrived || v.Owner.GetAttemptId() == a.Migration.Id
}

// upgradeWaveHost adds what a leader of release 58714f6 does not record.
func upgradeWaveHost(w *wave, stored *record.WaveHost) {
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
func (c *Core) guardEndedMember(member *waveHost) {
	h := member.host
	if c.isFeatureEnabled(feature.SafetyRecords) || member.Phase <= hostDone || !h.IsCordoned {
		return
	}
	member.stored.StaysCordoned = true
	c.guardedMembers = append(c.guardedMembers, member)
}

// saveGuardedMembers precedes the write of feature.SafetyRecords, after which no leader repeats guardEndedMember.
func (c *Core) saveGuardedMembers() {
	for _, member := range c.guardedMembers {
		if c.getWave(member.wave.Id) != nil {
			c.save(member.stored)
		}
		c.endGroup()
	}
	c.guardedMembers = nil
}
