package wave

import (
	"cmp"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/placement"
	"drainless/internal/platform/sliceset"
)

const (
	maxGroupSize       = 256
	defaultMaxPerGroup = 1
)

// antiAffinityGroup is the VMs whose specs name it.
type antiAffinityGroup struct {
	placement.Group
	vms []*VM
	// limitedVMs wait until one of disruptedVMs is no longer disrupted.
	limitedVMs, disruptedVMs []*VM
}

// ValidateGroup checks that a new VM may join the group with name, which may be empty.
func (s *Scheduler) ValidateGroup(name string) error {
	if name == "" {
		return nil
	}
	if g := s.groups[name]; g != nil && len(g.vms) >= maxGroupSize {
		return apicall.NewStateError("group %q has %d VMs, which is the maximum", name, len(g.vms))
	}
	return apicall.ValidateName("group", name)
}

// JoinGroup adds a VM to the group that its spec names.
func (s *Scheduler) JoinGroup(v *VM) {
	if v.Spec.Group == "" {
		return
	}
	if v.group = s.groups[v.Spec.Group]; v.group == nil {
		v.group = &antiAffinityGroup{}
		s.groups[v.Spec.Group] = v.group
	}
	v.group.vms, v.group.VMs = append(v.group.vms, v), append(v.group.VMs, v.getPlacement())
}

// LeaveGroup undoes JoinGroup.
func (s *Scheduler) LeaveGroup(v *VM) {
	if v.group == nil {
		return
	}
	v.group.VMs = sliceset.Remove(v.group.VMs, v.getPlacement())
	if v.group.vms = sliceset.Remove(v.group.vms, v); len(v.group.vms) == 0 {
		delete(s.groups, v.Spec.Group)
	}
	// Its host may now take a peer.
	s.RequeueUnplacedVMs()
}

// isDisrupted reports whether the VM counts against its group's budget. A stopped
// or lost VM does not, since only an operator would end that.
func (v *VM) isDisrupted() bool {
	return v.GetAttempt() != nil || v.notice != nil || v.GetState() == apiv1.VmState_VM_STATE_STARTING
}

// waitForGroupBudget reports whether the VM must wait for its peers, and then queues it again later.
func (s *Scheduler) waitForGroupBudget(v *VM, w *Wave) bool {
	g := v.group
	if g == nil {
		return false
	}
	if g.limitedVMs = sliceset.Remove(g.limitedVMs, v); v.notice != nil {
		return false
	}
	disrupted := slices.DeleteFunc(slices.Clone(g.vms), func(peer *VM) bool { return !peer.isDisrupted() })
	if len(disrupted) < int(cmp.Or(w.stored.Policy.GetMaxPerGroup(), defaultMaxPerGroup)) {
		return false
	}
	g.limitedVMs, g.disruptedVMs = sliceset.Add(g.limitedVMs, v), disrupted
	v.SetWait(lifecycle.NewWait(lifecycle.WaitForLimit, fmt.Sprintf("group %s has used its disruption budget on %s", v.Spec.Group, disrupted[0].Spec.Name)))
	v.isLimited = true
	return true
}

func (s *Scheduler) releaseGroup(g *antiAffinityGroup) {
	g.disruptedVMs = nil
	s.queueLimitedVMs(&g.limitedVMs)
}

// isAboutToMove reports whether the VM is moving, or waits only for attempts and notices that advance.
func (v *VM) isAboutToMove() bool {
	if !v.isDisrupted() && v.isLimited && v.group != nil && slices.Contains(v.group.limitedVMs, v) {
		return slices.ContainsFunc(v.group.disruptedVMs, func(peer *VM) bool { return (peer.GetAttempt() != nil || peer.notice != nil) && peer.isAdvancing() })
	}
	return v.isAdvancing()
}

// isAdvancing is isAboutToMove for a VM that does not wait for its group's budget.
func (v *VM) isAdvancing() bool {
	if a := v.GetAttempt(); a != nil {
		return a.slot != slotNone || a.wave == nil && a.State == migrationInProgress && a.source.IsConnected()
	}
	return v.isLimited || v.waveEntry.wave != nil
}

// waitForDestinationSlot reports whether destination is at its cap, and then queues the VM again later.
func (s *Scheduler) waitForDestinationSlot(v *VM, w *Wave, destination *Host) bool {
	if w.patch == nil || destination.incomingSlotCount < int(w.patch.MaxPerDestination) {
		return false
	}
	destination.limitedVMs = sliceset.Add(destination.limitedVMs, v)
	v.isLimited = true
	v.SetWait(lifecycle.NewWait(lifecycle.WaitForLimit, fmt.Sprintf("its destination %s has its maximum of incoming migrations", destination.Name)))
	return true
}

// waitForFleetSlot reports whether the fleet is at its cap, and then queues the wave again later.
func (s *Scheduler) waitForFleetSlot(w *Wave) bool {
	if s.config.MaxMigrations == 0 || s.occupiedSlotCount < s.config.MaxMigrations {
		return false
	}
	s.fleetLimitedWaves = sliceset.Add(s.fleetLimitedWaves, w)
	return true
}

// addOccupiedSlots counts an attempt that takes or frees its slot.
func (s *Scheduler) addOccupiedSlots(a *Attempt, delta int) {
	s.occupiedSlotCount += delta
	a.source.updateSource(func() { a.source.outgoingSlotCount += delta })
	if a.destination != nil {
		a.destination.incomingSlotCount += delta
	}
	if delta > 0 {
		return
	}
	if a.destination != nil {
		s.queueLimitedVMs(&a.destination.limitedVMs)
	}
	s.RequeueUnplacedVMs()
	// The first wave takes the slot and then waits last, so the waves take turns.
	for _, w := range s.fleetLimitedWaves {
		s.waveQueue.Push(w)
	}
	if waves := s.fleetLimitedWaves; len(waves) > 0 {
		s.fleetLimitedWaves = slices.DeleteFunc(append(waves[1:], waves[0]), func(w *Wave) bool { return w.sources.Len() == 0 })
	}
	if w := a.source.readyWave; w != nil {
		s.waveQueue.Push(w)
	}
}

func (s *Scheduler) queueLimitedVMs(vms *[]*VM) {
	for _, v := range *vms {
		v.Queue()
	}
	*vms = nil
}

// HasPeer reports whether another VM than v of the group with name is on h, or is about to move there.
func (s *Scheduler) HasPeer(h *Host, v *VM, name string) bool {
	g := s.groups[name]
	return g != nil && slices.ContainsFunc(g.vms, func(other *VM) bool {
		return other != v && (slices.Contains(h.vms, other) || other.placement.GetReservation() == &h.load)
	})
}

// ChangeSpec runs change, which may give the VM another group, pool or size.
func (s *Scheduler) ChangeSpec(v *VM, change func()) {
	s.releaseReservation(v)
	if v.group != nil {
		s.releaseGroup(v.group)
	}
	s.LeaveGroup(v)
	change()
	v.group, v.placement.Group = nil, nil
	s.JoinGroup(v)
	s.updateRequirement(v)
}
