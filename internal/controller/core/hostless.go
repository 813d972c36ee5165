package core

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/origin"
)

// A machine that runs a store node or a controller and no agent is in a wave as a hostless
// host: one that is not in the inventory, has no memory, and is stored in its WaveHost record.
// It has the node's name and connection, and a new process of the node is its new boot.
const (
	hostlessPool            = "store nodes and controllers"
	hostlessSession Session = math.MaxUint64
)

// SetControllerProcess follows RegisterController. processID changes with each start of the controller.
func (c *Core) SetControllerProcess(name string, processID uint64) {
	if known, _ := c.controllers.Get(name); known.ProcessId != processID {
		known.ProcessId = processID
		c.save(known)
	}
	c.refreshNode(name)
}

// refreshNode follows each connection of a store node or a controller, since its release can outlast its wave.
func (c *Core) refreshNode(name string) {
	if h := c.hostlessByName[name]; h != nil && h.WaveId == 0 {
		c.refreshHostless(h)
	}
}

func (c *Core) getOrAddHostless(name string) *host {
	h := c.hostlessByName[name]
	if h == nil {
		h = c.newHost(&record.Host{Name: name, Labels: map[string]string{wave.PoolLabel: hostlessPool}})
		h.isHostless, c.hostlessByName[name] = true, h
	}
	return h
}

// loadHostless returns the host of a member with a machine. Its latest wave has its state.
func (c *Core) loadHostless(w *wave.Wave, stored *record.WaveHost) *host {
	h := c.getOrAddHostless(stored.Host.Name)
	isInWave := stored.Host.Phase < hostDone
	if isInWave || h.WaveId == 0 && (h.hostlessRecord == nil || h.hostlessRecord.Host.EndUnixNs < stored.Host.EndUnixNs) {
		h.hostlessRecord, h.IsCordoned, h.Maintenance = stored, stored.Machine.IsCordoned, stored.Machine.Maintenance
	}
	if isInWave {
		h.WaveId = w.Id
		c.scheduler.LoadHost(&h.schedule)
	}
	return h
}

// refreshHostless copies the state of the node.
func (c *Core) refreshHostless(h *host) {
	var isConnected bool
	bootID := h.BootId
	if s, _ := c.storage.GetStores().Get(h.Name); s != nil {
		h.Origin, h.FailureDomain = s.Origin, s.FailureDomain
		isConnected, bootID = s.IsConnected(), s.Position.GetIncarnation()+s.Position.GetBootCount()
	} else if known, _ := c.controllers.Get(h.Name); known != nil {
		h.Origin = c.getControllerMachine(h.Name)
		isConnected, bootID = c.healthyControllers.Contains(h.Name), known.ProcessId
	}
	c.indexMachine(h)
	if isConnected == h.isConnected() && bootID == h.BootId {
		return
	}
	if h.BootId = bootID; isConnected {
		h.session, h.connectTime = hostlessSession, c.clock.Now()
		c.noteBoot(h, 0)
	} else {
		h.session, h.disconnectTime = 0, c.clock.Now()
	}
	c.scheduler.QueueHostAndVMs(&h.schedule)
}

// indexHostless follows the loading of store nodes, from which hostless hosts have their machines.
func (c *Core) indexHostless() {
	for _, name := range slices.Sorted(maps.Keys(c.hostlessByName)) {
		c.refreshHostless(c.hostlessByName[name])
	}
}

// saveHost adds the host's record to the current group.
func (c *Core) saveHost(h *host) {
	switch stored := h.hostlessRecord; {
	case !h.isHostless:
		c.save(h.Host)
	case stored != nil && c.scheduler.GetWave(stored.WaveId) != nil:
		stored.Machine = &record.HostlessMachine{IsCordoned: h.IsCordoned, Maintenance: h.Maintenance}
		c.save(stored)
	}
}

// findMachines is findHosts, unless a name is that of a store node or a controller. Then all must be.
func (c *Core) findMachines(names []string) ([]*host, error) {
	isNode := func(name string) bool {
		_, isStore := c.storage.GetStores().Get(name)
		_, isController := c.controllers.Get(name)
		return c.hosts[name] == nil && (isStore || isController)
	}
	if !slices.ContainsFunc(names, isNode) {
		return c.findHosts(names)
	}
	var machines []*host
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if !isNode(name) {
			_, err := c.findHost(name)
			return nil, cmp.Or(err, apicall.NewInvalidError("%s is a host, and cannot be in one list with store nodes or controllers", name))
		}
		h := c.getOrAddHostless(name)
		c.refreshHostless(h)
		c.scheduler.UpdatePlacement(&h.schedule)
		machines = append(machines, h)
	}
	return machines, nil
}

// checkHostless refuses a wave in which a node's reboot would stop a host, or another member.
func (c *Core) checkHostless(machines []*host) error {
	for index, h := range machines {
		if !h.isHostless {
			continue
		}
		if h.getMachineID() == "" {
			return apicall.NewStateError("%s has reported no machine id; upgrade it first", h.Name)
		}
		for _, other := range c.hostsByMachine[h.getMachineID()] {
			if other != h && origin.IsSameMachine(h.Origin, other.Origin) && (other.occupiesMachine() || slices.Contains(machines[:index], other)) {
				return apicall.NewStateError("%s shares its machine with %s; a wave over %s alone covers both", h.Name, other.Name, other.Name)
			}
		}
	}
	return nil
}
