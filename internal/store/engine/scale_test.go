package engine

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var existingLogPath = flag.String("log", "", "log directory of a stopped node, for BenchmarkOpenExistingLog")

// BenchmarkOpenExistingLog profiles the replay of a log such as that of tools/enginebench.
func BenchmarkOpenExistingLog(b *testing.B) {
	if *existingLogPath == "" {
		b.Skip("it needs -log")
	}
	for b.Loop() {
		e := newEngine(openTestDirectory(b, *existingLogPath), Options{})
		require.NoError(b, e.load())
		e.activateIndex()
		require.NoError(b, e.closeFiles())
		b.ReportMetric(float64(e.log.writtenPageCount*pageBytes>>20), "replayed-MiB")
		b.ReportMetric(float64(e.index.getCheckpointBytes()>>20), "checkpoint-MiB")
		b.ReportMetric(float64(e.GetStatistics().IndexBytes>>20), "index-MiB")
	}
}
