package main

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"drainless/internal/cli/htmlreport"
)

var plottedFigures = []struct {
	name, mode string
	getValue   func(result) float64
}{
	{"Pause p99", modeDefault, getPauseP99},
	{"Pause p99, drain", modeDrain, getPauseP99},
	{"I/O stall p99", modeDefault, getStallP99},
	{"I/O stall p99, control", modeControl, getStallP99},
}

// writePlots draws the worst run of each cell, in one plot per depth and block size.
func writePlots(path string, summaries []summary) error {
	var categories []string
	for _, latency := range latencies {
		categories = append(categories, latency.String())
	}
	var plots []htmlreport.Plot
	for _, depth := range depths {
		for _, blockKiB := range blockSizes {
			plot := htmlreport.Plot{
				Title:  fmt.Sprintf("Depth %s, %d KiB (ms, log scale)", humanize.Comma(int64(depth)), blockKiB),
				XLabel: "storage latency", IsLogarithmic: true, XCategories: categories,
			}
			for _, figure := range plottedFigures {
				series := htmlreport.Series{Name: figure.name, IsLine: true}
				for _, s := range summaries {
					if value := s.getHighest(figure.mode, figure.getValue); s.depth == depth && s.blockKiB == blockKiB && value > 0 {
						series.Points = append(series.Points, htmlreport.Point{
							X: float64(slices.Index(latencies, s.latency)), Y: value, Label: htmlreport.FormatMilliseconds(value),
						})
					}
				}
				plot.Series = append(plot.Series, series)
			}
			plots = append(plots, plot)
		}
	}
	return htmlreport.WritePlotGrid(path, plots, len(blockSizes))
}
