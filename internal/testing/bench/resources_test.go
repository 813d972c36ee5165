package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSummaryHasThePeakOfEachQuarter(t *testing.T) {
	var samples []ResourceSample
	for index, descriptorCount := range []uint64{5, 1, 2, 7, 3, 3, 4, 1200} {
		samples = append(samples, ResourceSample{float64(index), map[string]ResourceUsage{"host": {DescriptorCount: descriptorCount, FileBytes: uint64(index) << 20}}})
	}
	var text strings.Builder
	writeResourcePeaks(&text, samples[1:])
	require.Empty(t, text.String())
	writeResourcePeaks(&text, samples)
	require.Contains(t, text.String(), "Descriptors\tpeak in each quarter of the run\n\thost: 5 7 3 1,200\n")
	require.Contains(t, text.String(), "Files (MiB)\tpeak in each quarter of the run\n\thost: 1 3 5 7\n")
	require.Len(t, buildResourcePlots(samples)[1].Series[0].Points, len(samples))
}
