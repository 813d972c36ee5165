package metrics

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Distribution summarizes a set of values by nearest-rank percentiles. All
// fields are zero for an empty set.
type Distribution struct {
	Count uint64  `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// NewDistribution returns the exact distribution of values, which it sorts.
func NewDistribution(values []float64) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	count := uint64(len(values))
	return buildDistribution(count, values[count-1], func(rank uint64) float64 { return values[rank-1] })
}

// ToMilliseconds converts duration to the unit of the distributions.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func buildDistribution(count uint64, maximum float64, getValue func(rank uint64) float64) Distribution {
	getPercentile := func(permille uint64) float64 { return min(maximum, getValue((count*permille+999)/1000)) }
	return Distribution{Count: count, P50: getPercentile(500), P99: getPercentile(990), P999: getPercentile(999), Max: maximum}
}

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

func (h *histogram) getDistribution() Distribution {
	count := uint64(h.microseconds.TotalCount())
	if count == 0 {
		return Distribution{}
	}
	return buildDistribution(count, ToMilliseconds(h.maximum), func(rank uint64) float64 {
		return float64(h.microseconds.ValueAtPercentile(100*float64(rank)/float64(count))) / 1000
	})
}
