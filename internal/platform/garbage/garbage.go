// Package garbage sets the pace of the garbage collector for a process with a large, long-lived heap.
package garbage

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	minPercent, defaultPercent = 10, 100
	adjustmentInterval         = time.Second
)

// ComputePercent returns the GOGC that allows maxGarbageBytes for a heap of liveBytes. The default would let garbage grow to the size of that heap.
func ComputePercent(liveBytes, maxGarbageBytes uint64) int {
	return int(max(minPercent, defaultPercent*maxGarbageBytes/max(liveBytes, maxGarbageBytes)))
}

// GetLiveBytes returns the heap that the last collection has found in use.
func GetLiveBytes() uint64 { return readMetric("/gc/heap/live:bytes") }

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// Limiter adjusts GOGC.
type Limiter struct {
	pauses chan (<-chan struct{})
}

// StartLimiter applies ComputePercent until ctx ends. It leaves GOGC alone while getLiveBytes is at most maxGarbageBytes.
func StartLimiter(ctx context.Context, maxGarbageBytes uint64, getLiveBytes func() uint64) *Limiter {
	l := &Limiter{pauses: make(chan (<-chan struct{}), 1)}
	go func() {
		ticker := time.NewTicker(adjustmentInterval)
		defer ticker.Stop()
		for currentPercent := defaultPercent; ; {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			case resumed := <-l.pauses:
				if currentPercent == defaultPercent {
					continue
				}
				debug.SetGCPercent(-1)
				<-resumed
				// Without a goal, this collection makes no other goroutine assist.
				runtime.GC()
				currentPercent = -1
			}
			if percent := ComputePercent(getLiveBytes(), maxGarbageBytes); percent != currentPercent {
				currentPercent = percent
				debug.SetGCPercent(percent)
			}
		}
	}()
	return l
}

// Pause starts no collection of a large heap until resume, which may be called repeatedly. It is for urgent work that allocates little garbage.
func (l *Limiter) Pause() (resume func()) {
	ctx, cancel := context.WithCancel(context.Background())
	select {
	case l.pauses <- ctx.Done():
	default:
	}
	return cancel
}
