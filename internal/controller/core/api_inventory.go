package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/pki"
)

// ConfirmHostDown implements the operator API.
func (c *Core) ConfirmHostDown(request *apiv1.ConfirmHostDownRequest) (query Query[*apiv1.Host], err error) {
	h, err := c.findHost(request.Name)
	if err != nil {
		return query, err
	}
	_, err = c.applyOnce(request.RequestId, func() (uint64, error) {
		if h.isConnected() {
			return 0, newStateError("host %s is connected, so it is not down", h.Name)
		}
		c.config.Logger.Warn("an operator has confirmed a host down", "host", h.Name, "boot_id", formatID(h.BootId))
		if _, isRefused := c.processRefusals[pki.Identity{Name: h.Name, Role: pki.RoleHost}]; isRefused && h.hasRefusedGuests && h.BootId != 0 {
			// Only the recorded boot is down. Its successor is admitted now, and must answer for its guests.
			h.BootId = 0
		} else {
			h.isConfirmedInTerm = true
			updateFlag(&h.IsConfirmedDown, true, &c.counts.confirmedDownHosts)
		}
		c.save(h.Host)
		c.queueHostAndVMs(h)
		c.grants.AdvanceUnreportedHost()
		// Any cordoned host may have been waiting for an acknowledgement from h.
		c.queueCordonedHosts()
		return 0, nil
	})
	if err != nil {
		return query, err
	}
	return newImmediateQuery(func() *apiv1.Host { return c.buildHostView(h) })
}

// RemoveHost implements the operator API.
func (c *Core) RemoveHost(request *apiv1.RemoveHostRequest) (*apiv1.RemoveHostResponse, error) {
	_, err := c.applyOnce(request.RequestId, func() (uint64, error) {
		h, err := c.findHost(request.Name)
		switch {
		case err != nil:
			return 0, err
		case h.isConnected():
			return 0, newStateError("host %s is connected; drain it, power it off and run `host confirm-down %s` first", h.Name, h.Name)
		case !h.IsConfirmedDown:
			return 0, newStateError("host %s might still run; once it is certainly powered off, run `host confirm-down %s` first", h.Name, h.Name)
		case len(h.vms) > 0:
			return 0, newStateError("host %s is in an open migration of VM %q", h.Name, h.vms[0].Spec.Name)
		case h.WaveId != 0:
			return 0, newStateError("host %s is in wave or drain %s", h.Name, formatID(h.WaveId))
		case h.hasOpenHook():
			return 0, newStateError("host %s cannot be removed: %s", h.Name, c.describeOpenHook(h))
		case h.awaitsAcknowledgement():
			return 0, newStateError("host %s cannot be removed: its machine was reported safe, and its patch may still run; once it does not, run `wave acknowledge %[1]s`", h.Name)
		case h.isRebootOutstanding() && c.mayHaveRunningNode(h):
			return 0, newStateError("host %s cannot be removed: a store node or a controller may still run on its machine, and its last patch has not ended: %s", h.Name, c.findEarlierPatch(h))
		case h.isReleased() && c.mayHaveRunningNode(h):
			return 0, newStateError("host %s cannot be removed: a store node or a controller may still run on its machine, which was reported safe to reboot; if it is off, run `store confirm-down` for its store node, or wait for up to %s; if it stays on, run `host uncordon %[1]s`", h.Name, c.config.StoreDeadAfter)
		}
		if err := c.checkFeature(feature.Records4, "`host remove`"); err != nil {
			return 0, err
		}
		c.revocations.RevokeHost(h.Host, c.clock.Now())
		// The record keeps its cordon, in case the host joins again.
		h.IsRemoved = true
		c.counts.updateCordoned(h)
		c.hostsByName.Delete(h.Name)
		c.save(h.Host)
		return 0, nil
	})
	return &apiv1.RemoveHostResponse{}, err
}

// ApproveHosts implements the operator API.
func (c *Core) ApproveHosts(request *apiv1.ApproveHostsRequest) (*apiv1.ApproveHostsResponse, error) {
	selectHosts := func() ([]*host, error) { return c.findHosts(request.Names) }
	return &apiv1.ApproveHostsResponse{}, c.mutateHosts(request.RequestId, selectHosts, func(h *host, _ int) {
		machine.ApproveDeclaration(c.writes, h.Host)
		c.counts.updateCordoned(h)
		c.onHostConnected(h)
		c.queueHostAndVMs(h)
	})
}
