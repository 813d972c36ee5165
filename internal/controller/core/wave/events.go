package wave

import (
	"slices"
	"time"

	apiv1 "drainless/api/v1"
)

// QueueHostAndVMs follows a change of h that concerns its VMs.
func (s *Scheduler) QueueHostAndVMs(h *Host) {
	h.NotifyChange()
	h.QueueVMs()
}

// QueueCordonedHosts has every host reconciled that may wait for a permit.
func (s *Scheduler) QueueCordonedHosts() {
	for h := range s.environment.ScanHosts {
		if h.IsCordoned {
			s.hostQueue.Push(h)
		}
	}
}

// QueueOpenWaves has every open drain and wave reconciled.
func (s *Scheduler) QueueOpenWaves() {
	for _, w := range s.waves.Values() {
		if w.EndUnixNs == 0 {
			s.waveQueue.Push(w)
		}
	}
}

// OnHostConnected follows a Hello, in the group that saves the host.
func (s *Scheduler) OnHostConnected(h *Host) {
	s.UpdatePlacement(h)
	if member := h.member; member != nil && member.Phase == hostQueued {
		// Its pool or its memory may have changed.
		member.removeFromIndexes()
		member.addToIndexes()
	} else if w := s.getWave(h.WaveId); w != nil && len(h.vms) > 0 {
		w.hasReservations = false
	}
}

// OnVMReconciled ends each reconciliation of a VM, after updateIndexes.
func (s *Scheduler) OnVMReconciled(v *VM) {
	s.updateNotice(v)
	if v.group != nil && !v.isDisrupted() && slices.Contains(v.group.disruptedVMs, v) {
		s.releaseGroup(v.group)
	}
	s.updateRequirement(v)
	s.updateReboot(v)
	s.updateReservation(v)
	stallReason := v.GetStallReason()
	if v.HasGuestCrashed {
		stallReason = ""
	}
	if stallReason != "" && !v.isStallHandled {
		s.onVMStalled(v, stallReason)
	}
	if stallReason == "" && v.isStallHandled {
		s.RequeueUnplacedVMs() // A drain may use its host again.
	}
	if stallReason != "" {
		v.workStart, v.hasStalled = time.Time{}, true
	} else if v.workStart.IsZero() && v.GetOwnerReport() != nil {
		v.workStart = s.clock.Now()
	}
	v.isStallHandled = stallReason != "" && v.GetShownState() != apiv1.VmState_VM_STATE_CRASHED
	s.updateGuestCrash(v)
	s.updateNetworkCheck(v)
}

// OnAttemptClosed is called last in the group that saves the VM and its final attempt.
func (s *Scheduler) OnAttemptClosed(v *VM, a *Attempt) {
	s.recordDirtyRate(v, a)
	switch {
	case a.State == migrationCompleted:
		s.recordArrival(v, a)
		s.WatchDiskImpact(a)
	case v.IsActive:
		s.attributeFailure(v, a)
	}
	w := a.wave
	if w == nil {
		return
	}
	if a.State == migrationCompleted {
		w.edit().Drain.CompletedCount++
	} else {
		w.edit().Drain.FailedCount++
	}
	s.countDelays(w, v, a)
	s.setSlot(a, slotNone)
	w.attempts.Delete(a.Sequence)
	a.wave = nil
}

// UpdateReadiness offers a VM that isReady to the drain or wave of its owner, and withdraws any other.
func (s *Scheduler) UpdateReadiness(v *VM, isReady bool) {
	var w *Wave
	if v.isLimited = false; isReady {
		w = s.GetDrainingWave(v)
	}
	s.updateWaveEntry(v, w)
}

// OnAttemptOpened gives the attempt a slot of its wave. destination may be nil.
func (s *Scheduler) OnAttemptOpened(a *Attempt, source, destination *Host) {
	a.source, a.destination = source, destination
	if a.wave = s.getWave(a.DrainId); a.wave != nil {
		a.wave.attempts.Set(a.Sequence, a)
		s.setSlot(a, slotPreparing)
		a.wave.PeakOpenCount = max(a.wave.PeakOpenCount, uint32(a.wave.getOpenCount()))
	}
}
