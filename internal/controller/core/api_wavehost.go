package core

import (
	"cmp"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"

	"google.golang.org/protobuf/proto"
)

// ListWaveHosts implements the operator API.
func (c *Core) ListWaveHosts(request *apiv1.ListWaveHostsRequest) (*apiv1.ListWaveHostsResponse, error) {
	w, err := c.findPatchWave(request.Id)
	if err != nil {
		return nil, err
	}
	views, token, err := listPage(&w.patch.members, request.Page, "", func(member *waveHost) *apiv1.WaveHost {
		phase := member.Phase
		if c.isSafetyWithdrawn(member) {
			phase = hostDraining
		}
		if len(request.Phases) > 0 && !slices.Contains(request.Phases, phase) {
			return nil
		}
		view := proto.CloneOf(member.WaveHost)
		view.Phase, view.Reason = phase, c.explainWaveHost(member)
		if view.Proof == proofPending && w.isStageFinal() {
			view.Proof = apiv1.WaveHostProof_WAVE_HOST_PROOF_FINAL_STAGE
		}
		return view
	})
	return &apiv1.ListWaveHostsResponse{Hosts: views, NextPageToken: token}, err
}

// ClaimWaveHosts implements the operator API. A repeated request returns its open claims, and makes no more.
func (c *Core) ClaimWaveHosts(request *apiv1.ClaimWaveHostsRequest) (*apiv1.ClaimWaveHostsResponse, error) {
	w, err := c.findPatchWave(request.Id)
	if err != nil {
		return nil, err
	}
	if !w.patch.NeedsAcknowledgement {
		return nil, newStateError("wave %s takes no acknowledgements, so its hosts cannot be claimed", formatID(w.Id))
	}
	for _, name := range request.RunningNames {
		if member, _ := w.patch.members.Get(name); member != nil {
			member.host.ReportHook()
		}
	}
	claimID := cmp.Or(request.RequestId, c.newID())
	response := &apiv1.ClaimWaveHostsResponse{IsPaused: w.stored.IsPaused()}
	for _, member := range w.patch.phases[hostPatching].Values() {
		if member.stored.ClaimId == claimID {
			response.Names = append(response.Names, member.Name)
		}
	}
	if c.requests.byID[claimID] != nil {
		return response, nil
	}
	for _, member := range w.patch.phases[hostSafe].Values() {
		if h := member.host; w.isRunning() && len(response.Names) < int(request.MaxCount) && h.FindBlocker() == machine.None {
			member.stored.SafeBootId = h.BootId
			h.Apply(machine.Claimed{ClaimID: claimID, Runner: truncateReason(request.Runner), UnixNs: c.clock.Now().UnixNano()})
			h.ReportHook()
			member.stored.ClaimId, member.timeoutStart = claimID, c.clock.Now()
			c.setPhase(member, hostPatching)
			c.endGroup()
			response.Names = append(response.Names, member.Name)
		}
	}
	if len(response.Names) > 0 {
		_, err = c.applyOnce(request.RequestId, func() (uint64, error) { return w.Id, nil })
	}
	return response, err
}

// AcknowledgePatch implements the operator API.
func (c *Core) AcknowledgePatch(request *apiv1.AcknowledgePatchRequest) (*apiv1.AcknowledgePatchResponse, error) {
	_, err := c.applyOnce(request.RequestId, func() (uint64, error) {
		hosts, err := unwrapHosts(c.Machines.FindPatchedMachines(request.Names))
		if err != nil {
			return 0, err
		}
		for _, h := range hosts {
			if err := c.checkAcknowledgement(h, request); err != nil {
				return 0, err
			}
		}
		for _, h := range hosts {
			c.endGroup()
			c.applyAcknowledgement(h, request)
		}
		return 0, nil
	})
	return &apiv1.AcknowledgePatchResponse{}, err
}

// findPatchingMember returns the entry that an acknowledgement of the host advances, or nil.
// That includes a host that has failed after it was safe, since it may have been merely late, but no suspect.
func (c *Core) findPatchingMember(h *host) *waveHost {
	member := c.getReleasingMember(h)
	if member == nil || member.SafeUnixNs == 0 {
		return nil
	}
	if member == h.waveHost || member.Phase == hostFailed && h.WaveId == 0 && member.wave.stored.State != waveAborted && h.Maintenance.SuspectReason == "" {
		return member
	}
	return nil
}

func (c *Core) checkAcknowledgement(h *host, request *apiv1.AcknowledgePatchRequest) error {
	permit := h.GetPermit()
	isPatching := permit.MayBePatching() || c.findPatchingMember(h) != nil || permit.IsSecondReboot || permit.MayHaveOrderedReboot && request.Failure != ""
	switch {
	case !isPatching && h.waveHost == nil && h.Maintenance.GetSuspectReason() != "":
		return newStateError("host %s is a suspect: %s; `host uncordon %[1]s` or another patch returns it to service", h.Name, h.Maintenance.SuspectReason)
	case !isPatching && h.waveHost != nil && (request.Id == 0 || request.Id == h.WaveId):
		return newStateError("host %s has not been reported safe to reboot", h.Name)
	case !isPatching || request.Id != 0 && request.Id != h.Maintenance.GetWaveId():
		return newStateError("host %s is not, or no longer, in the wave", h.Name)
	case request.ClaimId != 0 && request.ClaimId != permit.HookClaimID:
		return newStateError("claim %s of host %s has already ended", formatID(request.ClaimId), h.Name)
	case request.ClaimId == 0 && h.IsHookReported():
		return newStateError("host %s cannot be acknowledged: %s", h.Name, h.DescribeOpenHook())
	}
	return nil
}

func (c *Core) applyAcknowledgement(h *host, request *apiv1.AcknowledgePatchRequest) {
	failure, nowUnixNs := request.Failure, c.clock.Now().UnixNano()
	h.Apply(machine.PatchEnded{
		BootID: h.BootId, UnixNs: nowUnixNs, IsConnected: h.IsConnected(), HasFailed: failure != "",
		// An operator who reports the success of an abandoned hook states only that it has ended.
		MayHaveOrderedReboot: request.MayHaveOrderedReboot || request.ClaimId == 0 && h.IsHookAbandoned() && failure == "",
	})
	switch member := c.findPatchingMember(h); {
	case member == nil || failure != "" && member.Phase == hostFailed:
	case failure != "":
		c.failWaveHost(member, "the patch failed: "+failure)
	case member.Phase == hostFailed:
		member.Reason, member.EndUnixNs, member.timeoutStart = "", 0, c.clock.Now()
		c.startHealthCheck(member)
		h.Apply(machine.Rejoined{BootID: h.BootId, UnixNs: nowUnixNs})
		c.setWave(h, member.wave)
		c.updateRollout()
	case member.Phase != hostChecking:
		c.startHealthCheck(member)
	}
}
