package apicall

import (
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

// maxRequestCount is the number of the latest mutations that are remembered.
const maxRequestCount = 100_000

// Requests remembers the mutations that were applied, so that a retry repeats none.
type Requests struct {
	*writes.BoundedSet[*record.Request]
	group *writes.Group
	clock *timers.Clock
}

// LoadRequests takes ownership of records.
func LoadRequests(group *writes.Group, clock *timers.Clock, records []*record.Request) *Requests {
	return &Requests{BoundedSet: writes.LoadBoundedSet(group, records, maxRequestCount), group: group, clock: clock}
}

// ApplyOnce runs mutate unless requestID was applied before, and returns the id
// of the object that the first run named. A mutate that fails must change nothing.
func (r *Requests) ApplyOnce(requestID uint64, mutate func() (objectID uint64, err error)) (uint64, error) {
	if applied := r.Get(requestID); applied != nil {
		return applied.ObjectId, nil
	}
	objectID, err := mutate()
	if err == nil && requestID != 0 {
		r.Add(&record.Request{Id: requestID, ObjectId: objectID, CreateUnixNs: r.clock.Now().UnixNano()})
	}
	r.group.Flush()
	return objectID, err
}

// ApplyToEach applies an idempotent mutate to each item of selectItems in a group of its own,
// so that a long list needs no large transaction. A retry completes a partial run.
func ApplyToEach[T any](r *Requests, requestID uint64, selectItems func() ([]T, error), mutate func(item T, itemCount int)) error {
	_, err := r.ApplyOnce(requestID, func() (uint64, error) {
		items, err := selectItems()
		if err != nil {
			return 0, err
		}
		for _, item := range items {
			r.group.Flush()
			mutate(item, len(items))
		}
		return 0, nil
	})
	return err
}
