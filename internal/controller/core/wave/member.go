package wave

import (
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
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
	// firstProofStart is the first proofStart since its wave began to run, or since the host last had no VM.
	firstProofStart time.Time
}

func (m *Member) edit() *record.WaveHost { return writes.Edit(m.wave.writes, m.stored) }

func (s *Scheduler) addWaveHost(w *Wave, stored *record.WaveHost, h *Host) *Member {
	member := &Member{WaveHost: stored.Host, stored: stored, wave: w, host: h}
	s.UpdatePlacement(member.host)
	member.candidate = admission.Candidate{Host: &member.host.load, StaysCordoned: member.staysCordoned()}
	w.patch.members.Load(member.Name, member)
	member.addToIndexes()
	return member
}

// staysCordoned reports whether the host has a cordon that its patch does not end.
func (m *Member) staysCordoned() bool {
	return m.stored.StaysCordoned && !m.stored.IsCordonInherited || m.host.HasOperatorCordon
}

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
	if m.Phase == hostDone {
		m.host.doneMembers = append(m.host.doneMembers, m)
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
	m.host.doneMembers = sliceset.Remove(m.host.doneMembers, m)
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
	member.edit().Host.Reason, member.edit().Host.EndUnixNs = text.TruncateReason(reason), s.clock.Now().UnixNano()
	s.setPhase(member, phase)
	if isInWave {
		member.host.Apply(machine.LeftWave{})
		s.setWave(member.host, nil)
	}
}

func (s *Scheduler) returnToService(member *Member) {
	h := member.host
	h.Apply(machine.Returned{StaysCordoned: member.staysCordoned() && !member.stored.IsPermitNew})
	maintenance := h.EditMaintenance()
	maintenance.WaveId, maintenance.IsProven, maintenance.SuspectReason = member.wave.Id, false, ""
	h.Edit().Rollout, h.destinationFailures = member.wave.patch.Rollout, destinationFailures{}
	member.edit().HasReceivedVm, member.timeoutStart, member.proofStart, member.firstProofStart = false, s.clock.Now(), time.Time{}, time.Time{}
	member.edit().FailedArrivalCount, member.edit().FailedArrivalReason = 0, ""
	s.endWaveHost(member, hostDone, "")
	h.SetCordoned(member.staysCordoned())
}

// skipWaveHost does nothing unless the host remains in a wave with a policy.
func (s *Scheduler) skipWaveHost(h *Host, reason string) {
	if h.member != nil {
		s.endWaveHost(h.member, hostSkipped, reason)
	}
}

func (s *Scheduler) failWaveHost(member *Member, reason string) {
	w := member.wave
	s.config.Logger.Warn("a host has failed in a wave", "wave_id", text.FormatID(w.Id), "host", member.Name, "reason", reason)
	s.endWaveHost(member, hostFailed, reason)
	if w.edit().ChargedFailureCount++; w.stored.ChargedFailureCount > w.patch.GetFailureBudget() && w.hosts.Len() > 0 {
		s.haltWave(w, fmt.Sprintf("the failure budget of %d is exceeded; the last host to fail was %s: %s", w.patch.GetFailureBudget(), member.Name, member.Reason))
	}
	// A stage that had failed before the last resume does not halt the wave again.
	failed, hostCount := w.listStageFailures(member.Stage)
	if limit := (hostCount + 1) / 2; member.Stage != 0 && len(failed) >= limit && len(failed)-int(w.stored.ChargedFailureCount) < limit {
		s.failStage(w, failed, hostCount)
	}
}

// getReleasingMember returns the host's entry in the last wave that reported it safe, or nil.
func (s *Scheduler) getReleasingMember(h *Host) *Member {
	w := s.getWave(h.Maintenance.GetWaveId())
	if w == nil || w.patch == nil {
		return nil
	}
	member, _ := w.patch.members.Get(h.Name)
	return member
}
