package core

import (
	"cmp"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/placement"
)

const (
	maxGroupSize       = 256
	defaultMaxPerGroup = 1
)

// group is the VMs whose specs name it.
type group struct {
	placement.Group
	vms []*vm
	// limitedVMs wait until one of disruptedVMs is no longer disrupted.
	limitedVMs, disruptedVMs []*vm
}

func (c *Core) validateGroup(name string) error {
	if name == "" {
		return nil
	}
	if g := c.groups[name]; g != nil && len(g.vms) >= maxGroupSize {
		return newStateError("group %q has %d VMs, which is the maximum", name, len(g.vms))
	}
	return validateName("group", name)
}

func (c *Core) joinGroup(v *vm) {
	if v.Spec.Group == "" {
		return
	}
	if v.group = c.groups[v.Spec.Group]; v.group == nil {
		v.group = &group{}
		c.groups[v.Spec.Group] = v.group
	}
	v.group.vms, v.group.VMs = append(v.group.vms, v), append(v.group.VMs, v.getPlacement())
}

func (c *Core) leaveGroup(v *vm) {
	if v.group == nil {
		return
	}
	v.group.VMs = removeItem(v.group.VMs, v.getPlacement())
	if v.group.vms = removeItem(v.group.vms, v); len(v.group.vms) == 0 {
		delete(c.groups, v.Spec.Group)
	}
	// Its host may now take a peer.
	c.requeueUnplacedVMs()
}

// isDisrupted reports whether the VM counts against its group's budget. A stopped
// or lost VM does not, since only an operator would end that.
func (v *vm) isDisrupted() bool {
	return v.attempt != nil || v.state == apiv1.VmState_VM_STATE_STARTING
}

// waitForGroupBudget reports whether the VM must wait for its peers, and then queues it again later.
func (c *Core) waitForGroupBudget(v *vm, w *wave) bool {
	g := v.group
	if g == nil {
		return false
	}
	disrupted := slices.DeleteFunc(slices.Clone(g.vms), func(peer *vm) bool { return !peer.isDisrupted() })
	if len(disrupted) < int(cmp.Or(w.stored.Policy.GetMaxPerGroup(), defaultMaxPerGroup)) {
		return false
	}
	g.limitedVMs, g.disruptedVMs = addItem(g.limitedVMs, v), disrupted
	v.wait = lifecycle.NewWait(lifecycle.WaitForLimit, fmt.Sprintf("group %s has used its disruption budget on %s", v.Spec.Group, disrupted[0].Spec.Name))
	v.isLimited = true
	return true
}

func (c *Core) releaseGroup(g *group) {
	g.disruptedVMs = nil
	c.queueLimitedVMs(&g.limitedVMs)
}

// isAboutToMove reports whether the VM is moving, or waits only for attempts that are.
func (v *vm) isAboutToMove() bool {
	if v.attempt != nil {
		return v.attempt.slot != slotNone || v.attempt.wave == nil && v.attempt.State == migrationInProgress && v.attempt.source.IsConnected()
	}
	if v.isLimited && v.group != nil && slices.Contains(v.group.limitedVMs, v) {
		return slices.ContainsFunc(v.group.disruptedVMs, func(peer *vm) bool { return peer.attempt != nil && peer.isAboutToMove() })
	}
	return v.isLimited || v.waveEntry.wave != nil
}

// waitForDestinationSlot reports whether destination is at its cap, and then queues the VM again later.
func (c *Core) waitForDestinationSlot(v *vm, w *wave, destination *host) bool {
	if w.patch == nil || destination.incomingSlotCount < int(w.patch.MaxPerDestination) {
		return false
	}
	destination.limitedVMs = addItem(destination.limitedVMs, v)
	v.isLimited = true
	v.wait = lifecycle.NewWait(lifecycle.WaitForLimit, fmt.Sprintf("its destination %s has its maximum of incoming migrations", destination.Name))
	return true
}

// waitForFleetSlot reports whether the fleet is at its cap, and then queues the wave again later.
func (c *Core) waitForFleetSlot(w *wave) bool {
	if c.config.MaxMigrations == 0 || c.counts.occupiedSlots < c.config.MaxMigrations {
		return false
	}
	c.fleetLimitedWaves = addItem(c.fleetLimitedWaves, w)
	return true
}

// addOccupiedSlots counts an attempt that takes or frees its slot.
func (c *Core) addOccupiedSlots(a *attempt, delta int) {
	c.counts.occupiedSlots += delta
	a.source.updateSource(func() { a.source.outgoingSlotCount += delta })
	if a.destination != nil {
		a.destination.incomingSlotCount += delta
	}
	if delta > 0 {
		return
	}
	if a.destination != nil {
		c.queueLimitedVMs(&a.destination.limitedVMs)
	}
	c.requeueUnplacedVMs()
	// The first wave takes the slot and then waits last, so the waves take turns.
	for _, w := range c.fleetLimitedWaves {
		c.waveQueue.Push(w)
	}
	if waves := c.fleetLimitedWaves; len(waves) > 0 {
		c.fleetLimitedWaves = slices.DeleteFunc(append(waves[1:], waves[0]), func(w *wave) bool { return w.sources.Len() == 0 })
	}
	if w := a.source.readyWave; w != nil {
		c.waveQueue.Push(w)
	}
}

func (c *Core) queueLimitedVMs(vms *[]*vm) {
	for _, v := range *vms {
		c.vmQueue.Push(v)
	}
	*vms = nil
}
