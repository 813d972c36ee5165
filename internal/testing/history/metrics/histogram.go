package metrics

import (
	"time"

	"drainless/internal/platform/stats"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maxHistogramLatency = time.Hour

// histogram holds latencies to three significant digits, and their exact maximum.
type histogram struct {
	microseconds *hdrhistogram.Histogram
	maximum      time.Duration
}

func newHistogram() histogram {
	return histogram{microseconds: hdrhistogram.New(1, maxHistogramLatency.Microseconds(), 3)}
}

func (h *histogram) addLatency(latency time.Duration) {
	h.maximum = max(h.maximum, latency)
	// RecordValue fails only outside the range to which the value is clamped.
	_ = h.microseconds.RecordValue(min(max(latency, 0), maxHistogramLatency).Microseconds())
}

func (h *histogram) merge(other *histogram) {
	h.maximum = max(h.maximum, other.maximum)
	h.microseconds.Merge(other.microseconds)
}

func (h *histogram) getDistribution() stats.Distribution {
	count := uint64(h.microseconds.TotalCount())
	if count == 0 {
		return stats.Distribution{}
	}
	return stats.BuildDistribution(count, stats.ToMilliseconds(h.maximum), func(rank uint64) float64 {
		return float64(h.microseconds.ValueAtPercentile(100*float64(rank)/float64(count))) / 1000
	})
}
