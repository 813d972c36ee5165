package link

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/store/wire"
)

// flushSchedule decides when buffered messages leave. A message with a batch delay
// waits for the next multiple of that batch delay on the wall clock, shifted by a
// phase that depends on the dialer's name. All links of one host thus flush
// together in both directions, and those of different hosts do not. Clock skew
// changes only the phase.
type flushSchedule struct {
	phase uint64
	// batchDelay is the lowest one among the buffered messages.
	batchDelay  wire.BatchDelay
	hasBuffered bool
	// flushTime is zero unless timer is set.
	flushTime time.Time
	timer     *time.Timer
}

func newFlushSchedule(dialerName string, wake func()) *flushSchedule {
	s := &flushSchedule{phase: xxhash.Sum64String(dialerName), timer: time.AfterFunc(time.Hour, wake)}
	s.timer.Stop()
	return s
}

func (s *flushSchedule) addMessage(batchDelay wire.BatchDelay) {
	if !s.hasBuffered || batchDelay < s.batchDelay {
		s.batchDelay, s.hasBuffered = batchDelay, true
	}
}

// shouldFlush reports whether the buffered messages must leave now. If not, the
// timer wakes the writer when they must.
func (s *flushSchedule) shouldFlush() bool {
	if !s.hasBuffered {
		return false
	}
	if s.batchDelay > 0 {
		now, period := time.Now(), uint64(s.batchDelay.GetDuration())
		remaining := time.Duration(period - (uint64(now.UnixNano())+s.phase)%period)
		if s.flushTime.IsZero() || s.flushTime.Sub(now) > remaining+time.Millisecond/2 {
			s.flushTime = now.Add(remaining)
			s.timer.Reset(remaining)
		}
		if now.Before(s.flushTime) {
			return false
		}
	}
	if !s.flushTime.IsZero() {
		s.timer.Stop()
	}
	s.hasBuffered, s.flushTime = false, time.Time{}
	return true
}
