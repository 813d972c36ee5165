package wave

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	copyRunning         = nodepb.CopyState_COPY_STATE_RUNNING
	migrationInProgress = apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS
	migrationCompleted  = apiv1.MigrationState_MIGRATION_STATE_COMPLETED
)

// VM is the scheduler's part of a VM.
type VM struct {
	*record.Vm
	VMControl
	writes *writes.Group

	placement placement.VM
	waveEntry waveEntry
	refusals  []refusal
	// notice is nil unless a wave has announced its move.
	notice *notice
	// group is nil if the spec names none.
	group *antiAffinityGroup
	// recoveryTime is when HasGuestCrashed ends unless the owner reports a crash again, or zero.
	recoveryTime time.Time
	// isUnplaced is set while it is in unplacedVMs.
	isUnplaced bool
	// isLimited is set while only a cap, a notice or its group's budget keeps it from moving.
	isLimited bool
	// isStallHandled is set from the first reconciliation of a stall until its end.
	isStallHandled bool
	// workStart is since when its owner has reported it without a stall in this term, or zero.
	workStart time.Time
	// hasStalled is set from its first stall in this term.
	hasStalled bool
	// isRebooting is set from the request of a reboot until the end of its start.
	isRebooting bool
}

// NewVM returns a VM that is bound to no host.
func (s *Scheduler) NewVM(stored *record.Vm, control VMControl) VM {
	// Only a reboot leaves a VM both lost and stopped.
	isRebooting := stored.Stop.GetRestart() || stored.Start != nil && stored.IsLost && stored.StoppedGrantNumber >= stored.Owner.GetGrantNumber()
	return VM{Vm: stored, VMControl: control, writes: s.writes, group: s.groups[stored.Spec.Group], isRebooting: isRebooting}
}

// HasReservation reports whether a drain or a wave has chosen the VM's next host.
func (v *VM) HasReservation() bool { return v.placement.GetReservation() != nil }

// ClearFailedDestinations follows each change of the VM's owner.
func (v *VM) ClearFailedDestinations() { v.edit().FailedDestinations = nil }

// isMovedExternally reports whether only the operator's control plane may move the VM.
func (v *VM) isMovedExternally() bool { return v.Spec.GetLibvirt().GetIsMovedExternally() }

func (v *VM) edit() *record.Vm { return writes.Edit(v.writes, v.Vm) }

// Attempt is the scheduler's part of a migration attempt.
type Attempt struct {
	*apiv1.Migration
	stored *record.Attempt
	writes *writes.Group
	// destination is nil for an attempt that no controller of these records has started.
	source, destination *Host
	// wave is nil unless the attempt is open and belongs to one.
	wave *Wave
	slot slotState
	// hasHaltedWave is set once it has become unresolvable in this term.
	hasHaltedWave bool
}

// NewAttempt returns an attempt that is not open.
func (s *Scheduler) NewAttempt(stored *record.Attempt) Attempt {
	return Attempt{Migration: stored.Migration, stored: stored, writes: s.writes}
}

func (a *Attempt) edit() *record.Attempt { return writes.Edit(a.writes, a.stored) }

// IsWaitingForBarrier reports whether the attempt is prepared, and has no pause time yet.
func (a *Attempt) IsWaitingForBarrier() bool { return a.slot == slotPrepared }
