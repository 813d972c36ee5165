package wave

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	apiv1 "drainless/api/v1"
)

const (
	defaultIOStallLimit = 200 * time.Millisecond
	// unreportedStallTimeout is how long a wave waits for an apiv1.DiskImpact before it assumes a long stall.
	unreportedStallTimeout = 20 * time.Second
)

// countDelays counts what a final attempt has cost its guests against the budgets of w, its drain or wave.
func (s *Scheduler) countDelays(w *Wave, v *VM, a *Attempt) {
	s.countNetworkImpact(w, v, a)
	if w.patch == nil {
		return
	}
	metrics := a.Result.GetMetrics()
	if metrics.GetPauseNs() > w.patch.PauseLimitNs || metrics.GetMaxThrottle() > w.patch.GetThrottleLimitOrDefault() {
		s.CountLongPause(a)
	}
	s.CheckDiskDelay(a)
}

// CheckDiskDelay is called for the attempt's result and for its impact, which arrive in any order.
func (s *Scheduler) CheckDiskDelay(a *Attempt) {
	if w := s.getWave(a.DrainId); w != nil && w.patch != nil {
		if description := describeDiskDelay(a.Migration, cmp.Or(time.Duration(w.patch.IoStallLimitNs), defaultIOStallLimit)); description != "" {
			s.countIOStall(w, a, description)
		}
	}
}

// describeDiskDelay returns "" unless migration has stalled a disk or delayed a request beyond limit.
func describeDiskDelay(migration *apiv1.Migration, limit time.Duration) string {
	impact, metrics := migration.DiskImpact, migration.Result.GetMetrics()
	stall, baselineStall := time.Duration(impact.GetStallNs()), time.Duration(impact.GetBaseline().GetStallNs())
	if stall > limit && (baselineStall <= limit || stall > baselineStall+limit || metrics.GetPauseNs() > int64(limit)) {
		return fmt.Sprintf("the last stall above %s was that of VM %s, for %s", limit, migration.VmName, stall.Round(time.Millisecond))
	}
	if count, latency := migration.GetDelayedRequests(); count > 0 && latency > limit {
		return fmt.Sprintf("the migration of VM %s has delayed %s, for up to %s",
			migration.VmName, english.Plural(int(count), "disk request", ""), latency.Round(time.Millisecond))
	}
	return ""
}

// countIOStall counts an attempt against the I/O stall budget of w, once.
func (s *Scheduler) countIOStall(w *Wave, a *Attempt, description string) {
	if a.stored.IsLongIoStall {
		return
	}
	a.edit().IsLongIoStall = true
	stored := w.edit()
	stored.LongIoStallCount++
	stored.ChargedIoStallCount++
	if budget := w.patch.IoStallBudget; budget != nil && stored.ChargedIoStallCount > *budget && w.EndUnixNs == 0 {
		s.haltWave(w, fmt.Sprintf("the I/O stall budget of %d is exceeded; %s", *budget, description))
	}
}

// WatchDiskImpact charges a completed attempt to its wave's I/O stall budget if the VM runs on and its
// stall is not reported in time. The stall then still lasts, or its measurement has ended with an agent.
func (s *Scheduler) WatchDiskImpact(a *Attempt) {
	w := s.getWave(a.DrainId)
	if w == nil || w.patch == nil || w.patch.IoStallBudget == nil || a.State != migrationCompleted ||
		a.DiskImpact != nil || a.stored.IsLongIoStall || !a.Result.GetMetrics().GetIsDiskImpactMeasured() {
		return
	}
	s.clock.Schedule(s.clock.Now().Add(unreportedStallTimeout), func() {
		v := s.environment.GetVM(a.VmId)
		if a.DiskImpact != nil || w.EndUnixNs != 0 || v == nil || !v.IsActive || v.Owner.AttemptId != a.Id {
			return
		}
		s.countIOStall(w, a, fmt.Sprintf("%s has not reported the stall of VM %s within %s", a.Destination, a.VmName, unreportedStallTimeout))
		s.writes.Flush()
	})
}
