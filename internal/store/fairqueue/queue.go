// Package fairqueue decides the order in which a store node serves the reads, or the
// writes, of its disks. It is a deterministic state machine without a lock or a clock.
//
// A flow is the waiting requests of one disk on one connection. A sparse flow, one with
// little waiting, goes first and may use capacity that bulk flows may not. Bulk flows
// share the rest by deficit round robin. See journal/decisions/fairness.md.
package fairqueue

import (
	"container/list"
	"slices"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const (
	// maxSparseCost is the waiting cost above which a flow is bulk, until it is empty.
	maxSparseCost = 128 << 10
	// quantum is the cost that a bulk flow is served per round.
	quantum = 512 << 10
	// sparseWeight is the cost that sparse flows are served per unit of the waiting bulk
	// flows' cost, when they could use all of the capacity.
	sparseWeight = 4
	// sparseWindowCost is the bulk cost for which HasSparseTraffic outlasts a sparse request.
	sparseWindowCost = 256 << 20
)

// Capacity is the cost that a resource can still take from each class of flows.
type Capacity struct{ Sparse, Bulk int }

// Group is requests of one flow that are handled together.
type Group[Connection any] struct {
	Connection Connection
	Requests   []wire.Message
	Cost       int
}

type flowKey[Connection comparable] struct {
	connection Connection
	disk       vdisk.ID
}

type flow[Connection comparable] struct {
	flowKey[Connection]
	requests []wire.Message
	// cost is that of requests. deficit is what remains of the flow's turn, and is
	// negative after a request that exceeded it.
	cost, deficit int
	class         *list.List
	element       *list.Element
}

// Queue has the requests that wait for one resource of a node.
type Queue[Connection comparable] struct {
	getConnectionCapacity func(Connection) Capacity
	flows                 map[flowKey[Connection]]*flow[Connection]
	sparse, bulk          list.List
	// unfinishedCost has been admitted or popped, so the resource may not count it yet.
	unfinishedCost int
	// sparseLead is how far the sparse flows are ahead of sparseWeight.
	sparseLead int
	// sparseWindow is what remains of sparseWindowCost.
	sparseWindow int
}

// New returns an empty queue. A flow keeps its position while its connection has no capacity.
func New[Connection comparable](getConnectionCapacity func(Connection) Capacity) *Queue[Connection] {
	return &Queue[Connection]{getConnectionCapacity: getConnectionCapacity, flows: map[flowKey[Connection]]*flow[Connection]{}}
}

// IsEmpty reports whether no request waits.
func (q *Queue[Connection]) IsEmpty() bool { return len(q.flows) == 0 }

// HasSparseTraffic reports whether a sparse flow was served recently. If not, bulk flows
// need not keep the resource's own queue short.
func (q *Queue[Connection]) HasSparseTraffic() bool { return q.sparseWindow > 0 }

// Admit reports whether new requests of one disk, with that total cost, may bypass the
// queue. If so, the caller handles them and calls Finish. Otherwise it calls Push.
func (q *Queue[Connection]) Admit(connection Connection, disk vdisk.ID, cost int, node Capacity) bool {
	if q.flows[flowKey[Connection]{connection, disk}] != nil {
		return false
	}
	own := q.getConnectionCapacity(connection)
	switch {
	case cost <= maxSparseCost && min(node.Sparse-q.unfinishedCost, own.Sparse) > 0:
		q.chargeSparse(cost)
	case q.IsEmpty() && min(node.Bulk-q.unfinishedCost, own.Bulk) >= cost:
		q.chargeBulk(cost)
	default:
		return false
	}
	return true
}

// Push takes over request, whose Data must not be borrowed.
func (q *Queue[Connection]) Push(connection Connection, request *wire.Message) {
	key := flowKey[Connection]{connection, request.Disk}
	f := q.flows[key]
	if f == nil {
		f = &flow[Connection]{flowKey: key, deficit: quantum, class: &q.sparse}
		q.flows[key], f.element = f, q.sparse.PushBack(f)
	}
	if length := len(f.requests); length == cap(f.requests) {
		f.requests = slices.Grow(f.requests, 2*length) // append grows a long slice by only a quarter.
	}
	f.requests = append(f.requests, *request)
	if f.cost += request.GetCost(); f.cost > maxSparseCost && f.class == &q.sparse {
		q.sparse.Remove(f.element)
		f.class, f.element = &q.bulk, q.bulk.PushBack(f)
	}
}

// Pop returns the next requests, or none if no flow has capacity. The caller handles them
// and calls Finish. A group may exceed the capacity, so that a request of any size is served.
func (q *Queue[Connection]) Pop(node Capacity) Group[Connection] {
	if node.Sparse <= q.unfinishedCost {
		return Group[Connection]{}
	}
	var f *flow[Connection]
	if q.sparseLead > 0 {
		f = q.selectBulkFlow()
	}
	if f == nil {
		f = q.selectSparseFlow()
	}
	if f == nil && node.Bulk > q.unfinishedCost {
		f = q.selectBulkFlow()
	}
	if f == nil {
		return Group[Connection]{}
	}
	return q.takeGroup(f)
}

// Finish records that requests with that cost have reached the resource.
func (q *Queue[Connection]) Finish(cost int) { q.unfinishedCost -= cost }

func (q *Queue[Connection]) selectSparseFlow() *flow[Connection] {
	for element := q.sparse.Front(); element != nil; element = element.Next() {
		if f := element.Value.(*flow[Connection]); q.getConnectionCapacity(f.connection).Sparse > 0 {
			return f
		}
	}
	return nil
}

func (q *Queue[Connection]) selectBulkFlow() *flow[Connection] {
	for element := q.bulk.Front(); element != nil; {
		f, next := element.Value.(*flow[Connection]), element.Next()
		switch {
		case q.getConnectionCapacity(f.connection).Bulk <= 0:
		case f.deficit > 0:
			return f
		case next == nil:
			f.deficit += quantum
			continue
		default:
			f.deficit += quantum
			q.bulk.MoveToBack(element)
		}
		element = next
	}
	return nil
}

func (q *Queue[Connection]) takeGroup(f *flow[Connection]) Group[Connection] {
	group, count := Group[Connection]{Connection: f.connection}, 0
	for ; count < len(f.requests) && group.Cost < f.deficit; count++ {
		group.Cost += f.requests[count].GetCost()
	}
	group.Requests, f.requests = f.requests[:count:count], f.requests[count:]
	f.cost -= group.Cost
	f.deficit -= group.Cost
	if len(f.requests) == 0 {
		f.class.Remove(f.element)
		delete(q.flows, f.flowKey)
	}
	if f.class == &q.sparse {
		q.chargeSparse(group.Cost)
	} else {
		q.chargeBulk(group.Cost)
	}
	return group
}

func (q *Queue[Connection]) chargeSparse(cost int) {
	q.unfinishedCost += cost
	q.sparseWindow = sparseWindowCost
	if q.bulk.Len() > 0 {
		q.sparseLead = min(q.sparseLead+cost, quantum)
	}
}

// chargeBulk forgets all earlier service, so spare capacity that bulk flows have used
// does not count against them.
func (q *Queue[Connection]) chargeBulk(cost int) {
	q.unfinishedCost += cost
	q.sparseWindow = max(q.sparseWindow-cost, 0)
	q.sparseLead = max(q.sparseLead, 0) - sparseWeight*cost
}
