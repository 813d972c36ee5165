package core

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/placement"
)

const (
	// unplacedRetryDelay batches the capacity changes that wake unplaced VMs.
	unplacedRetryDelay = 50 * time.Millisecond
	poolLabel          = machine.PoolLabel
)

func (h *host) getPool() string { return h.Labels[poolLabel] }

func (v *vm) getPlacement() *placement.VM {
	if v.placement.Spec = v.Spec; v.group != nil {
		v.placement.Group = &v.group.Group
	}
	return &v.placement
}

// updatePlacement passes the host's current state to the fleet.
func (c *Core) updatePlacement(h *host) {
	wasAvailable, previousOffer := h.load.IsAvailable(), h.load.Offer
	c.fleet.UpdateHost(&h.load, placement.Properties{
		Name: h.Name, Pool: h.getPool(), FailureDomain: h.FailureDomain, MemoryBytes: h.MemoryBytes, CPUCount: h.CpuCount,
		IsConnected: h.IsConnected(), IsCordoned: h.IsOutOfService(), Tier: c.getTier(h), Offer: c.buildOffer(h),
	})
	if h.load.IsAvailable() && (!wasAvailable || h.load.Offer != previousOffer) {
		c.requeueUnplacedVMs()
	}
}

func (c *Core) getTier(h *host) placement.Tier {
	switch patcher := c.getWave(h.Maintenance.GetWaveId()); {
	case h.penaltyEnd.After(c.clock.Now()) || patcher != nil && patcher.stored.IsPatchSuspect:
		return placement.TierSuspect
	case h.waveHost != nil:
		return placement.TierQueued
	case h.Rollout != "" && h.Rollout == c.rollout:
		return placement.TierPatched
	}
	return placement.TierOrdinary
}

func (c *Core) bindVM(v *vm, h *host) {
	h.vms = append(h.vms, v)
	if v.placement.GetReservation() == &h.load {
		c.fleet.Release(&v.placement)
	}
	c.updateRequirement(v)
	c.watchHostsForVM(v)
	c.fleet.Bind(&v.placement, &h.load)
}

func (c *Core) unbindVM(v *vm, h *host) {
	h.vms = removeItem(h.vms, v)
	if c.fleet.Unbind(&v.placement, &h.load); h.load.IsAvailable() {
		c.requeueUnplacedVMs()
	}
	c.hostQueue.Push(h)
}

func (c *Core) releaseReservation(v *vm) {
	if v.placement.GetReservation() != nil {
		c.fleet.Release(&v.placement)
		c.requeueUnplacedVMs()
	}
}

// listCopyHosts returns the hosts that report a copy of the VM. They cannot take another.
func (v *vm) listCopyHosts() (names []string) {
	for _, h := range v.reporters {
		if hasCopy(h.reports[v.Spec.Id]) && !slices.Contains(v.boundHosts, h) {
			names = append(names, h.Name)
		}
	}
	return names
}

// getRestrictions returns what applies to the VM's next move in a drain or a wave.
func (c *Core) getRestrictions(placed *placement.VM) placement.Restrictions {
	v := c.vms[placed.Spec.Id]
	failures := c.getMoveFailures(v)
	return placement.Restrictions{
		AvoidedHosts: v.FailedDestinations, ExcludedHosts: append(c.listExcludedHosts(v), failures.GetExcludedDestinations()...), IsPinned: failures.GetIsPermanent(),
	}
}

// chooseHost returns requestedName if it is set and can take the VM, and otherwise the
// best host that can. It prefers one that is not in avoidedNames.
func (c *Core) chooseHost(v *vm, requestedName string, avoidedNames []string) (*host, error) {
	if requestedName != "" {
		h := c.getOrAddHost(requestedName)
		if !h.IsConnected() {
			return nil, fmt.Errorf("host %s is disconnected", h.Name)
		}
		return h, c.checkHostCapacity(h, v)
	}
	c.updateRequirement(v)
	chosen, err := c.fleet.Choose(&v.placement, placement.Restrictions{AvoidedHosts: avoidedNames, ExcludedHosts: c.listExcludedHosts(v)})
	if err != nil {
		return nil, err
	}
	return c.hosts[chosen.Name], nil
}

// checkHostCapacity returns why h, which an operator has named, cannot take the VM.
func (c *Core) checkHostCapacity(h *host, v *vm) error {
	if c.updateRequirement(v); v.IsActive {
		return h.load.CheckRequestedMove(&v.placement)
	}
	return h.load.CheckCapacity(&v.placement)
}

// chooseStartHost prefers a host on which the VM's pending start has not failed, and then one on which it has not failed last.
func (c *Core) chooseStartHost(v *vm) (*host, error) {
	if start := v.Start; start.FailedHost != "" {
		// RequiredHosts has every failed target, and the last owner.
		if h, err := c.chooseHost(v, start.RequestedHost, start.RequiredHosts); err != nil || !slices.Contains(start.RequiredHosts, h.Name) {
			return h, err
		}
	}
	return c.chooseHost(v, v.Start.RequestedHost, []string{v.Start.FailedHost})
}

// updateRollout prefers the hosts that the rollout of the latest wave has patched.
func (c *Core) updateRollout() {
	var rollout string
	if w := c.getLatestPatchWave(); w != nil && (w.EndUnixNs == 0 || w.patch.Rollout != formatID(w.Id)) {
		rollout = w.patch.Rollout
	}
	if rollout != c.rollout {
		c.rollout = rollout
		for _, h := range c.hostsByName.Values() {
			c.updatePlacement(h)
		}
	}
}

// parkUnplacedVM queues the VM again when a host gains capacity.
func (c *Core) parkUnplacedVM(v *vm, reason string) {
	v.wait = lifecycle.NewWait(lifecycle.WaitForPlacement, reason)
	if !v.isUnplaced {
		v.isUnplaced = true
		c.unplacedVMs = append(c.unplacedVMs, v)
	}
}

func (c *Core) requeueUnplacedVMs() {
	if len(c.unplacedVMs) == 0 || c.isUnplacedRetryScheduled {
		return
	}
	c.isUnplacedRetryScheduled = true
	c.clock.Schedule(c.clock.Now().Add(unplacedRetryDelay), func() {
		for _, v := range c.unplacedVMs {
			v.isUnplaced = false
			c.vmQueue.Push(v)
		}
		c.unplacedVMs, c.isUnplacedRetryScheduled = nil, false
	})
}
