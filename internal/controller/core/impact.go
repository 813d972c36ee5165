package core

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// diskImpactTimeout is how long a final attempt stays resident for its apiv1.DiskImpact.
const diskImpactTimeout = 30 * time.Second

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
	c.scheduler.OnDiskImpact(&a.schedule)
}

func (c *Core) isAwaitingDiskImpact(a *attempt) bool {
	return a.DiskImpact == nil && a.Result.GetMetrics().GetIsDiskImpactMeasured() && c.clock.Now().Sub(time.Unix(0, a.EndUnixNs)) < diskImpactTimeout
}
