package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The chunks of TestCrashRecoveryMatchesModel are so sparse that each has one index page.
func TestCrashRecoveryWithSeveralIndexPagesPerChunk(t *testing.T) {
	skipInRaceBuild(t)
	sparseStarts := clusterStarts
	t.Cleanup(func() { clusterStarts = sparseStarts })
	clusterStarts = nil
	for start := uint64(0); start < ChunkBlocks; start += clusterBlocks {
		clusterStarts = append(clusterStarts, start)
	}
	denseStepCount := 0
	for seed := range max(*seedCount/5, 4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			setIndexCacheBytes(t, []int64{eagerCacheBytes, 512, smallCacheBytes}[seed%3])
			r := newCrashRun(t, seed)
			for stepIndex := range 900 {
				if stepIndex%300 == 0 {
					r.fillClusters()
				}
				r.step()
				if set := r.engine.getSegment(SegmentKey{}).findChunk(0).getPageSet(); set != nil && set.countEntryPages() > 1 {
					denseStepCount++
				}
			}
			r.reopen()
		})
	}
	t.Logf("%d steps had several index pages", denseStepCount)
	require.Positive(t, denseStepCount)
}

// fillClusters writes a settled version with data to every cluster of the first segment.
func (r *crashRun) fillClusters() {
	for _, start := range clusterStarts {
		extent := r.drawExtent()
		if extent.FirstBlock, extent.BlockCount = start, clusterBlocks; !extent.IsZero {
			position, err := r.engine.WriteSettled(SegmentKey{}, newWrite(SegmentKey{}, extent))
			r.record(position, err, func(m model) { m.ensureSegment(SegmentKey{}).write(extent, true) })
		}
	}
}
