package record

import (
	"cmp"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
)

const restoredWaveReason = "the controllers' records were restored or confirmed, and may lack its later progress"

// MarkRestored notes in a record from a backup what may have changed since, and reports whether value must be written.
func MarkRestored(value Record) bool {
	switch value := value.(type) {
	case *Vm:
		markVMRestored(value)
	case *Disk:
		// Disks are most of the records, and a term that ends while it marks them leaves the rest to the next.
		wasMarked := value.IsRestored && value.MayLackRecoveries && !value.HasAllGrants && value.RecoveredSegmentMask == 0
		value.IsRestored, value.MayLackRecoveries, value.HasAllGrants, value.RecoveredSegmentMask = true, true, false, 0
		return !wasMarked
	case *Attempt:
		wasRequested := value.IsDiscardRequested
		value.IsDiscardRequested = false
		return wasRequested
	case *Host:
		value.IsConfirmedDown, value.IsConfirmationRestored = value.IsRemoved, false
	case *Controller:
		value.IsRestored = true
	case *Store:
		value.IsConfirmedDown, value.AbandonedIncarnations, value.IsPositionRestored = false, nil, true
		value.AwaitedIncarnation = cmp.Or(value.AwaitedIncarnation, value.MountedIncarnation, value.Position.GetIncarnation())
		value.MayHaveMissedRecovery = true
	case *Snapshot:
		wasRestored := value.IsRestored
		value.IsRestored = true
		return !wasRestored
	case *Tombstone:
		// The records of an earlier backup may have used the absent replicas since.
		wasRestored := value.IsRestored
		value.IsRestored, value.IsWithdrawn = true, value.IsWithdrawn || len(value.AbsentStores) >= vdisk.Quorum
		return !wasRestored
	case *Feature:
		value.IsRestored = true
	case *Wave:
		if value.Drain.GetEndUnixNs() == 0 && value.State != apiv1.WaveState_WAVE_STATE_ABORTED {
			value.State, value.Reason, value.IsAlsoPaused = apiv1.WaveState_WAVE_STATE_ABORTED, restoredWaveReason, false
		}
	default:
		return false
	}
	return true
}

// NewRestoreMarker returns MarkRestored with the marks that depend on the features among records.
func NewRestoreMarker(records []Record) func(Record) bool {
	hasRecords5 := slices.ContainsFunc(Select[*Feature](records), func(f *Feature) bool { return f.Name == feature.Records5.Name })
	return func(value Record) bool {
		if vm, isVM := value.(*Vm); isVM && !hasRecords5 {
			vm.MayLackDisks = true
		}
		return MarkRestored(value)
	}
}

// AllowAutomaticStart follows the proof that the latest confirmation gave up no write. It reports whether it has changed value.
func AllowAutomaticStart(value Record) bool {
	vm, _ := value.(*Vm)
	if !vm.GetIsManualStartProvisional() {
		return false
	}
	vm.NeedsManualStart, vm.IsManualStartProvisional = false, false
	return true
}

// TakeMarks returns the function that a term must apply to every record before it commits l, or nil. It removes that need from l.
func (l *Lineage) TakeMarks(records []Record) (mark func(Record) bool) {
	if l.NeedsRestoreMarks {
		mark = NewRestoreMarker(records)
	} else if l.NeedsStartPermits {
		mark = AllowAutomaticStart
	}
	l.NeedsRestoreMarks, l.NeedsStartPermits = false, false
	return mark
}

// markVMRestored drops every order that a later one may have replaced, and everything that would stop a copy.
func markVMRestored(value *Vm) {
	value.IsManualStartProvisional = !value.NeedsManualStart && value.Stop == nil
	value.Staleness, value.NeedsManualStart = max(value.Staleness, Staleness_STALENESS_POSSIBLE), true
	if value.Start != nil {
		value.Reason = "a start was cancelled: the controllers' records were restored"
	}
	if value.Stop != nil {
		value.Reason = "a stop was dropped: the controllers' records were restored"
		value.StopFailure = value.Reason
	}
	// The target of a dropped start may have a copy, which must not be adopted after the VM's deletion.
	value.HasUnconfirmedCopy = value.HasUnconfirmedCopy || value.Start != nil
	value.Start, value.Stop, value.Move, value.RebootDeadlineUnixNs = nil, nil, nil, 0
	// The disk stays, since a guest may have it. The owner's report then decides.
	for _, disk := range value.Spec.GetDisks() {
		disk.PlugState = apiv1.PlugState_PLUG_STATE_UNSPECIFIED
	}
	value.StoppedGrantNumber, value.StopScope, value.FailedGrants = 0, nil, nil
}
