// Package storehooks implements the hooks with which tests delay a store node's
// requests and simulate a power loss.
package storehooks

import (
	"container/heap"
	"context"
	"math"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"drainless/internal/platform/clock"
	"drainless/internal/store/wire"
	"drainless/internal/testing/fault"
)

const (
	// maxDelayedBytes bounds the memory of the requests that injected latency
	// holds. It is far above any queue depth in use, because a limit that hosts
	// reached would add latency of its own.
	maxDelayedBytes = 8 << 30
	// maxReleaseCount bounds the data requests that are released between two
	// checks for due fences.
	maxReleaseCount = 256
)

// Connection is server.DelayedConnection.
type Connection = interface {
	HandleDelayed(ctx context.Context, requests []wire.Message)
}

type delayedRequest struct {
	connection Connection
	message    wire.Message
}

func countMemoryBytes(requests []wire.Message) (memoryBytes int64) {
	for i := range requests {
		memoryBytes += int64(unsafe.Sizeof(delayedRequest{})) + int64(requests[i].GetPayloadBytes())
	}
	return memoryBytes
}

var delayedRequestPool = sync.Pool{New: func() any { return new(delayedRequest) }}

type deadlineEntry struct {
	deadline time.Duration
	// arrival keeps requests with equal deadlines in order.
	arrival uint64
	request *delayedRequest
}

// deadlineHeap implements heap.Interface.
type deadlineHeap []deadlineEntry

func (h *deadlineHeap) Len() int      { return len(*h) }
func (h *deadlineHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *deadlineHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && a.arrival < b.arrival
}

func (h *deadlineHeap) Push(entry any) { *h = append(*h, entry.(deadlineEntry)) }

// Pop returns the *delayedRequest of the last entry.
func (h *deadlineHeap) Pop() any {
	last := &(*h)[len(*h)-1]
	request := last.request
	*h, last.request = (*h)[:len(*h)-1], nil
	return request
}

// add is heap.Push without its allocation.
func (h *deadlineHeap) add(entry deadlineEntry) {
	*h = append(*h, entry)
	heap.Fix(h, len(*h)-1)
}

func (h *deadlineHeap) getNextDeadline() time.Duration {
	if len(*h) == 0 {
		return math.MaxInt64
	}
	return (*h)[0].deadline
}

// DelayQueue holds requests for the injected storage latency, with one timer.
type DelayQueue struct {
	injector   *fault.Injector
	wakeSignal chan struct{}
	// memory has one unit for each byte of the held requests.
	memory *semaphore.Weighted

	mutex sync.Mutex
	// Due control requests go ahead of due data.
	control, data deadlineHeap
	arrivalCount  uint64
}

// NewDelayQueue returns a server.RequestDelayer that draws its delays from injector.
func NewDelayQueue(injector *fault.Injector) *DelayQueue {
	return &DelayQueue{injector: injector, wakeSignal: make(chan struct{}, 1), memory: semaphore.NewWeighted(maxDelayedBytes)}
}

func (q *DelayQueue) wakeRunner() {
	select {
	case q.wakeSignal <- struct{}{}:
	default:
	}
}

func (q *DelayQueue) getNextDeadline() time.Duration {
	return min(q.control.getNextDeadline(), q.data.getNextDeadline())
}

// HoldRequests takes the requests that draw a delay, and returns the others.
func (q *DelayQueue) HoldRequests(ctx context.Context, c Connection, requests []wire.Message) []wire.Message {
	if q.injector.GetStorageLatency() == (fault.StorageLatency{}) {
		return requests
	}
	if q.memory.Acquire(ctx, countMemoryBytes(requests)) != nil {
		return requests
	}
	// Drawing under the mutex orders each request before or after limitDeadlines.
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, previousDeadline := clock.Now(), q.getNextDeadline()
	immediate := requests[:0]
	for i := range requests {
		message := &requests[i]
		var delay time.Duration
		if message.Kind.IsFromHost() {
			delay = q.injector.DrawStorageDelay()
		}
		if delay == 0 {
			immediate = append(immediate, *message)
			continue
		}
		message.Data = message.Data.Detach()
		request := delayedRequestPool.Get().(*delayedRequest)
		*request = delayedRequest{c, *message}
		q.arrivalCount++
		if entry := (deadlineEntry{now + delay, q.arrivalCount, request}); message.Kind.IsData() {
			q.data.add(entry)
		} else {
			q.control.add(entry)
		}
	}
	if q.getNextDeadline() < previousDeadline {
		q.wakeRunner()
	}
	q.memory.Release(countMemoryBytes(immediate))
	return immediate
}

// limitDeadlines lets no request wait longer than the current latency could
// delay a new one, so lifting the latency releases them all.
func (q *DelayQueue) limitDeadlines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	latency := q.injector.GetStorageLatency()
	limit := clock.Now() + latency.Latency
	if latency.TailProbability > 0 {
		limit += latency.TailMax
	}
	for _, entries := range []*deadlineHeap{&q.control, &q.data} {
		for i := range *entries {
			(*entries)[i].deadline = min((*entries)[i].deadline, limit)
		}
		heap.Init(entries)
	}
	q.wakeRunner()
}

// takeDue appends due requests, either control or data, and returns the time
// until the next deadline.
func (q *DelayQueue) takeDue(due []*delayedRequest) ([]*delayedRequest, time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, entries := clock.Now(), &q.data
	if q.control.getNextDeadline() <= now {
		entries = &q.control
	}
	for len(due) < maxReleaseCount && entries.getNextDeadline() <= now {
		due = append(due, heap.Pop(entries).(*delayedRequest))
	}
	return due, q.getNextDeadline() - now
}

// Run passes due requests to HandleDelayed until ctx ends. The requests of one call
// are all control or all data, and their connection may have closed.
func (q *DelayQueue) Run(ctx context.Context) {
	defer q.injector.NotifyStorageChange(q.limitDeadlines)()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var due []*delayedRequest
	var batch []wire.Message
	for ctx.Err() == nil {
		var remaining time.Duration
		if due, remaining = q.takeDue(due[:0]); len(due) == 0 {
			timer.Reset(remaining)
			select {
			case <-ctx.Done():
			case <-timer.C:
			case <-q.wakeSignal:
			}
			continue
		}
		for i, request := range due {
			c := request.connection
			batch = append(batch, request.message)
			*request = delayedRequest{}
			delayedRequestPool.Put(request)
			if i == len(due)-1 || due[i+1].connection != c {
				q.memory.Release(countMemoryBytes(batch))
				c.HandleDelayed(ctx, batch)
				batch = batch[:0]
			}
		}
	}
}
