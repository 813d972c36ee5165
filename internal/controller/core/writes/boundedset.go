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

// BoundedSet keeps the most recent records of one kind.
type BoundedSet[T datedRecord] struct {
	group    *Group
	byID     map[uint64]T
	byAge    []T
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

// Add writes value, and deletes the oldest record if the set is full.
func (s *BoundedSet[T]) Add(value T) {
	s.byID[value.GetId()] = value
	s.byAge = append(s.byAge, value)
	s.group.Create(value)
	if len(s.byAge) > s.maxCount {
		delete(s.byID, s.byAge[0].GetId())
		s.group.Delete(s.byAge[0])
		s.byAge = s.byAge[1:]
	}
}
