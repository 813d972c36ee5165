package engine

const slabLength = 1024

// arena allocates pointer-free values in slabs, which the garbage collector
// does not scan. Values are named by references, of which zero is nil. The
// first slab grows by copying, so allocate invalidates the pointers of get.
type arena[T any] struct {
	slabs          [][]T
	freeReferences []uint32
	usedCount      int
}

func (a *arena[T]) get(reference uint32) *T {
	return &a.slabs[(reference-1)/slabLength][(reference-1)%slabLength]
}

func (a *arena[T]) allocate(value T) uint32 {
	a.usedCount++
	if last := len(a.freeReferences) - 1; last >= 0 {
		reference := a.freeReferences[last]
		a.freeReferences = a.freeReferences[:last]
		*a.get(reference) = value
		return reference
	}
	// With no free reference, the references in use are 1 to usedCount.
	slab := (a.usedCount - 1) / slabLength
	if slab == len(a.slabs) {
		a.slabs = append(a.slabs, make([]T, 0, min(slab, 1)*slabLength))
	}
	a.slabs[slab] = append(a.slabs[slab], value)
	return uint32(a.usedCount)
}

func (a *arena[T]) free(reference uint32) {
	a.usedCount--
	a.freeReferences = append(a.freeReferences, reference)
}
