package wave

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"drainless/internal/controller/core/text"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/placement"
)

const (
	proofPending = apiv1.WaveHostProof_WAVE_HOST_PROOF_PENDING
	proofProven  = apiv1.WaveHostProof_WAVE_HOST_PROOF_PROVEN
	proofNoVM    = apiv1.WaveHostProof_WAVE_HOST_PROOF_NO_VM

	// One in stragglerDivisor hosts of a stage may still be out of service when the next begins.
	// Otherwise one host that does not boot would delay the wave by its patch timeout.
	stragglerDivisor = 10
)

var errCanaryDestinationLost = errors.New("the patched host that the VM was to prove cannot take it any more")

// getStageRoom returns how many more hosts the current stage may admit.
func (w *Wave) getStageRoom() int {
	if w.stored.StageNumber == 0 {
		return w.patch.phases[hostQueued].Len()
	}
	stageSize := w.stored.StageHostCount
	return admission.GetStageRoom(int(stageSize), w.patch.stageCounts[w.stored.StageNumber], w.patch.phases[hostQueued].Len(), stageSize == w.patch.FirstStageHostCount)
}

func (w *Wave) isStageFinal() bool { return w.patch.phases[hostQueued].Len() <= w.getStageRoom() }

// isStagePatched reports whether only proofs remain before the next stage.
func (w *Wave) isStagePatched() bool {
	return !w.isStageFinal() && w.getStageRoom() == 0 && w.patch.countOutOfService() <= int(w.stored.StageHostCount)/stragglerDivisor
}

func (w *Wave) countProvenHosts() int {
	provenCount := int(w.stored.InheritedProvenCount) + w.patch.phases[hostDone].Len() - w.patch.unproven.Len()
	if w.patch.noVMCount > 0 && w.patch.hasQueuedVMs() {
		return provenCount - w.patch.noVMCount
	}
	return provenCount
}

// countVMProofs is countProvenHosts without the hosts that no VM could reach.
func (w *Wave) countVMProofs() int {
	return int(w.stored.InheritedProvenCount) + w.patch.phases[hostDone].Len() - w.patch.unproven.Len() - w.patch.noVMCount
}

// hasQueuedVMs reports whether a VM may yet prove the patch. Until then a health check alone widens no stage.
func (p *patchState) hasQueuedVMs() (hasVMs bool) {
	p.phases[hostQueued].Scan(func(_ string, member *Member) bool {
		hasVMs = len(member.host.vms) > 0
		return !hasVMs
	})
	return hasVMs
}

// countRolloutProofs counts the hosts, other than those of a new wave, that rollout has proven.
// A rollout that has harmed a VM starts over.
func (s *Scheduler) countRolloutProofs(rollout string, waveHosts []*Host) (provenCount int) {
	if rollout == "" || slices.ContainsFunc(s.waves.Values(), func(w *Wave) bool {
		return w.stored.Policy.GetRollout() == rollout && w.stored.IsPatchSuspect
	}) {
		return 0
	}
	for delta, hosts := range map[int][]*Host{1: slices.Collect(s.environment.ScanHosts), -1: waveHosts} {
		for _, h := range hosts {
			if h.Rollout == rollout && h.Maintenance.GetIsProven() {
				provenCount += delta
			}
		}
	}
	return provenCount
}

// gatesStage reports whether the current stage may not be patched until this unproven host is proven.
func (m *Member) gatesStage() bool { return m.EndUnixNs <= m.wave.stored.StageStartUnixNs }

// advanceStage collects proofs. The next stage begins to drain once half of the current one is proven, and
// grows with each further proof, so that the slowest drain and the slowest canary do not add up.
func (s *Scheduler) advanceStage(w *Wave) {
	patch, isActive := w.patch, w.isRunning() && s.environment.IsWarm()
	needsProofs := !w.isStageFinal() && w.getStageRoom() == 0
	for _, member := range patch.unproven.Values() {
		if s.checkProof(member); isActive && (needsProofs || member.gatesStage()) && member.Proof == proofPending && member.proofStart.IsZero() {
			s.ensureCanary(member)
		} else {
			member.timeoutStart = s.clock.Now()
		}
		s.writes.Flush()
	}
	if patch.updateGatingHosts(); isActive && w.isRunning() && w.isStagePatched() && patch.unresponsiveHost == nil &&
		len(patch.gatingHosts) == 0 && 2*patch.unproven.Len() < patch.stageCounts[w.stored.StageNumber] {
		s.beginNextStage(w)
		patch.updateGatingHosts()
	}
}

func (p *patchState) updateGatingHosts() {
	p.gatingHosts = nil
	for _, member := range p.unproven.Values() {
		if member.gatesStage() {
			p.gatingHosts = append(p.gatingHosts, member.Name)
		}
	}
}

func (s *Scheduler) setProof(member *Member, proof apiv1.WaveHostProof) {
	s.updateMember(member, func() { member.edit().Host.Proof = proof })
	if member.gatesStage() && (proof == proofProven || !member.wave.patch.hasQueuedVMs()) {
		member.wave.edit().StageHostCount += admission.StageGrowthFactor
	}
}

func (p *patchState) describeMissingProofs(names []string) string {
	return fmt.Sprintf("waiting for %s to run a migrated VM for %s", text.DescribeNames("host", names, len(names)), time.Duration(p.HealthPeriodNs))
}

// listStageFailures returns the failed hosts of the stage with number, and how many hosts it has or will admit.
func (w *Wave) listStageFailures(number uint32) (failed []*Member, hostCount int) {
	if hostCount = w.patch.stageCounts[number]; number == w.stored.StageNumber {
		hostCount += min(w.getStageRoom(), w.patch.phases[hostQueued].Len())
	}
	return slices.DeleteFunc(w.patch.phases[hostFailed].Values(), func(member *Member) bool { return member.Stage != number }), hostCount
}

// failStage follows the failure of half of a stage. It halts a running or paused wave that has hosts left.
func (s *Scheduler) failStage(w *Wave, failed []*Member, hostCount int) {
	s.setPatchSuspect(w, true)
	if first := failed[0]; w.hosts.Len() > 0 && w.stored.State != waveHalted && w.stored.State != waveAborted {
		s.setWaveState(w, waveHalted, fmt.Sprintf("%d of the %d hosts of stage %d have failed, such as %s: %s", len(failed), hostCount, first.Stage, first.Name, first.Reason))
	}
}

// beginNextStage halts the wave instead if half of the current stage has failed, and one of those since the last resume.
func (s *Scheduler) beginNextStage(w *Wave) {
	patch := w.patch
	number := w.stored.StageNumber
	if failed, hostCount := w.listStageFailures(number); len(failed) > 0 && 2*len(failed) >= hostCount && w.stored.ChargedFailureCount > 0 {
		s.failStage(w, failed, hostCount)
		return
	}
	w.edit().StageNumber, w.edit().StageStartUnixNs = number+1, s.clock.Now().UnixNano()
	w.edit().StageHostCount = uint32(admission.GetStageSize(int(patch.FirstStageHostCount), w.countProvenHosts(), patch.countOutOfService()))
	patch.nextAdmissionTime = s.clock.Now()
	s.writes.Flush()
}

// sumDurations takes no negative value, and saturates instead of overflowing.
func sumDurations(durationsNs ...int64) (sum time.Duration) {
	for _, durationNs := range durationsNs {
		sum += min(time.Duration(durationNs), math.MaxInt64-sum)
	}
	return sum
}

// checkProof times how long a patched host has run a migrated VM whose disks work.
func (s *Scheduler) checkProof(member *Member) {
	h := member.host
	hasWorkingVM := member.stored.HasReceivedVm && slices.ContainsFunc(h.vms, func(v *VM) bool {
		report := h.GetReports()[v.Spec.Id]
		return report.GetState() == copyRunning && report.IsHeld && !v.HasGuestCrashed
	})
	if len(h.vms) == 0 || !member.wave.isRunning() {
		member.firstProofStart = time.Time{}
	}
	// One restart of the agent can cost a whole period.
	timeout := sumDurations(member.wave.patch.HealthPeriodNs, member.wave.patch.HealthPeriodNs, member.wave.patch.StallTimeoutNs)
	switch {
	case !hasWorkingVM || slices.ContainsFunc(h.vms, func(v *VM) bool { return v.isStallHandled }):
		member.proofStart = time.Time{}
	case member.proofStart.Before(h.GetConnectTime()):
		member.proofStart, member.firstProofStart = s.clock.Now(), cmp.Or(member.firstProofStart, s.clock.Now())
		if member.proofStart.Sub(member.firstProofStart) >= timeout {
			s.cordonSuspect(member.wave, h, fmt.Sprintf("it has kept losing its connection or its VM's disks for %s since its patch", timeout))
		}
	case s.clock.Now().Sub(member.proofStart) >= time.Duration(member.wave.patch.HealthPeriodNs):
		h.EditMaintenance().IsProven = true
		s.setProof(member, proofProven)
	}
}

// ensureCanary moves one VM of a queued host to a patched host that has none to prove it.
func (s *Scheduler) ensureCanary(member *Member) {
	h, w := member.host, member.wave
	if member.timeoutStart.IsZero() || h.incomingSlotCount > 0 {
		member.timeoutStart = s.clock.Now()
	}
	stallTimeout := time.Duration(w.patch.StallTimeoutNs)
	hasTimedOut := s.clock.Now().Sub(member.timeoutStart) >= stallTimeout
	if h.load.HasIncomingVMs() || slices.ContainsFunc(h.vms, func(v *VM) bool { return v.isStallHandled }) {
		if hasTimedOut && w.getOpenCount() == 0 {
			s.haltWave(w, fmt.Sprintf("%s has had no working VM to prove it for %s", h.Name, stallTimeout))
		}
		return
	}
	if !h.IsConnected() && !h.IsCordoned {
		return
	}
	hasFittingVM := false
	// A VM from a host without failures comes first, so that one bad source cannot fail a patched host.
	for _, allowsFailures := range []bool{false, true} {
		canary := w.patch.queue.ReserveCanary(&h.load, func(placed *placement.VM) bool {
			v := s.environment.GetVM(placed.Spec.Id)
			hasFittingVM = hasFittingVM || !s.hasExhaustedAttempts(v) && !v.HasGuestCrashed && !v.isMovedExternally()
			return s.canBeCanary(v) && (allowsFailures || !slices.ContainsFunc(v.GetOwnerHost().vms, func(other *VM) bool { return other.FailedAttemptCount > 0 }))
		})
		if canary != nil {
			s.environment.GetVM(canary.Spec.Id).Queue()
			return
		}
	}
	switch {
	case hasFittingVM && !hasTimedOut:
	case h.failureCount > 0:
		s.failDestination(member)
	case !s.failRegressedHost(member):
		s.setProof(member, proofNoVM)
	}
}

func (s *Scheduler) canBeCanary(v *VM) bool {
	return v.GetOwnerReport().GetState() == copyRunning && v.GetState() == apiv1.VmState_VM_STATE_RUNNING && v.Move == nil && !v.isMovedExternally() &&
		!v.isStallHandled && !v.HasGuestCrashed && s.clock.IsDeadlineReached(v.GetRetryTime()) && !s.hasExhaustedAttempts(v)
}

func (s *Scheduler) buildStageView(w *Wave) *apiv1.WaveStage {
	patch, number := w.patch, w.stored.StageNumber
	view := &apiv1.WaveStage{Number: max(number, 1), HostCount: w.HostCount, IsFinal: w.isStageFinal(), ProvenCount: uint32(w.countProvenHosts())}
	queuedCount := min(w.getStageRoom(), patch.phases[hostQueued].Len())
	if number > 0 {
		view.HostCount = uint32(patch.stageCounts[number] + queuedCount)
	}
	switch {
	case w.EndUnixNs != 0:
	case len(patch.gatingHosts) > 0:
		view.Reason = patch.describeMissingProofs(patch.gatingHosts)
	case patch.unresponsiveHost != nil:
		view.Reason = patch.describeUnresponsiveHost()
	case view.IsFinal:
	case !w.isStagePatched():
		view.Reason = fmt.Sprintf("waiting for %d of its hosts to be patched", queuedCount+patch.countOutOfService())
	case patch.unproven.Len() > 0:
		view.Reason = patch.describeMissingProofs(patch.unproven.Keys())
	}
	return view
}
