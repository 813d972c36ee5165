package htmlreport

const (
	legendHeight       = 30
	legendEntryWidth   = 210
	panelHeadingHeight = 26
)

type gridPanel struct {
	drawing
	X, Y float64
}

type legendEntry struct {
	trace
	X, Y float64
}

// WritePlotGrid writes an SVG file with columnCount plots per row. They share one
// legend, so each must list the same series. A plot without points leaves a gap.
func WritePlotGrid(path string, plots []Plot, columnCount int) error {
	var view struct {
		Width, Height float64
		Legend        []legendEntry
		Panels        []gridPanel
	}
	for index, plot := range plots {
		plotted, hasPoints := drawPlot(plot)
		x := float64(index%columnCount) * plotted.Width
		y := legendHeight + panelHeadingHeight + float64(index/columnCount)*(plotted.Height+panelHeadingHeight)
		view.Width, view.Height = max(view.Width, x+plotted.Width), y+plotted.Height
		if hasPoints {
			view.Panels = append(view.Panels, gridPanel{plotted, x, y})
		}
		if len(plotted.Traces) > len(view.Legend) {
			view.Legend = nil
			for traceIndex, drawn := range plotted.Traces {
				view.Legend = append(view.Legend, legendEntry{drawn, plotted.Left + float64(traceIndex)*legendEntryWidth, legendHeight / 2})
			}
		}
	}
	return writeTemplate(path, "grid", view)
}
