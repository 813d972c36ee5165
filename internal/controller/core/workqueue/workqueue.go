// Package workqueue has the queues of objects that the controller's core must reconcile.
package workqueue

// Entry is embedded in every object that can be queued. An object belongs to one queue.
type Entry struct{ isQueued bool }

func (e *Entry) getEntry() *Entry { return e }

// Queue is a FIFO that holds each object at most once. The zero value is empty.
type Queue[T interface{ getEntry() *Entry }] struct {
	items []T
	next  int
}

// Push appends item, unless it is queued.
func (q *Queue[T]) Push(item T) {
	if entry := item.getEntry(); !entry.isQueued {
		entry.isQueued = true
		q.items = append(q.items, item)
	}
}

// RunNext reconciles the first object, and reports whether there was one.
func (q *Queue[T]) RunNext(reconcile func(T)) bool {
	if q.next == len(q.items) {
		clear(q.items)
		q.items, q.next = q.items[:0], 0
		return false
	}
	item := q.items[q.next]
	q.next++
	item.getEntry().isQueued = false
	reconcile(item)
	return true
}

// GetLength returns the number of queued objects.
func (q *Queue[T]) GetLength() int { return len(q.items) - q.next }

// TakeExcess removes and returns all but the first maxLength objects.
func (q *Queue[T]) TakeExcess(maxLength int) []T {
	end := min(q.next+maxLength, len(q.items))
	excess := q.items[end:]
	q.items = q.items[:end:end]
	for _, item := range excess {
		item.getEntry().isQueued = false
	}
	return excess
}
