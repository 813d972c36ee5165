package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A proxy that carries a whole wave, or too many handshakes, starves its own heartbeats.
func TestEachWaveIsSpreadOverAllProxies(t *testing.T) {
	for _, hostCount := range []int{80, 4002, 40_000} {
		s := settings{hostCount: hostCount}
		var allIndexes []int
		for proxyIndex := range s.getProxyCount() {
			indexes := s.listProxyHosts(proxyIndex)
			require.LessOrEqual(t, len(indexes), maxHostsPerProxy)
			waveShare, _ := slices.BinarySearch(indexes, s.getWaveHostCount())
			require.InDelta(t, s.getWaveHostCount()/s.getProxyCount(), waveShare, 1)
			allIndexes = append(allIndexes, indexes...)
		}
		require.Len(t, allIndexes, hostCount)
		slices.Sort(allIndexes)
		require.Len(t, slices.Compact(allIndexes), hostCount)
	}
}
