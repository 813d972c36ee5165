package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"drainless/internal/testing/bench"
)

// columns are the figures of the summary. Times are in milliseconds.
var columns = map[string]func(*bench.Report) float64{
	"n":      func(r *bench.Report) float64 { return float64(r.LongestRequest.Count) },
	">200":   func(r *bench.Report) float64 { return float64(r.TimeoutCount) },
	"gap50":  func(r *bench.Report) float64 { return r.GuestGap.P50 },
	"gap99":  func(r *bench.Report) float64 { return r.GuestGap.P99 },
	"req50":  func(r *bench.Report) float64 { return r.ClientLatency.P50 },
	"req99":  func(r *bench.Report) float64 { return r.ClientLatency.P99 },
	"reqmax": func(r *bench.Report) float64 { return r.ClientLatency.Max },
	"commit": func(r *bench.Report) float64 { return r.CommitLatency.Max },
	"acked":  func(r *bench.Report) float64 { return float64(r.CheckedRequestCount) },
	"rst":    func(r *bench.Report) float64 { return float64(r.ResetCount) },
	"rto":    func(r *bench.Report) float64 { return float64(r.RetransmissionTimeoutCount) },
	"lost":   func(r *bench.Report) float64 { return float64(r.LostDatagramCount) },
}

// formatSummary returns one table for the echo cases and one for the database cases.
func formatSummary(jobs []job, reports []bench.Report) string {
	return formatTable(jobs, reports, false, "n >200 gap50 gap99 reqmax rst rto lost") +
		formatTable(jobs, reports, true, "n >200 req50 req99 reqmax commit acked")
}

// formatTable has a row for each case and system, with the highest value of its runs, which are consecutive.
func formatTable(jobs []job, reports []bench.Report, isDatabase bool, headings string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "\t"+strings.ReplaceAll(headings, " ", "\t"))
	hasRows := false
	for first, j := range jobs {
		if j.runIndex > 0 || isDatabase != (j.scenario.Groups[0].Client.Script != "") {
			continue
		}
		end := first + 1
		for end < len(jobs) && jobs[end].runIndex > 0 {
			end++
		}
		fmt.Fprint(table, j.caseName, " ", j.system)
		for heading := range strings.FieldsSeq(headings) {
			var worst float64
			for _, report := range reports[first:end] {
				worst = max(worst, columns[heading](&report))
			}
			fmt.Fprintf(table, "\t%.0f", math.Ceil(worst))
		}
		if slices.ContainsFunc(reports[first:end], func(report bench.Report) bool { return !report.HasPassed() }) {
			fmt.Fprint(table, " FAILED")
		}
		fmt.Fprintln(table)
		hasRows = true
	}
	if !hasRows {
		return ""
	}
	table.Flush()
	return text.String()
}
