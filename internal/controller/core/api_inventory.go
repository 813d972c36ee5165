package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/machine"
	"drainless/internal/rpc/pki"
)

// ConfirmHostDown implements the operator API.
func (c *Core) ConfirmHostDown(request *apiv1.ConfirmHostDownRequest) (query Query[*apiv1.Host], err error) {
	h, err := c.findHost(request.Name)
	if err != nil {
		return query, err
	}
	_, err = c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		isRefused := c.Features.HasRefusedProcess(pki.Identity{Name: h.Name, Role: pki.RoleHost})
		if err := h.ConfirmDown(isRefused); err != nil {
			return 0, err
		}
		c.scheduler.QueueHostAndVMs(h.schedule)
		c.grants.AdvanceUnreportedHost()
		// Any cordoned host may have been waiting for an acknowledgement from h.
		c.scheduler.QueueCordonedHosts()
		return 0, nil
	})
	if err != nil {
		return query, err
	}
	return apicall.NewImmediateQuery(func() *apiv1.Host { return c.buildHostView(h) })
}

// RemoveHost implements the operator API.
func (c *Core) RemoveHost(request *apiv1.RemoveHostRequest) (*apiv1.RemoveHostResponse, error) {
	_, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		h, err := c.findHost(request.Name)
		if err != nil {
			return 0, err
		}
		if err := h.CheckRemoval(); err != nil {
			return 0, err
		}
		h.Remove()
		c.hostsByName.Delete(h.Name)
		return 0, nil
	})
	return &apiv1.RemoveHostResponse{}, err
}

// ApproveHosts implements the operator API.
func (c *Core) ApproveHosts(request *apiv1.ApproveHostsRequest) (*apiv1.ApproveHostsResponse, error) {
	selectHosts := func() ([]*machine.Host, error) { return c.Machines.FindMachines(request.Names) }
	return &apiv1.ApproveHostsResponse{}, apicall.ApplyToEach(c.requests, request.RequestId, selectHosts, func(approved *machine.Host, _ int) {
		h := unwrapMachine(approved)
		h.Approve()
		c.scheduler.OnHostConnected(h.schedule)
		c.scheduler.QueueHostAndVMs(h.schedule)
	})
}
