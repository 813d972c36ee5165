package wave

import (
	"cmp"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"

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
	if s.environment.IsApplied(claimID) {
		return response, nil
	}
	for _, member := range w.patch.phases[hostSafe].Values() {
		if member.host.Node.IsAgentless() {
			member.host.Refresh()
		}
		if h := member.host; w.isRunning() && len(response.Names) < int(request.MaxCount) && h.FindUnsafeCause() == nil {
			member.edit().ClaimId, member.timeoutStart = claimID, s.clock.Now()
			s.setPhase(member, hostPatching)
			h.StartHook(claimID, request.Runner)
			s.environment.EndGroup()
			response.Names = append(response.Names, member.Name)
		}
	}
	if len(response.Names) > 0 {
		_, err = s.environment.ApplyOnce(request.RequestId, func() (uint64, error) { return w.Id, nil })
	}
	return response, err
}

// FindPatchingMember returns the entry that an acknowledgement of the host advances, or nil.
// That includes a host that has failed after it was safe, since it may have been merely late, but no suspect.
func (s *Scheduler) FindPatchingMember(h *Host) *Member {
	member := s.GetReleasingMember(h)
	if member == nil || member.SafeUnixNs == 0 {
		return nil
	}
	if member == h.member || member.Phase == hostFailed && h.WaveId == 0 && member.wave.stored.State != waveAborted && h.Maintenance.SuspectReason == "" {
		return member
	}
	return nil
}

// OnPatchAcknowledged starts the health check of h, or fails it if failure is not empty.
func (s *Scheduler) OnPatchAcknowledged(h *Host, failure string) {
	switch member := s.FindPatchingMember(h); {
	case member == nil || failure != "" && member.Phase == hostFailed:
	case failure != "":
		s.failWaveHost(member, "the patch failed: "+failure)
	case member.Phase == hostFailed:
		member.edit().Host.Reason, member.edit().Host.EndUnixNs, member.timeoutStart = "", 0, s.clock.Now()
		s.startHealthCheck(member)
		s.SetWave(h, member.wave)
		s.UpdateRollout()
	case member.Phase != hostChecking:
		s.startHealthCheck(member)
	}
}
