package htmlreport

import (
	"cmp"
	"math"
	"slices"

	"github.com/dustin/go-humanize"
)

const (
	// maxPointCount bounds a series in the file, whatever the size of the run.
	maxPointCount = 1500
	colorCount    = 5
	// minLogValue is where a logarithmic axis draws zero.
	minLogValue = 0.001
)

// Plot is a set of series with common axes. No coordinate is negative, except a linear x.
type Plot struct {
	Title, XLabel string
	IsLogarithmic bool
	// HasIntegerY omits the ticks between whole numbers.
	HasIntegerY bool
	// XCategories, if set, labels the x values 0, 1, 2 and so on.
	XCategories []string
	Series      []Series
}

// Series is drawn in one color.
type Series struct {
	Name   string
	IsLine bool
	Points []Point
}

// Point gets a marker if it has a Label, which is its tooltip.
type Point struct {
	X, Y  float64
	Label string
}

// drawing is a Plot in the coordinates of its SVG element.
type drawing struct {
	Title, XLabel                           string
	Width, Height, Left, Right, Top, Bottom float64
	XTicks, YTicks                          []tick
	Traces                                  []trace
}

type tick struct {
	Position float64
	Label    string
}

type trace struct {
	Series
	ColorIndex int
}

// axis maps the values from low to high, after transform, to the positions from start to end.
type axis struct {
	transform             func(float64) float64
	low, high, start, end float64
	tickValues            []float64
}

func (a axis) getPosition(value float64) float64 {
	return math.Round(10*(a.start+(a.end-a.start)*(a.transform(value)-a.low)/(a.high-a.low))) / 10
}

func (a axis) listTicks() (ticks []tick) {
	for _, value := range a.tickValues {
		ticks = append(ticks, tick{a.getPosition(value), humanize.Commaf(math.Round(value*1e6) / 1e6)})
	}
	return ticks
}

// newLinearAxis covers zero and the values, in about five steps of 1, 2 or 5 times a power of ten.
func newLinearAxis(minimum, maximum, start, end float64) axis {
	minimum, maximum = min(minimum, 0), max(maximum, minLogValue)
	target := (maximum - minimum) / 6
	step := math.Pow(10, math.Floor(math.Log10(target)))
	for _, factor := range []float64{1, 2, 5, 10} {
		if step*factor >= target {
			step *= factor
			break
		}
	}
	first, last := math.Floor(minimum/step), math.Ceil(maximum/step)
	a := axis{transform: func(value float64) float64 { return value }, low: first * step, high: last * step, start: start, end: end}
	for index := first; index <= last; index++ {
		a.tickValues = append(a.tickValues, index*step)
	}
	return a
}

func newLogarithmicAxis(minimum, maximum, start, end float64) axis {
	a := axis{transform: func(value float64) float64 { return math.Log10(max(value, minLogValue)) }, start: start, end: end}
	a.low = math.Floor(a.transform(minimum))
	a.high = max(math.Ceil(a.transform(maximum)), a.low+1)
	for exponent := a.low; exponent <= a.high; exponent++ {
		a.tickValues = append(a.tickValues, math.Pow(10, exponent))
	}
	return a
}

func compareX(a, b Point) int { return cmp.Compare(a.X, b.X) }
func compareY(a, b Point) int { return cmp.Compare(a.Y, b.Y) }

// reducePoints sorts by x and keeps the extremes of each run of points, so that no outlier is lost.
func reducePoints(points []Point) []Point {
	points = slices.SortedStableFunc(slices.Values(points), compareX)
	if len(points) <= maxPointCount {
		return points
	}
	var reduced []Point
	for run := range slices.Chunk(points, 2*len(points)/maxPointCount+1) {
		reduced = append(reduced, slices.MinFunc(run, compareY), slices.MaxFunc(run, compareY))
	}
	slices.SortStableFunc(reduced, compareX)
	return reduced
}

func drawPlot(plot Plot) (d drawing, hasPoints bool) {
	d = drawing{Title: plot.Title, XLabel: plot.XLabel, Width: 560, Height: 280, Left: 64, Right: 536, Top: 10, Bottom: 240}
	var all []Point
	for index, series := range plot.Series {
		if series.Points = reducePoints(series.Points); len(series.Points) > 0 {
			d.Traces, all = append(d.Traces, trace{series, index % colorCount}), append(all, series.Points...)
		}
	}
	if len(all) == 0 {
		return d, false
	}
	newYAxis := newLinearAxis
	if plot.IsLogarithmic {
		newYAxis = newLogarithmicAxis
	}
	xAxis := newLinearAxis(slices.MinFunc(all, compareX).X, slices.MaxFunc(all, compareX).X, d.Left, d.Right)
	yAxis := newYAxis(slices.MinFunc(all, compareY).Y, slices.MaxFunc(all, compareY).Y, d.Bottom, d.Top)
	if plot.HasIntegerY {
		yAxis.tickValues = slices.DeleteFunc(yAxis.tickValues, func(value float64) bool { return value != math.Trunc(value) })
	}
	d.XTicks, d.YTicks = xAxis.listTicks(), yAxis.listTicks()
	if len(plot.XCategories) > 0 {
		xAxis.low, xAxis.high, d.XTicks = -0.25, float64(len(plot.XCategories))-0.75, nil
		for index, label := range plot.XCategories {
			d.XTicks = append(d.XTicks, tick{xAxis.getPosition(float64(index)), label})
		}
	}
	for _, drawn := range d.Traces {
		for index, point := range drawn.Points {
			drawn.Points[index] = Point{xAxis.getPosition(point.X), yAxis.getPosition(point.Y), point.Label}
		}
	}
	return d, true
}
