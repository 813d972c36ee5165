package htmlreport

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"

	"drainless/internal/platform/stats"
)

func renderPage(t *testing.T, page Page) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.html")
	require.NoError(t, page.WriteFile(path))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotRegexp(t, `NaN|Inf|ZgotmplZ`, string(contents))
	return string(contents)
}

func TestNamesStayText(t *testing.T) {
	for _, name := range []string{"<script>", `"></title></svg><script src=x></script><img src=x>`} {
		pauses := []Pause{{VMName: name, Source: name, ResumeHost: name, Duration: time.Millisecond}}
		distribution := NamedDistribution{name, stats.NewDistribution([]float64{0})}
		document, err := html.Parse(strings.NewReader(renderPage(t, Page{
			Title: name, Subtitle: name, Verdict: name, Figures: []Figure{{name, name}}, Problems: []string{name},
			Plots:  []Plot{NewPausePlot(pauses), NewPercentilePlot(name, distribution)},
			Tables: []Table{NewLongestPauseTable(pauses), NewDistributionTable(name, distribution)},
		})))
		require.NoError(t, err)
		cellCount := 0
		for node := range document.Descendants() {
			if node.Type == html.ElementNode {
				require.NotContains(t, []string{"script", "img", "link"}, node.Data)
			} else if node.Type == html.TextNode && node.Data == name && node.Parent.Data == "td" {
				cellCount++
			}
		}
		require.Equal(t, 4, cellCount)
	}
}

func TestLargeWaveKeepsItsOutlierInASmallFile(t *testing.T) {
	pauses := make([]Pause, 45_000)
	for index := range pauses {
		pauses[index] = Pause{VMName: "vm", Source: "a", ResumeHost: "b", Start: time.Duration(index) * time.Second, Duration: time.Millisecond}
	}
	pauses[31_234].VMName, pauses[31_234].Duration = "outlier", 90*time.Millisecond
	text := renderPage(t, Page{Plots: []Plot{NewPausePlot(pauses)}})
	require.Contains(t, text, "outlier: 90.00 ms")
	require.Less(t, len(text), 200_000)
}

func TestEmptyPlotsAndTablesAreOmitted(t *testing.T) {
	text := renderPage(t, Page{Plots: []Plot{NewPausePlot(nil), NewPercentilePlot("", NamedDistribution{})}, Tables: []Table{NewLongestPauseTable(nil)}})
	require.NotContains(t, text, "<svg")
	require.NotContains(t, text, "<table")
}
