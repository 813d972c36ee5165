package core

import (
	"cmp"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/record"
)

func (c *Core) findHost(name string) (*host, error) {
	return apicall.FindByName(&c.hostsByName, "host", name)
}

// findHosts returns each named host once.
func (c *Core) findHosts(names []string) ([]*host, error) {
	if len(names) == 0 {
		return nil, apicall.NewInvalidError("the list of host names is empty")
	}
	var hosts []*host
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		h, err := c.findHost(name)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, h)
	}
	return hosts, nil
}

// mutateHosts applies an idempotent mutate to each host of selectHosts in a group of its own,
// so that a long list needs no large transaction. A retry completes a partial run.
func (c *Core) mutateHosts(requestID uint64, selectHosts func() ([]*host, error), mutate func(h *host, hostCount int)) error {
	_, err := c.applyOnce(requestID, func() (uint64, error) {
		hosts, err := selectHosts()
		if err != nil {
			return 0, err
		}
		for _, h := range hosts {
			c.endGroup()
			mutate(h, len(hosts))
		}
		return 0, nil
	})
	return err
}

func (c *Core) setCordoned(h *host, isCordoned bool) {
	if h.isHostless || h.IsRemoved {
		h.IsCordoned = isCordoned
	} else {
		updateFlag(&h.IsCordoned, isCordoned, &c.counts.cordonedHosts)
	}
	c.saveHost(h)
	c.scheduler.UpdatePlacement(&h.schedule)
	c.hostQueue.Push(h)
}

// CordonHosts implements the operator API.
func (c *Core) CordonHosts(request *apiv1.CordonHostsRequest) (*apiv1.CordonHostsResponse, error) {
	selectHosts := func() ([]*host, error) { return c.findHosts(request.Names) }
	return &apiv1.CordonHostsResponse{}, c.mutateHosts(request.RequestId, selectHosts, func(h *host, _ int) {
		h.HasOperatorCordon = true
		c.setCordoned(h, true)
		if member := h.schedule.GetMember(); member != nil {
			member.KeepCordoned()
		}
	})
}

// UncordonHosts implements the operator API.
func (c *Core) UncordonHosts(request *apiv1.UncordonHostsRequest) (*apiv1.UncordonHostsResponse, error) {
	selectHosts := func() ([]*host, error) {
		hosts, err := c.findMachines(request.Names)
		for _, h := range hosts {
			if cause := c.findRebootCause(h); cause != "" && !request.Force {
				return nil, apicall.NewStateError("%s may be about to reboot: %s. If it certainly will not, use --force", h.Name, cause)
			}
		}
		return hosts, err
	}
	return &apiv1.UncordonHostsResponse{}, c.mutateHosts(request.RequestId, selectHosts, func(h *host, _ int) {
		for _, v := range h.vms {
			if a := v.attempt; a != nil && a.schedule.IsInWave() && a.source == h && a.State == migrationInProgress {
				c.requestCancellation(a)
				c.endGroup()
			}
		}
		if h.IsCordoned && h.Maintenance != nil {
			h.Maintenance = &record.HostMaintenance{IsProven: h.Maintenance.IsProven}
		}
		c.scheduler.SkipWaveHost(&h.schedule, "an operator uncordoned the host")
		h.HasOperatorCordon = false
		c.setCordoned(h, false)
		c.scheduler.SetWave(&h.schedule, nil)
	})
}

// DrainHosts implements the operator API.
func (c *Core) DrainHosts(request *apiv1.DrainHostsRequest) (query Query[*apiv1.Drain], err error) {
	if err := wave.ValidateDrain(request); err != nil {
		return query, err
	}
	waveID := cmp.Or(request.RequestId, c.newID())
	selectHosts := func() ([]*host, error) {
		hosts, err := c.findHosts(request.Names)
		for _, h := range hosts {
			err = cmp.Or(err, c.scheduler.CheckHostOptions(request.Options, &h.schedule))
		}
		return hosts, err
	}
	err = c.mutateHosts(waveID, selectHosts, func(h *host, hostCount int) {
		w := c.scheduler.GetOrAddDrain(waveID, request, hostCount)
		c.scheduler.SkipWaveHost(&h.schedule, "an operator drained the host")
		h.HasOperatorCordon = true
		c.setCordoned(h, true)
		c.scheduler.SetWave(&h.schedule, w)
	})
	if err != nil {
		return query, err
	}
	return c.GetDrain(&apiv1.GetDrainRequest{Id: waveID})
}

// WaitForSafeHosts implements the operator API. The caller applies the timeout.
func (c *Core) WaitForSafeHosts(request *apiv1.WaitForSafeHostsRequest) (query Query[*apiv1.WaitForSafeHostsResponse], err error) {
	hosts, err := c.findHosts(request.Names)
	for _, h := range hosts {
		query.Topics = append(query.Topics, Topic{Host: h.Name})
	}
	query.Poll = func() (*apiv1.WaitForSafeHostsResponse, bool, error) {
		response := &apiv1.WaitForSafeHostsResponse{}
		for _, h := range hosts {
			if len(h.vms) == 0 && c.findUnsafeCause(h) == nil {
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
		if request.OnlyCordoned && !h.IsCordoned || request.OnlyDisconnected && h.isConnected() || !h.schedule.HasLabels(request.Labels) {
			return nil
		}
		return c.buildHostView(h)
	})
	return &apiv1.ListHostsResponse{Hosts: views, NextPageToken: token}, err
}

func (c *Core) buildHostView(h *host) *apiv1.Host {
	view := &apiv1.Host{
		Name: h.Name, IsConnected: h.isConnected(), IsCordoned: h.IsCordoned, IsConfirmedDown: h.IsConfirmedDown,
		BootId: h.BootId, HandoffAddress: h.HandoffAddress, FailureDomain: h.FailureDomain, Labels: h.Labels, Networks: h.Networks,
		MemoryBytes: h.MemoryBytes, CpuCount: h.CpuCount, MaintenanceReason: c.describeMaintenance(h),
		VmCount: uint32(len(h.vms)), DrainId: h.WaveId, Controller: h.controller,
		MachineId: h.getMachineID(), Refusal: c.refusals[h.Name], KernelVersion: h.KernelVersion, AgentVersion: h.AgentVersion,
	}
	if describe := c.findUnsafeCause(h); describe != nil {
		view.UnsafeReason = describe()
	} else {
		view.IsSafeToReboot = true
	}
	for _, v := range h.vms {
		view.UsedMemoryBytes += v.Spec.MemoryBytes
		view.UsedVcpuCount += v.Spec.VcpuCount
		if a := v.attempt; a != nil && a.source == h {
			view.OutgoingCount++
		} else if a != nil && a.destination == h {
			view.IncomingCount++
		}
	}
	return view
}
