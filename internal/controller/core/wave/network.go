package wave

import (
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
)

// networkCheckTimeout covers an operator's program that activates a NIC and then checks it, for up to 10 s each.
const networkCheckTimeout = 30 * time.Second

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

// updateNetworkCheck tells the open plain drain that has moved v whether its new host has yet to check its NICs.
func (s *Scheduler) updateNetworkCheck(v *VM) {
	w := s.getWave(v.Arrival.GetWaveId())
	if w == nil || w.patch != nil || w.EndUnixNs != 0 {
		return
	}
	// A new leader does not know whether a host that has not reported to it has checked the NICs.
	isUnknown := v.GetOwnerReport() == nil && len(v.Spec.Nics) > 0 && !s.environment.IsWarm()
	if (isUnknown || v.GetOwnerReport().GetIsNetworkCheckPending()) && !s.clock.IsDeadlineReached(v.getNetworkCheckDeadline()) {
		w.uncheckedVMIDs.Insert(v.Spec.Id)
	} else if w.uncheckedVMIDs.Contains(v.Spec.Id) {
		if report := v.GetOwnerReport(); report != nil && !report.IsNetworkCheckPending {
			w.uncheckedVMIDs.Delete(v.Spec.Id)
		}
		s.waveQueue.Push(w)
	}
}

// listUncheckedVMs returns those of Wave.uncheckedVMIDs that still run where w has moved them.
func (s *Scheduler) listUncheckedVMs(w *Wave) (vms []*VM) {
	for _, id := range w.uncheckedVMIDs.Keys() {
		if v := s.environment.GetVM(id); v != nil && v.IsActive && v.Arrival.GetWaveId() == w.Id && v.Arrival.AttemptId == v.Owner.AttemptId {
			vms = append(vms, v)
		}
	}
	return vms
}

// waitForNetworkChecks reports whether a plain drain, which has no host left, must stay open because its result is not known yet.
func (s *Scheduler) waitForNetworkChecks(w *Wave) bool {
	var deadline time.Time
	for _, v := range s.listUncheckedVMs(w) {
		if v.getNetworkCheckDeadline().After(deadline) {
			deadline = v.getNetworkCheckDeadline()
		}
	}
	if s.clock.IsDeadlineReached(deadline) {
		return w.CompletedCount > 0 && !s.environment.IsWarm()
	}
	s.clock.SetAlarm(&w.networkCheckAlarm, deadline, func() { s.waveQueue.Push(w) })
	return true
}

func (v *VM) getNetworkCheckDeadline() time.Time {
	return time.Unix(0, v.Arrival.UnixNs).Add(networkCheckTimeout)
}
