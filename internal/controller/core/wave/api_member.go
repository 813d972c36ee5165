package wave

import (
	"cmp"
	"slices"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"

	"google.golang.org/protobuf/proto"
)

// ListWaveHosts implements the operator API.
func (service Service) ListWaveHosts(request *apiv1.ListWaveHostsRequest) (*apiv1.ListWaveHostsResponse, error) {
	s := service.scheduler
	w, err := s.findPatchWave(request.Id)
	if err != nil {
		return nil, err
	}
	views, token, err := apicall.ListPage(&w.patch.members, request.Page, "", func(member *Member) *apiv1.WaveHost {
		phase := member.Phase
		if s.isSafetyWithdrawn(member) {
			phase = hostDraining
		}
		if len(request.Phases) > 0 && !slices.Contains(request.Phases, phase) {
			return nil
		}
		view := proto.CloneOf(member.WaveHost)
		view.Phase, view.Reason = phase, s.explainWaveHost(member)
		if view.Proof == proofPending && w.isStageFinal() {
			view.Proof = apiv1.WaveHostProof_WAVE_HOST_PROOF_FINAL_STAGE
		}
		return view
	})
	return &apiv1.ListWaveHostsResponse{Hosts: views, NextPageToken: token}, err
}

// ClaimWaveHosts implements the operator API. A repeated request returns its open claims, and makes no more.
func (service Service) ClaimWaveHosts(request *apiv1.ClaimWaveHostsRequest) (*apiv1.ClaimWaveHostsResponse, error) {
	s := service.scheduler
	w, err := s.findPatchWave(request.Id)
	if err != nil {
		return nil, err
	}
	if !w.patch.NeedsAcknowledgement {
		return nil, apicall.NewStateError("wave %s takes no acknowledgements, so its hosts cannot be claimed", text.FormatID(w.Id))
	}
	for _, name := range request.RunningNames {
		if member, _ := w.patch.members.Get(name); member != nil {
			if member.host.IsHookAbandoned() && member.stored.ClaimId != 0 {
				member.edit().ClaimId = 0 // As in applyAcknowledgement, an operator's call may be outstanding.
				s.writes.Flush()
			}
			member.host.ReportHook()
		}
	}
	claimID := cmp.Or(request.RequestId, s.environment.NewID())
	response := &apiv1.ClaimWaveHostsResponse{IsPaused: w.stored.IsPaused()}
	for _, member := range w.patch.phases[hostPatching].Values() {
		if member.stored.ClaimId == claimID {
			response.Names = append(response.Names, member.Name)
		}
	}
	if s.requests.Get(claimID) != nil {
		return response, nil
	}
	for _, member := range w.patch.phases[hostSafe].Values() {
		if h := member.host; w.isRunning() && len(response.Names) < int(request.MaxCount) && h.FindBlocker() == machine.None {
			member.edit().SafeBootId = h.BootId
			h.Apply(machine.Claimed{ClaimID: claimID, Runner: text.TruncateReason(request.Runner), UnixNs: s.clock.Now().UnixNano()})
			h.ReportHook()
			member.edit().ClaimId, member.timeoutStart = claimID, s.clock.Now()
			s.setPhase(member, hostPatching)
			s.writes.Flush()
			response.Names = append(response.Names, member.Name)
		}
	}
	if len(response.Names) > 0 {
		_, err = s.requests.ApplyOnce(request.RequestId, func() (uint64, error) { return w.Id, nil })
	}
	return response, err
}

// AcknowledgePatch implements the operator API.
func (service Service) AcknowledgePatch(request *apiv1.AcknowledgePatchRequest) (*apiv1.AcknowledgePatchResponse, error) {
	s := service.scheduler
	_, err := s.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		hosts, err := unwrapHosts(s.machines.FindPatchedMachines(request.Names))
		if err != nil {
			return 0, err
		}
		for _, h := range hosts {
			if err := s.checkAcknowledgement(h, request); err != nil {
				return 0, err
			}
		}
		for _, h := range hosts {
			s.writes.Flush()
			s.applyAcknowledgement(h, request)
		}
		return 0, nil
	})
	return &apiv1.AcknowledgePatchResponse{}, err
}

// findPatchingMember returns the entry that an acknowledgement of the host advances, or nil.
// That includes a host that has failed after it was safe, since it may have been merely late, but no suspect.
func (s *Scheduler) findPatchingMember(h *Host) *Member {
	member := s.getReleasingMember(h)
	if member == nil || member.SafeUnixNs == 0 {
		return nil
	}
	if member == h.member || member.Phase == hostFailed && h.WaveId == 0 && member.wave.stored.State != waveAborted && h.Maintenance.SuspectReason == "" {
		return member
	}
	return nil
}

func (s *Scheduler) checkAcknowledgement(h *Host, request *apiv1.AcknowledgePatchRequest) error {
	permit := h.GetPermit()
	isPatching := permit.MayBePatching() || s.findPatchingMember(h) != nil || permit.IsSecondReboot || permit.MayHaveOrderedReboot && request.Failure != "" ||
		permit.IsRebootPending && request.IsRebootCancelled
	// An agentless host that is in no recorded wave has no record for the wave of an adopted permit.
	isIdentifiedByClaim := h.Maintenance.GetWaveId() == 0 && request.ClaimId != 0 && request.ClaimId == permit.HookClaimID
	switch {
	case request.IsRebootCancelled && request.MayHaveOrderedReboot:
		return apicall.NewInvalidError("is_reboot_cancelled and may_have_ordered_reboot exclude each other")
	case !isPatching && h.member == nil && h.Maintenance.GetSuspectReason() != "":
		return apicall.NewStateError("host %s is a suspect: %s; `host uncordon %[1]s` or another patch returns it to service", h.Name, h.Maintenance.SuspectReason)
	case !isPatching && h.member != nil && (request.Id == 0 || request.Id == h.WaveId):
		return apicall.NewStateError("host %s has not been reported safe to reboot", h.Name)
	case s.repeatsAcknowledgement(h, request) && !h.hasEndedHook():
		return apicall.NewStateError("host %s waits for the reboot of an earlier patch; pass --no-reboot if none will come, or --reboot-follows if one is ordered", h.Name)
	case !isPatching || request.Id != 0 && request.Id != h.Maintenance.GetWaveId() && !isIdentifiedByClaim:
		return apicall.NewStateError("host %s is not, or no longer, in the wave", h.Name)
	case request.ClaimId != 0 && request.ClaimId != permit.HookClaimID:
		return apicall.NewStateError("claim %s of host %s has already ended", text.FormatID(request.ClaimId), h.Name)
	case request.ClaimId == 0 && h.IsHookReported():
		return apicall.NewStateError("host %s cannot be acknowledged: %s", h.Name, h.DescribeOpenHook())
	}
	return nil
}

// repeatsAcknowledgement reports whether request has no flag and would start no health check, on a host that waits for its reboot.
// It is then either a tool's late call, or an operator's statement that the reboot will not come.
func (s *Scheduler) repeatsAcknowledgement(h *Host, request *apiv1.AcknowledgePatchRequest) bool {
	member, permit := s.findPatchingMember(h), h.GetPermit()
	return request.Failure == "" && request.ClaimId == 0 && !request.MayHaveOrderedReboot && !request.IsRebootCancelled &&
		(member == nil || member.Phase == hostChecking) && h.IsConnected() && permit.IsRebootPending && !permit.IsSecondReboot && !permit.HasOpenHook()
}

// hasEndedHook reports whether a runner has reported the end of the host's hook in its wave, so that no tool's call is outstanding.
func (h *Host) hasEndedHook() bool {
	return h.member != nil && h.member.stored.ClaimId != 0 && h.GetPermit().HookEndUnixNs != 0
}

func (s *Scheduler) applyAcknowledgement(h *Host, request *apiv1.AcknowledgePatchRequest) {
	failure, nowUnixNs := request.Failure, s.clock.Now().UnixNano()
	isRebootCancelled := request.IsRebootCancelled || s.repeatsAcknowledgement(h, request)
	// An operator who is told to acknowledge an abandoned hook may do so late or twice, which hasEndedHook must not take for --no-reboot.
	if member := s.findPatchingMember(h); member != nil && (request.ClaimId == 0 || h.IsHookAbandoned()) {
		member.edit().ClaimId = 0
	}
	h.Apply(machine.PatchEnded{
		BootID: h.BootId, UnixNs: nowUnixNs, IsConnected: h.IsConnected(), HasFailed: failure != "", IsRebootCancelled: isRebootCancelled,
		// An operator who reports the success of an abandoned hook states only that it has ended.
		MayHaveOrderedReboot: request.MayHaveOrderedReboot || request.ClaimId == 0 && h.IsHookAbandoned() && failure == "",
	})
	switch member := s.findPatchingMember(h); {
	case member == nil || failure != "" && member.Phase == hostFailed:
	case failure != "":
		s.failWaveHost(member, "the patch failed: "+failure)
	case member.Phase == hostFailed:
		member.edit().Host.Reason, member.edit().Host.EndUnixNs, member.timeoutStart = "", 0, s.clock.Now()
		s.startHealthCheck(member)
		h.Apply(machine.Rejoined{BootID: h.BootId, UnixNs: nowUnixNs})
		s.setWave(h, member.wave)
		s.updateRollout()
	case member.Phase != hostChecking:
		s.startHealthCheck(member)
	}
}
