package wave

import (
	"fmt"
	"time"

	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/core/text"
	"drainless/internal/platform/sliceset"
)

const (
	// unplacedRetryDelay batches the capacity changes that wake unplaced VMs.
	unplacedRetryDelay = 50 * time.Millisecond
	// PoolLabel names the host's label that selects its pool.
	PoolLabel = "pool"
)

func (h *Host) getPool() string { return h.Labels[PoolLabel] }

func (v *VM) getPlacement() *placement.VM {
	if v.placement.Spec = v.Spec; v.group != nil {
		v.placement.Group = &v.group.Group
	}
	return &v.placement
}

// UpdatePlacement passes the host's current state to the fleet.
func (s *Scheduler) UpdatePlacement(h *Host) {
	wasAvailable := h.load.IsAvailable()
	s.fleet.UpdateHost(&h.load, placement.Properties{
		Name: h.Name, Pool: h.getPool(), FailureDomain: h.FailureDomain, MemoryBytes: h.MemoryBytes, CPUCount: h.CpuCount,
		IsConnected: h.IsConnected(), IsCordoned: h.IsCordoned, Tier: s.getTier(h), Networks: placement.NewNetworkSet(h.Networks),
	})
	if h.load.IsAvailable() && !wasAvailable {
		s.RequeueUnplacedVMs()
	}
}

func (s *Scheduler) getTier(h *Host) placement.Tier {
	switch patcher := s.GetWave(h.Maintenance.GetWaveId()); {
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
	s.fleet.Bind(v.getPlacement(), &h.load)
}

// UnbindVM undoes BindVM.
func (s *Scheduler) UnbindVM(v *VM, h *Host) {
	h.vms = sliceset.Remove(h.vms, v)
	if s.fleet.Unbind(&v.placement, &h.load); h.load.IsAvailable() {
		s.RequeueUnplacedVMs()
	}
	h.Queue()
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
		AvoidedHosts: v.FailedDestinations, ExcludedHosts: append(v.ListCopyHosts(), failures.GetExcludedDestinations()...), IsPinned: failures.GetIsPermanent(),
	}
}

// ChooseHost returns h if it is not nil and can take the VM, and otherwise the
// best host that can. It prefers one that is not in avoidedNames.
func (s *Scheduler) ChooseHost(v *VM, h *Host, avoidedNames []string) (*Host, error) {
	if h != nil {
		if !h.IsConnected() {
			return nil, fmt.Errorf("host %s is disconnected", h.Name)
		}
		return h, CheckHostCapacity(h, v)
	}
	chosen, err := s.fleet.Choose(v.getPlacement(), placement.Restrictions{AvoidedHosts: avoidedNames, ExcludedHosts: v.ListCopyHosts()})
	if err != nil {
		return nil, err
	}
	return s.environment.GetHost(chosen.Name), nil
}

// CheckHostCapacity returns why h cannot take v, or nil.
func CheckHostCapacity(h *Host, v *VM) error { return h.load.CheckCapacity(v.getPlacement()) }

// UpdateRollout prefers the hosts that the rollout of the latest wave has patched.
func (s *Scheduler) UpdateRollout() {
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
			v.Queue()
		}
		s.unplacedVMs, s.isUnplacedRetryScheduled = nil, false
	})
}

// HasLabels reports whether the host has every one of labels.
func (h *Host) HasLabels(labels map[string]string) bool {
	for key, expected := range labels {
		if value, ok := h.Labels[key]; !ok || value != expected {
			return false
		}
	}
	return true
}
