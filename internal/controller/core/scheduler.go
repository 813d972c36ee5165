package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/record"
)

// schedulerState is the part of Core that places VMs and runs drains and waves.
// The rest of the core reports to it through the functions of this file.
type schedulerState struct {
	// fleet has every host's memory. Its reservations are not stored; a new leader makes them again.
	fleet *placement.Fleet
	// hasQEMUVMs is set once a QEMU VM has had a host in this term.
	hasQEMUVMs bool
	// unplacedVMs wait for more capacity.
	unplacedVMs              []*vm
	isUnplacedRetryScheduled bool
	// rollout is that of the latest wave, or empty once a wave without a named rollout has ended.
	rollout string
	groups  map[string]*group
	waves   btree.Map[uint64, *wave]
	// fleetLimitedWaves wait for Config.MaxMigrations.
	fleetLimitedWaves []*wave
	waveQueue         workqueue.Queue[*wave]
}

// hostSchedule is the scheduler's part of a host.
type hostSchedule struct {
	load placement.Host
	hostVMMs
	drainSource
	destinationFailures
	// waveHost is nil unless the host remains in a wave that has a policy.
	waveHost *waveHost
	// incomingSlotCount counts the attempts to it that occupy a slot, and limitedVMs wait for one to end.
	incomingSlotCount int
	limitedVMs        []*vm
	// machineCheckTime is when its machine is checked again.
	machineCheckTime time.Time
}

// vmSchedule is the scheduler's part of a VM.
type vmSchedule struct {
	placement placement.VM
	refusals  []refusal
	waveEntry waveEntry
	// group is nil if the spec names none.
	group *group
	// recoveryTime is when HasGuestCrashed ends unless the owner reports a crash again, or zero.
	recoveryTime time.Time
	// isUnplaced is set while it is in unplacedVMs.
	isUnplaced bool
	// isLimited is set while only a cap or its group's budget keeps it from moving.
	isLimited bool
	// isStallHandled is set from the first reconciliation of a stall until its end.
	isStallHandled bool
}

func newSchedulerState() schedulerState {
	return schedulerState{groups: map[string]*group{}}
}

// loadWaveHosts follows the loading of waves and hosts.
func (c *Core) loadWaveHosts(records []record.Record) error {
	for _, value := range record.Select[*record.WaveHost](records) {
		w := c.getWave(value.WaveId)
		if w == nil || w.patch == nil {
			return fmt.Errorf("%w: host %q is in wave %016x, which has no record", ErrInconsistent, value.Host.Name, value.WaveId)
		}
		h := unwrapHost(c.Machines.GetMemberHost(value))
		if h.WaveId == w.Id {
			w.hosts.Set(h.Name, h)
			c.hostQueue.Push(h)
		}
		upgradeWaveHost(w, value)
		c.guardEndedMember(c.addWaveHost(w, value, h))
		if value.Host.Phase == hostDone && h.Maintenance.GetWaveId() == w.Id {
			h.failureCount, h.serialFailureCount, h.lastFailureReason = int(value.FailedArrivalCount), value.FailedArrivalCount, value.FailedArrivalReason
		}
	}
	for _, h := range c.hostsByName.Values() {
		if w := c.getWave(h.WaveId); w != nil {
			w.hosts.Set(h.Name, h)
			c.hostQueue.Push(h)
		}
		c.updatePlacement(h)
	}
	c.updateRollout()
	return nil
}

// onHostConnected follows a Hello, in the group that saves the host.
func (c *Core) onHostConnected(h *host) {
	c.updatePlacement(h)
	if member := h.waveHost; member != nil && member.Phase == hostQueued {
		// Its pool or its memory may have changed.
		member.removeFromIndexes()
		member.addToIndexes()
	} else if w := c.getWave(h.WaveId); w != nil && len(h.vms) > 0 {
		w.hasReservations = false
	}
}

// onVMReconciled ends each reconciliation of a VM, after updateIndexes.
func (c *Core) onVMReconciled(v *vm) {
	if v.group != nil && !v.isDisrupted() && slices.Contains(v.group.disruptedVMs, v) {
		c.releaseGroup(v.group)
	}
	c.updateRequirement(v)
	c.updateReservation(v)
	stallReason := v.getStallReason()
	if v.HasGuestCrashed {
		stallReason = ""
	}
	if stallReason != "" && !v.isStallHandled {
		c.onVMStalled(v, stallReason)
	}
	v.isStallHandled = stallReason != "" && v.shownState != apiv1.VmState_VM_STATE_CRASHED
	c.updateGuestCrash(v)
}

// onAttemptClosed is called last in the group that saves the VM and its final attempt.
func (c *Core) onAttemptClosed(v *vm, a *attempt) {
	c.recordDirtyRate(v, a)
	switch {
	case a.State == migrationCompleted:
		c.recordArrival(v, a)
		c.watchDiskImpact(a)
	case v.IsActive:
		c.attributeFailure(v, a)
	}
	w := a.wave
	if w == nil {
		return
	}
	if a.State == migrationCompleted {
		w.CompletedCount++
	} else {
		w.FailedCount++
	}
	c.countDelays(w, v, a)
	c.save(w.stored)
	c.setSlot(a, slotNone)
	w.attempts.Delete(a.Sequence)
	a.wave = nil
}
