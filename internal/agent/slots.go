package agent

import "sync"

// bulkSlotCount is the number of first rounds, and of incoming launches, that a
// host runs at once. Each keeps a CPU busy, and more of them only delay the
// requests of the host's guests. See journal/pause-priority.md.
const bulkSlotCount = 2

// slots is a semaphore. A receive takes a slot.
type slots chan struct{}

func newSlots(count int) slots {
	s := make(slots, count)
	for range count {
		s.releaseSlot()
	}
	return s
}

func (s slots) releaseSlot() { s <- struct{}{} }

// takeFirstRoundSlot takes none if a bandwidth limit already paces the round.
// release may be called more than once.
func (t *transfer) takeFirstRoundSlot() (release func(), err error) {
	if t.limiter != nil {
		return func() {}, nil
	}
	roundSlots := t.source.vm.agent.firstRoundSlots
	return sync.OnceFunc(roundSlots.releaseSlot), t.waitWithKeepalive(roundSlots)
}
