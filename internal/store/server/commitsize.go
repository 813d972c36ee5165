package server

import (
	"sync/atomic"
	"time"
)

const (
	commitSizeStepBytes = 128 << 10
	// minWriteRatio is the time to write and sync a commit, as a multiple of that for the one page
	// that confirms it, from which the two syncs take a fifth of the disk's time or less.
	minWriteRatio = 9
)

// commitSizer finds the smallest commit that keeps the disk efficient. A sparse write waits
// for up to two commits, but with slow syncs small commits cost bulk flows their throughput.
type commitSizer struct{ extraBytes atomic.Int64 }

func (s *commitSizer) getLimits() queueLimits {
	limits := commitLimits
	limits.sharedBulkBytes += int(s.extraBytes.Load())
	return limits
}

// recordCommit ignores a commit that the limit did not bound. One goroutine calls it.
func (s *commitSizer) recordCommit(writeBytes int, writeDuration, confirmDuration time.Duration) {
	limitBytes := s.getLimits().sharedBulkBytes
	switch {
	case writeBytes < limitBytes:
		return
	case writeDuration < minWriteRatio*confirmDuration:
		limitBytes = min(limitBytes+commitSizeStepBytes, commitLimits.bulkBytes)
	default:
		limitBytes -= commitSizeStepBytes
	}
	s.extraBytes.Store(int64(max(limitBytes-commitLimits.sharedBulkBytes, 0)))
}
