package core

import (
	"fmt"
	"time"

	"drainless/internal/controller/core/attempts"
	"drainless/internal/controller/core/ownership"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

type migrationService = attempts.Service[*attempt]

// loadAttempts follows the loading of VMs.
func (c *Core) loadAttempts(records []record.Record) error {
	c.attempts = attempts.Load(attempts.Config[*attempt]{
		Writes: c.writes, BuildView: c.buildMigrationView, ArchiveSize: c.config.ArchiveSize, MaxCount: c.config.MigrationHistory,
		// An operator cancels the retries of a request through one of its attempts.
		IsRetained: func(a *attempt) bool { return c.hasRetries(a) || c.isAwaitingDiskImpact(a) },
	}, record.Select[*record.Archive](records))
	c.migrationService = c.attempts.GetService()
	for _, value := range record.Select[*record.Attempt](records) {
		v := c.vms[value.Migration.VmId]
		if !ownership.IsFinal(value.Migration.State) && v == nil {
			return fmt.Errorf("%w: open attempt %016x names VM %q, which has no record", ErrInconsistent, value.Migration.Id, value.Migration.VmName)
		}
		if !ownership.IsFinal(value.Migration.State) {
			alignArrival(v.Vm, value)
		}
		c.addAttempt(value)
	}
	return nil
}

// hasRetries reports whether the request that started an attempt may still start others.
func (c *Core) hasRetries(a *attempt) bool {
	v := c.vms[a.VmId]
	return v != nil && v.Move != nil && v.Move.RequestId == a.RequestId
}

// diskImpactTimeout is how long a final attempt stays resident for its apiv1.DiskImpact.
const diskImpactTimeout = 30 * time.Second

// applyDiskImpact keeps the first report of an attempt's impact, which usually follows the attempt's end.
func (c *Core) applyDiskImpact(v *vm, h *host, report *nodepb.CopyReport) {
	impact := report.DiskImpact
	a := c.attempts.Get(impact.GetAttemptId())
	if a == nil || a.DiskImpact != nil || a.VmId != v.Spec.Id || h.Name != a.Source && h.Name != a.Destination {
		return
	}
	impact = proto.CloneOf(impact)
	impact.AttemptId, a.edit().Migration.DiskImpact = 0, impact
	if c.config.OnDiskImpact != nil {
		c.config.OnDiskImpact(a.DiskImpact)
	}
	c.scheduler.CheckDiskDelay(&a.schedule)
}

func (c *Core) isAwaitingDiskImpact(a *attempt) bool {
	return a.DiskImpact == nil && a.Result.GetMetrics().GetIsDiskImpactMeasured() && c.clock.Now().Sub(time.Unix(0, a.EndUnixNs)) < diskImpactTimeout
}
