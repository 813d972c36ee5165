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
)

// applyDiskImpact keeps the first report of an attempt's impact, which usually follows the attempt's end.
func (c *Core) applyDiskImpact(v *vm, h *host, report *nodepb.CopyReport) {
	impact := report.DiskImpact
	a := c.attempts[impact.GetAttemptId()]
	if a == nil || a.DiskImpact != nil || a.VmId != v.Spec.Id || h.Name != a.Source && h.Name != a.Destination {
		return
	}
	a.DiskImpact = &apiv1.DiskImpact{StallNs: impact.StallNs, MaxLatencyNs: impact.MaxLatencyNs, RequestCount: impact.RequestCount, SlowRequestCount: impact.SlowRequestCount}
	if c.save(a.stored); a == v.attempt {
		c.save(v.Vm) // The attempt's record may already have the arrival.
	}
	if c.config.OnDiskImpact != nil {
		c.config.OnDiskImpact(a.DiskImpact)
	}
	if w := c.getWave(a.DrainId); w != nil && w.patch != nil {
		c.checkIOStall(w, a)
	}
}

func (c *Core) checkIOStall(w *wave, a *attempt) {
	stall, limit := time.Duration(a.DiskImpact.StallNs), cmp.Or(time.Duration(w.patch.IoStallLimitNs), defaultIOStallLimit)
	if stall <= limit {
		return
	}
	w.stored.LongIoStallCount++
	w.stored.ChargedIoStallCount++
	c.save(w.stored)
	if budget := w.patch.IoStallBudget; budget != nil && w.stored.ChargedIoStallCount > *budget && w.EndUnixNs == 0 {
		c.haltWave(w, fmt.Sprintf("the I/O stall budget of %d is exceeded; the last stall above %s was that of VM %s, for %s",
			*budget, limit, a.VmName, stall.Round(time.Millisecond)))
	}
}

func (c *Core) isAwaitingDiskImpact(a *attempt) bool {
	return a.DiskImpact == nil && a.Result.GetMetrics().GetIsDiskImpactMeasured() && c.now.Sub(time.Unix(0, a.EndUnixNs)) < diskImpactTimeout
}
