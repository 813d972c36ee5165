package segments

import "time"

const pacingInterval = 100 * time.Millisecond

// pacedQueue spreads work that may cover millions of objects over time, so that the leader keeps answering.
type pacedQueue[T any] struct {
	manager *Manager
	// costLimit bounds the sum of the results of process in one pacingInterval. An item costs at least 1.
	costLimit int
	process   func(T) (cost int)

	items       []T
	isScheduled bool
	// nextRunTime is the earliest time of the next batch.
	nextRunTime time.Time
}

// push may be called by process. The item is then part of a later batch.
func (q *pacedQueue[T]) push(item T) {
	q.items = append(q.items, item)
	q.scheduleBatch()
}

func (q *pacedQueue[T]) scheduleBatch() {
	if !q.isScheduled && len(q.items) > 0 {
		q.isScheduled = true
		q.manager.config.Schedule(q.nextRunTime, q.runBatch)
	}
}

func (q *pacedQueue[T]) runBatch() {
	q.nextRunTime = q.manager.config.GetTime().Add(pacingInterval)
	for remainingCount, cost := len(q.items), 0; remainingCount > 0 && cost < q.costLimit; remainingCount-- {
		cost += max(q.process(popFront(&q.items)), 1)
	}
	q.isScheduled = false
	q.scheduleBatch()
}

// popFront clears the element, so that the slice does not keep it alive.
func popFront[T any](items *[]T) T {
	first := (*items)[0]
	clear((*items)[:1])
	*items = (*items)[1:]
	return first
}
