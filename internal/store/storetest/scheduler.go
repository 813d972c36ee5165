// Package storetest is a seeded, single-threaded store cluster in memory. It runs
// the production client, replica and engine over a virtual clock, a faulty
// network and in-memory disks. Equal seeds and equal calls give equal runs.
//
// Nothing happens outside Step, RunFor and RunUntil. No type is safe for
// concurrent use.
package storetest

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"
)

// Scheduler is a virtual clock with an event queue, and the source of all
// randomness of a run. Other simulated components may share it.
type Scheduler struct {
	Random *rand.Rand

	now        time.Duration
	events     eventHeap
	eventCount uint64
}

type event struct {
	time time.Duration
	// order breaks ties, first scheduled first.
	order  uint64
	action func()
}

// eventHeap implements heap.Interface.
type eventHeap []*event

func (h *eventHeap) Len() int       { return len(*h) }
func (h *eventHeap) Swap(i, j int)  { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(added any) { *h = append(*h, added.(*event)) }

func (h *eventHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.time < b.time || a.time == b.time && a.order < b.order
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// NewScheduler returns a Scheduler at time zero.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{Random: rand.New(rand.NewPCG(seed, 0x73746f7265))}
}

// Now returns the virtual time.
func (s *Scheduler) Now() time.Duration { return s.now }

// GetEventCount returns the number of events scheduled so far.
func (s *Scheduler) GetEventCount() uint64 { return s.eventCount }

// Schedule runs action after delay.
func (s *Scheduler) Schedule(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{time: s.now + max(delay, 0), order: s.eventCount, action: action})
}

// Step runs the next event, and returns false if there is none.
func (s *Scheduler) Step() bool {
	if len(s.events) == 0 {
		return false
	}
	next := heap.Pop(&s.events).(*event)
	s.now = next.time
	next.action()
	return true
}

// RunUntil runs events until isDone holds or timeout has passed, and returns
// whether isDone holds.
func (s *Scheduler) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for !isDone() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		s.Step()
	}
	return true
}

// RunFor advances the clock by duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// DrawDuration returns a uniform duration from low to high.
func (s *Scheduler) DrawDuration(low, high time.Duration) time.Duration {
	if high <= low {
		return low
	}
	return low + time.Duration(s.Random.Int64N(int64(high-low)+1))
}

// DrawChance returns true with the given probability.
func (s *Scheduler) DrawChance(probability float64) bool {
	return probability > 0 && s.Random.Float64() < probability
}
