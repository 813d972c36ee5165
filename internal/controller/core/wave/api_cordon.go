package wave

import (
	"cmp"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
)

// CordonHosts implements the operator API.
func (service Service) CordonHosts(request *apiv1.CordonHostsRequest) (*apiv1.CordonHostsResponse, error) {
	s := service.scheduler
	selectHosts := func() ([]*Host, error) { return unwrapHosts(s.machines.FindHosts(request.Names)) }
	return &apiv1.CordonHostsResponse{}, apicall.ApplyToEach(s.requests, request.RequestId, selectHosts, func(h *Host, _ int) {
		h.Cordon()
		if member := h.member; member != nil {
			member.edit().StaysCordoned, member.edit().IsCordonInherited, member.candidate.StaysCordoned = true, false, true
		}
	})
}

// UncordonHosts implements the operator API.
func (service Service) UncordonHosts(request *apiv1.UncordonHostsRequest) (*apiv1.UncordonHostsResponse, error) {
	s := service.scheduler
	selectHosts := func() ([]*Host, error) {
		hosts, err := unwrapHosts(s.machines.FindMachines(request.Names))
		for _, h := range hosts {
			err = cmp.Or(err, h.CheckUncordon(request.Force))
		}
		return hosts, err
	}
	err := apicall.ApplyToEach(s.requests, request.RequestId, selectHosts, func(h *Host, _ int) {
		for _, v := range h.vms {
			if a := v.GetAttempt(); a != nil && a.wave != nil && a.source == h && a.State == migrationInProgress {
				s.environment.RequestCancellation(a)
				s.writes.Flush()
			}
		}
		if h.IsCordoned && h.Maintenance != nil {
			h.EditMaintenance().WaveId, h.EditMaintenance().SuspectReason = 0, ""
		}
		s.skipWaveHost(h, "an operator uncordoned the host")
		h.Uncordon()
		s.setWave(h, nil)
	})
	hosts, _ := s.machines.FindMachines(request.Names) // An error of the first try is in err.
	for _, h := range hosts {
		err = cmp.Or(err, h.CheckApproved())
	}
	return &apiv1.UncordonHostsResponse{}, err
}
