package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

const (
	waveRunning = apiv1.WaveState_WAVE_STATE_RUNNING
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
)

// patchState is what a wave with a policy adds to a drain: it admits its hosts
// a few at a time, and keeps each until it is patched and healthy.
type patchState struct {
	*apiv1.WavePolicy
	// members has every host of the wave, and phases has them by phase.
	members btree.Map[string, *waveHost]
	phases  [hostSkipped + 1]btree.Map[string, *waveHost]
	// domainCounts counts the hosts that are out of service, by failure domain.
	domainCounts map[string]int
	lastRank     int
	// nextCheckTime is when checkWaveHost runs next, and mayAdmit is set if a queued host may fit.
	nextCheckTime time.Time
	mayAdmit      bool
}

// waveHost is one host's progress in one wave.
type waveHost struct {
	*apiv1.WaveHost
	stored *record.WaveHost
	wave   *wave
	host   *host
	// rank is its position in the order of admission, and domain is where domainCounts has it.
	rank   int
	domain string
	// timeoutStart is when its current timeout began. A new leader and a resume restart it.
	timeoutStart time.Time
	// checkStart is when it entered hostChecking, or zero if that was in an earlier term.
	checkStart time.Time
}

func isOutOfService(phase apiv1.WaveHostPhase) bool { return phase > hostQueued && phase < hostDone }

func (p *patchState) countOutOfService() int {
	return p.phases[hostDraining].Len() + p.phases[hostSafe].Len() + p.phases[hostPatching].Len() + p.phases[hostChecking].Len()
}

func (m *waveHost) hasExhaustedAttempts(v *vm) bool {
	return v.FailedAttemptCount >= m.wave.patch.MaxAttemptCount
}

func (m *waveHost) isRebootPending() bool {
	return !m.wave.patch.SkipsReboot && m.host.BootId == m.stored.SafeBootId
}

func (c *Core) getLatestPatchWave() (latest *wave) {
	for _, w := range c.waves.Values() {
		if w.patch != nil && (latest == nil || w.StartUnixNs > latest.StartUnixNs) {
			latest = w
		}
	}
	return latest
}

func (c *Core) addWaveHost(w *wave, stored *record.WaveHost) *waveHost {
	member := &waveHost{WaveHost: stored.Host, stored: stored, wave: w, host: c.getOrAddHost(stored.Host.Name)}
	w.patch.members.Load(member.Name, member)
	member.addToIndexes()
	return member
}

func (m *waveHost) addToIndexes() {
	patch := m.wave.patch
	patch.phases[m.Phase].Set(m.Name, m)
	patch.mayAdmit = patch.mayAdmit || !isOutOfService(m.Phase)
	if m.Phase < hostDone {
		m.host.waveHost = m
	}
	if m.Phase == hostDraining {
		patch.lastRank++
		m.rank = patch.lastRank
	}
	if isOutOfService(m.Phase) {
		m.domain = m.host.FailureDomain
		patch.domainCounts[m.domain]++
	}
}

func (c *Core) setPhase(member *waveHost, phase apiv1.WaveHostPhase) {
	patch := member.wave.patch
	patch.phases[member.Phase].Delete(member.Name)
	if isOutOfService(member.Phase) {
		patch.domainCounts[member.domain]--
	}
	member.Phase, member.host.waveHost = phase, nil
	member.addToIndexes()
	c.save(member.stored)
	c.waveQueue.push(member.wave)
}

// endWaveHost gives a host its final phase and removes it from the wave.
func (c *Core) endWaveHost(member *waveHost, phase apiv1.WaveHostPhase, reason string) {
	member.Reason, member.EndUnixNs = truncateReason(reason), c.now.UnixNano()
	c.setPhase(member, phase)
	c.setWave(member.host, nil)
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
	a.stored.IsLongPause = true
	w.stored.LongPauseCount++
	c.save(w.stored)
	if w.stored.ChargedPauseCount++; w.stored.ChargedPauseCount > w.patch.GetPauseBudget() {
		c.haltWave(w, fmt.Sprintf("the pause budget of %d is exceeded; the last pause in doubt or above %s was that of VM %s",
			w.patch.GetPauseBudget(), time.Duration(w.patch.PauseLimitNs), a.VmName))
	}
}

func (c *Core) haltWave(w *wave, reason string) {
	if w.isRunning() {
		c.config.Logger.Warn("a wave has halted", "wave_id", formatID(w.Id), "reason", reason)
		c.setWaveState(w, apiv1.WaveState_WAVE_STATE_HALTED, reason)
	}
}

func (c *Core) setWaveState(w *wave, state apiv1.WaveState, reason string) {
	w.stored.State, w.stored.Reason, w.patch.mayAdmit = state, reason, true
	c.save(w.stored)
	c.waveQueue.push(w)
	c.config.Sink.Notify(Topic{waveID: w.Id})
}

// noteHostSafe is called whenever a host of the wave is found safe to reboot.
func (c *Core) noteHostSafe(member *waveHost) {
	if member.Phase != hostDraining {
		return
	}
	member.SafeUnixNs, member.stored.SafeBootId, member.timeoutStart = c.now.UnixNano(), member.host.BootId, c.now
	member.wave.EmptiedHostCount++
	c.save(member.wave.stored)
	c.setPhase(member, hostSafe)
}

func (c *Core) reconcilePatch(w *wave) {
	patch := w.patch
	if w.hosts.Len() == 0 {
		return
	}
	if w.stored.State == waveAborted {
		c.releaseHosts(w)
		return
	}
	if !c.now.Before(patch.nextCheckTime) {
		patch.nextCheckTime, patch.mayAdmit = c.now.Add(patchCheckInterval), true
		c.schedule(patch.nextCheckTime, func() { c.waveQueue.push(w) })
		for phase := hostDraining; phase <= hostChecking; phase++ {
			for _, member := range patch.phases[phase].Values() {
				c.checkWaveHost(member)
				c.endGroup()
			}
		}
	}
	if patch.mayAdmit && w.isRunning() && c.isWarm {
		// A disconnected host would hold its slot until its timeout, so those come last.
		if hasWaitingHost := c.admitHosts(w, true); !hasWaitingHost {
			c.admitHosts(w, false)
		}
		patch.mayAdmit = false
	}
}

// releaseHosts ends the hosts of an aborted wave.
func (c *Core) releaseHosts(w *wave) {
	for _, h := range w.hosts.Values() {
		reason := "the wave was aborted"
		switch member := h.waveHost; {
		case member.Phase > hostDraining:
			reason += " after the host was reported safe, so it stays cordoned"
		case member.Phase == hostDraining && !member.stored.StaysCordoned && member.stored.SafeBootId == 0:
			c.setCordoned(h, false)
		}
		c.skipWaveHost(h, reason)
		c.endGroup()
	}
}

// admitHosts starts to drain the queued hosts that are connected, or those that are
// not. It reports whether a limit has left one of them in the queue.
func (c *Core) admitHosts(w *wave, isConnected bool) (hasWaitingHost bool) {
	patch := w.patch
	patch.members.Ascend(patch.getFirstQueuedName(), func(_ string, member *waveHost) bool {
		h, isFull := member.host, patch.countOutOfService() >= int(patch.MaxHosts)
		switch {
		case member.Phase != hostQueued || h.isConnected() != isConnected:
		case isFull || h.FailureDomain != "" && patch.domainCounts[h.FailureDomain] >= int(patch.MaxHostsPerDomain):
			hasWaitingHost = true
		default:
			c.admitHost(member)
		}
		return !isFull && patch.phases[hostQueued].Len() > 0
	})
	return hasWaitingHost
}

func (p *patchState) getFirstQueuedName() string {
	name, _, _ := p.phases[hostQueued].Min()
	return name
}

func (c *Core) admitHost(member *waveHost) {
	h := member.host
	for _, v := range h.vms {
		if v.FailedAttemptCount > 0 && v.Move == nil {
			v.FailedAttemptCount = 0
			c.save(v.Vm)
			c.endGroup()
		}
	}
	member.DrainUnixNs, member.timeoutStart = c.now.UnixNano(), c.now
	c.setPhase(member, hostDraining)
	c.setCordoned(h, true)
	c.queueHostAndVMs(h)
	c.endGroup()
}

// checkWaveHost applies the health check and the timeouts to a host that is out of service.
func (c *Core) checkWaveHost(member *waveHost) {
	h, patch := member.host, member.wave.patch
	if member.timeoutStart.IsZero() || !member.wave.isRunning() {
		member.timeoutStart = c.now
	}
	if member.Phase == hostSafe && !patch.NeedsAcknowledgement && !member.isRebootPending() {
		c.startHealthCheck(member)
	}
	waited, healthPeriod := c.now.Sub(member.timeoutStart), time.Duration(patch.HealthPeriodNs)
	switch {
	case member.Phase == hostDraining:
		c.checkDrainProgress(member)
	case member.Phase == hostChecking && !member.isRebootPending() && h.isConnected() &&
		c.now.Sub(h.connectTime) >= healthPeriod && c.now.Sub(member.checkStart) >= healthPeriod:
		h.Rollout = patch.Rollout
		c.endWaveHost(member, hostDone, "")
		c.setCordoned(h, member.stored.StaysCordoned)
	case waited >= time.Duration(patch.PatchTimeoutNs):
		c.failWaveHost(member, fmt.Sprintf("timed out after %s %s", time.Duration(patch.PatchTimeoutNs), c.explainWaveHost(member)))
	}
}

func (c *Core) startHealthCheck(member *waveHost) {
	member.checkStart = c.now
	c.setPhase(member, hostChecking)
}

// checkDrainProgress fails a host on which no VM can move, so that the next host gets its slot.
func (c *Core) checkDrainProgress(member *waveHost) {
	h, stallTimeout := member.host, time.Duration(member.wave.patch.StallTimeoutNs)
	switch {
	case slices.ContainsFunc(h.vms, (*vm).isAboutToMove):
		member.timeoutStart = c.now
	case len(h.vms) > 0 && !slices.ContainsFunc(h.vms, func(v *vm) bool { return v.attempt != nil || !member.hasExhaustedAttempts(v) }):
		v := h.vms[0]
		c.failWaveHost(member, fmt.Sprintf("VM %s has failed %d attempts: %s", v.Spec.Name, v.FailedAttemptCount, v.Reason))
	case c.now.Sub(member.timeoutStart) >= stallTimeout:
		c.failWaveHost(member, fmt.Sprintf("no progress for %s: %s", stallTimeout, c.explainWaveHost(member)))
	}
}

// explainWaveHost says why a host has ended, or what it waits for.
func (c *Core) explainWaveHost(member *waveHost) string {
	switch h := member.host; {
	case !isOutOfService(member.Phase):
		return member.Reason
	case member.Phase == hostDraining:
		if describe := c.findUnsafeCause(h); describe != nil {
			return describe()
		}
		return ""
	case member.Phase != hostChecking && member.wave.patch.NeedsAcknowledgement:
		return "waiting for the acknowledgement of its patch"
	case !h.isConnected():
		return "waiting for the host to reconnect"
	case member.isRebootPending():
		return "waiting for the host to reboot"
	}
	return "waiting for the host to stay connected for the health period"
}
