package server

import "sync"

// signal wakes one goroutine. Any number of raises before it runs cost one wake-up.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// broadcast is a condition variable whose waiters can be cancelled. The zero
// value is ready, and allocates only while a goroutine waits.
type broadcast struct {
	mutex   sync.Mutex
	changed chan struct{}
}

// notifyAll makes the waiters evaluate their conditions again.
func (b *broadcast) notifyAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// waitWhile returns once isBlocked reports false or done is closed.
func (b *broadcast) waitWhile(done <-chan struct{}, isBlocked func() bool) {
	for isBlocked() {
		b.mutex.Lock()
		if b.changed == nil {
			b.changed = make(chan struct{})
		}
		changed := b.changed
		b.mutex.Unlock()
		if !isBlocked() {
			return
		}
		select {
		case <-changed:
		case <-done:
			return
		}
	}
}
