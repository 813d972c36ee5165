package main

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/scenario"
)

func TestEachScenarioHasItsCellsLoad(t *testing.T) {
	require.Len(t, listCells(), 24)
	for _, c := range listCells() {
		parsed, err := scenario.Parse([]byte(c.buildScenario(101)))
		require.NoError(t, err, c)
		group := parsed.Groups[0]
		require.Equal(t, c.latency, parsed.Storage.Latency)
		require.EqualValues(t, c.depth, group.QueueCount*group.QueueDepth)
		require.GreaterOrEqual(t, parsed.Wave.RoundCount*group.Count, 101)
	}
}

func TestOnlySlowCellsOfOneLatencyRunConcurrently(t *testing.T) {
	batches := groupCells(listCells())
	require.ElementsMatch(t, listCells(), slices.Concat(batches...))
	require.Len(t, batches, 14)
	for _, batch := range batches {
		for _, c := range batch[1:] {
			require.Equal(t, batch[0].latency, c.latency)
			require.GreaterOrEqual(t, c.latency, minConcurrentLatency)
		}
	}
}

func TestResultSurvivesItsLine(t *testing.T) {
	expected := result{cell{1024, 2 * time.Second, 128}, modeDrain, true, 100, 3, 1024, 0.5, 1.25, 20010, 4001, 2002, 1800}
	results, err := parseResults(strings.NewReader(resultHeader + "\n" + expected.formatLine()))
	require.NoError(t, err)
	require.Equal(t, []result{expected}, results)

	_, err = parseResults(strings.NewReader(expected.formatLine()))
	require.ErrorContains(t, err, "line 1 is not the header")
	_, err = parseResults(strings.NewReader(resultHeader + "\n" + strings.Replace(expected.formatLine(), "1800", "many", 1)))
	require.ErrorContains(t, err, "line 2")
}

func TestReportMarksSaturationMissesAndFailedRuns(t *testing.T) {
	s := settings{directory: t.TempDir()}
	require.NoError(t, os.WriteFile(s.getResultsPath(), []byte(resultHeader+`
control,1,50,4,true,0,0,0,0,0,0,55,50,80
control,128,50,4,true,0,0,0,0,0,0,55,60,8000
control,1024,50,4,true,0,0,0,0,0,0,20,70,50000
drainless,128,50,4,true,100,0,128,1,5,9,115,60,8000
drainless,128,50,4,true,100,0,128,1,6,9,116,60,8000
drainless,1024,50,4,true,100,0,1024,1,49,60,80,70,50000
drainless,1024,50,4,true,100,0,1024,1,50,60,80,70,50000
drain,1024,50,4,false,100,0,0,60,1200,1300,90,70,50000
`), 0o644))
	var table strings.Builder
	require.ErrorContains(t, s.reportResults(&table), "a run was invalid")
	require.Contains(t, table.String(), "| 4 KiB | 128 | 50 | 60 |  | 128 | 5.0 / **6.0** |  | 115 / **116** | 55 |  |\n")
	require.Contains(t, table.String(), "| 4 KiB | 1,024 | 50 | 70 | yes | 1,024 | 49 / **50** | **1,200 (failed)** | 80 / 80 | 20 | **90 (failed)** |\n")

	text, err := os.ReadFile(filepath.Join(s.directory, "sweep.svg"))
	require.NoError(t, err)
	var image struct {
		Tooltips []string `xml:"g>g>circle>title"`
	}
	require.NoError(t, xml.Unmarshal(text, &image))
	require.Subset(t, image.Tooltips, []string{"6.00 ms", "1200.00 ms"})
	require.NotContains(t, image.Tooltips, "5.00 ms", "only the worst run is plotted")
}

func TestBadFlagsAreNamed(t *testing.T) {
	for _, arguments := range [][]string{{"-passes", "default"}, {"-cells", "depth2-"}, {"-cells", "("}, {"-handoffs", "0"}} {
		_, err := parseFlags(arguments)
		require.ErrorContains(t, err, arguments[0])
	}
}
