package bench

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"math"

	"drainless/internal/cli/htmlreport"
	"drainless/internal/testing/history/metrics"
)

// timeline is what the HTML report plots and the JSON report omits.
type timeline struct {
	start   time.Time
	pauses  []metrics.Pause
	samples []metrics.Sample
}

func (t timeline) listPauses() []htmlreport.Pause {
	var pauses []htmlreport.Pause
	for _, pause := range t.pauses {
		if pause.HasResumed {
			pauses = append(pauses, htmlreport.Pause{
				VMName: pause.VMName, Source: pause.SourceHost, ResumeHost: pause.ResumeHost,
				Start: pause.Start.Sub(t.start), Duration: pause.Duration, CarriedCount: pause.CarriedCount,
			})
		}
	}
	return pauses
}

func (t timeline) buildIOPSPlot() htmlreport.Plot {
	series := htmlreport.Series{Name: "all VMs", IsLine: true}
	addPoint := func(start time.Time, completedCount uint64) {
		series.Points = append(series.Points, htmlreport.Point{X: start.Sub(t.start).Seconds(), Y: float64(completedCount) / metrics.SampleInterval.Seconds()})
	}
	for index, sample := range t.samples {
		// The samples omit the intervals without a completion.
		if previous := t.samples[max(0, index-1)]; sample.Start.Sub(previous.Start) > metrics.SampleInterval {
			addPoint(previous.Start.Add(metrics.SampleInterval), 0)
			addPoint(sample.Start.Add(-metrics.SampleInterval), 0)
		}
		addPoint(sample.Start, sample.CompletedCount)
	}
	return htmlreport.Plot{Title: "Completed requests per second", XLabel: "seconds from the start", Series: []htmlreport.Series{series}}
}

// WriteHTML writes the report with its plots to path.
func (report *Report) WriteHTML(path string) error {
	type distributions = []htmlreport.NamedDistribution
	phases := distributions{
		{Name: "pause on the source", Distribution: report.PausePhases.Total},
		{Name: "stop", Distribution: report.PausePhases.Stop}, {Name: "transfer", Distribution: report.PausePhases.Transfer},
		{Name: "load", Distribution: report.PausePhases.Load}, {Name: "commit", Distribution: report.PausePhases.Commit},
	}
	latencies := distributions{
		{Name: "request latency", Distribution: report.RequestLatency}, {Name: "carried latency", Distribution: report.CarriedLatency},
		{Name: "bystander latency", Distribution: report.BystanderLatency}, {Name: "I/O stall", Distribution: report.IOStall},
		{Name: "time to hold", Distribution: report.TimeToHold},
	}
	var groups distributions
	for _, name := range slices.Sorted(maps.Keys(report.Groups)) {
		group := report.Groups[name]
		groups = append(groups, distributions{
			{Name: name + ": guest pause", Distribution: group.Pause}, {Name: name + ": I/O stall", Distribution: group.IOStall},
			{Name: name + ": request latency", Distribution: group.RequestLatency},
		}...)
	}
	pauses := report.timeline.listPauses()
	page := htmlreport.Page{
		Title: "Benchmark of " + report.Scenario, Subtitle: report.describeRun(), Verdict: report.DescribeVerdict(), HasFailed: !report.HasPassed(),
		Plots: []htmlreport.Plot{
			htmlreport.NewPausePlot(pauses), htmlreport.NewPercentilePlot("Pause by phase", phases...),
			report.timeline.buildIOPSPlot(), htmlreport.NewPercentilePlot("Disk latency", latencies...),
		},
		Tables: []htmlreport.Table{
			htmlreport.NewDistributionTable("All VMs (ms)", slices.Concat(distributions{{Name: "guest pause", Distribution: report.Pause}}, phases, latencies)...),
			htmlreport.NewDistributionTable("Groups (ms)", groups...),
			htmlreport.NewLongestPauseTable(pauses), report.buildTotalsTable(),
		},
	}
	if report.ClientLatency.Count > 0 {
		page.Tables = append(page.Tables, htmlreport.NewDistributionTable("Real guests (ms)", distributions{
			{Name: "guest gap", Distribution: report.GuestGap}, {Name: "longest client request", Distribution: report.LongestRequest},
			{Name: "client latency", Distribution: report.ClientLatency}, {Name: "commit latency", Distribution: report.CommitLatency},
		}...))
	}
	page.Plots = append(page.Plots, buildResourcePlots(report.Resources)...)
	if report.Pause.Count > 0 {
		page.Figures = []htmlreport.Figure{
			{Label: "Pause, p99", Value: htmlreport.FormatMilliseconds(report.Pause.P99)},
			{Label: "I/O stall, p99", Value: htmlreport.FormatMilliseconds(report.IOStall.P99)},
			{Label: "Carried, median", Value: humanize.Comma(int64(report.CarriedRequests.P50))},
			{Label: "Hosts emptied", Value: fmt.Sprintf("%d of %d", report.Hosts.Emptied, report.Hosts.Requested)},
		}
	}
	page.Figures = append(page.Figures,
		htmlreport.Figure{Label: "IOPS", Value: humanize.Comma(int64(math.Round(report.IOPS)))},
		htmlreport.Figure{Label: "Requests checked", Value: humanize.Comma(int64(report.CheckedRequestCount))})
	var problems bytes.Buffer
	report.WriteProblems(&problems)
	page.Problems = slices.Collect(strings.Lines(problems.String()))
	return page.WriteFile(path)
}

func (report *Report) buildTotalsTable() htmlreport.Table {
	var totals bytes.Buffer
	report.writeTotals(&totals)
	table := htmlreport.Table{Title: "Totals"}
	for line := range strings.Lines(totals.String()) {
		table.Rows = append(table.Rows, strings.SplitN(strings.TrimSuffix(line, "\n"), "\t", 2))
	}
	return table
}
