package writes

import (
	"cmp"
	"slices"

	"drainless/internal/controller/record"
)

type datedRecord interface {
	record.Record
	GetId() uint64
	GetCreateUnixNs() int64
}

// maxRetainedFactor times maxCount bounds the records that IsNeeded keeps.
const maxRetainedFactor = 10

// BoundedSet keeps the most recent records of one kind.
type BoundedSet[T datedRecord] struct {
	// IsNeeded, if not nil, keeps a record beyond maxCount while it returns true.
	IsNeeded func(T) bool

	group *Group
	byID  map[uint64]T
	byAge []T
	// retained has the records that have left byAge and were needed at their last check.
	retained []T
	maxCount int
}

// LoadBoundedSet takes ownership of values.
func LoadBoundedSet[T datedRecord](group *Group, values []T, maxCount int) *BoundedSet[T] {
	slices.SortStableFunc(values, func(a, b T) int { return cmp.Compare(a.GetCreateUnixNs(), b.GetCreateUnixNs()) })
	set := &BoundedSet[T]{group: group, byID: make(map[uint64]T, len(values)), byAge: values, maxCount: maxCount}
	for _, value := range values {
		set.byID[value.GetId()] = value
	}
	return set
}

// Get returns nil for an id that is not in the set.
func (s *BoundedSet[T]) Get(id uint64) T { return s.byID[id] }

// Add writes value, and deletes up to three of the oldest records if the set is full.
func (s *BoundedSet[T]) Add(value T) {
	s.byID[value.GetId()] = value
	s.byAge = append(s.byAge, value)
	s.group.Create(value)
	if len(s.retained) > 0 {
		s.evictFirst(&s.retained)
	}
	// The second eviction drains the retained records of an earlier term.
	for range min(len(s.byAge)-s.maxCount, 2) {
		s.evictFirst(&s.byAge)
	}
}

func (s *BoundedSet[T]) evictFirst(queue *[]T) {
	value := (*queue)[0]
	*queue = (*queue)[1:]
	if s.IsNeeded != nil && len(s.retained) < maxRetainedFactor*s.maxCount && s.IsNeeded(value) {
		s.retained = append(s.retained, value)
		return
	}
	delete(s.byID, value.GetId())
	s.group.Delete(value)
}
