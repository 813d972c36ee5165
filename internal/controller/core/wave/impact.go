package wave

import (
	"cmp"
	"fmt"
	"time"

	"drainless/internal/controller/core/writes"
)

const (
	defaultIOStallLimit = 200 * time.Millisecond
	// unreportedStallTimeout is how long a wave waits for an apiv1.DiskImpact before it assumes a long stall.
	unreportedStallTimeout = 20 * time.Second
)

// OnDiskImpact charges the impact of an attempt to its wave.
func (s *Scheduler) OnDiskImpact(a *Attempt) {
	w := s.GetWave(a.DrainId)
	if w == nil || w.patch == nil {
		return
	}
	stall, limit := time.Duration(a.DiskImpact.StallNs), cmp.Or(time.Duration(w.patch.IoStallLimitNs), defaultIOStallLimit)
	if stall <= limit || a.stored.IsStallUnreported {
		return
	}
	s.countIOStall(w, fmt.Sprintf("the last stall above %s was that of VM %s, for %s", limit, a.VmName, stall.Round(time.Millisecond)))
}

func (s *Scheduler) countIOStall(w *Wave, description string) {
	w.edit().LongIoStallCount++
	w.edit().ChargedIoStallCount++
	if budget := w.patch.IoStallBudget; budget != nil && w.stored.ChargedIoStallCount > *budget && w.EndUnixNs == 0 {
		s.haltWave(w, fmt.Sprintf("the I/O stall budget of %d is exceeded; %s", *budget, description))
	}
}

// WatchDiskImpact charges a completed attempt to its wave's I/O stall budget if the VM runs on and its
// stall is not reported in time. The stall then still lasts, or its measurement has ended with an agent.
func (s *Scheduler) WatchDiskImpact(a *Attempt) {
	w := s.GetWave(a.DrainId)
	if w == nil || w.patch == nil || w.patch.IoStallBudget == nil || a.State != migrationCompleted ||
		a.DiskImpact != nil || a.stored.IsStallUnreported || !a.Result.GetMetrics().GetIsDiskImpactMeasured() {
		return
	}
	s.clock.Schedule(s.clock.Now().Add(unreportedStallTimeout), func() {
		v := s.environment.GetVM(a.VmId)
		if a.DiskImpact != nil || w.EndUnixNs != 0 || v == nil || !v.IsActive || v.Owner.AttemptId != a.Id {
			return
		}
		if s.environment.IsResident(a) {
			writes.Edit(s.writes, a.stored).IsStallUnreported = true
		}
		s.countIOStall(w, fmt.Sprintf("%s has not reported the stall of VM %s within %s", a.Destination, a.VmName, unreportedStallTimeout))
		s.environment.EndGroup()
	})
}

// CountLongPause counts an open attempt against its wave's pause budget, once.
func (s *Scheduler) CountLongPause(a *Attempt) {
	w := a.wave
	if w == nil || w.patch == nil || a.stored.IsLongPause {
		return
	}
	writes.Edit(s.writes, a.stored).IsLongPause = true
	w.edit().LongPauseCount++
	if w.edit().ChargedPauseCount++; w.stored.ChargedPauseCount > w.patch.GetPauseBudget() {
		s.haltWave(w, fmt.Sprintf("the pause budget of %d is exceeded; the last pause in doubt or above %s was that of VM %s",
			w.patch.GetPauseBudget(), time.Duration(w.patch.PauseLimitNs), a.VmName))
	}
}
