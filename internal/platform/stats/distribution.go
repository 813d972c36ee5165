// Package stats summarizes measurements for reports.
package stats

import (
	"slices"
	"time"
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
	return BuildDistribution(count, values[count-1], func(rank uint64) float64 { return values[rank-1] })
}

// ToMilliseconds converts duration to the unit of the distributions.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// BuildDistribution returns the distribution of count values, given the value at each rank from 1.
func BuildDistribution(count uint64, maximum float64, getValue func(rank uint64) float64) Distribution {
	getPercentile := func(permille uint64) float64 { return min(maximum, getValue((count*permille+999)/1000)) }
	return Distribution{Count: count, P50: getPercentile(500), P99: getPercentile(990), P999: getPercentile(999), Max: maximum}
}
