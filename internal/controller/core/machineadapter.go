package core

import (
	"drainless/internal/controller/core/controllers"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// machineEnvironment implements machine.Environment.
type machineEnvironment struct{ c *Core }

func (e machineEnvironment) IsWarm() bool { return e.c.isWarm }
func (e machineEnvironment) IsFeatureEnabled(f feature.Feature) bool {
	return e.c.Features.IsEnabled(f)
}
func (e machineEnvironment) HasOpenPatchWave() bool        { return e.c.scheduler.HasOpenPatchWave() }
func (e machineEnvironment) DescribeVM(vmID uint64) string { return e.c.describeVM(vmID) }

func (e machineEnvironment) AttachHost(attached *machine.Host) machine.Workload {
	h := &host{Host: attached, link: e.c.dispatcher.NewLink(attached.Name)}
	if !h.IsAgentless() {
		e.c.hosts[h.Name] = h
		if !h.IsRemoved {
			e.c.hostsByName.Load(h.Name, h)
		}
	}
	h.schedule = e.c.scheduler.NewHost(attached, waveNode{e.c, h})
	return h.schedule
}

// loadMachines follows loadStores.
func (c *Core) loadMachines(records []record.Record) {
	c.Controllers = controllers.Load(controllers.Config{
		Writes: c.writes, Clock: c.clock, EtcdMembers: c.config.EtcdMembers,
		OnChange: func(known *controllers.Controller) { c.Machines.UpdateController(known) },
		OnQuorumChange: func() {
			c.scheduler.QueueCordonedHosts()
			c.scheduler.QueueOpenWaves()
		},
	}, record.Select[*record.Controller](records))
	c.Machines = machine.NewRegistry(machine.Config{
		Environment: machineEnvironment{c}, Writes: c.writes, Clock: c.clock, Logger: c.config.Logger,
		Storage: c.storage, Controllers: c.Controllers, NodeDeadAfter: c.config.StoreDeadAfter,
	})
	c.scheduler = wave.NewScheduler(wave.Config{
		Environment: waveEnvironment{c}, Clock: c.clock, Writes: c.writes, Logger: c.config.Logger, Machines: c.Machines, Requests: c.requests,
		CheckHandoffOptions: c.config.CheckHandoffOptions, MaxMigrations: c.config.MaxMigrations, MaxCellHostCount: c.config.MaxCellHostCount,
	})
	c.Service = c.scheduler.GetService()
	c.Machines.Load(records)
}
