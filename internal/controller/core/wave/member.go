package wave

import (
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

// Member is one host's progress in one wave. Its phase, stage and proof change only through updateMember.
type Member struct {
	*apiv1.WaveHost
	stored    *record.WaveHost
	wave      *Wave
	host      *Host
	candidate admission.Candidate
	probe     healthProbe
	// timeoutStart is when its current timeout began. A new leader and a resume restart it.
	timeoutStart time.Time
	// checkStart is when it entered hostChecking, or zero if that was in an earlier term.
	checkStart time.Time
	// proofStart is since when it has run a migrated VM, or zero.
	proofStart time.Time
}

func (m *Member) edit() *record.WaveHost { return writes.Edit(m.wave.writes, m.stored) }

// GetWave returns the wave of the member.
func (m *Member) GetWave() *Wave { return m.wave }

// GetHost returns the host of the member.
func (m *Member) GetHost() *Host { return m.host }

// GetRecord returns the member's record, for reading.
func (m *Member) GetRecord() *record.WaveHost { return m.stored }

// SetSafeBoot records the boot that was reported safe or claimed.
func (m *Member) SetSafeBoot(bootID uint64) { m.edit().SafeBootId = bootID }

// KeepCordoned makes the host's cordon outlast the wave.
func (m *Member) KeepCordoned() { m.edit().StaysCordoned, m.candidate.StaysCordoned = true, true }

func (s *Scheduler) addWaveHost(w *Wave, stored *record.WaveHost, h *Host) *Member {
	member := &Member{WaveHost: stored.Host, stored: stored, wave: w, host: h}
	s.UpdatePlacement(member.host)
	member.candidate = admission.Candidate{Host: &member.host.load, StaysCordoned: member.staysCordoned()}
	w.patch.members.Load(member.Name, member)
	member.addToIndexes()
	return member
}

// staysCordoned reports whether the host has a cordon that is not the wave's.
func (m *Member) staysCordoned() bool { return m.stored.StaysCordoned || m.host.HasOperatorCordon }

func (m *Member) addToIndexes() {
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
		m.host.member = m
		m.host.JoinWave(m.stored)
	}
	if m.Phase == hostDraining {
		patch.lastRank++
		m.host.updateSource(func() { m.host.admissionRank = patch.lastRank })
	}
}

func (m *Member) removeFromIndexes() {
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
	if m.host.member == m {
		m.host.member = nil
	}
}

func (s *Scheduler) updateMember(member *Member, change func()) {
	member.removeFromIndexes()
	change()
	member.addToIndexes()
}

func (s *Scheduler) setPhase(member *Member, phase apiv1.WaveHostPhase) {
	w := member.wave
	s.updateMember(member, func() {
		member.edit().Host.Phase, member.edit().Host.Proof = phase, apiv1.WaveHostProof_WAVE_HOST_PROOF_UNSPECIFIED
		switch {
		case phase == hostDraining:
			member.edit().Host.Stage = w.stored.StageNumber
		case phase == hostDone:
			member.edit().Host.Proof = proofPending
		case member.SafeUnixNs == 0:
			// The patch has not reached it, so another host takes its position in the stage.
			member.edit().Host.Stage = 0
		}
	})
	if !isOutOfService(phase) || phase == hostSafe {
		w.patch.nextAdmissionTime = s.clock.Now()
	}
	s.waveQueue.Push(w)
}

// endWaveHost gives a host a final phase and removes it from the wave. A host that is done can still fail.
func (s *Scheduler) endWaveHost(member *Member, phase apiv1.WaveHostPhase, reason string) {
	isInWave := member.Phase < hostDone
	// After a forced uncordon, the host has no releasing member.
	if h := member.host; member.AwaitsPatch() && !member.wave.patch.SkipsReboot && s.GetReleasingMember(h) == member {
		h.AwaitAcknowledgement()
	}
	member.edit().Host.Reason, member.edit().Host.EndUnixNs = text.TruncateReason(reason), s.clock.Now().UnixNano()
	s.setPhase(member, phase)
	if isInWave {
		s.SetWave(member.host, nil)
	}
}

func (s *Scheduler) returnToService(member *Member) {
	h := member.host
	h.EndPermit(member.wave.Id, member.staysCordoned())
	h.EditHost().Rollout, h.destinationFailures = member.wave.patch.Rollout, destinationFailures{}
	member.edit().HasReceivedVm, member.timeoutStart, member.proofStart = false, s.clock.Now(), time.Time{}
	member.edit().FailedArrivalCount, member.edit().FailedArrivalReason = 0, ""
	s.endWaveHost(member, hostDone, "")
	h.SetCordoned(member.staysCordoned())
}

// SkipWaveHost does nothing unless the host remains in a wave with a policy.
func (s *Scheduler) SkipWaveHost(h *Host, reason string) {
	if h.member != nil {
		s.endWaveHost(h.member, hostSkipped, reason)
	}
}

func (s *Scheduler) failWaveHost(member *Member, reason string) {
	w := member.wave
	s.config.Logger.Warn("a host has failed in a wave", "wave_id", text.FormatID(w.Id), "host", member.Name, "reason", reason)
	s.endWaveHost(member, hostFailed, reason)
	if w.edit().ChargedFailureCount++; w.stored.ChargedFailureCount > w.patch.GetFailureBudget() {
		s.haltWave(w, fmt.Sprintf("the failure budget of %d is exceeded; the last host to fail was %s: %s", w.patch.GetFailureBudget(), member.Name, member.Reason))
	}
}

// GetReleasingMember returns the host's entry in the last wave that reported it safe, or nil.
func (s *Scheduler) GetReleasingMember(h *Host) *Member {
	w := s.GetWave(h.Maintenance.GetWaveId())
	if w == nil || w.patch == nil {
		return nil
	}
	member, _ := w.patch.members.Get(h.Name)
	return member
}

// AwaitsPatch reports whether m, which may be nil, is safe and unclaimed in a wave that needs its acknowledgement.
func (m *Member) AwaitsPatch() bool {
	return m != nil && m.Phase == hostSafe && m.wave.patch.NeedsAcknowledgement
}

// IsReturning reports whether the wave may uncordon the host without waiting for another reboot or acknowledgement.
func (m *Member) IsReturning() bool {
	isPatched := m.Phase == hostChecking || m.Phase == hostSafe && !m.wave.patch.NeedsAcknowledgement
	return isPatched && !m.host.IsRebootPending()
}

// FindWaveCause returns why the wave of an empty host does not let it be patched yet, or "".
func (h *Host) FindWaveCause() string {
	if member := h.member; member != nil && (member.Phase == hostDraining || member.Phase == hostSafe) {
		switch w := member.wave; {
		case w.stored.State == waveHalted:
			return "its wave has halted"
		case w.patch.unresponsiveHost != nil:
			return "its wave is " + w.patch.describeUnresponsiveHost()
		case member.Stage == w.stored.StageNumber && len(w.patch.gatingHosts) > 0:
			return "its stage is " + w.patch.describeMissingProofs(w.patch.gatingHosts)
		case h.FindEarlierPatch() != "":
			return "an earlier patch has not ended: " + h.FindEarlierPatch()
		}
	}
	return ""
}
