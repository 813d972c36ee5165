package engine

// RetiredIndexBit is set in the key of a segment that RetireSegment has moved.
const RetiredIndexBit = 1 << 28

// GetRetired returns the key that RetireSegment gives to the segment k.
func (k SegmentKey) GetRetired() SegmentKey {
	return SegmentKey{Disk: k.Disk, Index: k.Index | RetiredIndexBit}
}

// RetireSegment is DeleteSegment, except that everything the segment had stays under
// key.GetRetired(), which it replaces. It takes constant time, and copies no data.
func (e *Engine) RetireSegment(key SegmentKey) (Position, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.index.segments[key] == nil {
		return e.deletePosition, e.failure
	}
	position, err := e.mutate(appendPrefix(e.record[:0], recordRetire, key), e.getMetadataReserve())
	e.deletePosition = max(e.deletePosition, position)
	return position, err
}

// retireSegment changes the keys of s and of its layers. Their pages' owners are handles, which stay.
func (x *index) retireSegment(s *segment) {
	for position := -1; position < len(s.layers); position++ {
		moved := s.getLayer(position)
		if previous := x.segments[moved.key.GetRetired()]; previous != nil && previous != moved {
			x.deleteSegment(previous)
		}
		delete(x.segments, moved.key)
		moved.key = moved.key.GetRetired()
		x.segments[moved.key] = moved
	}
}
