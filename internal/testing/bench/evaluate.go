package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/stats"
	"drainless/internal/testing/bench/inject"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/history/catalog"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/history/metrics"
)

const (
	maxPauseStartSpread = 100 * time.Millisecond
	recoveredIOPSRatio  = 0.9
)

// buildReport checks the history and applies the validity rules. It returns nil if ctx ends.
func (run *coordinator) buildReport(ctx context.Context, hasHistory bool) *Report {
	// Reading the history cannot be cancelled, so an interrupt abandons it.
	done := make(chan *Report, 1)
	go func() { done <- run.evaluateRun(hasHistory) }()
	select {
	case report := <-done:
		return report
	case <-ctx.Done():
		return nil
	}
}

func (run *coordinator) evaluateRun(hasHistory bool) *Report {
	report := run.newReport()
	log := run.injector.GetLog()
	run.describeFaults(report, log)
	run.describeMachines(report)
	attempts := make([]attempt, len(run.attempts))
	for index, migration := range run.attempts {
		attempts[index].Migration = migration
	}
	var votersByDisk map[uint64][]check.SegmentVoters
	if hasHistory {
		run.progress.printLine("checking the history")
		votersByDisk = run.addVerdict(report, attempts, log)
	}
	evidence := run.collectEvidence(log, votersByDisk)
	evidence.classifyAttempts(attempts)
	if hasHistory {
		run.addFigures(report, attempts, evidence)
	}
	run.addRealGuestResults(report)
	report.countAttempts(attempts, run.vms)
	report.summarizeMetrics(attempts)
	report.AttemptLog = listAttemptLog(attempts, run.state.Start, evidence.clockOffsets)
	if run.state.WaveDuration > 0 {
		report.Handoffs.PerMinute = float64(report.Handoffs.Completed) / run.state.WaveDuration.Minutes()
	}
	if err := checkFailureRate(attempts); err != nil {
		report.addExemptionDependentReason(err.Error())
	}
	report.IsValid = len(report.InvalidReasons) == 0
	return report
}

// newReport returns a report that has every key, also if the run failed early.
func (run *coordinator) newReport() *Report {
	cluster, wave := run.scenario.Cluster, run.scenario.Wave
	report := &Report{
		Version: ReportVersion, Scenario: run.options.Name, Seed: run.scenario.Seed, Handoff: "drainless", IsControl: run.options.isControl(),
		InvalidReasons: append([]string{}, run.failures...), Warnings: []string{},
		Violations: check.Violations{LostGuest: 0}, ViolationExamples: []check.Example{},
		Handoffs: HandoffCounts{PeakOpen: run.state.PeakOpenCount}, Groups: map[string]*GroupFigures{},
		AreExemptionsKnown: !run.options.HasExternalFaults, Faults: []FaultSummary{}, FaultLog: []FaultLogEntry{},
		FailureReasons: map[string]int{}, UnexpectedExits: map[string]uint32{},
		CPUSeconds: map[string]float64{}, Resources: append([]ResourceSample{}, run.resourceSamples...), StoreCPUCount: run.options.StoreCPUCount,
		RealProcesses: NodeCounts{cluster.HostCount, cluster.StoreCount, cluster.ControllerCount, len(run.vms)},
	}
	if run.options.Handoff == apiv1.HandoffMode_HANDOFF_MODE_DRAIN {
		report.Handoff = "drain"
	}
	if !report.IsControl {
		report.Hosts = HostCounts{Requested: wave.RoundCount * len(wave.Evacuate), Emptied: run.state.EmptiedHostCount}
	}
	if !run.state.End.IsZero() {
		report.StartUnixSeconds = float64(run.state.Start.UnixNano()) / float64(time.Second)
		report.MeasuredSeconds = run.state.End.Sub(run.state.Start).Seconds()
	}
	for _, kind := range check.Kinds {
		report.Violations[kind] = 0
	}
	for _, group := range run.scenario.Groups {
		report.Groups[group.Name] = &GroupFigures{}
	}
	// Production store nodes keep no records, but count.
	for _, store := range run.stores {
		report.RejectedWriteCount += store.StaleWriteCount
	}
	maps.Copy(report.CPUSeconds, run.cpuSeconds)
	if !report.AreExemptionsKnown {
		report.Warnings = append(report.Warnings,
			"external faults were declared, so exemptions are unknown: pause_ms includes the attempts that they hit, and every lost guest is excused")
	}
	if run.isResumed {
		report.Warnings = append(report.Warnings,
			"machine 0 was restarted: its interrupted round was repeated, the scenario's faults were armed again, and cpu_seconds counts from the restart")
	}
	return report
}

func (report *Report) addInvalidReason(format string, arguments ...any) {
	report.InvalidReasons = append(report.InvalidReasons, fmt.Sprintf(format, arguments...))
}

// addExemptionDependentReason applies a rule that cannot be judged without knowing the exemptions.
func (report *Report) addExemptionDependentReason(reason string) {
	if report.AreExemptionsKnown {
		report.addInvalidReason("%s", reason)
	} else {
		report.Warnings = append(report.Warnings, reason)
	}
}

func (run *coordinator) describeFaults(report *Report, log inject.Log) {
	for index, firingCount := range run.injector.GetFiringCounts() {
		planned := run.faults[index]
		report.Faults = append(report.Faults, FaultSummary{planned.Line, planned.String(), firingCount})
		if firingCount == 0 && !run.state.Start.IsZero() {
			report.addInvalidReason("the fault on line %d (%s) never fired in the %.1fs of the wave", planned.Line, planned, report.MeasuredSeconds)
		}
	}
	for _, entry := range log.OmitReboots() {
		report.FaultLog = append(report.FaultLog, FaultLogEntry{
			Line: run.faults[entry.FaultIndex].Line, Action: string(entry.Action), Node: entry.Node.Name, Peers: listNames(entry.Peers),
			StartSeconds: entry.Start.Sub(run.state.Start).Seconds(), EndSeconds: entry.End.Sub(run.state.Start).Seconds(),
		})
	}
}

func (run *coordinator) describeMachines(report *Report) {
	run.machines.mutex.Lock()
	defer run.machines.mutex.Unlock()
	var fileSystems []string
	for index, target := range run.machines.members {
		status := target.status
		settings := map[string]cluster.RoleSettings{}
		for role, applied := range status.GetSettings() {
			settings[role] = cluster.RoleSettings{IsTestBuild: applied.IsTestBuild, GoProcessorCount: int(applied.GoProcessorCount), CPUCount: int(applied.CpuCount), Flags: append([]string{}, applied.Flags...)}
		}
		report.Hardware = append(report.Hardware, MachineSummary{
			Address: target.address, CPUModel: status.GetCpuModel(), CPUCount: status.GetCpuCount(), MemoryBytes: status.GetMemoryBytes(),
			Kernel: status.GetKernel(), StoreFileSystem: status.GetStoreFileSystem(), Nodes: listNames(target.nodes),
			RestartCount: target.restartCount, ClockOffset: stats.ToMilliseconds(target.clockOffset), Settings: settings,
		})
		maps.Copy(report.UnexpectedExits, status.GetCrashCounts())
		report.ConfirmationCount += status.GetConfirmationCount()
		if name := status.GetStoreFileSystem(); name != "" && !slices.Contains(fileSystems, name) {
			fileSystems = append(fileSystems, name)
		}
		if target.restartCount > 0 && report.AreExemptionsKnown {
			report.addInvalidReason("machine %d was restarted, and --external-faults was not given", index)
		}
	}
	report.StoreFileSystem = strings.Join(fileSystems, ", ")
	if len(report.UnexpectedExits) > 0 {
		report.Warnings = append(report.Warnings,
			"these nodes exited without a fault and were restarted: "+joinFirstNames(slices.Sorted(maps.Keys(report.UnexpectedExits))))
	}
}

// addVerdict runs the checker.
func (run *coordinator) addVerdict(report *Report, attempts []attempt, log inject.Log) (votersByDisk map[uint64][]check.SegmentVoters) {
	verdict, err := check.Run(run.machines.local.HistoryDirectory)
	if errors.Is(err, catalog.ErrNoFiles) && len(run.standins) == 0 {
		return nil
	}
	if err != nil {
		report.addInvalidReason("check the history: %v", err)
		return nil
	}
	maps.Copy(report.Violations, verdict.Violations)
	report.ViolationExamples = append(report.ViolationExamples, verdict.Examples...)
	report.CheckedRequestCount, report.GuestIOErrorCount = verdict.RequestCount, verdict.GuestIOErrorCount
	report.RejectedWriteCount = max(report.RejectedWriteCount, verdict.RejectedWriteCount)
	report.CheckedReplicaWriteCount = verdict.ReplicaWriteCount
	if len(verdict.Damage) > 0 {
		report.addInvalidReason("the history is damaged: %s", joinFirstNames(verdict.Damage))
	}
	if verdict.VMCount != uint64(len(run.standins)) {
		report.addInvalidReason("the history has %d of %d VMs", verdict.VMCount, len(run.standins))
	}
	if verdict.UnreadBlockCount > 0 {
		report.addInvalidReason("%d written blocks were not read back", verdict.UnreadBlockCount)
	}
	// The benchmark confirms a host down only after powering it off, so nothing excuses two boots at once.
	if verdict.OverlappingBootCount > 0 {
		report.addViolations(check.DualRun, verdict.OverlappingBootCount, "a VM was cold-started while its previous boot still ran")
	}
	report.classifyLostGuests(verdict.LostGuests, run.getColdStarts(), attempts, log)
	return verdict.VotersByDisk
}

func (report *Report) addViolations(kind check.Kind, count uint64, example string) {
	if report.Violations[kind] < maxListedNames {
		report.ViolationExamples = append(report.ViolationExamples, check.Example{Kind: kind, Text: example})
	}
	report.Violations[kind] += count
}

// classifyLostGuests counts each boot that did not finish as lost to a power_off, or as a violation.
func (report *Report) classifyLostGuests(losses []check.LostGuest, coldStarts []coldStart, attempts []attempt, log inject.Log) {
	var unfinishedNames []string
	for _, lost := range losses {
		start := coldStart{orderTime: time.Now()}
		index := slices.IndexFunc(coldStarts, func(start coldStart) bool { return start.vmName == lost.VMName && start.orderTime.After(lost.Time) })
		if index >= 0 {
			start = coldStarts[index]
		}
		switch {
		case index < 0 && !lost.WasRestarted:
			unfinishedNames = append(unfinishedNames, lost.VMName)
		case !report.AreExemptionsKnown || isLossExpected(lost, start.orderTime, attempts, log):
			report.LostGuestCount++
			report.LostRequestCount += lost.PendingCount
		default:
			report.addViolations(LostGuest, 1, fmt.Sprintf("VM %q on %q, grant %d, was lost with no power_off: %s",
				lost.VMName, lost.Host, lost.GrantNumber, cmp.Or(start.reason, "it has booted again")))
		}
	}
	if len(unfinishedNames) > 0 {
		report.addInvalidReason("these guests did not finish: %s", joinFirstNames(unfinishedNames))
	}
}

// isLossExpected reports whether a power_off, between the guest's last record and
// noticeTime, killed the guest or the destination that it was being handed to.
func isLossExpected(lost check.LostGuest, noticeTime time.Time, attempts []attempt, log inject.Log) bool {
	if log.HasPowerOff(lost.Host, lost.Time, noticeTime) {
		return true
	}
	return lost.WasPaused && slices.ContainsFunc(attempts, func(current attempt) bool {
		mayHaveReleased := !current.hasFailed() && current.State != apiv1.MigrationState_MIGRATION_STATE_CANCELLED
		return current.VmId == lost.VMID && current.Source == lost.Host && current.GrantNumber > lost.GrantNumber && mayHaveReleased &&
			toTime(current.StartUnixNs).Before(noticeTime) && log.HasPowerOff(current.Destination, lost.Time, noticeTime)
	})
}

// addFigures computes the figures that come from the guests' records.
func (run *coordinator) addFigures(report *Report, attempts []attempt, evidence exemptionEvidence) {
	options := metrics.Options{
		Start: run.state.Start, End: run.state.End, IsControl: report.IsControl,
		GetGroup:       func(vmName string) string { return run.vmsByName[vmName].Group },
		ReportedPauses: run.listRealGuestPauses(), MayBeEmpty: len(run.standins) == 0,
	}
	for index := range attempts {
		options.Attempts = append(options.Attempts, attempts[index].convertForFigures(evidence))
	}
	result, err := metrics.Compute(run.machines.local.HistoryDirectory, options)
	if err != nil {
		report.addInvalidReason("compute the figures: %v", err)
		return
	}
	report.Figures = result.Overall
	for name, figures := range result.Groups {
		report.Groups[name] = &GroupFigures{Figures: figures}
	}
	wave := run.scenario.Wave
	report.IOPSBefore = result.GetIOPS(run.state.Start.Add(-wave.Warmup/2), run.state.Start)
	if recovery, hasRecovered := result.GetRecoveryTime(recoveredIOPSRatio * report.IOPSBefore); hasRecovered && report.IOPSBefore > 0 {
		report.IOPSRecovery = new(stats.ToMilliseconds(recovery))
	}

	pauses := result.Pauses
	for index, pause := range pauses {
		pauses[index].Start = pause.Start.Add(-evidence.clockOffsets[pause.SourceHost])
	}
	report.timeline = timeline{start: run.state.Start, pauses: pauses, samples: result.Samples}
	report.Handoffs.PeakPaused = countPeakPaused(pauses)
	report.LongestPauseAfterHeal = stats.ToMilliseconds(measurePauseAfterHeal(pauses, attempts))
	if wave.IsSynchronized {
		spread := measureStartSpread(pauses, attempts, wave.Concurrency, 1)
		report.PauseStartSpreadP995 = stats.ToMilliseconds(measureStartSpread(pauses, attempts, wave.Concurrency, 0.995))
		if report.PauseStartSpread = stats.ToMilliseconds(spread); spread > maxPauseStartSpread {
			report.addExemptionDependentReason(fmt.Sprintf("the synchronized pauses of a round began %s apart, and at most %s may",
				spread.Round(time.Microsecond), maxPauseStartSpread))
		}
	}
}
