package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/record"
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
	members btree.Map[string, *waveHost]
	phases  [hostSkipped + 1]btree.Map[string, *waveHost]
	// unproven are the hosts in hostDone whose proof is pending.
	unproven btree.Map[string, *waveHost]
	// noVMCount counts the hosts in hostDone that no VM could reach.
	noVMCount int
	queue     *admission.Queue
	// stageCounts counts the hosts by their stage.
	stageCounts map[uint32]int
	lastRank    int
	// silentHost is a host that has disconnected since its patch, or nil. No other is released meanwhile.
	silentHost *host
	// gatingHosts are the hosts of earlier stages whose proofs the current one waits for.
	gatingHosts []string
	// These are when checkWaveHost and admitHosts run next.
	nextCheckTime, nextAdmissionTime time.Time
	// idleStart is since when no queued host could be admitted with nothing else in progress, or zero.
	idleStart time.Time
	// finalProofStart is since when waitForFinalProof has waited, or zero.
	finalProofStart time.Time
}

// waveHost is one host's progress in one wave. Its phase, stage and proof change only through updateMember.
type waveHost struct {
	*apiv1.WaveHost
	stored    *record.WaveHost
	wave      *wave
	host      *host
	candidate admission.Candidate
	probe     healthProbe
	// timeoutStart is when its current timeout began. A new leader and a resume restart it.
	timeoutStart time.Time
	// checkStart is when it entered hostChecking, or zero if that was in an earlier term.
	checkStart time.Time
	// proofStart is since when it has run a migrated VM, or zero.
	proofStart time.Time
}

func getAdmissionLimits(policy *apiv1.WavePolicy) admission.Limits {
	return admission.Limits{MaxHosts: int(policy.MaxHosts), MaxHostsPerDomain: int(policy.MaxHostsPerDomain)}
}

func isOutOfService(phase apiv1.WaveHostPhase) bool { return phase > hostQueued && phase < hostDone }

func (p *patchState) countOutOfService() int {
	return p.phases[hostDraining].Len() + p.phases[hostSafe].Len() + p.phases[hostPatching].Len() + p.phases[hostChecking].Len()
}

func (c *Core) getLatestPatchWave() (latest *wave) {
	for _, w := range c.waves.Values() {
		if w.patch != nil && (latest == nil || w.StartUnixNs > latest.StartUnixNs) {
			latest = w
		}
	}
	return latest
}

func (c *Core) addWaveHost(w *wave, stored *record.WaveHost, h *host) *waveHost {
	member := &waveHost{WaveHost: stored.Host, stored: stored, wave: w, host: h}
	c.updatePlacement(member.host)
	member.candidate = admission.Candidate{Host: &member.host.load, StaysCordoned: member.staysCordoned()}
	w.patch.members.Load(member.Name, member)
	member.addToIndexes()
	return member
}

// staysCordoned reports whether the host has a cordon that is not the wave's.
func (m *waveHost) staysCordoned() bool { return m.stored.StaysCordoned || m.host.HasOperatorCordon }

func (m *waveHost) addToIndexes() {
	patch := m.wave.patch
	patch.phases[m.Phase].Set(m.Name, m)
	patch.stageCounts[m.Stage]++
	switch {
	case m.Phase == hostQueued:
		patch.queue.Add(&m.candidate)
	case isOutOfService(m.Phase):
		patch.queue.MarkOutOfService(&m.candidate)
	case m.Proof == proofPending:
		patch.unproven.Set(m.Name, m)
	case m.Proof == proofNoVM:
		patch.noVMCount++
	}
	if m.Phase < hostDone {
		m.host.waveHost = m
		m.host.JoinWave(m.stored)
	}
	if m.Phase == hostDraining {
		patch.lastRank++
		m.host.updateSource(func() { m.host.admissionRank = patch.lastRank })
	}
}

func (m *waveHost) removeFromIndexes() {
	patch := m.wave.patch
	patch.phases[m.Phase].Delete(m.Name)
	patch.unproven.Delete(m.Name)
	patch.stageCounts[m.Stage]--
	if m.Proof == proofNoVM {
		patch.noVMCount--
	}
	if m.Phase == hostQueued {
		patch.queue.Remove(&m.candidate)
	} else if isOutOfService(m.Phase) {
		patch.queue.MarkEnded(&m.candidate)
	}
	if m.host.waveHost == m {
		m.host.waveHost = nil
	}
}

func (c *Core) updateMember(member *waveHost, change func()) {
	member.removeFromIndexes()
	change()
	member.addToIndexes()
	c.save(member.stored)
}

func (c *Core) setPhase(member *waveHost, phase apiv1.WaveHostPhase) {
	w := member.wave
	c.updateMember(member, func() {
		member.Phase, member.Proof = phase, apiv1.WaveHostProof_WAVE_HOST_PROOF_UNSPECIFIED
		switch {
		case phase == hostDraining:
			member.Stage = w.stored.StageNumber
		case phase == hostDone:
			member.Proof = proofPending
		case member.SafeUnixNs == 0:
			// The patch has not reached it, so another host takes its position in the stage.
			member.Stage = 0
		}
	})
	if !isOutOfService(phase) || phase == hostSafe {
		w.patch.nextAdmissionTime = c.clock.Now()
	}
	c.waveQueue.Push(w)
}

// endWaveHost gives a host a final phase and removes it from the wave. A host that is done can still fail.
func (c *Core) endWaveHost(member *waveHost, phase apiv1.WaveHostPhase, reason string) {
	isInWave := member.Phase < hostDone
	member.Reason, member.EndUnixNs = truncateReason(reason), c.clock.Now().UnixNano()
	c.setPhase(member, phase)
	if isInWave {
		member.host.Apply(machine.LeftWave{})
		c.setWave(member.host, nil)
	}
}

func (c *Core) returnToService(member *waveHost) {
	h := member.host
	h.Apply(machine.Returned{StaysCordoned: member.staysCordoned()})
	maintenance := h.EditMaintenance()
	maintenance.WaveId, maintenance.IsProven, maintenance.SuspectReason = member.wave.Id, false, ""
	h.Edit().Rollout, h.destinationFailures = member.wave.patch.Rollout, destinationFailures{}
	member.stored.HasReceivedVm, member.timeoutStart, member.proofStart = false, c.clock.Now(), time.Time{}
	member.stored.FailedArrivalCount, member.stored.FailedArrivalReason = 0, ""
	c.endWaveHost(member, hostDone, "")
	h.SetCordoned(member.staysCordoned())
}

// skipWaveHost does nothing unless the host remains in a wave with a policy.
func (c *Core) skipWaveHost(h *host, reason string) {
	if h.waveHost != nil {
		c.endWaveHost(h.waveHost, hostSkipped, reason)
	}
}

func (c *Core) failWaveHost(member *waveHost, reason string) {
	w := member.wave
	c.config.Logger.Warn("a host has failed in a wave", "wave_id", formatID(w.Id), "host", member.Name, "reason", reason)
	c.endWaveHost(member, hostFailed, reason)
	c.save(w.stored)
	if w.stored.ChargedFailureCount++; w.stored.ChargedFailureCount > w.patch.GetFailureBudget() {
		c.haltWave(w, fmt.Sprintf("the failure budget of %d is exceeded; the last host to fail was %s: %s", w.patch.GetFailureBudget(), member.Name, member.Reason))
	}
}

// countLongPause counts an open attempt against its wave's pause budget, once. The caller saves the attempt.
func (c *Core) countLongPause(a *attempt) {
	w := a.wave
	if w == nil || w.patch == nil || a.stored.IsLongPause {
		return
	}
	a.edit().IsLongPause = true
	w.stored.LongPauseCount++
	c.save(w.stored)
	if w.stored.ChargedPauseCount++; w.stored.ChargedPauseCount > w.patch.GetPauseBudget() {
		c.haltWave(w, fmt.Sprintf("the pause budget of %d is exceeded; the last pause in doubt, with dropped frames, after heavy throttling or above %s was that of VM %s",
			w.patch.GetPauseBudget(), time.Duration(w.patch.PauseLimitNs), a.VmName))
	}
}

func (c *Core) haltWave(w *wave, reason string) {
	if w.isRunning() {
		c.setWaveState(w, waveHalted, reason)
	}
}

func (c *Core) setWaveState(w *wave, state apiv1.WaveState, reason string) {
	if state == waveHalted {
		c.config.Logger.Warn("a wave has halted", "wave_id", formatID(w.Id), "reason", reason)
	}
	w.stored.IsAlsoPaused = state == waveHalted && w.stored.IsPaused()
	w.stored.State, w.stored.Reason, w.patch.nextAdmissionTime = state, reason, c.clock.Now()
	if !w.isRunning() {
		// The memory may be needed to start lost VMs.
		w.hasReservations = false
		for _, h := range w.hosts.Values() {
			for _, v := range h.vms {
				c.releaseReservation(v)
				c.vmQueue.Push(v)
			}
		}
	}
	c.save(w.stored)
	c.waveQueue.Push(w)
	c.config.Sink.Notify(Topic{waveID: w.Id})
}

func (c *Core) reconcilePatch(w *wave) {
	patch := w.patch
	if w.hosts.Len() == 0 {
		return
	}
	if w.stored.State == waveAborted {
		c.cancelWaveAttempts(w, func(*attempt) bool { return true })
		c.releaseHosts(w)
		return
	}
	if c.clock.IsDeadlineReached(patch.nextCheckTime) {
		patch.nextCheckTime = c.clock.Now().Add(patchCheckInterval)
		c.clock.Schedule(patch.nextCheckTime, func() { c.waveQueue.Push(w) })
		c.checkWave(w)
	}
	if c.clock.IsDeadlineReached(patch.nextAdmissionTime) && w.isRunning() && c.isWarm {
		c.admitHosts(w)
		patch.nextAdmissionTime = c.clock.Now().Add(max(patchCheckInterval, admissionDelayPerHost*time.Duration(patch.phases[hostQueued].Len())))
	}
}

// checkWave applies everything that depends on time.
func (c *Core) checkWave(w *wave) {
	c.checkPatchedHosts(w)
	for phase := hostDraining; phase <= hostChecking; phase++ {
		for _, member := range w.patch.phases[phase].Values() {
			c.checkWaveHost(member)
			c.endGroup()
		}
	}
	c.advanceStage(w)
	c.checkQueueProgress(w)
	if len(w.stored.SuspectHosts) > 0 {
		c.cancelWaveAttempts(w, func(a *attempt) bool {
			return a.destination.Maintenance.GetSuspectReason() != "" || w.stored.IsPatchSuspect && a.destination.isPatchedBy(w)
		})
	}
}

// releaseHosts ends the hosts of an aborted wave.
func (c *Core) releaseHosts(w *wave) {
	for _, h := range w.hosts.Values() {
		reason := "the wave was aborted"
		switch member := h.waveHost; {
		case member.Phase > hostDraining:
			reason += " after the host was reported safe, so it stays cordoned"
		case member.Phase == hostDraining && !member.staysCordoned() && member.stored.SafeBootId == 0 && h.Maintenance.GetSuspectReason() == "" && !h.GetPermit().IsOpen():
			h.SetCordoned(false)
		}
		c.skipWaveHost(h, reason)
		c.endGroup()
	}
}

// admitHosts keeps enough hosts draining to fill the wave's slots twice. The others stay
// in service meanwhile, and their VMs can then go to the hosts that have been patched.
func (c *Core) admitHosts(w *wave) {
	sourceLimit := max(minSourceLimit, int(2*w.Concurrency/w.patch.MaxPerSource))
	for _, candidate := range w.patch.queue.Admit(min(w.getStageRoom(), sourceLimit-w.sources.Len())) {
		member, _ := w.patch.members.Get(candidate.Name)
		c.admitHost(member)
		w.patch.idleStart = time.Time{}
	}
}

// checkQueueProgress fails the queued hosts whose VMs have nowhere to go, once nothing in progress can change that.
func (c *Core) checkQueueProgress(w *wave) {
	patch, stallTimeout := w.patch, time.Duration(w.patch.StallTimeoutNs)
	if patch.idleStart.IsZero() || !w.isRunning() || !c.isWarm || w.getStageRoom() == 0 || patch.countOutOfService()+w.getOpenCount() > 0 {
		patch.idleStart = c.clock.Now()
	}
	if c.clock.Now().Sub(patch.idleStart) < stallTimeout {
		return
	}
	for _, member := range patch.phases[hostQueued].Values() {
		if member.candidate.Cause != nil {
			c.failWaveHost(member, fmt.Sprintf("no progress for %s: %s", stallTimeout, c.explainWaveHost(member)))
			c.endGroup()
		}
	}
}

func (c *Core) admitHost(member *waveHost) {
	h := member.host
	for _, v := range h.vms {
		if v.FailedAttemptCount > 0 && v.Move == nil {
			v.edit().FailedAttemptCount = 0
			c.endGroup()
		}
	}
	addSampleVMs(member.stored, h)
	c.recordPreviousNetworks(member)
	member.DrainUnixNs, member.timeoutStart = c.clock.Now().UnixNano(), c.clock.Now()
	c.setPhase(member, hostDraining)
	h.SetCordoned(true)
	c.queueHostAndVMs(h)
	c.endGroup()
}

// checkWaveHost applies the health check and the timeouts to a host that is out of service.
func (c *Core) checkWaveHost(member *waveHost) {
	h, patch := member.host, member.wave.patch
	if member.timeoutStart.IsZero() || !member.wave.isRunning() {
		member.timeoutStart = c.clock.Now()
	}
	if member.Phase == hostDraining {
		c.checkDrainProgress(member)
		return
	}
	if member.Phase == hostSafe && !patch.NeedsAcknowledgement && !h.GetPermit().IsRebootPending {
		c.startHealthCheck(member)
	}
	if member.Phase == hostChecking {
		c.advanceHealthCheck(member)
	}
	if patchTimeout := time.Duration(patch.PatchTimeoutNs); isOutOfService(member.Phase) && c.clock.Now().Sub(member.timeoutStart) >= patchTimeout {
		c.failWaveHost(member, fmt.Sprintf("timed out after %s %s", patchTimeout, c.explainWaveHost(member)))
	}
}

func (c *Core) startHealthCheck(member *waveHost) {
	member.checkStart, member.probe = c.clock.Now(), healthProbe{}
	c.setPhase(member, hostChecking)
}

// checkDrainProgress fails a host on which no VM can move, so that the next host gets its slot.
func (c *Core) checkDrainProgress(member *waveHost) {
	h, patch := member.host, member.wave.patch
	// An empty host may be waiting for the store node or the controller of a host that is being patched.
	awaitsOtherHost := !h.HasGuests() &&
		(patch.countOutOfService() > patch.phases[hostDraining].Len() || patch.silentHost != nil || len(patch.gatingHosts) > 0 || h.IsHookReported())
	switch stallTimeout := time.Duration(patch.StallTimeoutNs); {
	case awaitsOtherHost || slices.ContainsFunc(h.vms, (*vm).isAboutToMove):
		member.timeoutStart = c.clock.Now()
	case len(h.vms) > 0 && !slices.ContainsFunc(h.vms, func(v *vm) bool { return v.attempt != nil || !c.hasExhaustedAttempts(v) }):
		v := h.vms[0]
		c.failWaveHost(member, fmt.Sprintf("VM %s has failed %d attempts: %s", v.Spec.Name, v.FailedAttemptCount, v.Reason))
	case c.clock.Now().Sub(member.timeoutStart) >= stallTimeout:
		c.failWaveHost(member, fmt.Sprintf("no progress for %s: %s", stallTimeout, c.explainWaveHost(member)))
	}
}

// explainWaveHost says why a host has ended, or what it waits for.
func (c *Core) explainWaveHost(member *waveHost) string {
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
	case member.Phase == hostDraining || c.isSafetyWithdrawn(member):
		return h.DescribeBlocker(h.FindBlocker())
	case h.GetPermit().HookRunner != "":
		return "waiting for the acknowledgement of its patch: " + h.DescribeOpenHook()
	case member.Phase != hostChecking && member.wave.patch.NeedsAcknowledgement:
		return "waiting for the acknowledgement of its patch"
	case member.probe.isShutdownScheduled && member.probe.connectionCount == h.GetConnectionCount():
		return "waiting for the shutdown that is scheduled on the host"
	case member.probe.hasPassed && c.findHealthCause(member) == "":
		return "waiting for another patched host to run a migrated VM for the health period"
	}
	return cmp.Or(c.findHealthCause(member), "waiting for the host to pass its health check")
}

// isSafetyWithdrawn reports whether a host in hostSafe must not be patched after all, as when its wave
// has halted, a store node elsewhere has failed, or it is disconnected and may have a copy that restored records lack.
func (c *Core) isSafetyWithdrawn(member *waveHost) bool {
	return member.Phase == hostSafe && member.host.FindBlocker() != machine.None
}

// getReleasingMember returns the host's entry in the last wave that reported it safe, or nil.
func (c *Core) getReleasingMember(h *host) *waveHost {
	w := c.getWave(h.Maintenance.GetWaveId())
	if w == nil || w.patch == nil {
		return nil
	}
	member, _ := w.patch.members.Get(h.Name)
	return member
}
