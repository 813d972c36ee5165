package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"drainless/internal/store/engine"
)

// durability tracks the durable position and the actions that wait for it.
type durability struct {
	position atomic.Uint64
	mutex    sync.Mutex
	waiters  []durabilityWaiter
}

type durabilityWaiter struct {
	position engine.Position
	action   func()
	// isRecord marks an action that must run before any reply at position leaves.
	isRecord bool
}

// NotifyDurable releases the replies that waited for position.
func (n *Node) NotifyDurable(position engine.Position) {
	d := &n.durability
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if position <= d.position.Load() {
		return
	}
	for _, waiter := range d.waiters {
		if waiter.isRecord && waiter.position <= position {
			waiter.action()
		}
	}
	d.position.Store(position)
	d.waiters = slices.DeleteFunc(d.waiters, func(waiter durabilityWaiter) bool {
		if !waiter.isRecord && waiter.position <= position {
			waiter.action()
		}
		return waiter.position <= position
	})
}

func (n *Node) isDurable(position engine.Position) bool {
	return position <= n.durability.position.Load()
}

func (n *Node) runWhenDurable(waiter durabilityWaiter) {
	d := &n.durability
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if n.isDurable(waiter.position) {
		waiter.action()
	} else {
		d.waiters = append(d.waiters, waiter)
	}
}

// commitSegments ends a batch of work on segments.
func (n *Node) commitSegments() {
	if !n.isDurable(n.segmentPosition.Load()) {
		n.config.RequestCommit()
	}
}

// recordSegmentMutation makes the next commitSegments cover position.
func (n *Node) recordSegmentMutation(position engine.Position) {
	for {
		previous := n.segmentPosition.Load()
		if position <= previous || n.segmentPosition.CompareAndSwap(previous, position) {
			return
		}
	}
}
