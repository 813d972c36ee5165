package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/writes"
	"drainless/internal/rpc/nodepb"
)

const (
	defaultIOStallLimit = 200 * time.Millisecond
	// diskImpactTimeout is how long a final attempt stays resident for its apiv1.DiskImpact.
	diskImpactTimeout = 30 * time.Second
	// unreportedStallTimeout is how long a wave waits for that impact before it assumes a long stall.
	unreportedStallTimeout = 20 * time.Second
)

// applyDiskImpact keeps the first report of an attempt's impact, which usually follows the attempt's end.
func (c *Core) applyDiskImpact(v *vm, h *host, report *nodepb.CopyReport) {
	impact := report.DiskImpact
	a := c.attempts[impact.GetAttemptId()]
	if a == nil || a.DiskImpact != nil || a.VmId != v.Spec.Id || h.Name != a.Source && h.Name != a.Destination {
		return
	}
	impact = proto.CloneOf(impact)
	impact.AttemptId, a.edit().Migration.DiskImpact = 0, impact
	if c.config.OnDiskImpact != nil {
		c.config.OnDiskImpact(a.DiskImpact)
	}
	c.checkDiskDelay(a)
}

// countDelays counts what a final attempt has cost its guests against the budgets of w, its drain or wave.
func (c *Core) countDelays(w *wave, v *vm, a *attempt) {
	c.countNetworkImpact(w, v, a)
	if w.patch == nil {
		return
	}
	metrics := a.Result.GetMetrics()
	if metrics.GetPauseNs() > w.patch.PauseLimitNs || metrics.GetMaxThrottle() > w.patch.GetThrottleLimitOrDefault() {
		c.countLongPause(a)
	}
	c.checkDiskDelay(a)
}

// checkDiskDelay is called for the attempt's result and for its impact, which arrive in any order.
func (c *Core) checkDiskDelay(a *attempt) {
	if w := c.getWave(a.DrainId); w != nil && w.patch != nil {
		if description := describeDiskDelay(a.Migration, cmp.Or(time.Duration(w.patch.IoStallLimitNs), defaultIOStallLimit)); description != "" {
			c.countIOStall(w, a, description)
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
func (c *Core) countIOStall(w *wave, a *attempt, description string) {
	if a.stored.IsLongIoStall {
		return
	}
	a.edit().IsLongIoStall = true
	stored := writes.Edit(c.writes, w.stored)
	stored.LongIoStallCount++
	stored.ChargedIoStallCount++
	if budget := w.patch.IoStallBudget; budget != nil && stored.ChargedIoStallCount > *budget && w.EndUnixNs == 0 {
		c.haltWave(w, fmt.Sprintf("the I/O stall budget of %d is exceeded; %s", *budget, description))
	}
}

// watchDiskImpact charges a completed attempt to its wave's I/O stall budget if the VM runs on and its
// stall is not reported in time. The stall then still lasts, or its measurement has ended with an agent.
func (c *Core) watchDiskImpact(a *attempt) {
	w := c.getWave(a.DrainId)
	if w == nil || w.patch == nil || w.patch.IoStallBudget == nil || a.State != migrationCompleted ||
		a.DiskImpact != nil || a.stored.IsLongIoStall || !a.Result.GetMetrics().GetIsDiskImpactMeasured() {
		return
	}
	c.clock.Schedule(c.clock.Now().Add(unreportedStallTimeout), func() {
		v := c.vms[a.VmId]
		if a.DiskImpact != nil || w.EndUnixNs != 0 || v == nil || !v.IsActive || v.Owner.AttemptId != a.Id {
			return
		}
		c.countIOStall(w, a, fmt.Sprintf("%s has not reported the stall of VM %s within %s", a.Destination, a.VmName, unreportedStallTimeout))
		c.endGroup()
	})
}

func (c *Core) isAwaitingDiskImpact(a *attempt) bool {
	return a.DiskImpact == nil && a.Result.GetMetrics().GetIsDiskImpactMeasured() && c.clock.Now().Sub(time.Unix(0, a.EndUnixNs)) < diskImpactTimeout
}
