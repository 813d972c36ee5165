package core

import (
	"fmt"
	"slices"

	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/pki"
)

// A node of release 58714f6 reports no machine. A host's machine is unknown while the host, a store node or a
// controller has that release, and is then assumed to run any one store node that it could, and any one controller.

const unknownMachineReason = "release 58714f6 does not report which nodes share a machine, so until all nodes are upgraded, "

// mayShareUnknownMachine reports whether s may run on the machine of h without the leader's knowledge.
func (h *host) mayShareUnknownMachine(s *segments.Store) bool {
	return s.IsInService() && (h.hasFirstRelease() || len(s.Features) == 0)
}

func (c *Core) hasUnknownMachine(h *host) bool {
	return !c.isFeatureEnabled(feature.JointConfigurations) && !h.isHostless && !h.IsConfirmedDown &&
		(slices.ContainsFunc(c.storage.GetStores().Values(), h.mayShareUnknownMachine) || slices.ContainsFunc(c.controllers.Keys(), c.isControllerMachineUnknown))
}

// isControllerMachineUnknown reports whether controller name has release 58714f6 and is not dead.
func (c *Core) isControllerMachineUnknown(name string) bool {
	known, _ := c.controllers.Get(name)
	return known.MachineId == "" && len(known.Features) == 0 &&
		c.isFeatureBlockedBy(feature.JointConfigurations, pki.Identity{Name: name, Role: pki.RoleController})
}

// indexRelease follows each change that can make h.isReleased true.
func (c *Core) indexRelease(h *host) {
	if h.IsCordoned && h.Maintenance != nil && !c.isFeatureEnabled(feature.JointConfigurations) {
		c.releaseCandidates = addItem(c.releaseCandidates, h)
	}
}

// findConflictingRelease returns a released host that may share a quorum with h through an unknown
// machine, or nil. A nil h stands for a store node.
func (c *Core) findConflictingRelease(h *host) *host {
	if c.isFeatureEnabled(feature.JointConfigurations) || h != nil && (h.isReleased() || !c.needsRelease(h)) {
		return nil
	}
	c.releaseCandidates = slices.DeleteFunc(c.releaseCandidates, func(other *host) bool { return !other.IsCordoned })
	isUnknown := h != nil && c.hasUnknownMachine(h)
	for _, other := range c.releaseCandidates {
		if other.isReleased() && !other.IsConfirmedDown && (c.hasUnknownMachine(other) || isUnknown && c.needsRelease(other)) {
			return other
		}
	}
	return nil
}

func describeConflictingRelease(released *host) string {
	return fmt.Sprintf(unknownMachineReason+"one machine is released at a time: %s may be rebooted; its reboot or `host uncordon %[1]s` ends that", released.Name)
}

// findUnknownMachineCause is findMachineCause for the nodes that may run on an unknown machine. It ignores other releases.
func (c *Core) findUnknownMachineCause(h *host) string {
	if !c.hasUnknownMachine(h) {
		return ""
	}
	if s, cause := c.storage.FindRequiredStore(h.mayShareUnknownMachine); s != nil {
		return fmt.Sprintf(unknownMachineReason+"its machine may run store node %s: %s", s.Name, cause)
	}
	for _, name := range c.controllers.Keys() {
		if (h.hasFirstRelease() || c.isControllerMachineUnknown(name)) && c.hasSpareController() {
			if cause := c.findControllerOutageCause(name, func(string) bool { return false }); cause != "" {
				return fmt.Sprintf(unknownMachineReason+"its machine may run controller %s: %s", name, cause)
			}
		}
	}
	return ""
}
