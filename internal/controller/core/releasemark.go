package core

import (
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/wave"
	"drainless/internal/rpc/nodepb"
)

// Restored records may lack the wave that has released a host. So the host's agent stores
// a nodepb.ReleaseMark before the release, and reports it to every leader until its boot ends.

// requireReleaseMark precedes the release of member, and reports whether that may proceed.
func (c *Core) requireReleaseMark(member *wave.Member) bool {
	if member.GetWave().GetPolicy().SkipsReboot {
		return true
	}
	c.setReleaseMark(unwrapHost(member.GetHost()), member.GetWave().Id)
	return !unwrapHost(member.GetHost()).isReleaseMarkPending
}

// updateReleaseMark clears the mark once no wave may reboot the host, and renews it in a boot that has begun during a patch.
func (c *Core) updateReleaseMark(h *host) {
	switch member := h.schedule.GetMember(); {
	case member != nil && member.Phase == hostDraining && member.GetWave().Id == h.releaseMark.GetWaveId() &&
		c.findGuestCause(h) == nil && c.findReleaseCause(h) == "":
		// The mark is from requireReleaseMark, and the release waits only for its round trip.
	case h.isRebootPending() || h.awaitsAcknowledgement() || h.hasOpenHook() && h.Maintenance.PendingBootId != 0:
		c.setReleaseMark(h, h.Maintenance.WaveId)
	default:
		c.setReleaseMark(h, 0)
	}
}

func (c *Core) setReleaseMark(h *host, waveID uint64) {
	mark := &nodepb.ReleaseMark{WaveId: waveID}
	if waveID != 0 && h.hasOpenHook() {
		mark.HookClaimId, mark.HookRunner = h.Maintenance.HookClaimId, h.Maintenance.HookRunner
	}
	if h.releaseMark == nil || h.releaseMark.WaveId == waveID && h.releaseMark.HookClaimId == mark.HookClaimId {
		return
	}
	// The clock orders the marks of records that have diverged.
	h.ReleaseMarkSequence = max(h.ReleaseMarkSequence+1, uint64(c.clock.Now().UnixNano()))
	mark.Sequence = h.ReleaseMarkSequence
	h.releaseMark, h.isReleaseMarkPending = mark, true
	c.saveHost(h)
	c.sendToHost(h, &nodepb.HostCommand{Body: &nodepb.HostCommand_SetReleaseMark{SetReleaseMark: h.releaseMark}})
}

// applyReleaseMark handles the mark that a host reports, which may be nil.
// A release that the records lack leaves the host as an aborted wave does.
func (c *Core) applyReleaseMark(h *host, mark *nodepb.ReleaseMark) {
	if mark == nil || mark.Sequence < h.releaseMark.GetSequence() {
		return
	}
	h.releaseMark, h.isReleaseMarkPending = mark, false
	if mark.Sequence <= h.ReleaseMarkSequence {
		return
	}
	h.ReleaseMarkSequence = mark.Sequence
	c.saveHost(h)
	if mark.WaveId == 0 {
		return
	}
	c.config.Logger.Warn("cordoning a host whose release for a reboot the records lack", "host", h.Name, "wave_id", text.FormatID(mark.WaveId))
	maintenance, member := c.editMaintenance(h), h.schedule.GetMember()
	if member == nil || member.Phase < hostSafe {
		maintenance.WaveId = mark.WaveId
	}
	maintenance.ReleasedBootId, maintenance.ReleaseUnixNs, maintenance.HookBootId = h.BootId, c.clock.Now().UnixNano(), 0
	if mark.HookClaimId != 0 {
		maintenance.HookClaimId, maintenance.HookRunner = mark.HookClaimId, text.TruncateReason(mark.HookRunner)
	}
	// An operator who resumes a restored wave states that it has ordered no reboot.
	if member == nil || member.GetWave().Id != mark.WaveId || member.GetWave().GetRecord().State != apiv1.WaveState_WAVE_STATE_HALTED {
		maintenance.MayHaveOrderedReboot = true
	}
	c.setPendingBoot(h, h.BootId)
	c.setCordoned(h, true)
}
