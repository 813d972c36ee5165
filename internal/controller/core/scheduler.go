package core

import (
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// schedulerState is the part of Core that places VMs and runs drains and waves.
type schedulerState struct {
	placement hostPlacement
	groups    map[string]*group
	waves     btree.Map[uint64, *wave]
	// fleetLimitedWaves wait for Config.MaxMigrations.
	fleetLimitedWaves []*wave
	waveQueue         workQueue[*wave]
}

func newSchedulerState() schedulerState {
	return schedulerState{
		groups:    map[string]*group{},
		placement: hostPlacement{order: newOrderedSet(isHostPreferred), unplaceableBytes: map[string]uint64{}},
	}
}

// loadWaveHosts follows the loading of waves and hosts.
func (c *Core) loadWaveHosts(records []record.Record) error {
	for _, value := range selectRecords[*record.WaveHost](records) {
		w := c.getWave(value.WaveId)
		if w == nil || w.patch == nil {
			return fmt.Errorf("%w: host %q is in wave %016x, which has no record", ErrInconsistent, value.Host.Name, value.WaveId)
		}
		c.addWaveHost(w, value)
	}
	c.updateRollout()
	return nil
}

// hostSchedule is the scheduler's part of a host.
type hostSchedule struct {
	load hostLoad
	// queuedCount is the number of VMs that it has put in its wave's queue.
	queuedCount int
	// waveHost is nil unless the host remains in a wave that has a policy.
	waveHost *waveHost
	// These count the attempts that occupy a slot.
	outgoingSlotCount, incomingSlotCount int
	// limitedVMs wait for one of its outgoing slots.
	limitedVMs []*vm
}

// vmSchedule is the scheduler's part of a VM.
type vmSchedule struct {
	waveEntry waveEntry
	// isUnplaced is set while it is in hostPlacement.unplacedVMs.
	isUnplaced bool
	// isLimited is set while only a cap or its group's budget keeps it from moving.
	isLimited bool
	// group is nil if the spec names none.
	group *group
}

// onHostConnected follows a Hello, in the group that saves the host.
func (c *Core) onHostConnected(*host) {}

// onHostReply gets a reply that belongs to no VM's call.
func (c *Core) onHostReply(*host, *nodepb.CommandReply) {}

// onVMLost is called in the group that records the loss. a is the attempt that ends with it, or nil.
func (c *Core) onVMLost(*vm, *attempt) {}

// onVMReconciled ends each reconciliation of a VM, after updateIndexes.
func (c *Core) onVMReconciled(v *vm) {
	if v.group != nil && !v.isDisrupted() && slices.Contains(v.group.disruptedVMs, v) {
		c.releaseGroup(v.group)
	}
}

// onAttemptClosed is called last in the group that saves the VM and its final attempt.
func (c *Core) onAttemptClosed(v *vm, a *attempt) {
	if w := a.wave; w != nil {
		if a.State == migrationCompleted {
			w.CompletedCount++
		} else {
			w.FailedCount++
		}
		if w.patch != nil && a.Result.GetMetrics().GetPauseNs() > w.patch.PauseLimitNs {
			c.countLongPause(a)
		}
		c.save(w.stored)
		c.setSlot(a, slotNone)
		w.attempts.Delete(a.Sequence)
		a.wave = nil
	}
	switch {
	case a.State == migrationCompleted:
		c.noteDestinationOutcome(a.destination, true)
	case !v.IsActive:
	case a.stored.IsCancelRequested:
		v.retryTime = c.now.Add(maxAttemptBackoff)
	default:
		v.FailedDestinations = append(removeItem(v.FailedDestinations, a.Destination), a.Destination)
		v.FailedDestinations = v.FailedDestinations[max(0, len(v.FailedDestinations)-avoidedDestinationCount):]
		c.noteDestinationOutcome(a.destination, false)
	}
}
