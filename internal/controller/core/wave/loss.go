package wave

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/text"
	"drainless/internal/platform/sliceset"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"
)

const (
	// maxListedLossCount bounds the lost VMs and the suspect hosts in a wave's record.
	maxListedLossCount = 100
	// minArrivalPeriod is the least time after a move during which its wave answers for the VM.
	minArrivalPeriod = time.Minute
	// maxSilence is how long a patched host may be disconnected before it counts as crashed. It covers an agent restart.
	maxSilence = 30 * time.Second
	// crashReportTimeout is how long a guest that had crashed or stalled must be reported without that to count as working.
	crashReportTimeout = 10 * time.Second
)

// listPatchedMembers returns the host's entries in the open waves that have returned it to service.
func (h *Host) listPatchedMembers() []*Member {
	return slices.DeleteFunc(slices.Clone(h.doneMembers), func(member *Member) bool { return member.wave.EndUnixNs != 0 })
}

func (s *Scheduler) listOpenPatchWaves() (waves []*Wave) {
	s.waves.Scan(func(_ uint64, w *Wave) bool {
		if w.patch != nil && w.EndUnixNs == 0 {
			waves = append(waves, w)
		}
		return true
	})
	return waves
}

// isPatchedBy reports whether the host is in service with the patch of w.
func (h *Host) isPatchedBy(w *Wave) bool { return h.Rollout == w.patch.Rollout }

// hasTouched reports whether the wave has drained or patched the host, or has moved a VM to it while it was queued.
func (w *Wave) hasTouched(h *Host) bool {
	member, isMember := w.patch.members.Get(h.Name)
	return h.isPatchedBy(w) || isMember && (member.DrainUnixNs != 0 || member.stored.HasReceivedVm)
}

// hasJustMoved reports whether w has moved the VM to its owner within the health period before harmTime.
func (s *Scheduler) hasJustMoved(w *Wave, v *VM, harmTime time.Time) bool {
	if a := v.GetAttempt(); a != nil && a.wave == w && a.stored.HasArrived {
		return true
	}
	return v.Arrival.GetWaveId() == w.Id && v.Arrival.AttemptId == v.Owner.AttemptId &&
		harmTime.Sub(time.Unix(0, v.Arrival.UnixNs)) < max(time.Duration(w.stored.Policy.GetHealthPeriodNs()), minArrivalPeriod)
}

// getEarliestLossTime returns the earliest time at which a VM whose loss is found now can have ended on h.
// It is zero if that may have been in an earlier term.
func (s *Scheduler) getEarliestLossTime(v *VM, h *Host) time.Time {
	if ownership.HasLostBoot(h.GetRecord(), v.Owner.BootId) || h.GetConnectTime().Equal(s.clock.Now()) {
		return h.GetDisconnectTime()
	}
	return s.clock.Now()
}

// updateGuestCrash keeps HasGuestCrashed current. A new owner or a restarted agent reports a crash only after a delay.
func (s *Scheduler) updateGuestCrash(v *VM) {
	hasCrashed := v.HasGuestCrashed
	switch {
	case v.GetShownState() == apiv1.VmState_VM_STATE_CRASHED:
		hasCrashed, v.recoveryTime = true, time.Time{}
	case !hasCrashed:
	case !v.IsActive && v.GetAttempt() == nil:
		hasCrashed = false
	case v.GetAttempt() != nil || v.GetOwnerReport().GetState() != copyRunning:
		v.recoveryTime = time.Time{}
	default:
		v.recoveryTime = cmp.Or(v.recoveryTime, s.clock.Now().Add(crashReportTimeout))
		v.QueueAt(v.recoveryTime)
		hasCrashed = !s.clock.IsDeadlineReached(v.recoveryTime)
	}
	if hasCrashed != v.HasGuestCrashed && !v.IsDeleted() {
		v.edit().HasGuestCrashed = hasCrashed
		v.Queue()
	}
}

// maxOutsideLossHostCount keeps the wave's record within one request to etcd.
const maxOutsideLossHostCount = 4096

// OnVMLost is called in the group that records the loss. a is the attempt that ends with it, or nil.
func (s *Scheduler) OnVMLost(v *VM, a *Attempt) {
	h := unwrapHost(s.machines.GetOrAddHost(v.Owner.Host))
	if a != nil && a.destination != nil && a.Result.GetOutcome() == apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED {
		h = a.destination
	}
	for _, w := range s.listResponsibleDrains(v, a, h) {
		s.countLoss(w, &apiv1.LostVm{Name: v.Spec.Name, Host: h.Name})
	}
	for _, w := range s.listOpenPatchWaves() {
		isTouched := w.hasTouched(h) || s.hasJustMoved(w, v, s.getEarliestLossTime(v, h)) || a != nil && a.wave == w
		member, isMember := w.patch.members.Get(h.Name)
		switch {
		case isMember:
			member.edit().Host.LostVmNames = sliceset.Add(member.LostVmNames, v.Spec.Name)
		case !isTouched:
			continue
		case !h.isPatchedBy(w) && len(w.stored.OutsideLossHosts) < maxOutsideLossHostCount:
			w.edit().OutsideLossHosts = sliceset.Add(w.stored.OutsideLossHosts, h.Name)
		}
		s.countLoss(w, &apiv1.LostVm{Name: v.Spec.Name, Host: h.Name, IsUntouched: !isTouched})
		if isTouched {
			s.haltOnVMFailure(w, h, h.isPatchedBy(w), fmt.Sprintf("VM %s was lost: %s", v.Spec.Name, v.Reason))
		}
	}
}

// listResponsibleDrains returns the open plain drains that must report the loss of v on h.
func (s *Scheduler) listResponsibleDrains(v *VM, a *Attempt, h *Host) []*Wave {
	waves := []*Wave{s.getWave(h.WaveId)}
	if a != nil {
		waves = sliceset.Add(waves, a.wave)
	}
	if mover := s.getWave(v.Arrival.GetWaveId()); mover != nil && s.hasJustMoved(mover, v, s.getEarliestLossTime(v, h)) {
		waves = sliceset.Add(waves, mover)
	}
	return slices.DeleteFunc(waves, func(w *Wave) bool { return w == nil || w.patch != nil || w.EndUnixNs != 0 })
}

func (s *Scheduler) countLoss(w *Wave, lost *apiv1.LostVm) {
	stored := w.edit()
	if lost.IsUntouched {
		stored.UntouchedLostVmCount++
		stored.LostVms = append(stored.LostVms, lost)
	} else {
		stored.LostVms = slices.Insert(stored.LostVms, min(int(stored.LostVmCount), len(stored.LostVms)), lost)
		stored.LostVmCount++
	}
	stored.LostVms = stored.LostVms[:min(len(stored.LostVms), maxListedLossCount)]
}

// onVMStalled charges the stall to the drains and waves whose move or patch may have caused it, and halts those waves.
func (s *Scheduler) onVMStalled(v *VM, reason string) {
	h := v.GetOwnerHost()
	for _, w := range s.listResponsibleDrains(v, v.GetAttempt(), h) {
		if s.hasJustMoved(w, v, s.clock.Now()) {
			w.recordStall(v)
		}
	}
	for _, w := range s.listOpenPatchWaves() {
		hasJustMoved, isPatched := s.hasJustMoved(w, v, s.clock.Now()), h.isPatchedBy(w)
		// A stall from before the wave must not halt the evacuation of its host.
		if hasJustMoved || isPatched || s.isStallNew(v) && w.hasTouched(h) {
			w.recordStall(v)
			s.haltOnVMFailure(w, h, hasJustMoved || isPatched && !h.Maintenance.GetIsProven(),
				fmt.Sprintf("VM %s has stalled on %s: %s", v.Spec.Name, h.Name, text.TruncateReason(reason)))
		}
	}
}

// isStallNew is false for a stall that a new leader cannot date, and for one that a restarted agent has only found again.
func (s *Scheduler) isStallNew(v *VM) bool {
	return !v.workStart.IsZero() && (!v.hasStalled || s.clock.Now().Sub(v.workStart) >= crashReportTimeout)
}

func (w *Wave) recordStall(v *VM) {
	if ids := w.stored.StalledVmIds; len(ids) < maxListedLossCount && !slices.Contains(ids, v.Spec.Id) {
		w.edit().StalledVmIds = sliceset.Add(w.stored.StalledVmIds, v.Spec.Id)
	}
}

// onAttemptUnresolvable halts the attempt's wave, since only an operator can make its VM run again.
func (s *Scheduler) onAttemptUnresolvable(a *Attempt) {
	if w := a.wave; w.patch != nil && w.EndUnixNs == 0 && a.destination != nil && !a.hasHaltedWave {
		a.hasHaltedWave = true
		s.haltOnVMFailure(w, a.destination, a.destination.isPatchedBy(w),
			fmt.Sprintf("VM %s is paused by the unresolvable migration %s to %s", a.VmName, text.FormatID(a.Id), a.Destination))
	}
}

// haltOnVMFailure halts a running or paused wave because a VM was harmed on h.
func (s *Scheduler) haltOnVMFailure(w *Wave, h *Host, isHostSuspect bool, reason string) {
	if w.stored.State == waveAborted {
		return
	}
	if w.stored.State != waveHalted {
		s.setWaveState(w, waveHalted, reason)
	}
	if isHostSuspect {
		s.setPatchSuspect(w, w.stored.IsPatchSuspect || h.isPatchedBy(w))
		s.cordonSuspect(w, h, reason)
	}
}

// setPatchSuspect makes the hosts that the wave has patched the last choice for any VM, or ends that.
func (s *Scheduler) setPatchSuspect(w *Wave, isSuspect bool) {
	if w.stored.IsPatchSuspect == isSuspect {
		return
	}
	w.edit().IsPatchSuspect = isSuspect
	for _, member := range w.patch.phases[hostDone].Values() {
		s.UpdatePlacement(member.host)
	}
}

// cordonSuspect keeps VMs off a host until an operator uncordons it or a wave patches it again.
func (s *Scheduler) cordonSuspect(w *Wave, h *Host, reason string) {
	if h.Maintenance.GetSuspectReason() == "" {
		h.EditMaintenance().SuspectReason = text.TruncateReason(reason)
	}
	h.SetCordoned(true)
	if len(w.stored.SuspectHosts) < maxListedLossCount {
		w.edit().SuspectHosts = sliceset.Add(w.stored.SuspectHosts, h.Name)
	}
	if member, _ := w.patch.phases[hostDone].Get(h.Name); member != nil {
		s.failWaveHost(member, reason)
	}
	h.EditMaintenance().IsProven = false
}

// failDestination fails a patched host to which no VM could move.
func (s *Scheduler) failDestination(member *Member) {
	h := member.host
	s.cordonSuspect(member.wave, h, fmt.Sprintf("%d attempts to move a VM to the host have failed since its patch: %s", h.failureCount, h.lastFailureReason))
}

// checkPatchedHosts looks for hosts that have crashed after their patch. Their VMs are not
// lost until they reboot or are confirmed down, which may never happen without an operator.
func (s *Scheduler) checkPatchedHosts(w *Wave) {
	w.patch.unresponsiveHost = nil
	limit := max(min(maxSilence, time.Duration(w.patch.StallTimeoutNs)), 2*machine.UnreachableDelay)
	for _, h := range s.listDisconnectedPatchedHosts(w) {
		switch {
		case h.IsCordoned && len(h.vms) == 0:
		case h.IsRemoved:
			s.cordonSuspect(w, h, h.Name+" has stopped since its patch, and was removed")
			s.writes.Flush()
		case s.environment.IsWarm() && !s.environment.MayHaveDeferredHellos() && s.clock.Now().Sub(h.GetUnreachableTime())+machine.UnreachableDelay >= limit:
			reason := fmt.Sprintf("%s has been disconnected for %s since its patch", h.Name, limit)
			if len(h.vms) == 0 {
				s.cordonSuspect(w, h, reason)
			} else {
				s.haltOnVMFailure(w, h, true, reason+", and may have lost "+text.DescribeNames("VM", listVMNames(h.vms), len(h.vms)))
			}
			s.writes.Flush()
		default:
			w.patch.unresponsiveHost = h
		}
	}
}

// OnUnplannedReboot makes a host that an open wave has patched its suspect. With a VM, the loss of that one does so.
func (s *Scheduler) OnUnplannedReboot(h *Host) {
	if slices.ContainsFunc(h.vms, func(v *VM) bool { return v.IsActive && v.GetOwnerHost() == h }) {
		return
	}
	for _, member := range h.listPatchedMembers() {
		s.cordonSuspect(member.wave, h, h.Name+" has rebooted again since its patch, while it was in service")
		s.writes.Flush()
	}
}

// IsWatchedHost reports whether an open wave releases no host while h is disconnected.
func (s *Scheduler) IsWatchedHost(h *Host) bool {
	return slices.ContainsFunc(s.listOpenPatchWaves(), h.isPatchedBy)
}

// listDisconnectedPatchedHosts covers the wave's hosts that are done, and those of other waves of its rollout that are no suspects yet.
func (s *Scheduler) listDisconnectedPatchedHosts(w *Wave) (hosts []*Host) {
	for _, member := range w.patch.phases[hostDone].Values() {
		if h := member.host; !h.IsConnected() {
			hosts = append(hosts, h)
		}
	}
	if s.environment.AreAllHostsConnected() {
		return hosts
	}
	s.environment.ScanHosts(func(h *Host) bool {
		if !h.IsConnected() && h.isPatchedBy(w) && !h.IsConfirmedDown && h.Maintenance.GetSuspectReason() == "" {
			if _, isDone := w.patch.phases[hostDone].Get(h.Name); !isDone {
				hosts = append(hosts, h)
			}
		}
		return true
	})
	return hosts
}

func (p *patchState) describeUnresponsiveHost() string {
	return fmt.Sprintf("waiting for %s, which has disconnected since its patch", p.unresponsiveHost.Name)
}

func listVMNames(vms []*VM) []string {
	names := make([]string, len(vms))
	for index, v := range vms {
		names[index] = v.Spec.Name
	}
	return names
}

// NewLossFilter returns a filter for the owners of lost VMs. It accepts the hosts of the wave, and those that it has touched.
func (s *Scheduler) NewLossFilter(waveID uint64) (func(hostName string) bool, error) {
	w, err := s.findPatchWave(waveID)
	if err != nil {
		return nil, err
	}
	if len(w.stored.OutsideLossHosts) >= maxOutsideLossHostCount {
		return nil, apicall.NewStateError("wave %s has lost VMs on %d or more hosts outside it, and records no more; select the VMs with --host or --all", text.FormatID(w.Id), maxOutsideLossHostCount)
	}
	return func(hostName string) bool {
		_, isMember := w.patch.members.Get(hostName)
		h := s.environment.GetHost(hostName)
		return isMember || h != nil && h.isPatchedBy(w) || slices.Contains(w.stored.OutsideLossHosts, hostName)
	}, nil
}
