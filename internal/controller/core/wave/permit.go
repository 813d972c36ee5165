package wave

import (
	"cmp"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/machine"
	"drainless/internal/rpc/nodepb"
)

// machineCheckInterval is how often an empty host asks again whether its machine may stop.
const machineCheckInterval = 500 * time.Millisecond

func (s *Scheduler) reconcileHost(h *Host) {
	s.UpdatePlacement(h)
	s.issuePermit(h)
	if mark := h.UpdateReleaseMark(); mark != nil {
		h.Send(&nodepb.HostCommand{Body: &nodepb.HostCommand_SetReleaseMark{SetReleaseMark: mark}})
	}
}

// issuePermit issues the permit of a host of a drain or a wave once nothing depends on its machine.
func (s *Scheduler) issuePermit(h *Host) {
	evidenceStartTime := cmp.Or(h.evidenceStartTime, s.clock.Now())
	h.evidenceStartTime = time.Time{}
	if !h.IsCordoned || len(h.vms) > 0 || !h.IsConnected() && !h.IsConfirmedDown || h.IsRemoved {
		return
	}
	switch blocker, w := h.FindBlocker(), s.getWave(h.WaveId); {
	case !blocker.AllowsPermit():
		// Store nodes and other hosts queue no host when they change.
		if w != nil || blocker.ConcernsGuests() || blocker == machine.HasOtherHost || h.GetPermit().IsOpen() {
			s.scheduleMachineCheck(h)
		}
		return
	case blocker == machine.NotIssuedYet && h.AwaitsStoreEvidence(evidenceStartTime):
		h.evidenceStartTime = evidenceStartTime
		s.scheduleMachineCheck(h)
		return
	case h.member != nil:
		s.markMemberSafe(h.member)
	case w != nil && w.isRunning():
		if permit := h.GetPermit(); !permit.IsBootReleased || permit.IssueUnixNs < min(w.StartUnixNs, s.clock.Now().UnixNano()) {
			h.Apply(machine.Issued{BootID: h.BootId, UnixNs: s.clock.Now().UnixNano()})
		}
		if h.FindBlocker() != machine.LacksReleaseMark {
			w.edit().Drain.EmptiedHostCount++
			s.setWave(h, nil)
		}
	}
	s.environment.Notify(apicall.Topic{Host: h.Name})
}

func (s *Scheduler) scheduleMachineCheck(h *Host) {
	if s.clock.IsDeadlineReached(h.machineCheckTime) {
		h.machineCheckTime = s.clock.Now().Add(machineCheckInterval)
		s.clock.Schedule(h.machineCheckTime, func() { s.hostQueue.Push(h) })
	}
}

// markMemberSafe is called whenever a host of the wave may get a permit.
func (s *Scheduler) markMemberSafe(member *Member) {
	h, w := member.host, member.wave
	if member.Phase != hostDraining || w.stored.State == waveAborted {
		return
	}
	member.edit().Host.SafeUnixNs, member.edit().SafeBootId, member.timeoutStart = s.clock.Now().UnixNano(), h.BootId, s.clock.Now()
	w.edit().Drain.EmptiedHostCount++
	member.edit().IsPermitNew = member.stored.IsPermitNew || !h.GetPermit().IsBootReleased
	h.SetReleasingWave(w.Id)
	h.Apply(machine.Issued{BootID: h.BootId, UnixNs: member.SafeUnixNs, IsForWave: true, SkipsReboot: w.patch.SkipsReboot, NeedsAcknowledgement: w.patch.NeedsAcknowledgement})
	s.setPhase(member, hostSafe)
}

// SetReleasingWave implements machine.Workload.
func (h *Host) SetReleasingWave(waveID uint64) {
	h.EditMaintenance().WaveId, h.EditMaintenance().IsProven = waveID, false
}

// GetWaveFacts returns the zero value unless the host remains in a wave with a policy.
func (h *Host) GetWaveFacts() machine.WaveFacts {
	member := h.member
	if member == nil {
		return machine.WaveFacts{}
	}
	w := member.wave
	return machine.WaveFacts{
		AwaitsPatch: member.Phase == hostDraining || member.Phase == hostSafe, IsChecking: member.Phase == hostChecking,
		IsWithheld: w.stored.State == waveHalted || w.patch.unresponsiveHost != nil || member.Stage == w.stored.StageNumber && len(w.patch.gatingHosts) > 0,
	}
}

// DescribeWithholding explains machine.WaveFacts.IsWithheld.
func (h *Host) DescribeWithholding() string {
	switch w := h.member.wave; {
	case w.stored.State == waveHalted:
		return "its wave has halted"
	case w.patch.unresponsiveHost != nil:
		return "its wave is " + w.patch.describeUnresponsiveHost()
	default:
		return "its stage is " + w.patch.describeMissingProofs(w.patch.gatingHosts)
	}
}

// GetPatchTimeout returns the default for a host that is in no wave with a policy.
func (h *Host) GetPatchTimeout() time.Duration {
	if h.member == nil {
		return defaultPatchTimeout
	}
	return time.Duration(h.member.wave.patch.PatchTimeoutNs)
}
