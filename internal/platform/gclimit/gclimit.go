// Package gclimit bounds the garbage of a large heap, which by default grows to the size of the live data.
package gclimit

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"drainless/internal/platform/clock"
)

const (
	minPercent     = 10
	defaultPercent = 100
)

// ComputePercent returns the GOGC with which heapBytes allows for at most maxGarbageBytes.
func ComputePercent(heapBytes, maxGarbageBytes uint64) int {
	return int(max(minPercent, defaultPercent*maxGarbageBytes/max(heapBytes, maxGarbageBytes)))
}

// AdjustPercent returns when ctx ends. It leaves GOGC alone until getHeapBytes exceeds maxGarbageBytes.
func AdjustPercent(ctx context.Context, getHeapBytes func() uint64, maxGarbageBytes uint64) {
	for currentPercent := defaultPercent; ctx.Err() == nil; _ = clock.Sleep(ctx, time.Second) {
		if percent := ComputePercent(getHeapBytes(), maxGarbageBytes); percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}

// GetLiveBytes returns the size of the heap after the last collection.
func GetLiveBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
