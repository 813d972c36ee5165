package wave

import (
	"cmp"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"
)

// This file ends a drain or a wave, and records the part of its final state that apiv1.Wave.ListProblems needs.

// waitForResult reports whether a wave with a policy, which has no host left, must stay open because its result is not known yet.
func (s *Scheduler) waitForResult(w *Wave) bool {
	if w.stored.State == waveHalted || !s.environment.IsWarm() {
		w.patch.finalProofStart = time.Time{}
		return true
	}
	// The final proof can also halt the wave.
	return w.patch.unresponsiveHost != nil || s.waitForFinalProof(w) || w.stored.State == waveHalted
}

func (s *Scheduler) endWave(w *Wave) {
	unresolved := s.listUnresolved(w)
	unresolved = unresolved[:min(len(unresolved), maxBlockerCount)]
	for _, entry := range unresolved {
		entry.Reason = text.TruncateReason(entry.Reason)
	}
	w.edit().Drain.EndUnixNs, w.edit().Drain.Unresolved = s.clock.Now().UnixNano(), unresolved
	s.updateRollout()
	s.environment.Notify(apicall.Topic{WaveID: w.Id})
}

// listUnresolved returns the VMs that w has left harmed, and the hosts that it has left unusable although they have not failed.
func (s *Scheduler) listUnresolved(w *Wave) (unresolved []*apiv1.DrainBlocker) {
	for _, a := range w.attempts.Values() {
		if a.State != migrationInProgress || !a.stored.IsCancelRequested {
			reason := cmp.Or(s.environment.GetVM(a.VmId).Explain(), "its migration has not ended")
			unresolved = append(unresolved, &apiv1.DrainBlocker{Host: a.Source, VmName: a.VmName, Reason: reason})
		}
	}
	for _, v := range s.listStalledVMs(w) {
		unresolved = append(unresolved, &apiv1.DrainBlocker{Host: v.Owner.Host, VmName: v.Spec.Name, Reason: v.GetStallReason()})
	}
	for _, v := range s.listUncheckedVMs(w) {
		unresolved = append(unresolved, &apiv1.DrainBlocker{Host: v.Owner.Host, VmName: v.Spec.Name, Reason: "its host has not checked its network since its move"})
	}
	if w.patch == nil {
		return unresolved
	}
	for _, name := range w.stored.SuspectHosts {
		_, hasFailed := w.patch.phases[hostFailed].Get(name)
		if h := s.environment.GetHost(name); !hasFailed && h != nil && !h.IsRemoved && h.Maintenance.GetSuspectReason() != "" {
			unresolved = append(unresolved, &apiv1.DrainBlocker{Host: name, Reason: h.DescribeMaintenance()})
		}
	}
	for _, member := range w.patch.phases[hostDone].Values() {
		// A cordon is an operator's, or that of a later wave.
		if h := member.host; h.IsOutOfService() && !h.IsCordoned && !h.IsRemoved {
			unresolved = append(unresolved, &apiv1.DrainBlocker{Host: h.Name, Reason: "it takes no VM: " + h.DescribeMaintenance()})
		}
	}
	if blocker := w.patch.finalProofBlocker; blocker != nil {
		unresolved = append(unresolved, blocker)
	}
	return unresolved
}

// listStalledVMs returns those of record.Wave.StalledVmIds that still stall.
func (s *Scheduler) listStalledVMs(w *Wave) (vms []*VM) {
	for _, id := range w.stored.StalledVmIds {
		if v := s.environment.GetVM(id); v != nil && v.GetStallReason() != "" {
			vms = append(vms, v)
		}
	}
	return vms
}

// listDisconnectingHosts returns the hosts on which the plain drain that is to move v has left a VM without its network.
func (s *Scheduler) listDisconnectingHosts(v *VM) (names []string) {
	owner := v.GetOwnerHost()
	if owner == nil || len(v.Spec.Nics) == 0 {
		return nil
	}
	if w := s.getWave(owner.WaveId); w != nil && w.patch == nil {
		for _, moved := range s.listStalledVMs(w) {
			if moved.GetShownState() == apiv1.VmState_VM_STATE_DISCONNECTED && !slices.Contains(names, moved.Owner.Host) {
				names = append(names, moved.Owner.Host)
			}
		}
	}
	return names
}
