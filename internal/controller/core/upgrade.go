package core

import (
	"cmp"
	"strings"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/wave"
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

// upgradeWaveHost adds what a leader of release 58714f6 does not record, or drops at a host's Hello.
func upgradeWaveHost(w *wave.Wave, stored *record.WaveHost, h *host) {
	member := stored.Host
	if member.Stage == 0 && member.Phase > hostQueued && member.Phase <= hostDone {
		member.Stage = w.GetRecord().StageNumber
	}
	if member.Phase == hostDone {
		member.Proof = cmp.Or(member.Proof, apiv1.WaveHostProof_WAVE_HOST_PROOF_PENDING)
	}
	isReleased := member.Phase >= hostSafe && member.Phase <= hostChecking
	if !isReleased && (h.Maintenance != nil || !h.IsCordoned || member.Phase == hostDone || stored.SafeBootId != h.BootId) {
		return
	}
	h.Maintenance = cmp.Or(h.Maintenance, &record.HostMaintenance{ReleasedBootId: stored.SafeBootId, ReleaseUnixNs: member.SafeUnixNs})
	h.Maintenance.WaveId = w.Id
	if !w.GetPolicy().SkipsReboot {
		h.Maintenance.PendingBootId = stored.SafeBootId
		h.Maintenance.MayHaveOrderedReboot = h.Maintenance.MayHaveOrderedReboot || member.Phase == hostChecking && w.GetPolicy().NeedsAcknowledgement
	}
	if member.Phase == hostPatching {
		h.Maintenance.HookClaimId = stored.ClaimId
	} else {
		h.Maintenance.HookClaimId = 0
	}
}

// guardEndedMember assumes the worst of what an earlier release does not record about a host that has left its
// wave unpatched: that an operator has cordoned it since, and that its hook has ordered a reboot.
func (c *Core) guardEndedMember(member *wave.Member) {
	h := unwrapHost(member.GetHost())
	if c.isFeatureEnabled(feature.SafetyRecords) || member.Phase <= hostDone || !h.IsCordoned {
		return
	}
	member.GetRecord().StaysCordoned = true
	if member.GetRecord().ClaimId != 0 && h.isRebootPending() && h.Maintenance.WaveId == member.GetWave().Id {
		h.Maintenance.MayHaveOrderedReboot = true
	}
	c.guardedMembers = append(c.guardedMembers, member)
}

// saveGuardedMembers precedes the write of feature.SafetyRecords, after which no leader repeats guardEndedMember.
func (c *Core) saveGuardedMembers() {
	for _, member := range c.guardedMembers {
		if c.scheduler.GetWave(member.GetWave().Id) != nil {
			c.save(member.GetRecord())
		}
		c.saveHost(unwrapHost(member.GetHost()))
		c.endGroup()
	}
	c.guardedMembers = nil
}
