package server

import (
	"context"
	"runtime/debug"
	"time"
)

const (
	// maxIndexGarbageBytes bounds the garbage that the index's size allows for.
	maxIndexGarbageBytes = 512 << 20
	minGCPercent         = 10
	defaultGCPercent     = 100
)

// computeGCPercent returns the GOGC for an index of indexBytes. The default would
// let garbage grow to the size of the index, although the collector's work does
// not grow with it: the index has almost no pointers.
func computeGCPercent(indexBytes uint64) int {
	return int(max(minGCPercent, defaultGCPercent*maxIndexGarbageBytes/max(indexBytes, maxIndexGarbageBytes)))
}

// adjustGCPercent leaves GOGC alone until the index exceeds maxIndexGarbageBytes.
func (d *daemon) adjustGCPercent(ctx context.Context) {
	ticker := time.NewTicker(10 * time.Second)
	defer ticker.Stop()
	for currentPercent := defaultGCPercent; ; {
		if percent := computeGCPercent(d.engine.GetStatistics().IndexBytes); percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
