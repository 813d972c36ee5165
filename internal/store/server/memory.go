package server

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"drainless/internal/store/engine"
)

const (
	// maxIndexGarbageBytes bounds the garbage that the index's size allows for.
	maxIndexGarbageBytes = 512 << 20
	minGCPercent         = 10
	defaultGCPercent     = 100
	gcAdjustmentInterval = time.Second
)

// computeGCPercent returns the GOGC for an index of indexBytes. The default would
// let garbage grow to the size of the index, although most of that has no pointers
// and costs the collector nothing.
func computeGCPercent(indexBytes uint64) int {
	return int(max(minGCPercent, defaultGCPercent*maxIndexGarbageBytes/max(indexBytes, maxIndexGarbageBytes)))
}

// limitGarbage adjusts GOGC until stop, once the index exceeds maxIndexGarbageBytes.
// Until opened has the engine, the index is all of the live heap.
func limitGarbage(opened *atomic.Pointer[engine.Engine]) (stop func()) {
	getIndexBytes := func() uint64 {
		if e := opened.Load(); e != nil {
			return e.GetStatistics().IndexBytes
		}
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	ctx, cancel := context.WithCancel(context.Background())
	currentPercent := defaultGCPercent
	go runPeriodically(ctx, gcAdjustmentInterval, func() {
		if percent := computeGCPercent(getIndexBytes()); percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	})
	return cancel
}
