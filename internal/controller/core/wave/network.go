package wave

import (
	"fmt"

	apiv1 "drainless/api/v1"
)

// recordPreviousNetworks keeps the first statuses, since a retry may find them as a bad patch has left them.
func (s *Scheduler) recordPreviousNetworks(member *Member) {
	if len(member.stored.PreviousNetworks) > 0 {
		return
	}
	var statuses []*apiv1.NetworkStatus
	for _, status := range member.host.ListNetworkStatuses() {
		statuses = append(statuses, &apiv1.NetworkStatus{Name: status.Name, State: status.State, Mtu: status.Mtu, HasUplink: status.HasUplink})
	}
	member.edit().PreviousNetworks = statuses
}

// countNetworkImpact adds a final attempt's frames and network state to w, its drain or wave.
func (s *Scheduler) countNetworkImpact(w *Wave, v *VM, a *Attempt) {
	metrics := a.Result.GetMetrics()
	if droppedCount := metrics.GetDroppedFrameCount(); droppedCount > 0 || metrics.GetLacksFrameForwarding() && metrics.GetPauseStartUnixNs() != 0 {
		w.edit().Drain.DroppedFrameCount += droppedCount
		s.CountLongPause(a) // TCP resends a frame only after 200 ms.
	}
	switch state := metrics.GetNetworkState(); {
	case a.State != migrationCompleted || len(v.Spec.Nics) == 0:
	case state == apiv1.NetworkState_NETWORK_STATE_BROKEN:
		if w.edit().Drain.BrokenNetworkCount++; w.patch != nil && a.destination != nil {
			s.haltOnVMFailure(w, a.destination, true, fmt.Sprintf("the frames for VM %s kept reaching %s after its move to %s", a.VmName, a.Source, a.Destination))
		}
	case state != apiv1.NetworkState_NETWORK_STATE_VERIFIED:
		w.edit().Drain.UnverifiedNetworkCount++
	}
}
