package bench

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"drainless/internal/platform/stats"
	"drainless/internal/testing/scenario"
)

// DescribeVerdict returns the validity and the checker's result in a few words.
func (report *Report) DescribeVerdict() string {
	validity := "valid"
	if !report.IsValid {
		validity = "INVALID"
	}
	switch total := report.Violations.GetTotal(); {
	case total > 0:
		return fmt.Sprintf("%s, %d VIOLATIONS", validity, total)
	case report.CheckedRequestCount == 0:
		return validity + ", no request checked"
	default:
		return validity + ", no violation"
	}
}

func (report *Report) describeRun() string {
	mode := "handoff " + report.Handoff
	if report.IsControl {
		mode = "control run"
	}
	return fmt.Sprintf("seed %d, %s, %.1f s measured", report.Seed, mode, report.MeasuredSeconds)
}

// WriteSummary writes the report for a terminal.
func (report *Report) WriteSummary(output io.Writer) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s (%s)\n\n", report.Scenario, report.describeRun())
	report.writeDistributions(&text)
	totals := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	report.writeTotals(totals)
	totals.Flush()
	fmt.Fprintf(&text, "\nResult: %s\n", report.DescribeVerdict())
	report.WriteProblems(&text)
	_, err := output.Write(text.Bytes())
	return err
}

// WriteProblems writes one line for each reason, violation and warning.
func (report *Report) WriteProblems(text *bytes.Buffer) {
	for _, reason := range report.InvalidReasons {
		fmt.Fprintf(text, "  invalid: %s\n", reason)
	}
	for _, kind := range slices.Sorted(maps.Keys(report.Violations)) {
		if count := report.Violations[kind]; count > 0 {
			fmt.Fprintf(text, "  %s: %d\n", kind, count)
		}
		for _, example := range report.ViolationExamples {
			if example.Kind == kind {
				fmt.Fprintf(text, "    %s\n", example.Text)
			}
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(report.FailureReasons)) {
		fmt.Fprintf(text, "  failed attempts (%d): %s\n", report.FailureReasons[reason], reason)
	}
	for _, warning := range report.Warnings {
		fmt.Fprintf(text, "  warning: %s\n", warning)
	}
	if report.LogDirectory != "" {
		fmt.Fprintf(text, "  The node logs are in %s\n", report.LogDirectory)
	}
}

func (report *Report) writeDistributions(text *bytes.Buffer) {
	addRow := func(name string, values stats.Distribution, precision int) {
		if values.Count > 0 {
			fmt.Fprintf(text, "%-32s %10d %10.*f %10.*f %10.*f %10.*f\n", name, values.Count,
				precision, values.P50, precision, values.P99, precision, values.P999, precision, values.Max)
		}
	}
	fmt.Fprintf(text, "%-32s %10s %10s %10s %10s %10s\n", "", "count", "p50", "p99", "p99.9", "max")
	addRow("pause (ms)", report.Pause, 2)
	addRow("  stop", report.PausePhases.Stop, 2)
	addRow("  transfer", report.PausePhases.Transfer, 2)
	addRow("  load", report.PausePhases.Load, 2)
	addRow("  commit", report.PausePhases.Commit, 2)
	addRow("pause with exempt (ms)", report.PauseAll, 2)
	addRow("I/O stall (ms)", report.IOStall, 2)
	addRow("I/O stall in pre-copy (ms)", report.BrownoutStall, 2)
	addRow("time to hold (ms)", report.TimeToHold, 2)
	addRow("carried requests", report.CarriedRequests, 0)
	addRow("carried latency (ms)", report.CarriedLatency, 2)
	addRow("request latency (ms)", report.RequestLatency, 2)
	addRow("bystander latency (ms)", report.BystanderLatency, 2)
	addRow("guest gap (ms)", report.GuestGap, 2)
	addRow("longest client request (ms)", report.LongestRequest, 2)
	addRow("client latency (ms)", report.ClientLatency, 2)
	addRow("commit latency (ms)", report.CommitLatency, 2)
	if len(report.Groups) > 1 {
		for _, name := range slices.Sorted(maps.Keys(report.Groups)) {
			group := report.Groups[name]
			fmt.Fprintf(text, "group %s, %.0f IOPS\n", name, group.IOPS)
			addRow("  pause (ms)", group.Pause, 2)
			addRow("  I/O stall (ms)", group.IOStall, 2)
			addRow("  carried requests", group.CarriedRequests, 0)
			addRow("  request latency (ms)", group.RequestLatency, 2)
			addRow("  guest gap (ms)", group.GuestGap, 2)
			addRow("  longest client request (ms)", group.LongestRequest, 2)
		}
	}
	text.WriteString("\n")
}

// writeTotals writes lines with a tab between the label and the value.
func (report *Report) writeTotals(table io.Writer) {
	if counts := report.Handoffs; !report.IsControl {
		fmt.Fprintf(table, "Hosts\t%d of %d emptied\n", report.Hosts.Emptied, report.Hosts.Requested)
		fmt.Fprintf(table, "Handoffs\t%d attempted, %d completed, %d rolled back, %d refused, %d in doubt, %d exempt\n",
			counts.Attempted, counts.Completed, counts.RolledBack, counts.Refused, counts.InDoubt, counts.Exempt)
		fmt.Fprintf(table, "\t%.0f per minute, peak %d open and %d paused, round trip %.3f ms\n",
			counts.PerMinute, counts.PeakOpen, counts.PeakPaused, report.RoundTrip.P50)
		fmt.Fprintf(table, "\t%s sent, at most %.2f times a VM's memory in one attempt\n", humanize.IBytes(counts.BytesSent), counts.MaxSentRatio)
		if report.PauseStartSpread > 0 {
			fmt.Fprintf(table, "\tsynchronized pauses began within %.2f ms, and 99.5%% of them within %.2f ms\n", report.PauseStartSpread, report.PauseStartSpreadP995)
		}
		fmt.Fprintf(table, "Guests\tprogress ratio %.2f, %d attempts throttled (up to %.0f%%), %d lost to power-offs\n",
			report.ProgressRatio, report.Throttling.AttemptCount, 100*report.Throttling.MaxFraction, report.LostGuestCount)
	}
	fmt.Fprintf(table, "Requests\t%.0f IOPS, %d over 200 ms, %d checked, %d I/O errors, %d stale writes rejected\n",
		report.IOPS, report.SlowRequestCount, report.CheckedRequestCount, report.GuestIOErrorCount, report.RejectedWriteCount)
	if report.ClientLatency.Count > 0 {
		fmt.Fprintf(table, "Clients\ttimeouts in %d of %d windows, %d requests over 200 ms, %d resets, %d retransmissions, %d retransmission timeouts\n",
			report.TimeoutCount, report.LongestRequest.Count, report.SlowClientRequestCount, report.ResetCount, report.RetransmissionCount, report.RetransmissionTimeoutCount)
		fmt.Fprintf(table, "\t%d of %d datagrams lost and %d duplicated, %d frames forwarded and %d dropped\n",
			report.LostDatagramCount, report.DatagramCount, report.DuplicateDatagramCount, report.Handoffs.ForwardedFrameCount, report.Handoffs.DroppedFrameCount)
	}
	if len(report.Faults) > 0 {
		firingCount := 0
		for _, planned := range report.Faults {
			firingCount += planned.FiringCount
		}
		fmt.Fprintf(table, "Faults\t%d fired; a guest stayed paused for at most %.1f ms after its fault had healed\n", firingCount, report.LongestPauseAfterHeal)
	}
	var cpuTimes []string
	for _, role := range slices.Sorted(maps.Keys(report.CPUSeconds)) {
		cpuTimes = append(cpuTimes, fmt.Sprintf("%s %.1f s", role, report.CPUSeconds[role]))
	}
	if len(cpuTimes) > 0 {
		fmt.Fprintf(table, "CPU time\t%s\n", strings.Join(cpuTimes, ", "))
	}
	writeResourcePeaks(table, report.Resources)
	processes := report.RealProcesses
	fmt.Fprintf(table, "Cluster\thosts %d, store nodes %d, controllers %d, guests %d, all real processes\n",
		processes.Hosts, processes.StoreNodes, processes.Controllers, processes.Guests)
	cpuSet := "shared CPUs"
	if report.StoreCPUCount > 0 {
		cpuSet = fmt.Sprintf("%d CPUs of its own", report.StoreCPUCount)
	}
	fmt.Fprintf(table, "Store\ton %s, with %s\n", report.StoreFileSystem, cpuSet)
	for _, role := range scenario.Roles {
		var descriptions []string
		for _, summary := range report.Hardware {
			if settings, hasRole := summary.Settings[string(role)]; hasRole && !slices.Contains(descriptions, settings.String()) {
				descriptions = append(descriptions, settings.String())
			}
		}
		fmt.Fprintf(table, "Each %s\t%s\n", role, joinFirstNames(descriptions))
	}
	first := report.Hardware[0]
	fmt.Fprintf(table, "Machines\t%d; machine 0 has %d CPUs (%s), %s, %s\n",
		len(report.Hardware), first.CPUCount, first.CPUModel, humanize.IBytes(first.MemoryBytes), first.Kernel)
}
