package machine

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// Before format version 4, a permit is a part of its holder's HostMaintenance. Its next change moves it to a record of its own.

// format3PermitNumber is that of every permit that was loaded from a HostMaintenance.
const format3PermitNumber = 1

const (
	phaseSafe     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_SAFE
	phasePatching = apiv1.WaveHostPhase_WAVE_HOST_PHASE_PATCHING
	phaseChecking = apiv1.WaveHostPhase_WAVE_HOST_PHASE_CHECKING
	phaseDone     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DONE
)

func isHeldByWave(member *record.WaveHost) bool {
	return member.GetHost().GetPhase() >= phaseSafe && member.Host.Phase <= phaseChecking
}

func (r *Registry) loadFormat3Permits(waves []*record.Wave, members []*record.WaveHost) {
	policies := map[uint64]*apiv1.WavePolicy{}
	for _, w := range waves {
		policies[w.Drain.Id] = w.Policy
	}
	if !r.config.IsFeatureEnabled(feature.Records4) {
		for _, member := range members {
			if h := r.GetOrAddMemberHost(member); !h.IsAgentless() {
				h.upgradeMaintenance(member, policies[member.WaveId])
			}
		}
	}
	for _, hosts := range []map[string]*Host{r.hosts, r.agentlessHosts} {
		for _, h := range hosts {
			if h.permit != nil || !h.IsCordoned || h.Maintenance.GetReleaseUnixNs() == 0 && h.Maintenance.GetReleasedBootId() == 0 {
				continue
			}
			if state := h.decodeFormat3Permit(policies[h.Maintenance.WaveId]); state.IsOpen() && (!h.IsRemoved || state.AwaitsAcknowledgement) {
				stored := &record.Permit{Number: format3PermitNumber}
				encodeState(stored, state)
				h.addPermit(stored)
			}
		}
	}
}

// upgradeMaintenance adds what a leader of release 58714f6 does not record, or drops at a host's Hello.
func (h *Host) upgradeMaintenance(member *record.WaveHost, policy *apiv1.WavePolicy) {
	phase := member.Host.Phase
	if isHeldByWave(member) || h.Maintenance == nil && h.IsCordoned && phase != phaseDone && member.SafeBootId == h.BootId {
		h.Maintenance = cmp.Or(h.Maintenance, &record.HostMaintenance{ReleasedBootId: member.SafeBootId, ReleaseUnixNs: member.Host.SafeUnixNs})
		if h.Maintenance.WaveId, h.Maintenance.HookClaimId = member.WaveId, 0; phase == phasePatching {
			h.Maintenance.HookClaimId = member.ClaimId
		}
		if !policy.GetSkipsReboot() {
			h.Maintenance.PendingBootId = member.SafeBootId
			h.Maintenance.MayHaveOrderedReboot = h.Maintenance.MayHaveOrderedReboot || phase == phaseChecking && policy.GetNeedsAcknowledgement()
		}
	}
	// Release 1396873 does not record whether the hook of a failed host has ordered a reboot.
	if !h.registry.config.IsFeatureEnabled(feature.SafetyRecords) && phase > phaseDone && member.ClaimId != 0 && h.Maintenance.GetWaveId() == member.WaveId {
		h.Maintenance.MayHaveOrderedReboot = true
	}
}

// decodeFormat3Permit takes the policy of the wave that last reported the host safe, or nil.
func (h *Host) decodeFormat3Permit(policy *apiv1.WavePolicy) State {
	stored := h.Maintenance
	isHeld := isHeldByWave(h.member)
	state := State{
		BootID: h.BootId, IssueUnixNs: stored.ReleaseUnixNs, IsBootReleased: h.BootId == stored.ReleasedBootId, IsHeldByWave: isHeld, SkipsReboot: policy.GetSkipsReboot(),
		AwaitsAcknowledgement: stored.AwaitsAcknowledgement || isHeld && h.member.Host.Phase == phaseSafe && policy.GetNeedsAcknowledgement(),
		HookClaimID:           stored.HookClaimId, HookRunner: stored.HookRunner,
	}
	if state.IsRebootPending = h.BootId != 0 && h.BootId == stored.PendingBootId; state.IsRebootPending {
		state.IsSecondReboot, state.MayHaveOrderedReboot = stored.HookBootId != 0, stored.MayHaveOrderedReboot
		state.HookEndUnixNs, state.IsPendingBootConfirmed = stored.HookEndUnixNs, stored.IsPendingBootConfirmed
	}
	return state
}

func (h *Host) clearFormat3Permit() {
	cleared := proto.CloneOf(h.Maintenance)
	if cleared == nil {
		return
	}
	if clearPermitFields(cleared); !proto.Equal(cleared, h.Maintenance) {
		clearPermitFields(h.EditMaintenance())
	}
}

func clearPermitFields(stored *record.HostMaintenance) {
	stored.ReleasedBootId, stored.ReleaseUnixNs, stored.PendingBootId, stored.HookBootId = 0, 0, 0, 0
	stored.HookClaimId, stored.HookRunner, stored.AwaitsAcknowledgement, stored.FormerHost = 0, "", false, ""
	stored.MayHaveOrderedReboot, stored.HookEndUnixNs, stored.IsPendingBootConfirmed = false, 0, false
}

// SaveUpgradedHosts precedes the write of a feature after which no leader repeats a part of upgradeMaintenance.
func (r *Registry) SaveUpgradedHosts() {
	for _, name := range slices.Sorted(maps.Keys(r.hosts)) {
		if h := r.hosts[name]; h.member != nil && h.IsCordoned && h.Maintenance != nil {
			h.Edit()
			r.config.Writes.Flush()
		}
	}
}
