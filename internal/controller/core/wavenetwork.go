package core

import (
	"fmt"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/writes"
)

// recordPreviousNetworks keeps the first statuses, since a retry may find them as a bad patch has left them.
func (c *Core) recordPreviousNetworks(member *waveHost) {
	if len(member.stored.PreviousNetworks) > 0 {
		return
	}
	var statuses []*apiv1.NetworkStatus
	for _, status := range c.networks.ListStatuses(member.Name) {
		statuses = append(statuses, &apiv1.NetworkStatus{Name: status.Name, State: status.State, Mtu: status.Mtu, HasUplink: status.HasUplink})
	}
	writes.Edit(c.writes, member.stored).PreviousNetworks = statuses
}

// countNetworkImpact adds a final attempt's frames and network state to w, its drain or wave.
func (c *Core) countNetworkImpact(w *wave, v *vm, a *attempt) {
	metrics := a.Result.GetMetrics()
	if droppedCount := metrics.GetDroppedFrameCount(); droppedCount > 0 {
		writes.Edit(c.writes, w.stored).Drain.DroppedFrameCount += droppedCount
		c.countLongPause(a) // TCP resends a frame only after 200 ms.
	}
	switch state := metrics.GetNetworkState(); {
	case a.State != migrationCompleted || len(v.Spec.Nics) == 0:
	case state == apiv1.NetworkState_NETWORK_STATE_BROKEN:
		if writes.Edit(c.writes, w.stored).Drain.BrokenNetworkCount++; w.patch != nil && a.destination != nil {
			c.haltForHarm(w, a.destination, true, fmt.Sprintf("the frames for VM %s kept reaching %s after its move to %s", a.VmName, a.Source, a.Destination))
		}
	case state != apiv1.NetworkState_NETWORK_STATE_VERIFIED:
		writes.Edit(c.writes, w.stored).Drain.UnverifiedNetworkCount++
	}
}
