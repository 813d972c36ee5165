package engine

import "sync"

// spinCount makes a waiter poll for about 20 µs, the cost of a sleep and a wake-up.
const spinCount = 20_000

// spinningMutex polls for longer than sync.Mutex does before it sleeps. Most holds
// of the engine's mutex last about a microsecond, and a waiter that sleeps stalls
// its connection until a thread has been woken. See journal/decisions/io-path.md.
type spinningMutex struct{ sync.Mutex }

func (m *spinningMutex) Lock() {
	for range spinCount {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
