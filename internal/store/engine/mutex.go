package engine

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// spinCount makes a waiter poll for about 20 µs, the cost of a sleep and a wake-up.
const spinCount = 20_000

// spinningMutex polls for longer than sync.Mutex does before it sleeps. Most holds
// of the engine's mutex last about a microsecond, and a waiter that sleeps stalls
// its connection until a thread has been woken. See journal/decisions/io-path.md.
type spinningMutex struct {
	sync.Mutex
	sleeperCount atomic.Int32
}

func (m *spinningMutex) Lock() {
	for range spinCount {
		if m.TryLock() {
			return
		}
	}
	m.sleeperCount.Add(1)
	m.Mutex.Lock()
	m.sleeperCount.Add(-1)
}

// yield lets sleeping waiters run between two parts of a long operation. Any state may change meanwhile.
func (m *spinningMutex) yield() {
	if m.sleeperCount.Load() > 0 {
		m.Unlock()
		runtime.Gosched()
		m.Lock()
	}
}
