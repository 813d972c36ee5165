package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/networks"
	"drainless/internal/rpc/nodepb"
)

// applyNetworkStatuses answers with the host's peers, unless its agent reports no status. The caller updates its placement.
func (c *Core) applyNetworkStatuses(h *host, statuses []*apiv1.NetworkStatus) {
	if c.networks.SetStatuses(h.Name, h.HandoffAddress, statuses); len(statuses) > 0 {
		peers := c.networks.SelectPeers(h.Name, func(name string) networks.HostInfo {
			return networks.HostInfo{FailureDomain: c.hosts[name].FailureDomain, IsCordoned: c.hosts[name].IsCordoned}
		})
		h.link.Send(&nodepb.HostCommand{Body: &nodepb.HostCommand_SetNetworkPeers{SetNetworkPeers: peers}})
	}
}
