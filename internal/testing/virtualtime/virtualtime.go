// Package virtualtime runs tests under testing/synctest.
package virtualtime

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

var maxProcsMutex sync.Mutex

// RunTest is synctest.Test with GOMAXPROCS set to 1. All timers of a bubble share one context of the
// race detector, which crashes if two threads receive from expired timers at the same time.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	maxProcsMutex.Lock()
	defer maxProcsMutex.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test) //nolint:forbidigo // This is the permitted call.
}
