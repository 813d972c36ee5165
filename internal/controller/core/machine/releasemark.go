package machine

import (
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/text"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

// Restored records may lack a permit, and libvirt starts domains without the leader. So a host's agent
// stores a nodepb.ReleaseMark before the host is reported safe, and reports it until its boot ends.

// releaseMarks are those of a host's current session.
type releaseMarks struct {
	// reported is nil if the agent stores none. latest is reported, or the mark that is about to replace it.
	reported, latest *nodepb.ReleaseMark
}

// usesReleaseMark is false while a leader of release 0.4.0, which clears no mark, may take over.
func (h *Host) usesReleaseMark() bool {
	return h.isConnected && h.marks.reported != nil && h.registry.config.IsFeatureEnabled(feature.Records5)
}

// decodeMarkedPermit returns the zero State for a mark without a valid permit.
func decodeMarkedPermit(mark *nodepb.ReleaseMark) State {
	var stored record.Permit
	if proto.Unmarshal(mark.Permit, &stored) != nil {
		return State{}
	}
	state := decodeState(&stored)
	state.HookRunner = text.TruncateReason(state.HookRunner)
	return state
}

// lacksReleaseMark reports whether a leader with restored records would assume less of the host than its permit allows.
func (h *Host) lacksReleaseMark() bool {
	if !h.usesReleaseMark() {
		return false
	}
	state, marked := h.GetPermit(), decodeMarkedPermit(h.marks.reported)
	return !h.marks.reported.MayReboot || !h.marks.latest.MayReboot || state.IsOpen() && !marked.IsOpen() ||
		state.MayBePatching() && !marked.MayBePatching() || state.IsRebootPending && !marked.IsRebootExpected()
}

// UpdateReleaseMark returns the mark that must be sent to the host after the current group, or nil.
func (h *Host) UpdateReleaseMark() *nodepb.ReleaseMark {
	if !h.usesReleaseMark() {
		return nil
	}
	latest, state := h.marks.latest, h.GetPermit()
	mark := &nodepb.ReleaseMark{MayReboot: state.IsOpen() || h.IsCordoned && (latest.MayReboot || h.FindBlocker() == LacksReleaseMark)}
	if mark.MayReboot == latest.MayReboot && state == decodeMarkedPermit(latest) {
		return nil
	}
	if state.IsOpen() {
		var stored record.Permit
		encodeState(&stored, state)
		mark.Permit, _ = proto.Marshal(&stored) // Its only string has been decoded.
		mark.WaveId = h.Maintenance.GetWaveId()
	}
	// The clock orders the marks of records that have diverged.
	mark.Sequence = max(h.ReleaseMarkSequence+1, uint64(h.registry.config.Clock.Now().UnixNano()))
	h.Edit().ReleaseMarkSequence, h.marks.latest = mark.Sequence, mark
	return mark
}

// ApplyReleaseMark takes the mark that the host has reported, which may be nil. One that the
// records lack leaves the host as the abort of its wave or drain would.
func (h *Host) ApplyReleaseMark(mark *nodepb.ReleaseMark) {
	if mark == nil {
		return
	}
	if h.marks.reported = mark; mark.Sequence >= h.marks.latest.GetSequence() {
		h.marks.latest = mark
	}
	if mark.Sequence > h.ReleaseMarkSequence {
		if h.Edit().ReleaseMarkSequence = mark.Sequence; mark.MayReboot {
			h.adoptReleaseMark(mark)
		}
	}
	h.publish()
}

func (h *Host) adoptReleaseMark(mark *nodepb.ReleaseMark) {
	h.registry.config.Logger.Warn("cordoning a host that was reported safe under other records", "host", h.Name, "wave_id", text.FormatID(mark.WaveId))
	marked := decodeMarkedPermit(mark)
	if !marked.IsHeldByWave && !marked.IsRebootExpected() {
		h.Edit().HasOperatorCordon = true
	} else if !h.GetPermit().IsHeldByWave {
		h.workload.SetReleasingWave(mark.WaveId)
	}
	h.Apply(Adopted{Marked: marked})
	h.SetCordoned(true)
}
