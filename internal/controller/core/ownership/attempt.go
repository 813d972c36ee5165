package ownership

import (
	"cmp"
	"fmt"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

const (
	inDoubt      = apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT
	unresolvable = apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE
	finishing    = apiv1.MigrationState_MIGRATION_STATE_FINISHING
	abandoned    = apiv1.MigrationState_MIGRATION_STATE_ABANDONED
)

// retainedStates are the outcomes after which the destination can never run the VM.
var retainedStates = map[apiv1.AttemptOutcome]apiv1.MigrationState{
	apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK: apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK,
	apiv1.AttemptOutcome_ATTEMPT_OUTCOME_REFUSED:     apiv1.MigrationState_MIGRATION_STATE_REFUSED,
	apiv1.AttemptOutcome_ATTEMPT_OUTCOME_CANCELLED:   apiv1.MigrationState_MIGRATION_STATE_CANCELLED,
}

// GetDestinationHolder returns the grant of an attempt.
func GetDestinationHolder(attempt *record.Attempt) *record.Holder {
	migration := attempt.Migration
	return &record.Holder{Host: migration.Destination, BootId: attempt.DestinationBootId, GrantNumber: migration.GrantNumber, AttemptId: migration.Id}
}

// IsInDoubt reports whether an attempt in state may keep its VM paused.
func IsInDoubt(state apiv1.MigrationState) bool { return state == inDoubt || state == unresolvable }

// IsHandedOver reports whether the source has said that the destination took the VM.
func IsHandedOver(attempt *record.Attempt) bool {
	return attempt.Migration.Result.GetOutcome() == apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED
}

// IsRetained reports whether the source has said that the destination can never run the VM.
func IsRetained(attempt *record.Attempt) bool {
	_, isRetained := retainedStates[attempt.Migration.Result.GetOutcome()]
	return isRetained
}

// Outcome is how an attempt ends. The zero Outcome leaves it open.
type Outcome struct {
	State  apiv1.MigrationState
	Reason string
	// IsUndelivered is set if no host has reported a copy under the attempt's grant or a later one.
	IsUndelivered bool
	// NeedsRevocation is set while the destination may yet receive a Commit, or run the VM
	// without having said so. The outcome then holds only after its binding answer.
	NeedsRevocation bool
}

// FindOutcome is for an attempt whose source has reported its result or never will.
// destination is nil if the records do not name it.
func FindOutcome(vm *record.Vm, attempt *record.Attempt, destination *record.Host) Outcome {
	migration := attempt.Migration
	retainedState, isRetained := retainedStates[migration.Result.GetOutcome()]
	// After a wrong confirm-down, a delayed cold start can run the VM on the destination
	// under a lower grant. That host takes no other copy and can give no binding answer.
	isDestinationOccupied := vm.IsActive && vm.Owner.Host == migration.Destination && !IsHandedOver(attempt)
	isOnDestination := vm.IsActive && vm.Owner.AttemptId == migration.Id
	switch {
	case attempt.HasArrived && isOnDestination && (!attempt.IsHeld || attempt.IsFirstStepPending):
		return Outcome{}
	case attempt.HasArrived && attempt.IsHeld:
		return Outcome{State: apiv1.MigrationState_MIGRATION_STATE_COMPLETED}
	case attempt.HasArrived:
		return Outcome{State: abandoned, Reason: cmp.Or(vm.Reason, "the VM left the destination") + " before its disks were held"}
	case isRetained:
		return Outcome{State: retainedState, Reason: migration.Result.Reason}
	case vm.Owner.GrantNumber > migration.GrantNumber || isDestinationOccupied:
		return Outcome{State: abandoned, Reason: fmt.Sprintf("the VM has since run on %s under grant %d", vm.Owner.Host, vm.Owner.GrantNumber)}
	}
	reason := cmp.Or(migration.Result.GetReason(), vm.Reason, "the source has no record of the attempt")
	if IsHandedOver(attempt) {
		reason = migration.Destination + " lost the VM after the handoff"
	}
	needsRevocation := destination != nil && !HasLostBoot(destination, attempt.DestinationBootId)
	return Outcome{State: abandoned, Reason: reason, IsUndelivered: true, NeedsRevocation: needsRevocation}
}

// GetOpenState returns the state of an attempt that has no outcome yet.
func GetOpenState(vm *record.Vm, attempt *record.Attempt, source Host, isSourceSettled bool) apiv1.MigrationState {
	migration := attempt.Migration
	// Restored records take a released source as the owner again if the destination's copy has ended.
	isRunningAfterArrival := attempt.HasArrived && vm.IsActive && vm.Owner.GrantNumber >= migration.GrantNumber
	switch {
	case isRunningAfterArrival || IsHandedOver(attempt):
		return finishing
	case isSourceSettled:
		return inDoubt
	case !vm.IsActive && source.IsConnected && source.Report.GetOutgoingAttemptId() != migration.Id:
		// The source's copy is gone, and its result is the next message.
		return finishing
	case migration.Phase == apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE:
		return unresolvable
	case migration.Phase == apiv1.HandoffPhase_HANDOFF_PHASE_IN_DOUBT || attempt.HasArrived:
		return inDoubt
	}
	return apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS
}

// GetVMState returns the state that follows from the records. attempt is the open attempt, or nil.
func GetVMState(vm *record.Vm, attempt *record.Attempt) apiv1.VmState {
	switch attemptState := attempt.GetMigration().GetState(); {
	case vm.Stop != nil:
		return apiv1.VmState_VM_STATE_STOPPING
	case vm.Start != nil:
		return apiv1.VmState_VM_STATE_STARTING
	case IsInDoubt(attemptState):
		return apiv1.VmState_VM_STATE_PAUSED
	case vm.IsActive || attemptState == finishing && !attempt.HasArrived && IsHandedOver(attempt):
		return apiv1.VmState_VM_STATE_RUNNING
	case attemptState == finishing && !attempt.HasArrived:
		// The source has no copy and no result. Restored records can have an attempt that ended long ago.
		return apiv1.VmState_VM_STATE_UNKNOWN
	case vm.IsLost:
		return apiv1.VmState_VM_STATE_LOST
	}
	return apiv1.VmState_VM_STATE_STOPPED
}

// IsFinal reports whether an attempt in state has ended.
func IsFinal(state apiv1.MigrationState) bool {
	return state >= apiv1.MigrationState_MIGRATION_STATE_COMPLETED
}
