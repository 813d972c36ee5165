// Package demo evacuates a host with draining and without, and compares the two.
package demo

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"io"
	"text/tabwriter"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/bench"
	"drainless/internal/testing/bench/machine"
	"drainless/internal/testing/scenario"
)

//go:embed scenario.yaml
var scenarioText []byte

// Result has the report of each run.
type Result struct {
	Drain     *bench.Report `json:"drain"`
	Drainless *bench.Report `json:"drainless"`
}

// Run runs the same scenario in both handoff modes, each on a new cluster, and
// stops all that it started. An empty binary selects the running executable.
func Run(ctx context.Context, binary string, progress io.Writer) (*Result, error) {
	planned, err := scenario.Parse(scenarioText)
	if err != nil {
		return nil, err
	}
	group, storage := planned.Groups[0], planned.Storage
	fmt.Fprintf(progress, "%d VMs on one host each keep %d disk requests in flight. Storage takes %s, and %.0f%% of the time up to %s more.\n",
		group.Count, group.QueueCount*group.QueueDepth, storage.Latency, 100*storage.TailProbability, storage.TailMax)
	evacuate := func(title string, mode apiv1.HandoffMode) (*bench.Report, error) {
		fmt.Fprintf(progress, "\nEvacuating the host %s\n", title)
		return bench.Run(ctx, bench.Options{
			Config: machine.Config{Scenario: planned, Binary: binary}, Name: "demo", Handoff: mode, Progress: progress,
		})
	}
	var result Result
	if result.Drain, err = evacuate("with draining", apiv1.HandoffMode_HANDOFF_MODE_DRAIN); err != nil {
		return nil, err
	}
	if result.Drainless, err = evacuate("without draining", apiv1.HandoffMode_HANDOFF_MODE_DRAINLESS); err != nil {
		return nil, err
	}
	fmt.Fprintln(progress)
	return &result, nil
}

// HasPassed reports whether both runs are valid and have no violation.
func (result *Result) HasPassed() bool {
	return result.Drain.HasPassed() && result.Drainless.HasPassed()
}

// WriteComparison writes the two runs side by side.
func (result *Result) WriteComparison(output io.Writer) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 4, ' ', 0)
	addRow := func(name, format string, getValue func(*bench.Report) any) {
		fmt.Fprintf(table, "%s\t"+format+"\t"+format+"\n", name, getValue(result.Drain), getValue(result.Drainless))
	}
	fmt.Fprintln(table, "\twith draining\twithout draining")
	addRow("VMs moved", "%d", func(report *bench.Report) any { return report.Handoffs.Completed })
	addRow("Guest pause, median", "%.1f ms", func(report *bench.Report) any { return report.Pause.P50 })
	addRow("Guest pause, longest", "%.1f ms", func(report *bench.Report) any { return report.Pause.Max })
	addRow("I/O stall, longest", "%.0f ms", func(report *bench.Report) any { return report.IOStall.Max })
	addRow("Requests carried, median", "%.0f", func(report *bench.Report) any { return report.CarriedRequests.P50 })
	addRow("Stale writes rejected", "%d", func(report *bench.Report) any { return report.RejectedWriteCount })
	addRow("Requests checked", "%d", func(report *bench.Report) any { return report.CheckedRequestCount })
	addRow("Verdict", "%s", func(report *bench.Report) any { return report.DescribeVerdict() })
	table.Flush()
	for _, report := range []*bench.Report{result.Drain, result.Drainless} {
		if report.LogDirectory != "" {
			fmt.Fprintf(&text, "\nThe run with --handoff %s:\n", report.Handoff)
			report.WriteProblems(&text)
		}
	}
	_, err := output.Write(text.Bytes())
	return err
}
