package metrics

import (
	"math"
	"time"
)

// The window of an attempt's I/O stall, and its length in a control run.
const (
	stallLeadTime     = time.Second
	stallTrailingTime = 2 * time.Second
	controlWindow     = stallLeadTime + stallTrailingTime
)

const timeNever time.Duration = math.MaxInt64

// stallWindow asks for the longest stall within an interval.
type stallWindow struct {
	interval
	// The window extends to each disk's first completion after resumeTime, unless
	// that is timeNever.
	resumeTime time.Duration
	longest    *time.Duration
}

// stallTracker finds the stalls of one disk: the spans in which it had a read
// or write due and completed none.
type stallTracker struct {
	// windows is sorted by start, and loses its finished prefix.
	windows        []stallWindow
	pendingCount   int
	lastCompletion time.Duration
	dueSince       time.Duration
}

func (s *stallTracker) addSubmission(scheduledTime time.Duration) {
	dueSince := max(scheduledTime, s.lastCompletion)
	if s.pendingCount == 0 || dueSince < s.dueSince {
		s.dueSince = dueSince
	}
	s.pendingCount++
}

func (s *stallTracker) addCompletion(now time.Duration) {
	s.endStall(now)
	s.pendingCount--
	s.lastCompletion, s.dueSince = now, now
	for len(s.windows) > 0 && s.windows[0].end < now {
		s.windows = s.windows[1:]
	}
}

func (s *stallTracker) endStall(now time.Duration) {
	if s.pendingCount == 0 {
		return
	}
	for index := 0; index < len(s.windows) && s.windows[index].start < now; index++ {
		window := &s.windows[index]
		end := min(now, window.end)
		if s.lastCompletion < window.resumeTime && window.resumeTime <= now {
			end = now
		}
		*window.longest = max(*window.longest, end-max(s.dueSince, window.start))
	}
}
