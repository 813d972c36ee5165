package core

import (
	"cmp"
	"slices"

	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/writes"
	"drainless/internal/rpc/vdisk"
)

// grantsEnvironment implements grants.Environment.
type grantsEnvironment struct{ c *Core }

func configureGrants(c *Core) {
	c.grants.Configure(grants.Config{
		Environment: grantsEnvironment{c}, Writes: c.writes, Clock: c.clock, Storage: c.storage, Signer: c.config.Signer, OnSurveyEnded: c.scheduler.ReleaseSurveySlots,
	})
}

func (e grantsEnvironment) HasSynced() bool { return e.c.isWarm }

func (e grantsEnvironment) AreAllVMsKnown() bool {
	return e.c.counts.connectedHosts+e.c.Machines.GetCounts().ConfirmedDown >= len(e.c.hosts) && len(e.c.unknownVMs) == 0
}

func (e grantsEnvironment) FindUnreportedHost(firstName string) (name string) {
	e.c.hostsByName.Ascend(firstName, func(_ string, h *host) bool {
		if h.isUnreported() {
			name = h.Name
		}
		return name == ""
	})
	return name
}

func (e grantsEnvironment) GetHolder(hostName string) (holder grants.Holder) {
	h := e.c.hosts[hostName]
	if h == nil {
		return holder
	}
	holder.HasAnswered, holder.Reports = h.IsConnected() || h.IsConfirmedDown, h.reports
	for vmID := range h.reports {
		if v := cmp.Or(e.c.vms[vmID], e.c.unknownVMs[vmID]); v != nil && v.hasUnrecordedCopy(h) && e.c.listShownDisks(v, h) == nil {
			holder.HasUnidentifiedVM = true
		}
	}
	return holder
}

func (e grantsEnvironment) FindUnrecordedVM(diskID uint64, minNumber uint32) (hostName, description string) {
	for _, vmID := range e.c.unknownVMsByDisk[diskID] {
		v := cmp.Or(e.c.vms[vmID], e.c.unknownVMs[vmID])
		if v == nil || v.Spec.FindDisk(diskID) >= 0 {
			continue
		}
		for _, h := range v.reporters {
			if h.reports[vmID].GrantNumber >= minNumber && slices.Contains(e.c.listShownDisks(v, h), diskID) {
				return h.Name, e.c.describeVM(vmID)
			}
		}
	}
	return "", ""
}

func (grantsEnvironment) DescribeHostRemedy(hostName string) string {
	return machine.DescribeRemedy(hostName)
}

func (e grantsEnvironment) ApplyHolder(grant vdisk.Grant, isUnrecorded bool) {
	if h := e.c.getOrAddHost(grant.Host); isUnrecorded {
		e.c.withdrawConfirmation(h, grant.BootID)
	}
}

// grantsVM implements grants.VM.
type grantsVM struct {
	c *Core
	v *vm
}

func (g grantsVM) MayUseDisks() bool    { return g.v.mayUseDisks() || g.c.findClaimant(g.v) != nil }
func (g grantsVM) HasOpenAttempt() bool { return g.v.attempt != nil }
func (g grantsVM) QueueReconcileSoon()  { g.c.queueVMSoon(g.v) }
func (g grantsVM) QueueReconcile()      { g.c.vmQueue.Push(g.v) }

func (g grantsVM) HasConfirmedDisks() bool {
	return g.c.areCopiesRecorded(g.v) && (!g.v.mayRun() || g.c.getOwnerReport(g.v).GetState() == copyRunning)
}

func (g grantsVM) SupersedeCopies(number uint32) {
	writes.Set(g.c.writes, g.v.Vm, &g.v.StoppedGrantNumber, max(g.v.StoppedGrantNumber, number))
}
