// Package startup makes a short command cheap. By default, one spends over half of its
// CPU time on garbage collections and thread switches, and on a busy machine
// each switch waits for a CPU. See journal/fleet-scale.md.
//
// Importing it changes the whole process, so only a main package may.
package startup

// Go initializes the first package, by import path, whose imports are initialized.
// So this one precedes etcd's as long as it has no import that follows them.
import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// gcPercent moves the first collection from a heap of 4 MiB, which package initialization can reach, to 32 MiB.
const gcPercent = 800

var originalGCPercent = debug.SetGCPercent(gcPercent)

// etcd's packages register over 100 metrics in the default registry, which no endpoint serves. Each
// registration waits for a new goroutine, which costs two thread switches during initialization.
func init() { prometheus.DefaultRegisterer = discardingRegisterer{} }

type discardingRegisterer struct{}

func (discardingRegisterer) Register(prometheus.Collector) error  { return nil }
func (discardingRegisterer) MustRegister(...prometheus.Collector) {}
func (discardingRegisterer) Unregister(prometheus.Collector) bool { return false }

// LimitRuntime sets GOMAXPROCS to 1. restore returns it and GOGC to the
// process's own settings, and does nothing after its first call.
func LimitRuntime() (restore func()) {
	processorCount := runtime.GOMAXPROCS(1)
	return sync.OnceFunc(func() {
		debug.SetGCPercent(originalGCPercent)
		if os.Getenv("GOMAXPROCS") == "" {
			// Unlike a fixed count, the default follows changes of the CPU limit.
			runtime.SetDefaultGOMAXPROCS()
		} else {
			runtime.GOMAXPROCS(processorCount)
		}
	})
}
