package engine

import (
	"errors"
	"io"
	"syscall"
)

// classifyReadFailure returns the state of a block whose read has returned err, or
// has failed its checksum if err is nil.
func classifyReadFailure(err error) (state BlockState, isUnreadable bool) {
	var errno syscall.Errno
	if errors.As(err, &errno) && (errno.Temporary() || errno == syscall.ENOMEM || errno == syscall.ENFILE || errno == syscall.ENOBUFS) {
		return BlockUnavailable, false
	}
	return BlockCorrupt, err != nil && !errors.Is(err, io.EOF)
}

// ListLost returns the versions of a segment that are stored without data. It visits every entry.
func (e *Engine) ListLost(key SegmentKey) (lost []CorruptBlock) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for block, stored := range e.index.iterateEntries(e.getSegment(key)) {
		if stored.location == lostLocation {
			lost = append(lost, CorruptBlock{block, stored.version})
		}
	}
	return lost
}
