package server

import (
	"runtime"
	"sync"
	"unsafe"

	"drainless/internal/store/fairqueue"
	"drainless/internal/store/wire"
)

// scheduler runs the fair queue of the node's reads, or that of its writes. A request that need
// not wait stays on its connection's goroutine. Workers handle the others, and exist only meanwhile.
type scheduler struct {
	isForWrites    bool
	getCapacity    func(hasSparseTraffic bool) fairqueue.Capacity
	maxWorkerCount int
	workers        sync.WaitGroup

	mutex       sync.Mutex
	queue       *fairqueue.Queue[*connection]
	workerCount int
	isStopped   bool
}

func countMemoryBytes(requests []wire.Message) (memoryBytes int64) {
	for index := range requests {
		memoryBytes += int64(unsafe.Sizeof(requests[index])) + int64(requests[index].GetPayloadBytes())
	}
	return memoryBytes
}

// admitRequests queues those of its requests that must wait, and returns all others. The caller
// handles them and then calls finishAdmitted. If isCPUBound, every bulk request waits.
func (s *scheduler) admitRequests(c *connection, requests []wire.Message, isCPUBound bool) (remaining []wire.Message, admittedCost int) {
	if s.sumCosts(requests) == 0 {
		return requests, 0
	}
	refused := refusedListPool.Get().(*[]wire.Message)
	defer refusedListPool.Put(refused)
	s.mutex.Lock()
	capacity := s.getCapacity(s.queue.HasSparseTraffic())
	if isCPUBound {
		capacity.Bulk = 0
	}
	for remaining = requests[:0]; len(requests) > 0; {
		count := 1
		for count < len(requests) && requests[count].Disk == requests[0].Disk {
			count++
		}
		run := requests[:count]
		requests = requests[count:]
		if cost := s.sumCosts(run); cost == 0 || s.queue.Admit(c, run[0].Disk, cost, capacity) {
			remaining, admittedCost = append(remaining, run...), admittedCost+cost
			continue
		}
		for index := range run {
			if s.isOwnRequest(&run[index]) {
				*refused = append(*refused, run[index])
			} else {
				remaining = append(remaining, run[index])
			}
		}
	}
	s.mutex.Unlock()
	if len(*refused) > 0 {
		s.queueRequests(c, *refused)
		clear(*refused)
		*refused = (*refused)[:0]
	}
	return remaining, admittedCost
}

var refusedListPool = sync.Pool{New: func() any { return new([]wire.Message) }}

// queueRequests copies the payloads out of the receive buffer before it takes the mutex.
func (s *scheduler) queueRequests(c *connection, requests []wire.Message) {
	for index := range requests {
		requests[index].Data = requests[index].Data.Detach()
	}
	c.addWaitingBytes(countMemoryBytes(requests))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range requests {
		s.queue.Push(c, &requests[index])
	}
	s.startWorkers()
}

func (s *scheduler) isOwnRequest(request *wire.Message) bool {
	return request.Kind.IsWrite() == s.isForWrites
}

func (s *scheduler) sumCosts(requests []wire.Message) (cost int) {
	for index := range requests {
		if s.isOwnRequest(&requests[index]) {
			cost += requests[index].GetCost()
		}
	}
	return cost
}

func (s *scheduler) finishAdmitted(cost int) {
	if cost > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.queue.Finish(cost)
		s.startWorkers()
	}
}

func (s *scheduler) hasSparseTraffic() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.HasSparseTraffic()
}

// notifyCapacity must follow whatever gives capacity to a node or connection that had none.
func (s *scheduler) notifyCapacity() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startWorkers()
}

// stopWorkers returns once no worker runs. The waiting requests are never answered.
func (s *scheduler) stopWorkers() {
	s.mutex.Lock()
	s.isStopped = true
	s.mutex.Unlock()
	s.workers.Wait()
}

func (s *scheduler) popGroup() (group fairqueue.Group[*connection]) {
	if s.isStopped || s.queue.IsEmpty() {
		return group
	}
	return s.queue.Pop(s.getCapacity(s.queue.HasSparseTraffic()))
}

func (s *scheduler) startWorkers() {
	for s.workerCount < s.maxWorkerCount {
		group := s.popGroup()
		if group.Requests == nil {
			return
		}
		s.workerCount++
		s.workers.Go(func() { s.runWorker(group) })
	}
}

func (s *scheduler) runWorker(group fairqueue.Group[*connection]) {
	for group.Requests != nil {
		group.Connection.handleQueued(group.Requests)
		runtime.Gosched() // Goroutines have no priorities, and those of sparse flows may be runnable.
		s.mutex.Lock()
		s.queue.Finish(group.Cost)
		if group = s.popGroup(); group.Requests == nil {
			s.workerCount--
		} else {
			s.startWorkers()
		}
		s.mutex.Unlock()
	}
}
