package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

const (
	// A cell saturates the store if its median request takes this many times as long as at depth 1.
	saturationFactor = 1.25

	maxPauseMs          = 5
	maxSaturatedPauseMs = 50
)

// summary has the runs of one cell.
type summary struct {
	cell
	runs map[string][]result
	// unloadedRequestP50 is the median request latency of the control runs at depth 1, or zero.
	unloadedRequestP50 float64
}

// summarizeResults omits the cells without a result.
func summarizeResults(results []result) (summaries []summary) {
	byCell := map[cell]summary{}
	for _, c := range listCells() {
		s := summary{cell: c, runs: map[string][]result{}}
		for _, r := range results {
			if r.cell == c {
				s.runs[r.mode] = append(s.runs[r.mode], r)
			}
		}
		byCell[c] = s
		s.unloadedRequestP50 = byCell[cell{1, c.latency, c.blockKiB}].getRoundTrip()
		if len(s.runs) > 0 {
			summaries = append(summaries, s)
		}
	}
	return summaries
}

func getPauseP99(r result) float64 { return r.pauseP99 }
func getStallP99(r result) float64 { return r.stallP99 }

// getHighest returns zero if the cell has no run in mode.
func (s summary) getHighest(mode string, getValue func(result) float64) (highest float64) {
	for _, r := range s.runs[mode] {
		highest = max(highest, getValue(r))
	}
	return highest
}

// getRoundTrip returns the median request latency without a wave, in milliseconds.
func (s summary) getRoundTrip() float64 {
	return s.getHighest(modeControl, func(r result) float64 { return r.requestP50 })
}

// isSaturated is false without the control runs that decide it.
func (s summary) isSaturated() bool {
	return s.unloadedRequestP50 > 0 && s.getRoundTrip() > saturationFactor*s.unloadedRequestP50
}

func (s summary) isPauseMissed(pauseP99 float64) bool {
	if s.isSaturated() {
		return pauseP99 >= maxSaturatedPauseMs
	}
	return pauseP99 > maxPauseMs
}

func (s summary) isStallMissed(stallP99 float64) bool {
	return s.getRoundTrip() > 0 && stallP99 > s.getHighest(modeControl, getStallP99)+s.getRoundTrip()
}

// formatFigure keeps two significant digits, or all digits of an integer part.
func formatFigure(value float64) string {
	if value >= 9.95 {
		return humanize.FormatFloat("#,###.", value)
	}
	return fmt.Sprintf("%#.2g", value)
}

// formatRuns lists one figure of each run in mode. isMissed may be nil.
func (s summary) formatRuns(mode string, getValue func(result) float64, isMissed func(float64) bool) string {
	var texts []string
	for _, r := range s.runs[mode] {
		text := formatFigure(getValue(r))
		switch {
		case !r.hasPassed:
			text = "**" + text + " (failed)**"
		case isMissed != nil && isMissed(getValue(r)):
			text = "**" + text + "**"
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " / ")
}

// writeTable writes a Markdown table, with the missed targets in bold.
func writeTable(output io.Writer, summaries []summary) {
	header := []string{"Block", "Depth", "Latency", "Round trip", "Saturated", "Carried", "Pause p99", "Drain: pause p99", "I/O stall p99", "Control: I/O stall p99", "Drain: I/O stall p99"}
	writeRow := func(texts ...string) { fmt.Fprintf(output, "| %s |\n", strings.Join(texts, " | ")) }
	writeRow(header...)
	writeRow(slices.Repeat([]string{"---"}, len(header))...)
	for _, s := range summaries {
		saturated := ""
		if s.isSaturated() {
			saturated = "yes"
		}
		writeRow(fmt.Sprintf("%d KiB", s.blockKiB), humanize.Comma(int64(s.depth)), humanize.Comma(s.latency.Milliseconds()),
			s.formatRuns(modeControl, func(r result) float64 { return r.requestP50 }, nil), saturated,
			humanize.Commaf(s.getHighest(modeDefault, func(r result) float64 { return r.carriedP50 })),
			s.formatRuns(modeDefault, getPauseP99, s.isPauseMissed), s.formatRuns(modeDrain, getPauseP99, nil),
			s.formatRuns(modeDefault, getStallP99, s.isStallMissed), s.formatRuns(modeControl, getStallP99, nil), s.formatRuns(modeDrain, getStallP99, nil))
	}
}
