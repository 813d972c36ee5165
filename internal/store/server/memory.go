package server

import (
	"context"
	"sync/atomic"

	"drainless/internal/platform/garbage"
	"drainless/internal/store/engine"
)

// maxIndexGarbageBytes bounds the garbage that the index's size allows for. Most of the index has no pointers, and costs the collector nothing.
const maxIndexGarbageBytes = 512 << 20

// limitGarbage adjusts GOGC until stop, once the index exceeds maxIndexGarbageBytes.
// Until opened has the engine, the index is all of the live heap.
func limitGarbage(opened *atomic.Pointer[engine.Engine]) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	garbage.StartLimiter(ctx, maxIndexGarbageBytes, func() uint64 {
		if e := opened.Load(); e != nil {
			return e.GetStatistics().IndexBytes
		}
		return garbage.GetLiveBytes()
	})
	return cancel
}
