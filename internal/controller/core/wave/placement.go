package wave

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/text"
	"drainless/internal/platform/sliceset"

	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/placement"
	"drainless/internal/platform/parallel"
)

const (
	// unplacedRetryDelay batches the capacity changes that wake unplaced VMs.
	unplacedRetryDelay = 50 * time.Millisecond
	poolLabel          = machine.PoolLabel
)

func (h *Host) getPool() string { return h.Labels[poolLabel] }

func (v *VM) getPlacement() *placement.VM {
	if v.placement.Spec = v.Spec; v.group != nil {
		v.placement.Group = &v.group.Group
	}
	return &v.placement
}

// UpdatePlacement passes the host's current state to the fleet.
func (s *Scheduler) UpdatePlacement(h *Host) {
	s.fleet.SetCells(cells.NewLayout(s.environment.CountHosts(), s.config.MaxCellHostCount))
	wasAvailable, previousOffer := h.load.IsAvailable(), h.load.Offer
	s.fleet.UpdateHost(&h.load, placement.Properties{
		Name: h.Name, Pool: h.getPool(), FailureDomain: h.FailureDomain, MemoryBytes: h.MemoryBytes, CPUCount: h.CpuCount,
		IsConnected: h.IsConnected(), IsCordoned: h.IsOutOfService(), Tier: s.getTier(h), Offer: s.buildOffer(h),
	})
	if h.load.IsAvailable() && (!wasAvailable || h.load.Offer != previousOffer) {
		s.RequeueUnplacedVMs()
	}
}

func (s *Scheduler) getTier(h *Host) placement.Tier {
	switch patcher := s.getWave(h.Maintenance.GetWaveId()); {
	case h.penaltyEnd.After(s.clock.Now()) || patcher != nil && patcher.stored.IsPatchSuspect:
		return placement.TierSuspect
	case h.member != nil:
		return placement.TierQueued
	case h.Rollout != "" && h.Rollout == s.rollout:
		return placement.TierPatched
	}
	return placement.TierOrdinary
}

// BindVM charges the memory of v to h, which is its owner, the target of its start or a side of its attempt.
func (s *Scheduler) BindVM(v *VM, h *Host) {
	h.vms = append(h.vms, v)
	if v.placement.GetReservation() == &h.load {
		s.fleet.Release(&v.placement)
	}
	s.updateRequirement(v)
	s.watchHostsForVM(v)
	s.fleet.Bind(&v.placement, &h.load)
}

// Binding is a running VM and its owner.
type Binding struct {
	VM   *VM
	Host *Host
}

// BindLoadedVMs is BindVM, in parallel, for VMs that are bound to no host. No host may have connected yet.
func (s *Scheduler) BindLoadedVMs(bindings []Binding) {
	for _, index := range s.fleet.SetUnreportedBoots(parallel.Map(bindings, func(b Binding) *placement.VM { return b.VM.getPlacement() })) {
		s.watchHostsForVM(bindings[index].VM)
	}
	parallel.RunByKey(bindings, func(b Binding, emit func(*Host, *VM)) { emit(b.Host, b.VM) }, func(h *Host, v *VM) {
		h.vms = append(h.vms, v)
		s.fleet.Bind(&v.placement, &h.load) // An unavailable host is in no index of the fleet.
	})
}

// UnbindVM undoes BindVM.
func (s *Scheduler) UnbindVM(v *VM, h *Host) {
	h.vms = sliceset.Remove(h.vms, v)
	if s.fleet.Unbind(&v.placement, &h.load); h.load.IsAvailable() {
		s.RequeueUnplacedVMs()
	}
	s.hostQueue.Push(h)
}

func (s *Scheduler) releaseReservation(v *VM) {
	if v.placement.GetReservation() != nil {
		s.fleet.Release(&v.placement)
		s.RequeueUnplacedVMs()
	}
}

// getRestrictions returns what applies to the VM's next move in a drain or a wave.
func (s *Scheduler) getRestrictions(placed *placement.VM) placement.Restrictions {
	v := s.environment.GetVM(placed.Spec.Id)
	failures := s.getMoveFailures(v)
	return placement.Restrictions{
		AvoidedHosts: v.FailedDestinations, ExcludedHosts: slices.Concat(s.listExcludedHosts(v), failures.GetExcludedDestinations(), s.listDisconnectingHosts(v)),
		IsPinned: failures.GetIsPermanent(),
	}
}

// ChooseHost returns requestedName if it is set and can take the VM, and otherwise the
// best host that can. It prefers one that is not in avoidedNames.
func (s *Scheduler) ChooseHost(v *VM, requestedName string, avoidedNames []string) (*Host, error) {
	if requestedName != "" {
		h := unwrapHost(s.machines.GetOrAddHost(requestedName))
		if !h.IsConnected() {
			return nil, fmt.Errorf("host %s is disconnected", h.Name)
		}
		return h, s.CheckHostCapacity(h, v)
	}
	s.updateRequirement(v)
	chosen, err := s.fleet.Choose(&v.placement, placement.Restrictions{AvoidedHosts: avoidedNames, ExcludedHosts: s.listExcludedHosts(v)})
	if err != nil {
		return nil, err
	}
	return s.environment.GetHost(chosen.Name), nil
}

// NewVMID returns the id of a new VM, which decides its cell. That is the cell of diskKey if it
// is not nil, else of hostName if that is set, and else of the host that ChooseHost prefers for v.
func (s *Scheduler) NewVMID(v *VM, hostName string, diskKey *cells.Key) uint64 {
	key := cells.HashName(hostName)
	if diskKey != nil {
		key = *diskKey
	} else if hostName == "" {
		if h, err := s.ChooseHost(v, "", nil); err == nil {
			key = cells.HashName(h.Name)
		}
	}
	return s.fleet.GetCells().MoveID(s.environment.NewID(), key)
}

// CheckHostCapacity returns why h, which an operator has named, cannot take the VM.
func (s *Scheduler) CheckHostCapacity(h *Host, v *VM) error {
	if s.updateRequirement(v); v.IsActive {
		return h.load.CheckRequestedMove(&v.placement)
	}
	return h.load.CheckCapacity(&v.placement)
}

// ChooseStartHost prefers a host on which the VM's pending start has not failed, and then one on which it has not failed last.
func (s *Scheduler) ChooseStartHost(v *VM) (*Host, error) {
	if start := v.Start; start.FailedHost != "" {
		// RequiredHosts has every failed target, and the last owner.
		if h, err := s.ChooseHost(v, start.RequestedHost, start.RequiredHosts); err != nil || !slices.Contains(start.RequiredHosts, h.Name) {
			return h, err
		}
	}
	return s.ChooseHost(v, v.Start.RequestedHost, []string{v.Start.FailedHost})
}

// updateRollout prefers the hosts that the rollout of the latest wave has patched.
func (s *Scheduler) updateRollout() {
	var rollout string
	if w := s.getLatestPatchWave(); w != nil && (w.EndUnixNs == 0 || w.patch.Rollout != text.FormatID(w.Id)) {
		rollout = w.patch.Rollout
	}
	if rollout != s.rollout {
		s.rollout = rollout
		for h := range s.environment.ScanHosts {
			s.UpdatePlacement(h)
		}
	}
}

// ParkUnplacedVM queues the VM again when a host gains capacity.
func (s *Scheduler) ParkUnplacedVM(v *VM, reason string) {
	v.SetWait(lifecycle.NewWait(lifecycle.WaitForPlacement, reason))
	if !v.isUnplaced {
		v.isUnplaced = true
		s.unplacedVMs = append(s.unplacedVMs, v)
	}
}

// RequeueUnplacedVMs queues the VMs of ParkUnplacedVM after a short delay.
func (s *Scheduler) RequeueUnplacedVMs() {
	if len(s.unplacedVMs) == 0 || s.isUnplacedRetryScheduled {
		return
	}
	s.isUnplacedRetryScheduled = true
	s.clock.Schedule(s.clock.Now().Add(unplacedRetryDelay), func() {
		for _, v := range s.unplacedVMs {
			v.isUnplaced = false
			v.QueueSoon()
		}
		s.unplacedVMs, s.isUnplacedRetryScheduled = nil, false
	})
}

// QueueRetryingVMs queues the VMs for which RequeueUnplacedVMs has scheduled a retry. That retry stays scheduled.
func (s *Scheduler) QueueRetryingVMs() {
	if s.isUnplacedRetryScheduled {
		for _, v := range s.unplacedVMs {
			v.Queue()
		}
	}
}
