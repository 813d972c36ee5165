package wave

import (
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// LoadMember follows the loading of waves and hosts.
func (s *Scheduler) LoadMember(w *Wave, stored *record.WaveHost, h *Host) *Member {
	if stored.Host.Phase == hostDone && h.Maintenance.GetWaveId() == w.Id {
		h.failureCount, h.serialFailureCount, h.lastFailureReason = int(stored.FailedArrivalCount), stored.FailedArrivalCount, stored.FailedArrivalReason
	}
	return s.addWaveHost(w, stored, h)
}

// LoadHost adds h to the drain or wave that its record names.
func (s *Scheduler) LoadHost(h *Host) {
	if w := s.GetWave(h.WaveId); w != nil {
		w.hosts.Load(h.Name, h)
		h.Queue()
	}
}

// QueueHostAndVMs follows a change of h that concerns its VMs.
func (s *Scheduler) QueueHostAndVMs(h *Host) {
	s.UpdatePlacement(h)
	h.Queue()
	for _, v := range h.vms {
		v.Queue()
	}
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
	if a.wave = s.GetWave(a.DrainId); a.wave != nil {
		a.wave.attempts.Set(a.Sequence, a)
		s.setSlot(a, slotPreparing)
	}
}

// OnHostConnected follows a Hello, in the group that saves the host.
func (s *Scheduler) OnHostConnected(h *Host) {
	s.UpdatePlacement(h)
	if member := h.member; member != nil && member.Phase == hostQueued {
		// Its pool or its memory may have changed.
		member.removeFromIndexes()
		member.addToIndexes()
	} else if w := s.GetWave(h.WaveId); w != nil && len(h.vms) > 0 {
		w.hasReservations = false
	}
}

// OnVMReconciled ends each reconciliation of a VM, after updateIndexes.
func (s *Scheduler) OnVMReconciled(v *VM) {
	if v.group != nil && !v.IsDisrupted() && slices.Contains(v.group.disruptedVMs, v) {
		s.releaseGroup(v.group)
	}
	s.updateReservation(v)
	stallReason := v.GetStallReason()
	if v.HasGuestCrashed {
		stallReason = ""
	}
	if stallReason != "" && !v.isStallHandled {
		s.onVMStalled(v, stallReason)
	}
	v.isStallHandled = stallReason != "" && v.GetShownState() != apiv1.VmState_VM_STATE_CRASHED
	s.updateGuestCrash(v)
}

// OnAttemptClosed is called last in the group that saves the VM and its final attempt.
func (s *Scheduler) OnAttemptClosed(v *VM, a *Attempt) {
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
	if w.patch != nil && a.Result.GetMetrics().GetPauseNs() > w.patch.PauseLimitNs {
		s.CountLongPause(a)
	}
	s.setSlot(a, slotNone)
	w.attempts.Delete(a.Sequence)
	a.wave = nil
}

// QueueOpenWaves has every open drain and wave reconciled.
func (s *Scheduler) QueueOpenWaves() {
	for _, w := range s.waves.Values() {
		if w.EndUnixNs == 0 {
			s.waveQueue.Push(w)
		}
	}
}

// OnHostSafe is called whenever nothing prevents a reboot of h.
func (s *Scheduler) OnHostSafe(h *Host) {
	if h.member != nil {
		s.markMemberSafe(h.member)
	} else if w := s.GetWave(h.WaveId); w != nil && h.RequestPermit() {
		w.edit().Drain.EmptiedHostCount++
		s.SetWave(h, nil)
	}
}
