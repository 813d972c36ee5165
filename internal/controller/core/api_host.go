package core

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/record"
)

const (
	defaultConcurrency = 16
	maxConcurrency     = 100_000
	maxBlockerCount    = 20
)

func (c *Core) findHost(name string) (*host, error) { return findByName(&c.hostsByName, "host", name) }

// findHosts returns each named host once.
func (c *Core) findHosts(names []string) ([]*host, error) {
	return unwrapHosts(c.Machines.FindHosts(names))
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

// CordonHosts implements the operator API.
func (c *Core) CordonHosts(request *apiv1.CordonHostsRequest) (*apiv1.CordonHostsResponse, error) {
	selectHosts := func() ([]*host, error) { return c.findHosts(request.Names) }
	return &apiv1.CordonHostsResponse{}, c.mutateHosts(request.RequestId, selectHosts, func(h *host, _ int) {
		h.Cordon()
		if member := h.waveHost; member != nil {
			member.stored.StaysCordoned, member.candidate.StaysCordoned = true, true
			c.save(member.stored)
		}
	})
}

// UncordonHosts implements the operator API.
func (c *Core) UncordonHosts(request *apiv1.UncordonHostsRequest) (*apiv1.UncordonHostsResponse, error) {
	selectHosts := func() ([]*host, error) {
		hosts, err := unwrapHosts(c.Machines.FindMachines(request.Names))
		for _, h := range hosts {
			err = cmp.Or(err, h.CheckUncordon(request.Force))
		}
		return hosts, err
	}
	return &apiv1.UncordonHostsResponse{}, c.mutateHosts(request.RequestId, selectHosts, func(h *host, _ int) {
		for _, v := range h.vms {
			if a := v.attempt; a != nil && a.wave != nil && a.source == h && a.State == migrationInProgress {
				c.requestCancellation(a)
				c.endGroup()
			}
		}
		if h.IsCordoned && h.Maintenance != nil {
			h.EditMaintenance().WaveId, h.EditMaintenance().SuspectReason = 0, ""
		}
		c.skipWaveHost(h, "an operator uncordoned the host")
		h.Uncordon()
		c.setWave(h, nil)
	})
}

// DrainHosts implements the operator API.
func (c *Core) DrainHosts(request *apiv1.DrainHostsRequest) (query Query[*apiv1.Drain], err error) {
	if err := cmp.Or(validateOptions(request.Options), c.checkThrottleOption(request.Options)); err != nil {
		return query, err
	}
	if request.Concurrency > maxConcurrency {
		return query, newInvalidError("concurrency is %d, expected at most %d", request.Concurrency, maxConcurrency)
	}
	waveID := cmp.Or(request.RequestId, c.newID())
	selectHosts := func() ([]*host, error) {
		hosts, err := c.findHosts(request.Names)
		return hosts, cmp.Or(err, c.checkHostOptions(hosts, request.Options))
	}
	err = c.mutateHosts(waveID, selectHosts, func(h *host, hostCount int) {
		w := c.getWave(waveID)
		if w == nil {
			c.evictWaves(false)
			w = c.addWave(&record.Wave{Drain: &apiv1.Drain{
				Id: waveID, Options: request.Options, Concurrency: cmp.Or(request.Concurrency, defaultConcurrency),
				Synchronized: request.Synchronized, StartUnixNs: c.clock.Now().UnixNano(), HostCount: uint32(hostCount),
			}})
		}
		c.skipWaveHost(h, "an operator drained the host")
		h.Cordon()
		c.setWave(h, w)
	})
	if err != nil {
		return query, err
	}
	return c.GetDrain(&apiv1.GetDrainRequest{Id: waveID})
}

// GetDrain implements the operator API. The caller applies the timeout.
func (c *Core) GetDrain(request *apiv1.GetDrainRequest) (query Query[*apiv1.Drain], err error) {
	w := c.getWave(request.Id)
	if w == nil {
		return query, status.Errorf(codes.NotFound, "drain %s does not exist", formatID(request.Id))
	}
	return Query[*apiv1.Drain]{Topics: []Topic{{waveID: w.Id}}, Poll: func() (*apiv1.Drain, bool, error) {
		return c.buildDrainView(w), request.TimeoutNs <= 0 || w.EndUnixNs != 0, nil
	}}, nil
}

func (c *Core) buildDrainView(w *wave) *apiv1.Drain {
	view := proto.CloneOf(w.Drain)
	view.RemainingHostCount, view.OpenCount = uint32(w.hosts.Len()), uint32(w.getOpenCount())
	// A retried request that was applied in part may have counted a host twice.
	view.EmptiedHostCount = min(view.EmptiedHostCount, view.HostCount-view.RemainingHostCount)
	if view.LostVmCount = w.stored.LostVmCount; w.patch == nil {
		view.LostVms = slices.Clone(w.stored.LostVms)
	}
	view.NeedsOperator = w.patch == nil && w.hosts.Len() > 0
	for _, h := range w.hosts.Values() {
		view.RemainingVmCount += uint32(len(h.vms))
		if len(view.Blockers) >= maxBlockerCount && !view.NeedsOperator {
			continue
		}
		blockers := c.listBlockers(h)
		view.Blockers = append(view.Blockers, blockers...)
		view.NeedsOperator = view.NeedsOperator && len(blockers) == max(len(h.vms), 1) &&
			!slices.ContainsFunc(blockers, func(blocker *apiv1.DrainBlocker) bool { return !blocker.NeedsOperator })
	}
	view.Blockers = view.Blockers[:min(len(view.Blockers), maxBlockerCount)]
	return view
}

// listBlockers returns what keeps a host of a drain or a wave from making progress now.
func (c *Core) listBlockers(h *host) []*apiv1.DrainBlocker {
	if member := h.waveHost; member != nil && member.Phase != hostDraining && (!h.IsConnected() || !c.isSafetyWithdrawn(member)) {
		return c.listPatchBlockers(member)
	}
	if blocker := h.FindBlocker(); blocker != machine.None && len(h.vms) == 0 {
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeBlocker(blocker), NeedsOperator: h.IsHookAbandoned() || h.waveHost == nil && h.NeedsOperator(blocker)}}
	}
	var blockers []*apiv1.DrainBlocker
	for _, v := range h.vms {
		if a := v.attempt; v.isLimited && v.isAboutToMove() || a != nil && a.slot != slotNone {
			continue
		}
		if reason, _ := c.explainVM(v); reason != "" {
			needsOperator := v.attempt == nil && v.Stop == nil && c.getMoveFailures(v).GetIsPermanent()
			blockers = append(blockers, &apiv1.DrainBlocker{Host: h.Name, VmName: v.Spec.Name, Reason: reason, NeedsOperator: needsOperator})
		}
	}
	return blockers
}

// listPatchBlockers is listBlockers for a host of a wave before or after its drain.
func (c *Core) listPatchBlockers(member *waveHost) []*apiv1.DrainBlocker {
	switch h := member.host; {
	case member.Phase == hostQueued && member.candidate.Cause != nil && member.wave.patch.countOutOfService() == 0 && member.wave.getStageRoom() > 0:
		return []*apiv1.DrainBlocker{buildAdmissionBlocker(&member.candidate)}
	case member.Phase == hostPatching && h.IsHookAbandoned():
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeOpenHook(), NeedsOperator: true}}
	case member.Phase == hostChecking && h.IsConnected() && h.GetPermit().IsSecondReboot:
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeSecondReboot()}}
	case member.Phase == hostChecking && h.IsConnected() && h.DescribeAbsentNode() != "":
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeAbsentNode()}}
	}
	return nil
}

// WaitForSafeHosts implements the operator API. The caller applies the timeout.
func (c *Core) WaitForSafeHosts(request *apiv1.WaitForSafeHostsRequest) (query Query[*apiv1.WaitForSafeHostsResponse], err error) {
	hosts, err := c.findHosts(request.Names)
	for _, h := range hosts {
		query.Topics = append(query.Topics, Topic{host: h.Name})
	}
	query.Poll = func() (*apiv1.WaitForSafeHostsResponse, bool, error) {
		response := &apiv1.WaitForSafeHostsResponse{}
		for _, h := range hosts {
			if len(h.vms) == 0 && h.FindBlocker() == machine.None {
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
	views, token, err := listPage(&c.hostsByName, request.Page, request.NamePrefix, func(h *host) *apiv1.Host {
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
		VmCount: uint32(len(h.vms)), DrainId: h.WaveId, Controller: h.controller,
		MachineId: h.Origin.GetMachineId(), Refusal: c.refusals[h.Name], KernelVersion: h.KernelVersion, AgentVersion: h.AgentVersion,
	}
	blocker := h.FindBlocker()
	view.IsSafeToReboot, view.UnsafeReason = blocker == machine.None, h.DescribeBlocker(blocker)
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
