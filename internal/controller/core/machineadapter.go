package core

import (
	"fmt"
	"time"

	"drainless/internal/controller/core/controllers"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// machineEnvironment implements machine.Environment.
type machineEnvironment struct{ c *Core }

func (e machineEnvironment) IsWarm() bool                            { return e.c.isWarm }
func (e machineEnvironment) IsFeatureEnabled(f feature.Feature) bool { return e.c.isFeatureEnabled(f) }
func (e machineEnvironment) HasOpenPatchWave() bool                  { return len(e.c.listOpenPatchWaves()) > 0 }
func (e machineEnvironment) DescribeVM(vmID uint64) string           { return e.c.describeVM(vmID) }

func (e machineEnvironment) AttachHost(attached *machine.Host) machine.Workload {
	h := &host{Host: attached}
	if !h.IsAgentless() {
		e.c.hosts[h.Name] = h
		if !h.IsRemoved {
			e.c.hostsByName.Load(h.Name, h)
		}
	}
	return hostWorkload{e.c, h}
}

// hostWorkload implements machine.Workload.
type hostWorkload struct {
	c *Core
	h *host
}

func unwrapHost(h *machine.Host) *host { return h.GetWorkload().(hostWorkload).h }

func unwrapHosts(machines []*machine.Host, err error) (hosts []*host, _ error) {
	for _, h := range machines {
		hosts = append(hosts, unwrapHost(h))
	}
	return hosts, err
}

func (w hostWorkload) NotifyChange() {
	w.c.updatePlacement(w.h)
	w.c.hostQueue.Push(w.h)
}

func (w hostWorkload) GetGuests() machine.Guests {
	guests := machine.Guests{BoundCount: len(w.h.vms), Reports: w.h.reports}
	if len(w.h.unfencedVMs) > 0 {
		guests.UnfencedName = w.h.unfencedVMs[0].Spec.Name
	}
	return guests
}

func (w hostWorkload) GetWaveFacts() machine.WaveFacts { return w.h.getWaveFacts() }
func (w hostWorkload) DescribeWithholding() string     { return w.h.describeWithholding() }
func (w hostWorkload) GetPatchTimeout() time.Duration  { return w.h.getPatchTimeout() }

func (w hostWorkload) DescribeBoundVMs() string {
	c, h := w.c, w.h
	first := h.vms[0]
	description := fmt.Sprintf("%d VMs are on the host or in a handoff with it, such as %s", len(h.vms), first.Spec.Name)
	if reason, _ := c.explainVM(first); reason != "" {
		description += ": " + reason
	}
	return description
}

// loadMachines follows loadStores.
func (c *Core) loadMachines(records []record.Record) {
	c.Controllers = controllers.Load(controllers.Config{
		Writes: c.writes, Clock: c.clock, EtcdMembers: c.config.EtcdMembers,
		OnChange: func(known *controllers.Controller) { c.Machines.UpdateController(known) },
		OnQuorumChange: func() {
			c.queueCordonedHosts()
			c.queueOpenWaves()
		},
	}, record.Select[*record.Controller](records))
	c.Machines = machine.NewRegistry(machine.Config{
		Environment: machineEnvironment{c}, Writes: c.writes, Clock: c.clock, Logger: c.config.Logger,
		Storage: c.storage, Controllers: c.Controllers, NodeDeadAfter: c.config.StoreDeadAfter,
	})
	c.Machines.Load(records)
}
