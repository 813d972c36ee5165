package bench

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/stats"
	"drainless/internal/testing/bench/inject"
	"drainless/internal/testing/history/metrics"
	"drainless/internal/testing/scenario"
)

// maxFailureReasonCount bounds Report.FailureReasons.
const maxFailureReasonCount = 20

// identifierPattern matches the ids and indexes that make equal reasons differ.
var identifierPattern = regexp.MustCompile(`\b([0-9a-f]{16}|[0-9]+)\b`)

// attempt is one handoff attempt with the injector's verdict on it.
type attempt struct {
	*apiv1.Migration
	// outages are the faults that make it exempt.
	outages []inject.Entry
}

func (current attempt) isExempt() bool { return len(current.outages) > 0 }

func (current attempt) isCompleted() bool {
	return current.State == apiv1.MigrationState_MIGRATION_STATE_COMPLETED
}

// hasFailed reports whether the attempt rolled back or was refused.
func (current attempt) hasFailed() bool {
	return current.State == apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK || current.State == apiv1.MigrationState_MIGRATION_STATE_REFUSED
}

// toTime returns the zero time for zero.
func toTime(unixNs int64) time.Time {
	if unixNs == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNs)
}

// convertForFigures lets the guest's own record of the pause replace the source's account of it.
func (current *attempt) convertForFigures(evidence exemptionEvidence) metrics.Attempt {
	measured := current.GetResult().GetMetrics()
	converted := metrics.Attempt{
		VMID: current.VmId, GrantNumber: current.GrantNumber,
		IsExempt: func(pause metrics.Pause) bool {
			current.outages = evidence.findOutagesInPause(current.Migration, pause)
			return current.isExempt()
		},
		Start: toTime(cmp.Or(measured.GetStartUnixNs(), current.StartUnixNs)), End: toTime(current.EndUnixNs),
		PauseStart: toTime(measured.GetPauseStartUnixNs()), SourcePause: time.Duration(measured.GetPauseNs()),
	}
	if measured.GetPauseNs() > 0 {
		converted.End = converted.PauseStart.Add(converted.SourcePause)
	}
	return converted
}

// countAttempts fills in the counts that need no history.
func (report *Report) countAttempts(attempts []attempt, vms []scenario.VM) {
	counts := &report.Handoffs
	memoryBytes := map[string]uint64{}
	for _, vm := range vms {
		memoryBytes[vm.Spec.Name] = vm.Spec.MemoryBytes
	}
	outcomeCounts := map[apiv1.MigrationState]int{}
	for _, current := range attempts {
		outcomeCounts[current.State]++
		measured := current.GetResult().GetMetrics()
		sentBytes := max(measured.GetSentBytes(), current.SentBytes)
		counts.BytesSent += sentBytes
		counts.CarriedRequestCount += uint64(measured.GetCarriedRequestCount())
		counts.ForwardedCompletionCount += current.ForwardedCompletionCount
		counts.ForwardedFrameCount += measured.GetForwardedFrameCount()
		counts.DroppedFrameCount += measured.GetDroppedFrameCount()
		if vmBytes := memoryBytes[current.VmName]; vmBytes > 0 {
			counts.MaxSentRatio = max(counts.MaxSentRatio, float64(sentBytes)/float64(vmBytes))
		}
		if current.isExempt() {
			counts.Exempt++
		}
		if current.GetResult().GetWasInDoubt() || current.Phase >= apiv1.HandoffPhase_HANDOFF_PHASE_IN_DOUBT {
			counts.InDoubt++
		}
		if throttle := measured.GetMaxThrottle(); throttle > 0 {
			report.Throttling.AttemptCount++
			report.Throttling.MaxFraction = max(report.Throttling.MaxFraction, throttle)
		}
		if current.hasFailed() && !current.isExempt() {
			reason := identifierPattern.ReplaceAllLiteralString(cmp.Or(current.GetResult().GetReason(), current.Reason), "N")
			if len(report.FailureReasons) >= maxFailureReasonCount && report.FailureReasons[reason] == 0 {
				reason = "other reasons"
			}
			report.FailureReasons[reason]++
		}
	}
	counts.Attempted = len(attempts)
	counts.Completed = outcomeCounts[apiv1.MigrationState_MIGRATION_STATE_COMPLETED]
	counts.RolledBack = outcomeCounts[apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK]
	counts.Refused = outcomeCounts[apiv1.MigrationState_MIGRATION_STATE_REFUSED]
	counts.Cancelled = outcomeCounts[apiv1.MigrationState_MIGRATION_STATE_CANCELLED]
	counts.Abandoned = outcomeCounts[apiv1.MigrationState_MIGRATION_STATE_ABANDONED]
}

// summarizeMetrics fills in the distributions that the hosts measure.
func (report *Report) summarizeMetrics(attempts []attempt) {
	timed := slices.DeleteFunc(slices.Clone(attempts), func(current attempt) bool {
		return !current.isCompleted() || current.isExempt() || current.GetResult().GetMetrics().GetPauseNs() == 0
	})
	summarize := func(getValue func(attempt) float64) stats.Distribution {
		values := make([]float64, len(timed))
		for index, current := range timed {
			values[index] = getValue(current)
		}
		return stats.NewDistribution(values)
	}
	summarizeTime := func(getNs func(*apiv1.AttemptMetrics) int64) stats.Distribution {
		return summarize(func(current attempt) float64 {
			return stats.ToMilliseconds(time.Duration(getNs(current.Result.Metrics)))
		})
	}
	report.PausePhases = PausePhases{
		Stop:     summarizeTime((*apiv1.AttemptMetrics).GetStopNs),
		Transfer: summarizeTime((*apiv1.AttemptMetrics).GetTransferNs),
		Load:     summarizeTime((*apiv1.AttemptMetrics).GetLoadNs),
		Commit:   summarizeTime((*apiv1.AttemptMetrics).GetCommitNs),
		Total:    summarizeTime((*apiv1.AttemptMetrics).GetPauseNs),
	}
	report.RoundTrip = summarizeTime((*apiv1.AttemptMetrics).GetRoundTripNs)
	report.TimeToHold = summarize(func(current attempt) float64 { return stats.ToMilliseconds(time.Duration(current.HoldNs)) })
	report.PrecopyRounds = summarize(func(current attempt) float64 { return float64(current.Result.Metrics.PrecopyRoundCount) })
	report.PauseSentBytes = summarize(func(current attempt) float64 { return float64(current.Result.Metrics.PauseSentBytes) })
}

// checkFailureRate returns an error if over 1%, rounded up, of the non-exempt
// attempts rolled back or were refused.
func checkFailureRate(attempts []attempt) error {
	var nonExemptCount, failedCount int
	for _, current := range attempts {
		if !current.isExempt() {
			nonExemptCount++
			if current.hasFailed() {
				failedCount++
			}
		}
	}
	if allowedCount := (nonExemptCount + 99) / 100; failedCount > allowedCount {
		return fmt.Errorf("%d of %d non-exempt attempts rolled back or were refused, and at most %d may", failedCount, nonExemptCount, allowedCount)
	}
	return nil
}

// countPeakPaused returns the most guests that were paused at one time.
func countPeakPaused(pauses []metrics.Pause) int {
	var starts, ends []time.Time
	for _, pause := range pauses {
		if pause.HasResumed {
			starts, ends = append(starts, pause.Start), append(ends, pause.Start.Add(pause.Duration))
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	slices.SortFunc(ends, time.Time.Compare)
	peakCount, endedCount := 0, 0
	for index, start := range starts {
		for ends[endedCount].Before(start) {
			endedCount++
		}
		peakCount = max(peakCount, index+1-endedCount)
	}
	return peakCount
}

// measureStartSpread returns the shortest interval that has the given share of the starts of the
// synchronized pauses of one round. Those are the first attempts of all its VMs
// if concurrency lets them be open at once. Otherwise, and for retries, they are
// the attempts of one barrier.
func measureStartSpread(pauses []metrics.Pause, attempts []attempt, concurrency int, share float64) time.Duration {
	vmCounts := map[uint64]int{}
	for _, current := range attempts {
		if current.AttemptNumber == 1 {
			vmCounts[current.DrainId]++
		}
	}
	type batch struct {
		drainID       uint64
		barrierUnixNs int64
	}
	starts := map[batch][]time.Time{}
	// A controller failover forgets the barriers of the open attempts. Such an attempt shares
	// the barrier of the first one like it to pause, unless it started after that pause.
	inferredBarriers := map[uint64]int64{}
	for _, pause := range slices.SortedFunc(slices.Values(pauses), func(left, right metrics.Pause) int { return left.Start.Compare(right.Start) }) {
		if pause.AttemptIndex < 0 || pause.IsExempt {
			continue
		}
		current := attempts[pause.AttemptIndex]
		key := batch{current.DrainId, current.BarrierUnixNs}
		if current.AttemptNumber == 1 && vmCounts[current.DrainId] <= concurrency {
			key.barrierUnixNs = -1
		}
		if key.barrierUnixNs == 0 {
			if current.StartUnixNs > inferredBarriers[current.DrainId] {
				inferredBarriers[current.DrainId] = pause.Start.UnixNano()
			}
			key.barrierUnixNs = inferredBarriers[current.DrainId]
		}
		starts[key] = append(starts[key], pause.Start)
	}
	var spread time.Duration
	for _, times := range starts {
		includedCount, shortest := int(math.Ceil(share*float64(len(times)))), time.Duration(math.MaxInt64)
		for index, lastTime := range times[includedCount-1:] {
			shortest = min(shortest, lastTime.Sub(times[index]))
		}
		spread = max(spread, shortest)
	}
	return spread
}

// measurePauseAfterHeal returns the longest time for which a guest stayed
// paused after the last outage in its pause had ended.
func measurePauseAfterHeal(pauses []metrics.Pause, attempts []attempt) time.Duration {
	var longest time.Duration
	for _, pause := range pauses {
		if !pause.HasResumed || pause.AttemptIndex < 0 {
			continue
		}
		resumeTime := pause.Start.Add(pause.Duration)
		var healTime time.Time
		for _, outage := range attempts[pause.AttemptIndex].outages {
			if end := cmp.Or(outage.End, resumeTime); outage.Start.Before(resumeTime) && end.After(healTime) {
				healTime = end
			}
		}
		if healTime.After(pause.Start) {
			longest = max(longest, resumeTime.Sub(healTime))
		}
	}
	return longest
}
