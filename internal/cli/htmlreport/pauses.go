package htmlreport

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"drainless/internal/platform/stats"
)

const longestPauseCount = 10

// Pause is one pause of a guest.
type Pause struct {
	// Source and ResumeHost are equal after a rollback.
	VMName, Source, ResumeHost string
	// Start counts from the start of the wave.
	Start, Duration time.Duration
	CarriedCount    uint32
}

// NamedDistribution is a row of a table or a line of a plot.
type NamedDistribution struct {
	Name string
	stats.Distribution
}

// FormatMilliseconds returns a time with its unit.
func FormatMilliseconds(milliseconds float64) string { return fmt.Sprintf("%.2f ms", milliseconds) }

// NewPausePlot shows each pause at its start.
func NewPausePlot(pauses []Pause) Plot {
	series := []Series{{Name: "moved"}, {Name: "rolled back"}}
	for _, pause := range pauses {
		target := &series[0]
		if pause.ResumeHost == pause.Source {
			target = &series[1]
		}
		milliseconds := stats.ToMilliseconds(pause.Duration)
		target.Points = append(target.Points, Point{pause.Start.Seconds(), milliseconds, pause.VMName + ": " + FormatMilliseconds(milliseconds)})
	}
	return Plot{Title: "Guest pauses (ms)", XLabel: "seconds from the start", Series: series}
}

// NewLongestPauseTable lists the longest pauses.
func NewLongestPauseTable(pauses []Pause) Table {
	table := Table{Title: "Longest pauses", Header: []string{"VM", "From", "Resumed on", "Start (s)", "Pause (ms)", "Carried requests"}, FirstNumberColumn: 3}
	sorted := slices.SortedFunc(slices.Values(pauses), func(a, b Pause) int { return cmp.Compare(b.Duration, a.Duration) })
	for _, pause := range sorted[:min(len(sorted), longestPauseCount)] {
		table.Rows = append(table.Rows, []string{
			pause.VMName, pause.Source, pause.ResumeHost,
			fmt.Sprintf("%.2f", pause.Start.Seconds()), fmt.Sprintf("%.2f", stats.ToMilliseconds(pause.Duration)), fmt.Sprint(pause.CarriedCount),
		})
	}
	return table
}

var percentileNames = []string{"p50", "p99", "p99.9", "max"}

func (d NamedDistribution) listPercentiles() []float64 { return []float64{d.P50, d.P99, d.P999, d.Max} }

// NewPercentilePlot has a line for each distribution of milliseconds that is not empty.
func NewPercentilePlot(title string, distributions ...NamedDistribution) Plot {
	plot := Plot{Title: title + " (ms, log scale)", IsLogarithmic: true, XCategories: percentileNames}
	for _, distribution := range distributions {
		series := Series{Name: distribution.Name, IsLine: true}
		for index, value := range distribution.listPercentiles() {
			series.Points = append(series.Points, Point{float64(index), value, distribution.Name + ": " + FormatMilliseconds(value)})
		}
		if distribution.Count > 0 {
			plot.Series = append(plot.Series, series)
		}
	}
	return plot
}

// NewDistributionTable has a row for each distribution that is not empty.
func NewDistributionTable(title string, distributions ...NamedDistribution) Table {
	table := Table{Title: title, Header: append([]string{"", "count"}, percentileNames...), FirstNumberColumn: 1}
	for _, distribution := range distributions {
		row := []string{distribution.Name, strconv.FormatUint(distribution.Count, 10)}
		for _, value := range distribution.listPercentiles() {
			row = append(row, fmt.Sprintf("%.2f", value))
		}
		if distribution.Count > 0 {
			table.Rows = append(table.Rows, row)
		}
	}
	return table
}
