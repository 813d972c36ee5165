package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/machine"
)

func (c *Core) findHost(name string) (*host, error) {
	return apicall.FindByName(&c.hostsByName, "host", name)
}

// WaitForSafeHosts implements the operator API. The caller applies the timeout.
func (c *Core) WaitForSafeHosts(request *apiv1.WaitForSafeHostsRequest) (query Query[*apiv1.WaitForSafeHostsResponse], err error) {
	hosts, err := c.Machines.FindHosts(request.Names)
	for _, h := range hosts {
		query.Topics = append(query.Topics, Topic{Host: h.Name})
	}
	query.Poll = func() (*apiv1.WaitForSafeHostsResponse, bool, error) {
		response := &apiv1.WaitForSafeHostsResponse{}
		for _, h := range hosts {
			if h.FindBlocker() == machine.None {
				response.SafeNames = append(response.SafeNames, h.Name)
			}
		}
		return response, len(response.SafeNames) > 0, nil
	}
	return query, err
}

// GetHost implements the operator API.
func (c *Core) GetHost(request *apiv1.GetHostRequest) (*apiv1.Host, error) {
	h, err := c.findHost(request.Name)
	if err != nil {
		return nil, err
	}
	return c.buildHostView(h), nil
}

// ListHosts implements the operator API.
func (c *Core) ListHosts(request *apiv1.ListHostsRequest) (*apiv1.ListHostsResponse, error) {
	views, token, err := apicall.ListPage(&c.hostsByName, request.Page, request.NamePrefix, func(h *host) *apiv1.Host {
		if request.OnlyCordoned && !h.IsOutOfService() || request.OnlyDisconnected && h.IsConnected() || !h.HasLabels(request.Labels) {
			return nil
		}
		return c.buildHostView(h)
	})
	return &apiv1.ListHostsResponse{Hosts: views, NextPageToken: token}, err
}

func (c *Core) buildHostView(h *host) *apiv1.Host {
	view := &apiv1.Host{
		Name: h.Name, IsConnected: h.IsConnected(), IsCordoned: h.IsOutOfService(), IsConfirmedDown: h.IsConfirmedDown,
		BootId: h.BootId, HandoffAddress: h.HandoffAddress, FailureDomain: h.FailureDomain, Labels: h.Labels, Networks: h.Networks,
		NetworkStatuses: c.networks.ListStatuses(h.Name),
		MemoryBytes:     h.MemoryBytes, CpuCount: h.CpuCount, MaintenanceReason: h.DescribeMaintenance(),
		DrainId: h.WaveId, Controller: h.controller,
		MachineId: h.Origin.GetMachineId(), Refusal: c.Features.GetRefusal(h.Name), KernelVersion: h.KernelVersion, AgentVersion: h.AgentVersion,
	}
	blocker := h.FindBlocker()
	view.IsSafeToReboot, view.UnsafeReason = blocker == machine.None, h.DescribeBlocker(blocker)
	h.schedule.AddUsage(view)
	return view
}
