package wave

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/machine"
)

const (
	waveRunning = apiv1.WaveState_WAVE_STATE_RUNNING
	waveHalted  = apiv1.WaveState_WAVE_STATE_HALTED
	waveAborted = apiv1.WaveState_WAVE_STATE_ABORTED

	hostQueued   = apiv1.WaveHostPhase_WAVE_HOST_PHASE_QUEUED
	hostDraining = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DRAINING
	hostSafe     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_SAFE
	hostPatching = apiv1.WaveHostPhase_WAVE_HOST_PHASE_PATCHING
	hostChecking = apiv1.WaveHostPhase_WAVE_HOST_PHASE_CHECKING
	hostDone     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DONE
	hostFailed   = apiv1.WaveHostPhase_WAVE_HOST_PHASE_FAILED
	hostSkipped  = apiv1.WaveHostPhase_WAVE_HOST_PHASE_SKIPPED

	// patchCheckInterval is the resolution of a wave's timeouts and health checks.
	patchCheckInterval = 250 * time.Millisecond
	// admissionDelayPerHost spaces the admissions that no event asks for, since each may examine every queued host.
	admissionDelayPerHost = 2 * time.Millisecond
	// minSourceLimit is how many hosts may always have VMs that wait for a slot.
	minSourceLimit = 64
)

// patchState is what a wave with a policy adds to a drain: it admits its hosts
// a few at a time, and keeps each until it is patched and healthy.
type patchState struct {
	*apiv1.WavePolicy
	// members has every host of the wave, and phases has them by phase.
	members btree.Map[string, *Member]
	phases  [hostSkipped + 1]btree.Map[string, *Member]
	// unproven are the hosts in hostDone whose proof is pending.
	unproven btree.Map[string, *Member]
	// noVMCount counts the hosts in hostDone that no VM could reach.
	noVMCount int
	queue     *admission.Queue
	// stageCounts counts the hosts by their stage.
	stageCounts map[uint32]int
	lastRank    int
	// unresponsiveHost is a host that has disconnected since its patch, or nil. No other is released meanwhile.
	unresponsiveHost *Host
	// gatingHosts are the hosts of earlier stages whose proofs the current one waits for.
	gatingHosts []string
	// These are when checkWaveHost and admitHosts run next.
	nextCheckTime, nextAdmissionTime time.Time
	// idleStart is since when no queued host could be admitted with nothing else in progress, or zero.
	idleStart time.Time
	// finalProofStart is since when waitForFinalProof has waited without a running proof, or zero.
	finalProofStart time.Time
	// finalProofVM is the VM that is about to return for that proof, and finalProofBlocker is set if none has in time. Both may be nil.
	finalProofVM      *VM
	finalProofBlocker *apiv1.DrainBlocker
}

func getAdmissionLimits(policy *apiv1.WavePolicy) admission.Limits {
	return admission.Limits{MaxHosts: int(policy.MaxHosts), MaxHostsPerDomain: int(policy.MaxHostsPerDomain)}
}

func isOutOfService(phase apiv1.WaveHostPhase) bool { return phase > hostQueued && phase < hostDone }

func (p *patchState) countOutOfService() int {
	return p.phases[hostDraining].Len() + p.phases[hostSafe].Len() + p.phases[hostPatching].Len() + p.phases[hostChecking].Len()
}

func (s *Scheduler) getLatestPatchWave() (latest *Wave) {
	for _, w := range s.waves.Values() {
		if w.patch != nil && (latest == nil || w.StartUnixNs > latest.StartUnixNs) {
			latest = w
		}
	}
	return latest
}

// CountLongPause counts an open attempt against its wave's pause budget, once. The caller saves the attempt.
func (s *Scheduler) CountLongPause(a *Attempt) {
	w := a.wave
	if w == nil || w.patch == nil || a.stored.IsLongPause {
		return
	}
	a.edit().IsLongPause = true
	w.edit().LongPauseCount++
	if w.edit().ChargedPauseCount++; w.stored.ChargedPauseCount > w.patch.GetPauseBudget() {
		s.haltWave(w, fmt.Sprintf("the pause budget of %d is exceeded; the last pause in doubt, with dropped frames, after heavy throttling or above %s was that of VM %s",
			w.patch.GetPauseBudget(), time.Duration(w.patch.PauseLimitNs), a.VmName))
	}
}

func (s *Scheduler) haltWave(w *Wave, reason string) {
	if w.isRunning() {
		s.setWaveState(w, waveHalted, reason)
	}
}

func (s *Scheduler) setWaveState(w *Wave, state apiv1.WaveState, reason string) {
	if state == waveHalted {
		s.config.Logger.Warn("a wave has halted", "wave_id", text.FormatID(w.Id), "reason", reason)
	}
	w.edit().IsAlsoPaused = state == waveHalted && w.stored.IsPaused()
	w.edit().State, w.edit().Reason, w.patch.nextAdmissionTime = state, reason, s.clock.Now()
	if !w.isRunning() {
		// The memory may be needed to start lost VMs.
		w.hasReservations = false
		for _, h := range w.hosts.Values() {
			for _, v := range h.vms {
				s.releaseReservation(v)
				v.Queue()
			}
		}
	}
	s.waveQueue.Push(w)
	s.environment.Notify(apicall.Topic{WaveID: w.Id})
}

func (s *Scheduler) reconcilePatch(w *Wave) {
	patch := w.patch
	if w.EndUnixNs != 0 {
		return
	}
	if w.stored.State == waveAborted {
		s.cancelWaveAttempts(w, func(*Attempt) bool { return true })
		s.releaseHosts(w)
		return
	}
	if s.clock.IsDeadlineReached(patch.nextCheckTime) {
		patch.nextCheckTime = s.clock.Now().Add(patchCheckInterval)
		s.clock.Schedule(patch.nextCheckTime, func() { s.waveQueue.Push(w) })
		s.checkWave(w)
	}
	if s.clock.IsDeadlineReached(patch.nextAdmissionTime) && w.isRunning() && s.environment.IsWarm() {
		s.admitHosts(w)
		patch.nextAdmissionTime = s.clock.Now().Add(max(patchCheckInterval, admissionDelayPerHost*time.Duration(patch.phases[hostQueued].Len())))
	}
}

// checkWave applies everything that depends on time.
func (s *Scheduler) checkWave(w *Wave) {
	s.checkPatchedHosts(w)
	for phase := hostDraining; phase <= hostChecking; phase++ {
		for _, member := range w.patch.phases[phase].Values() {
			s.checkWaveHost(member)
			s.writes.Flush()
		}
	}
	s.advanceStage(w)
	s.checkQueueProgress(w)
	if len(w.stored.SuspectHosts) > 0 {
		s.cancelWaveAttempts(w, func(a *Attempt) bool {
			return a.destination.Maintenance.GetSuspectReason() != "" || w.stored.IsPatchSuspect && a.destination.isPatchedBy(w)
		})
	}
	if w.hosts.Len() == 0 && !s.waitForResult(w) {
		s.endWave(w)
	}
}

// releaseHosts ends the hosts of an aborted wave.
func (s *Scheduler) releaseHosts(w *Wave) {
	for _, h := range w.hosts.Values() {
		reason := "the wave was aborted"
		switch member := h.member; {
		case member.Phase > hostDraining:
			reason += " after the host was reported safe, so it stays cordoned"
		case member.Phase == hostDraining && !member.staysCordoned() && !member.stored.StaysCordoned && member.stored.SafeBootId == 0 && h.Maintenance.GetSuspectReason() == "" && !h.GetPermit().IsOpen():
			h.SetCordoned(false)
		}
		s.skipWaveHost(h, reason)
		s.writes.Flush()
	}
}

// admitHosts keeps enough hosts draining to fill the wave's slots twice. The others stay
// in service meanwhile, and their VMs can then go to the hosts that have been patched.
func (s *Scheduler) admitHosts(w *Wave) {
	sourceLimit := max(minSourceLimit, int(2*w.Concurrency/w.patch.MaxPerSource))
	for _, candidate := range w.patch.queue.Admit(min(w.getStageRoom(), sourceLimit-w.sources.Len())) {
		member, _ := w.patch.members.Get(candidate.Name)
		s.admitHost(member)
		w.patch.idleStart = time.Time{}
	}
	if member := w.patch.findAwaitedPermitHolder(); member != nil {
		s.admitHost(member)
	}
}

// findAwaitedPermitHolder returns a queued host that is out of service already, and
// whose permit may be why no admitted host can get one, or nil. No limit may keep it queued.
func (p *patchState) findAwaitedPermitHolder() (holder *Member) {
	draining := p.phases[hostDraining].Values()
	if len(draining) == 0 || p.countOutOfService() > len(draining) || slices.ContainsFunc(draining, func(member *Member) bool { return !member.host.AwaitsQuorum() }) {
		return nil
	}
	p.phases[hostQueued].Scan(func(_ string, member *Member) bool {
		if h := member.host; h.HasPermitForNodes() && len(h.vms) == 0 && h.IsConnected() && h.PredictBlocker().AllowsPermit() {
			holder = member
		}
		return holder == nil
	})
	return holder
}

// checkQueueProgress fails the queued hosts whose VMs have nowhere to go, once nothing in progress can change that.
func (s *Scheduler) checkQueueProgress(w *Wave) {
	patch, stallTimeout := w.patch, time.Duration(w.patch.StallTimeoutNs)
	if patch.idleStart.IsZero() || !w.isRunning() || !s.environment.IsWarm() || w.getStageRoom() == 0 || patch.countOutOfService()+w.getOpenCount() > 0 {
		patch.idleStart = s.clock.Now()
	}
	if s.clock.Now().Sub(patch.idleStart) < stallTimeout {
		return
	}
	for _, member := range patch.phases[hostQueued].Values() {
		if member.candidate.Cause != nil {
			s.failWaveHost(member, fmt.Sprintf("no progress for %s: %s", stallTimeout, s.explainWaveHost(member)))
			s.writes.Flush()
		}
	}
}

func (s *Scheduler) admitHost(member *Member) {
	h := member.host
	for _, v := range h.vms {
		if v.FailedAttemptCount > 0 && v.Move == nil {
			v.ResetFailedAttempts()
			s.writes.Flush()
		}
	}
	addSampleVMs(member.stored, h)
	s.recordPreviousNetworks(member)
	if len(member.stored.PreviousRequirementKeys) == 0 { // A retry may find the host as a bad patch has left it.
		member.edit().PreviousRequirementKeys = s.fleet.ListRequirementKeys(&h.load)
	}
	member.edit().Host.DrainUnixNs, member.timeoutStart = s.clock.Now().UnixNano(), s.clock.Now()
	s.setPhase(member, hostDraining)
	h.SetCordoned(true)
	s.QueueHostAndVMs(h)
	s.writes.Flush()
}

// checkWaveHost applies the health check and the timeouts to a host that is out of service.
func (s *Scheduler) checkWaveHost(member *Member) {
	h, patch := member.host, member.wave.patch
	if member.timeoutStart.IsZero() || !member.wave.isRunning() {
		member.timeoutStart = s.clock.Now()
	}
	if member.Phase == hostDraining {
		s.checkDrainProgress(member)
		return
	}
	if member.Phase == hostSafe && !patch.NeedsAcknowledgement && !h.GetPermit().IsRebootPending {
		s.startHealthCheck(member)
	}
	if member.Phase == hostChecking {
		s.advanceHealthCheck(member)
	}
	if patchTimeout := time.Duration(patch.PatchTimeoutNs); isOutOfService(member.Phase) && s.clock.Now().Sub(member.timeoutStart) >= patchTimeout {
		s.failWaveHost(member, fmt.Sprintf("timed out after %s %s", patchTimeout, s.explainWaveHost(member)))
	}
}

func (s *Scheduler) startHealthCheck(member *Member) {
	member.checkStart, member.probe = s.clock.Now(), healthProbe{}
	s.setPhase(member, hostChecking)
}

// checkDrainProgress fails a host on which no VM can move, so that the next host gets its slot.
func (s *Scheduler) checkDrainProgress(member *Member) {
	h, patch := member.host, member.wave.patch
	// An empty host may be waiting for the store node or the controller of a host that is being patched.
	awaitsOtherHost := !h.HasGuests() &&
		(patch.countOutOfService() > patch.phases[hostDraining].Len() || patch.unresponsiveHost != nil || len(patch.gatingHosts) > 0 || h.IsHookReported() ||
			h.AwaitsQuorum() && s.isOtherWavePatching(member.wave))
	switch stallTimeout := time.Duration(patch.StallTimeoutNs); {
	case awaitsOtherHost || slices.ContainsFunc(h.vms, (*VM).isAboutToMove):
		member.timeoutStart = s.clock.Now()
	case len(h.vms) > 0 && !slices.ContainsFunc(h.vms, func(v *VM) bool { return v.GetAttempt() != nil || !s.hasExhaustedAttempts(v) }):
		v := h.vms[0]
		s.failWaveHost(member, fmt.Sprintf("VM %s has failed %d attempts: %s", v.Spec.Name, v.FailedAttemptCount, v.Reason))
	case s.clock.Now().Sub(member.timeoutStart) >= stallTimeout && h.evidenceStartTime.IsZero():
		s.failWaveHost(member, fmt.Sprintf("no progress for %s: %s", stallTimeout, s.explainWaveHost(member)))
	}
}

// isOtherWavePatching reports whether a wave other than w has a permit that ends by its patch timeout.
func (s *Scheduler) isOtherWavePatching(w *Wave) bool {
	return slices.ContainsFunc(s.listOpenPatchWaves(), func(other *Wave) bool {
		return other != w && other.isRunning() && other.patch.countOutOfService() > other.patch.phases[hostDraining].Len()
	})
}

// explainWaveHost says why a host has ended, or what it waits for.
func (s *Scheduler) explainWaveHost(member *Member) string {
	switch h := member.host; {
	case member.Phase == hostQueued && member.candidate.Cause != nil:
		blocker := buildAdmissionBlocker(&member.candidate)
		if blocker.VmName == "" {
			return blocker.Reason
		}
		return fmt.Sprintf("VM %s has nowhere to go: %s", blocker.VmName, blocker.Reason)
	case !isOutOfService(member.Phase):
		return member.Reason
	case member.Phase == hostSafe && !h.IsConnected():
		return "waiting for the host to reconnect"
	case member.Phase == hostDraining || s.isSafetyWithdrawn(member):
		return h.DescribeBlocker(h.FindBlocker())
	case h.GetPermit().HookRunner != "":
		return "waiting for the acknowledgement of its patch: " + h.DescribeOpenHook()
	case member.Phase != hostChecking && member.wave.patch.NeedsAcknowledgement:
		return "waiting for the acknowledgement of its patch"
	case member.probe.isShutdownScheduled && member.probe.connectionCount == h.GetConnectionCount():
		return "waiting for the shutdown that is scheduled on the host"
	case member.probe.lacksSampleDisk && s.findHealthCause(member) == "":
		return "waiting for a disk that has a quorum, with which to check the host's connection to the store"
	}
	return cmp.Or(s.findHealthCause(member), "waiting for the host to pass its health check")
}

// isSafetyWithdrawn reports whether a host in hostSafe must not be patched after all, as when its wave
// has halted, a store node elsewhere has failed, or it is disconnected and may have a copy that restored records lack.
func (s *Scheduler) isSafetyWithdrawn(member *Member) bool {
	return member.Phase == hostSafe && member.host.FindBlocker() != machine.None
}
