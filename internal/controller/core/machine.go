package core

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/wave"
	"drainless/internal/platform/sliceset"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
)

// machineCheckInterval is how often an empty host asks again whether its machine may stop.
const machineCheckInterval = 500 * time.Millisecond

// listMachineKeys returns the machine's id, and that id with each of its network cards.
func listMachineKeys(machine *nodepb.Origin) []string {
	if machine.GetMachineId() == "" {
		return nil
	}
	keys := []string{machine.MachineId}
	for _, hardwareID := range machine.HardwareIds {
		keys = append(keys, machine.MachineId+"/"+hardwareID)
	}
	return keys
}

func (c *Core) indexMachine(h *host) {
	keys := listMachineKeys(h.Origin)
	if slices.Equal(keys, h.machineKeys) {
		return
	}
	for _, key := range h.machineKeys {
		c.hostsByMachine[key] = sliceset.Remove(c.hostsByMachine[key], h)
	}
	h.machineKeys = keys
	for _, key := range keys {
		c.hostsByMachine[key] = append(c.hostsByMachine[key], h)
	}
}

// occupiesMachine is false for a removed host, and for a hostless one that no wave concerns.
func (h *host) occupiesMachine() bool {
	return !h.IsRemoved && (!h.isHostless || h.IsCordoned || h.WaveId != 0)
}

// getMachineHost returns the host on a machine, or nil. Clones of one system image share their id, and
// differ in their network cards.
func (c *Core) getMachineHost(machine *nodepb.Origin) *host {
	for _, key := range listMachineKeys(machine) {
		if h := selectOccupant(c.hostsByMachine[key]); h != nil && origin.IsSameMachine(h.Origin, machine) {
			return h
		}
	}
	return nil
}

// selectOccupant returns the one of hosts that runs on their machine, or nil. A machine that was reinstalled under
// a new name also has its former host. Several that are connected are the processes of a test cluster, and count as none.
func selectOccupant(hosts []*host) (occupant *host) {
	var best *host
	for _, h := range hosts {
		switch {
		case !h.occupiesMachine():
		case best == nil || compareOccupants(h, best) > 0:
			occupant, best = h, h
		case compareOccupants(h, best) == 0:
			occupant = nil
		}
	}
	return occupant
}

// compareOccupants is positive if a is more likely than b to be the host that runs on their machine.
func compareOccupants(a, b *host) int {
	getRank := func(h *host) int64 {
		switch {
		case h.isConnected() && h.isHostless:
			return math.MaxInt64 - 1
		case h.isConnected():
			return math.MaxInt64
		case h.IsConfirmedDown:
			return -1
		}
		return h.Maintenance.GetReleaseUnixNs()
	}
	return cmp.Compare(getRank(a), getRank(b))
}

// findSuccessor returns the other host that runs on the machine of a host that is confirmed down, or nil.
func (c *Core) findSuccessor(h *host) *host {
	if occupant := c.getMachineHost(h.Origin); occupant != nil && occupant != h {
		return occupant
	}
	return nil
}

// hasConnectedNode reports whether a store node or a controller runs on the host's machine.
func (c *Core) hasConnectedNode(h *host) bool {
	stores, controllers := c.listMachineNodes(h)
	return slices.ContainsFunc(controllers, c.healthyControllers.Contains) || slices.ContainsFunc(stores, func(name string) bool {
		s, _ := c.storage.GetStores().Get(name)
		return s.IsConnected()
	})
}

// mayHaveRunningNode is hasConnectedNode for a disconnected host. For StoreDeadAfter, it also counts
// a disconnected node, unless that is known to have disconnected with the host, as at a power-off.
func (c *Core) mayHaveRunningNode(h *host) bool {
	mayReconnect := func(disconnectTime time.Time) bool {
		disconnectTime = cmp.Or(disconnectTime, c.startTime)
		return disconnectTime.Sub(h.disconnectTime) > unreachableDelay && c.clock.Now().Sub(disconnectTime) < c.config.StoreDeadAfter
	}
	stores, controllers := c.listMachineNodes(h)
	return c.hasConnectedNode(h) || slices.ContainsFunc(stores, func(name string) bool {
		s, _ := c.storage.GetStores().Get(name)
		return s.IsInService() && !s.IsConfirmedDown && mayReconnect(s.GetAbsenceTime())
	}) || slices.ContainsFunc(controllers, func(name string) bool {
		link := c.controllerLinks[name]
		return link.openCount > 0 || mayReconnect(link.disconnectTime)
	})
}

// listMachineNodes returns the store nodes and the controllers that a reboot of the host stops.
func (c *Core) listMachineNodes(h *host) (stores, controllers []string) {
	if !h.isHostless && c.getMachineHost(h.Origin) != h {
		return nil, nil
	}
	return c.listStoresOnMachine(h.Origin), c.listControllersOnMachine(h.Origin)
}

// isReleased reports whether the host, which may be nil, was reported safe and may go down at any time.
func (h *host) isReleased() bool {
	return h != nil && h.IsCordoned && h.Maintenance != nil &&
		(h.BootId == h.Maintenance.ReleasedBootId || h.hasOpenHook() || h.Maintenance.AwaitsAcknowledgement || h.schedule.GetMember() != nil && h.schedule.GetMember().Phase >= hostSafe)
}

// isMachineReleased reports whether a machine may go down at any time.
func (c *Core) isMachineReleased(machine *nodepb.Origin) bool {
	return c.getMachineHost(machine).isReleased() || c.findHookedHost(machine) != nil ||
		c.findOnMachine(machine, func(h *host) bool { return h.isHostless && h.isReleased() }) != nil
}

// findOnMachine returns the first host that occupies machine and that isMatch accepts, or nil.
func (c *Core) findOnMachine(machine *nodepb.Origin, isMatch func(*host) bool) *host {
	for _, h := range c.hostsByMachine[machine.GetMachineId()] {
		if isMatch(h) && h.occupiesMachine() && origin.IsSameMachine(h.Origin, machine) {
			return h
		}
	}
	return nil
}

// findHookedHost returns a host of a machine that has an open hook and no connected agent, or nil.
// A machine that has returned under another name is still subject to the hook of its former one.
func (c *Core) findHookedHost(machine *nodepb.Origin) *host {
	return c.findOnMachine(machine, func(h *host) bool { return h.hasOpenHook() && !h.hasConnectedAgent() })
}

// describeMachineHook describes the open hook of h or of a former host of its machine, or returns "".
func (c *Core) describeMachineHook(h *host) string {
	if h.hasOpenHook() {
		return c.describeOpenHook(h)
	}
	if former := c.findHookedHost(h.Origin); former != nil && c.getMachineHost(h.Origin) == h {
		return fmt.Sprintf("its machine was host %s, and %s", former.Name, c.describeOpenHook(former))
	}
	return ""
}

// isMachineUnderMaintenance reports whether a machine is down for a planned reboot, if it is down.
// That holds for one patch timeout.
func (c *Core) isMachineUnderMaintenance(machine *nodepb.Origin) bool {
	h := c.getMachineHost(machine)
	if !h.isReleased() {
		return false
	}
	timeout := wave.DefaultPatchTimeout
	if h.schedule.GetMember() != nil {
		timeout = time.Duration(h.schedule.GetMember().GetWave().GetPolicy().PatchTimeoutNs)
	}
	return c.clock.Now().Sub(time.Unix(0, h.Maintenance.ReleaseUnixNs)) < timeout
}

// findMachineCause returns why a reboot of the host would cost a disk or the controllers their quorum, or "".
// Another machine counts as down if isDown is true for it.
func (c *Core) findMachineCause(h *host, isDown func(*nodepb.Origin) bool) string {
	isMachineDown := func(machine *nodepb.Origin) bool {
		return origin.IsSameMachine(machine, h.Origin) || isDown(machine)
	}
	if cause := c.findLayoutCause(h); cause != "" {
		return cause
	}
	stores, controllers := c.listMachineNodes(h)
	for _, name := range stores {
		if cause := c.findStoreOutageCause(name, func(other string) bool { return isMachineDown(c.getStoreMachine(other)) }); cause != "" {
			return fmt.Sprintf("its machine also runs store node %s: %s", name, cause)
		}
	}
	for _, name := range controllers {
		if cause := c.findControllerOutageCause(name, func(other string) bool { return isMachineDown(c.getControllerMachine(other)) }); cause != "" {
			return fmt.Sprintf("its machine also runs controller %s: %s", name, cause)
		}
	}
	return ""
}

// findLayoutCause returns why the nodes of the host's own machine are too many of one quorum, or "". Waiting does not change that.
func (c *Core) findLayoutCause(h *host) string {
	stores, controllers := c.listMachineNodes(h)
	if cause := c.storage.FindSharedQuorum(stores); cause != "" {
		return "its machine also runs " + cause
	}
	names, requiredCount := c.getControllerQuorum()
	controllers = slices.DeleteFunc(controllers, func(name string) bool { return !slices.Contains(names, name) })
	if len(controllers) > 1 && len(names)-len(controllers) < requiredCount {
		return fmt.Sprintf("its machine also runs %s, and the cluster needs %d of its %d controllers", text.DescribeNames("controller", controllers, len(controllers)), requiredCount, len(names))
	}
	return ""
}

func (c *Core) getStoreMachine(name string) *nodepb.Origin {
	if s, _ := c.storage.GetStores().Get(name); s != nil {
		return s.Origin
	}
	return nil
}

// needsOperatorForMachine reports whether the host's machine cause, which is not empty, cannot end by itself.
func (c *Core) needsOperatorForMachine(h *host) bool {
	if c.findLayoutCause(h) != "" || h.IsConfirmedDown && c.findSuccessor(h) != nil {
		return true
	}
	_, controllers := c.listMachineNodes(h)
	if len(controllers) > 0 && !c.hasSpareController() {
		return true
	}
	return len(c.scheduler.ListOpenPatchWaves()) == 0 && c.findMachineCause(h, func(*nodepb.Origin) bool { return false }) == ""
}

// findAbsentNode says which other node of the host's machine has not returned, or returns "".
func (c *Core) findAbsentNode(h *host) string {
	stores, controllers := c.listMachineNodes(h)
	for _, name := range stores {
		if s, _ := c.storage.GetStores().Get(name); !s.IsConnected() && !s.IsRemoved {
			return fmt.Sprintf("waiting for store node %s on its machine to reconnect", name)
		} else if failure := s.DescribeFailure(); failure != "" && !s.IsRemoved {
			return fmt.Sprintf("waiting for store node %s on its machine, which %s", name, failure)
		}
	}
	for _, name := range controllers {
		if !c.healthyControllers.Contains(name) {
			return fmt.Sprintf("waiting for controller %s on its machine to reconnect", name)
		}
	}
	return ""
}
