package core

import (
	"fmt"
	"slices"
	"time"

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
		c.hostsByMachine[key] = removeItem(c.hostsByMachine[key], h)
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
// differ in their network cards. Hosts that share those too are the processes of a test cluster, and count as none.
func (c *Core) getMachineHost(machine *nodepb.Origin) *host {
	for _, key := range listMachineKeys(machine) {
		hosts := c.hostsByMachine[key]
		index := slices.IndexFunc(hosts, (*host).occupiesMachine)
		if index >= 0 && !slices.ContainsFunc(hosts[index+1:], (*host).occupiesMachine) && origin.IsSameMachine(hosts[index].Origin, machine) {
			return hosts[index]
		}
	}
	return nil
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
		(h.BootId == h.Maintenance.ReleasedBootId || h.hasOpenHook() || h.waveHost != nil && h.waveHost.Phase >= hostSafe)
}

// isMachineUnderMaintenance reports whether a machine is down for a planned reboot, if it is down.
// That holds for one patch timeout.
func (c *Core) isMachineUnderMaintenance(machine *nodepb.Origin) bool {
	h := c.getMachineHost(machine)
	if !h.isReleased() {
		return false
	}
	timeout := defaultPatchTimeout
	if h.waveHost != nil {
		timeout = time.Duration(h.waveHost.wave.patch.PatchTimeoutNs)
	}
	return c.now.Sub(time.Unix(0, h.Maintenance.ReleaseUnixNs)) < timeout
}

// findMachineCause returns why a reboot of the host would cost a disk or the controllers their quorum, or "".
// Another machine counts as down if isDown is true for its host, which may be nil.
func (c *Core) findMachineCause(h *host, isDown func(*host) bool) string {
	isMachineDown := func(machine *nodepb.Origin) bool {
		return origin.IsSameMachine(machine, h.Origin) || isDown(c.getMachineHost(machine))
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

func (c *Core) getStoreMachine(name string) *nodepb.Origin {
	if s, _ := c.storage.GetStores().Get(name); s != nil {
		return s.Origin
	}
	return nil
}

// needsOperatorForMachine reports whether the host's machine cause, which is not empty, cannot end by itself.
func (c *Core) needsOperatorForMachine(h *host) bool {
	_, controllers := c.listMachineNodes(h)
	return len(controllers) > 0 && !c.hasSpareController() || len(c.listOpenPatchWaves()) == 0 && c.findMachineCause(h, func(*host) bool { return false }) == ""
}

// findAbsentNode says which other node of the host's machine has not returned, or returns "".
func (c *Core) findAbsentNode(h *host) string {
	stores, controllers := c.listMachineNodes(h)
	for _, name := range stores {
		if s, _ := c.storage.GetStores().Get(name); !s.IsConnected() && !s.IsRemoved {
			return fmt.Sprintf("waiting for store node %s on its machine to reconnect", name)
		}
	}
	for _, name := range controllers {
		if !c.healthyControllers.Contains(name) {
			return fmt.Sprintf("waiting for controller %s on its machine to reconnect", name)
		}
	}
	return ""
}
