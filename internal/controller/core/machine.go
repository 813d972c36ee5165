package core

import (
	"fmt"
	"time"
)

// machineCheckInterval is how often an empty host asks again whether its machine may stop.
const machineCheckInterval = 500 * time.Millisecond

func (c *Core) indexMachine(h *host) {
	if h.machineKey == h.getMachineID() {
		return
	}
	if h.machineKey != "" {
		c.hostsByMachine[h.machineKey] = removeItem(c.hostsByMachine[h.machineKey], h)
	}
	if h.machineKey = h.getMachineID(); h.machineKey != "" {
		c.hostsByMachine[h.machineKey] = append(c.hostsByMachine[h.machineKey], h)
	}
}

// occupiesMachine is false for a removed host, and for a hostless one that no wave concerns.
func (h *host) occupiesMachine() bool {
	return !h.IsRemoved && (!h.isHostless || h.IsCordoned || h.WaveId != 0)
}

// getMachineHost returns the host on a machine, or nil. An id that several hosts have names no
// machine: they are clones of one system image, or the processes of a test cluster.
func (c *Core) getMachineHost(machineID string) *host {
	var found *host
	for _, h := range c.hostsByMachine[machineID] {
		switch {
		case !h.occupiesMachine():
		case found != nil:
			return nil
		default:
			found = h
		}
	}
	return found
}

// listMachineNodes returns the store nodes and the controllers that a reboot of the host stops.
func (c *Core) listMachineNodes(h *host) (stores, controllers []string) {
	if !h.isHostless && c.getMachineHost(h.machineKey) != h {
		return nil, nil
	}
	return c.listStoresOnMachine(h.machineKey), c.listControllersOnMachine(h.machineKey)
}

// isReleased reports whether the host, which may be nil, was reported safe and may go down at any time.
func (h *host) isReleased() bool {
	return h != nil && h.IsCordoned && h.Maintenance != nil &&
		(h.BootId == h.Maintenance.ReleasedBootId || h.hasOpenHook() || h.waveHost != nil && h.waveHost.Phase >= hostSafe)
}

// isMachineUnderMaintenance reports whether a machine is down for a planned reboot, if it is down.
// That holds for one patch timeout.
func (c *Core) isMachineUnderMaintenance(machineID string) bool {
	h := c.getMachineHost(machineID)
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
	isMachineDown := func(machineID string) bool {
		return machineID == h.machineKey || isDown(c.getMachineHost(machineID))
	}
	stores, controllers := c.listMachineNodes(h)
	for _, name := range stores {
		if cause := c.findStoreOutageCause(name, func(other string) bool { return isMachineDown(c.getStoreMachineID(other)) }); cause != "" {
			return fmt.Sprintf("its machine also runs store node %s: %s", name, cause)
		}
	}
	for _, name := range controllers {
		if cause := c.findControllerOutageCause(name, func(other string) bool { return isMachineDown(c.getControllerMachineID(other)) }); cause != "" {
			return fmt.Sprintf("its machine also runs controller %s: %s", name, cause)
		}
	}
	return ""
}

func (c *Core) getStoreMachineID(name string) string {
	if s, _ := c.storage.GetStores().Get(name); s != nil {
		return s.MachineId
	}
	return ""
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
