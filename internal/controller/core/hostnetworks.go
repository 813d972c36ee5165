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
			peer := c.hosts[name]
			return networks.HostInfo{
				FailureDomain: peer.FailureDomain, IsCordoned: peer.IsCordoned,
				IsUnpatched: peer.HasOperatorCordon && peer.WaveId == 0 && !peer.GetPermit().IsOpen() && peer.Maintenance.GetSuspectReason() == "",
			}
		})
		h.link.Send(&nodepb.HostCommand{Body: &nodepb.HostCommand_SetNetworkPeers{SetNetworkPeers: peers}})
	}
}
