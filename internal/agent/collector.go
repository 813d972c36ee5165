package agent

import (
	"runtime/debug"
	"sync"
	"time"
)

// collectorSuspension is held while the garbage collector is off. It is global
// because the collector is.
var collectorSuspension sync.Mutex

// suspendCollector keeps the garbage collector off for duration, unless it is off
// already. A cycle among a barrier's pauses delays all of them by milliseconds.
func suspendCollector(duration time.Duration) {
	if collectorSuspension.TryLock() {
		percent := debug.SetGCPercent(-1)
		time.AfterFunc(duration, func() {
			debug.SetGCPercent(percent)
			collectorSuspension.Unlock()
		})
	}
}
