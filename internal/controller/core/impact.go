package core

import (
	"cmp"
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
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
	a.edit().Migration.DiskImpact = &apiv1.DiskImpact{StallNs: impact.StallNs, MaxLatencyNs: impact.MaxLatencyNs, RequestCount: impact.RequestCount, SlowRequestCount: impact.SlowRequestCount}
	if c.config.OnDiskImpact != nil {
		c.config.OnDiskImpact(a.DiskImpact)
	}
	if w := c.getWave(a.DrainId); w != nil && w.patch != nil {
		c.checkIOStall(w, a)
	}
}

func (c *Core) checkIOStall(w *wave, a *attempt) {
	stall, limit := time.Duration(a.DiskImpact.StallNs), cmp.Or(time.Duration(w.patch.IoStallLimitNs), defaultIOStallLimit)
	if stall <= limit || a.stored.IsStallUnreported {
		return
	}
	c.countIOStall(w, fmt.Sprintf("the last stall above %s was that of VM %s, for %s", limit, a.VmName, stall.Round(time.Millisecond)))
}

func (c *Core) countIOStall(w *wave, description string) {
	w.stored.LongIoStallCount++
	w.stored.ChargedIoStallCount++
	c.save(w.stored)
	if budget := w.patch.IoStallBudget; budget != nil && w.stored.ChargedIoStallCount > *budget && w.EndUnixNs == 0 {
		c.haltWave(w, fmt.Sprintf("the I/O stall budget of %d is exceeded; %s", *budget, description))
	}
}

// watchDiskImpact charges a completed attempt to its wave's I/O stall budget if the VM runs on and its
// stall is not reported in time. The stall then still lasts, or its measurement has ended with an agent.
func (c *Core) watchDiskImpact(a *attempt) {
	w := c.getWave(a.DrainId)
	if w == nil || w.patch == nil || w.patch.IoStallBudget == nil || a.State != migrationCompleted ||
		a.DiskImpact != nil || a.stored.IsStallUnreported || !a.Result.GetMetrics().GetIsDiskImpactMeasured() {
		return
	}
	c.clock.Schedule(c.clock.Now().Add(unreportedStallTimeout), func() {
		v := c.vms[a.VmId]
		if a.DiskImpact != nil || w.EndUnixNs != 0 || v == nil || !v.IsActive || v.Owner.AttemptId != a.Id {
			return
		}
		if a.edit().IsStallUnreported = true; c.attempts[a.Id] == a {
		}
		c.countIOStall(w, fmt.Sprintf("%s has not reported the stall of VM %s within %s", a.Destination, a.VmName, unreportedStallTimeout))
		c.endGroup()
	})
}

func (c *Core) isAwaitingDiskImpact(a *attempt) bool {
	return a.DiskImpact == nil && a.Result.GetMetrics().GetIsDiskImpactMeasured() && c.clock.Now().Sub(time.Unix(0, a.EndUnixNs)) < diskImpactTimeout
}
