package machine

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// Restored records may lack a permit, and libvirt starts domains without the leader. So a host's agent
// stores a nodepb.ReleaseMark before the host is reported safe, and reports it in each Hello.

// releaseMarks are those of a node's current session, or of the whole term for a controller.
type releaseMarks struct {
	// reported is nil if the agent stores none. latest is reported, or the mark that is about to replace it.
	reported, latest *nodepb.ReleaseMark
}

// usesReleaseMark is false while a leader of release 0.4.0, which clears no mark, may take over.
func (h *Host) usesReleaseMark() bool {
	hasKeeper := h.isConnected && h.node.marks.reported != nil
	if h.node.Role == pki.RoleController {
		hasKeeper = h.registry.markKeepers.Len() > 0
	}
	return hasKeeper && h.registry.config.IsFeatureEnabled(feature.Records5)
}

// decodeMarkedPermit returns the zero State for a mark without a valid permit.
func decodeMarkedPermit(mark *nodepb.ReleaseMark) State {
	var stored record.Permit
	if proto.Unmarshal(mark.GetPermit(), &stored) != nil {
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
	state, marked := h.GetPermit(), decodeMarkedPermit(h.node.marks.reported)
	return !h.node.marks.reported.GetMayReboot() || !h.node.marks.latest.GetMayReboot() || state.IsOpen() && !marked.IsOpen() ||
		state.MayBePatching() && !marked.MayBePatching() || state.IsRebootPending && !marked.IsRebootExpected()
}

// UpdateReleaseMark returns the mark that must be sent to the host's agent after the current group, or nil.
// It sends that of an agentless host itself.
func (h *Host) UpdateReleaseMark() *nodepb.ReleaseMark {
	if !h.usesReleaseMark() {
		return nil
	}
	latest, state := h.node.marks.latest, h.GetPermit()
	mark := &nodepb.ReleaseMark{Holder: h.Name, MayReboot: state.IsOpen() || h.IsCordoned && (latest.GetMayReboot() || h.FindBlocker() == LacksReleaseMark)}
	if mark.MayReboot == latest.GetMayReboot() && state == decodeMarkedPermit(latest) {
		return nil
	}
	if state.IsOpen() {
		var stored record.Permit
		encodeState(&stored, state)
		mark.Permit, _ = proto.Marshal(&stored) // Its only string has been decoded.
		mark.WaveId = h.Maintenance.GetWaveId()
	}
	// The clock orders the marks of records that have diverged.
	mark.Sequence = max(*h.node.releaseMarkSequence+1, uint64(h.registry.config.Clock.Now().UnixNano()))
	h.node.setReleaseMarkSequence(mark.Sequence)
	if h.node.marks.latest = mark; h.IsAgentless() {
		h.node.sendToMarkKeepers(mark)
		return nil
	}
	return mark
}

func (n *node) setReleaseMarkSequence(sequence uint64) {
	writes.Set(n.registry.config.Writes, n.stored, n.releaseMarkSequence, sequence)
}

// ApplyReleaseMark takes the mark that the host has reported, which may be nil. One that the
// records lack leaves the host as the abort of its wave or drain would.
func (h *Host) ApplyReleaseMark(mark *nodepb.ReleaseMark) {
	if mark == nil {
		return
	}
	if h.node.marks.reported = mark; mark.Sequence >= h.node.marks.latest.GetSequence() {
		h.node.marks.latest = mark
	}
	if mark.Sequence > *h.node.releaseMarkSequence {
		if h.node.setReleaseMarkSequence(mark.Sequence); mark.MayReboot || len(mark.Permit) > 0 {
			h.adoptReleaseMark(mark)
		}
	}
	h.publish()
}

func (h *Host) adoptReleaseMark(mark *nodepb.ReleaseMark) {
	marked := decodeMarkedPermit(mark)
	isOperatorCordon := !marked.IsHeldByWave && !marked.IsRebootExpected()
	if h.isConnected && marked.BootID != h.BootId {
		marked = Apply(marked, Booted{BootID: h.BootId, KernelStartUnixNs: cmp.Or(h.node.kernelStartUnixNs, h.node.processStartUnixNs)})
	}
	if h.IsAgentless() && !Apply(marked, LeftWave{}).IsOpen() {
		return // It takes no VMs, so a cordon without a permit would guard nothing.
	}
	h.registry.config.Logger.Warn("cordoning a host that was reported safe under other records", "host", h.Name, "wave_id", text.FormatID(mark.WaveId))
	if isOperatorCordon {
		h.Edit().HasOperatorCordon = true
	} else if !h.GetPermit().IsHeldByWave {
		h.workload.SetReleasingWave(mark.WaveId)
	}
	h.Apply(Adopted{Marked: marked})
	h.SetCordoned(true)
}
