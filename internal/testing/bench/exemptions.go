package bench

import (
	"cmp"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/inject"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/history/metrics"
	"drainless/internal/testing/scenario"
)

// refusalReportDelay is how long before the controller learns of a refusal the hosts may have decided it.
const refusalReportDelay = 250 * time.Millisecond

// exemptionEvidence decides which attempts are exempt.
type exemptionEvidence struct {
	log inject.Log
	// segments has the segments of each VM's disks, by VM name.
	segments map[string][]check.SegmentVoters
	// clockOffsets has how far each host's clock is ahead of the log's.
	clockOffsets map[string]time.Duration
	// now is the end of an attempt that is still open.
	now time.Time
}

func (evidence exemptionEvidence) findOutages(migration *apiv1.Migration, start, end time.Time) []inject.Entry {
	var replicaSets [][]string
	if len(evidence.log) > 0 {
		for _, voters := range evidence.segments[migration.VmName] {
			replicaSets = append(replicaSets, voters.ListNodes(end))
		}
	}
	return evidence.log.FindOutages(migration.Source, migration.Destination, replicaSets, start, end)
}

func (evidence exemptionEvidence) getEnd(migration *apiv1.Migration) time.Time {
	return cmp.Or(toTime(migration.EndUnixNs), evidence.now)
}

func (evidence exemptionEvidence) findOutagesInPause(migration *apiv1.Migration, pause metrics.Pause) []inject.Entry {
	start, end := pause.Start.Add(-evidence.clockOffsets[migration.Source]), evidence.getEnd(migration)
	if pause.HasResumed {
		end = start.Add(pause.Duration)
	}
	return evidence.findOutages(migration, start, end)
}

// findOutagesAtRefusal is for an attempt that has ended before its pause. The death of either
// agent ends an attempt at once, however late that is reported.
func (evidence exemptionEvidence) findOutagesAtRefusal(migration *apiv1.Migration) []inject.Entry {
	start, end := toTime(migration.StartUnixNs), evidence.getEnd(migration)
	deaths := slices.DeleteFunc(evidence.findOutages(migration, start, end), func(entry inject.Entry) bool {
		return entry.Node.Role != pki.RoleHost || entry.Action != scenario.ActionKill && entry.Action != scenario.ActionPowerOff
	})
	return append(deaths, evidence.findOutages(migration, end.Add(-min(refusalReportDelay, end.Sub(start))), end)...)
}

// classifyAttempts finds the outages of each attempt, from its source's account of the pause.
func (evidence exemptionEvidence) classifyAttempts(attempts []attempt) {
	for index, current := range attempts {
		if measured := current.GetResult().GetMetrics(); measured.GetPauseStartUnixNs() != 0 {
			attempts[index].outages = evidence.findOutagesInPause(current.Migration, metrics.Pause{
				Start: toTime(measured.PauseStartUnixNs), Duration: time.Duration(measured.PauseNs), HasResumed: measured.PauseNs > 0,
			})
		} else {
			attempts[index].outages = evidence.findOutagesAtRefusal(current.Migration)
		}
	}
}

func (run *coordinator) collectEvidence(log inject.Log, votersByDisk map[uint64][]check.SegmentVoters) exemptionEvidence {
	evidence := exemptionEvidence{log.OmitReboots(), map[string][]check.SegmentVoters{}, map[string]time.Duration{}, time.Now()}
	for _, disk := range run.disks {
		evidence.segments[disk.VmName] = append(evidence.segments[disk.VmName], votersByDisk[disk.Id]...)
	}
	for name, owner := range run.machines.owners {
		evidence.clockOffsets[name] = run.machines.getClockOffset(owner)
	}
	return evidence
}
