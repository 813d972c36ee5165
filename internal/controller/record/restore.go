package record

import (
	"cmp"

	apiv1 "drainless/api/v1"
)

const restoredWaveReason = "its records were restored from a backup, and lack any host that it has released since; once no hook runs and no reboot is ordered, run `wave resume`"

// MarkRestored notes in a record from a backup what may have changed since, and reports whether there is any such thing.
func MarkRestored(value Record) bool {
	switch value := value.(type) {
	case *Vm:
		value.Staleness, value.NeedsManualStart = max(value.Staleness, Staleness_STALENESS_POSSIBLE), true
		if value.RebootDeadlineUnixNs = 0; value.Start != nil {
			value.Start.CoveredGrantNumber = 0
		}
		if value.Stop.GetForce() {
			value.Stop.CoversAllGrants = false
		} else if value.Stop != nil {
			// The guest may have ignored it, and the stop was then withdrawn.
			value.Stop, value.Reason = nil, "a stop was dropped: the controllers' records were restored"
			value.StopFailure = value.Reason
		}
	case *Disk:
		value.IsRestored, value.MayLackRecoveries = true, true
	case *Host:
		value.IsConfirmedDown, value.IsConfirmationRestored = value.IsRemoved, false
	case *Controller:
		value.IsRestored = true
	case *Store:
		value.IsConfirmedDown, value.AbandonedIncarnations, value.IsPositionRestored = false, nil, true
		value.AwaitedIncarnation = cmp.Or(value.AwaitedIncarnation, value.MountedIncarnation, value.Position.GetIncarnation())
		value.MayHaveMissedRecovery = true
	case *Wave:
		if value.Policy != nil && value.Drain.GetEndUnixNs() == 0 && value.State != apiv1.WaveState_WAVE_STATE_ABORTED {
			value.State, value.Reason, value.IsAlsoPaused = apiv1.WaveState_WAVE_STATE_HALTED, restoredWaveReason, value.IsPaused()
		}
	default:
		return false
	}
	return true
}
