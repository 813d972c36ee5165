package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
)

// controllerState is the part of Core that knows the controllers.
type controllerState struct {
	controllers btree.Map[string, *record.Controller]
	// healthyControllers are linked to the leader and see its writes in etcd.
	healthyControllers btree.Set[string]
}

func (c *Core) loadControllers(records []record.Record) {
	for _, value := range selectRecords[*record.Controller](records) {
		c.controllers.Load(value.Name, value)
	}
}

// RegisterController remembers where a controller runs.
func (c *Core) RegisterController(name, address string, machine *nodepb.Origin) {
	known, _ := c.controllers.Get(name)
	if known == nil {
		known = &record.Controller{Name: name}
		c.controllers.Set(name, known)
	}
	if known.IsRestored || known.Address != address || known.MachineId != machine.GetMachineId() || !slices.Equal(known.HardwareIds, machine.GetHardwareIds()) {
		edited := writes.Edit(c.writes, known)
		edited.Address, edited.MachineId, edited.HardwareIds, edited.IsRestored = address, machine.GetMachineId(), machine.GetHardwareIds(), false
	}
}

// SetControllerHealth records whether a controller is linked to the leader and sees its writes in etcd.
func (c *Core) SetControllerHealth(name string, isHealthy bool) {
	switch {
	case isHealthy == c.healthyControllers.Contains(name):
		return
	case isHealthy:
		c.healthyControllers.Insert(name)
	default:
		c.healthyControllers.Delete(name)
	}
	c.queueQuorumDependents()
}

// SetEtcdMembers records the voters of the embedded etcd, which a joining controller changes.
func (c *Core) SetEtcdMembers(names []string) {
	if !slices.Equal(names, c.config.EtcdMembers) {
		c.config.EtcdMembers = names
		c.queueQuorumDependents()
	}
}

func (c *Core) queueQuorumDependents() {
	c.queueCordonedHosts()
	c.queueOpenWaves()
}

func (c *Core) queueOpenWaves() {
	for _, w := range c.waves.Values() {
		if w.EndUnixNs == 0 {
			c.waveQueue.Push(w)
		}
	}
}

func (c *Core) queueCordonedHosts() {
	for _, h := range c.hostsByName.Values() {
		if h.IsCordoned {
			c.hostQueue.Push(h)
		}
	}
}

func (c *Core) getControllerMachine(name string) *nodepb.Origin {
	known, _ := c.controllers.Get(name)
	return &nodepb.Origin{MachineId: known.GetMachineId(), HardwareIds: known.GetHardwareIds()}
}

// isControllerRetired reports whether name is no member of the embedded etcd or, with an external one, has not linked since a restore.
func (c *Core) isControllerRetired(name string) bool {
	if members := c.config.EtcdMembers; len(members) > 0 {
		return !slices.Contains(members, name)
	}
	known, _ := c.controllers.Get(name)
	return known.GetIsRestored()
}

// listControllersOnMachine returns the names of the controllers that last ran on machine.
func (c *Core) listControllersOnMachine(machine *nodepb.Origin) []string {
	return slices.DeleteFunc(c.controllers.Keys(), func(name string) bool {
		return c.isControllerRetired(name) || !origin.IsSameMachine(machine, c.getControllerMachine(name))
	})
}

// getControllerQuorum returns the controllers of which requiredCount must run for there to be a leader.
func (c *Core) getControllerQuorum() (names []string, requiredCount int) {
	if members := c.config.EtcdMembers; len(members) > 0 {
		return members, len(members)/2 + 1
	}
	return slices.DeleteFunc(c.controllers.Keys(), c.isControllerRetired), 1
}

// IsIsolated reports whether another controller could lead, and at most half of the nodes are connected to this one.
func (c *Core) IsIsolated() bool {
	// A restored controller of an external etcd counts, since it cannot link to an isolated leader.
	controllerCount := cmp.Or(len(c.config.EtcdMembers), c.controllers.Len())
	return controllerCount > 1 && 2*(c.counts.connectedHosts+c.storage.GetCounts().ConnectedStores) <= c.hostsByName.Len()+c.storage.GetStores().Len()
}

// hasSpareController is false for a cluster that has no leader while any one controller is down.
func (c *Core) hasSpareController() bool {
	names, requiredCount := c.getControllerQuorum()
	return len(names) > requiredCount
}

// findControllerOutageCause returns why controller name may not stop while those for which
// isDown is true are down too, or "" if the cluster can then still have a leader.
func (c *Core) findControllerOutageCause(name string, isDown func(name string) bool) string {
	names, requiredCount := c.getControllerQuorum()
	unavailable := slices.DeleteFunc(slices.Clone(names), func(other string) bool {
		return other == name || c.healthyControllers.Contains(other) && !isDown(other)
	})
	switch {
	case !slices.Contains(names, name) || len(names)-1-len(unavailable) >= requiredCount:
		return ""
	case len(unavailable) == 0:
		return fmt.Sprintf("the cluster needs %d of its %d controllers, so it has no leader without %s", requiredCount, len(names), name)
	}
	return fmt.Sprintf("the controllers have no quorum without %s until %s is back", name, strings.Join(unavailable, " or "))
}
