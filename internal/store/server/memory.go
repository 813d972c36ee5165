package server

import (
	"context"
	"sync/atomic"

	"drainless/internal/platform/gclimit"
	"drainless/internal/store/engine"
)

// maxIndexGarbageBytes bounds the garbage that the index's size allows for. The
// collector's work does not grow with the index, which has almost no pointers.
const maxIndexGarbageBytes = 128 << 20

// limitGarbage adjusts GOGC until stop. Until opened has the engine, the index is all of the heap.
func limitGarbage(opened *atomic.Pointer[engine.Engine]) (stop func()) {
	getIndexBytes := func() uint64 {
		if e := opened.Load(); e != nil {
			return e.GetStatistics().IndexBytes
		}
		return gclimit.GetLiveBytes()
	}
	ctx, cancel := context.WithCancel(context.Background())
	go gclimit.AdjustPercent(ctx, getIndexBytes, maxIndexGarbageBytes)
	return cancel
}
