package wave

import "drainless/internal/controller/core/timers"

// An attempt needs a signature for each segment of its VM, so thousands of them in one step would block the leader for seconds.
const attemptsPerSecond, attemptBurst = 4000, 256

// waitForStartRate reports whether w must start its next attempt in a later step. It spares a drain, whose barrier waits for all attempts.
func (s *Scheduler) waitForStartRate(w *Wave) bool {
	if w.patch == nil || s.startLimit.AllowN(s.clock.Now(), 1) {
		return false
	}
	s.clock.SetAlarm(&w.startAlarm, s.clock.Now().Add(timers.PollPeriod), func() { s.waveQueue.Push(w) })
	return true
}
