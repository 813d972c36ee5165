package machine

import (
	"cmp"
	"slices"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"
	"drainless/internal/rpc/pki"
)

// This file has what an operator can do to a host.

// Cordon sets a cordon that no wave clears.
func (h *Host) Cordon() {
	h.Edit().HasOperatorCordon = true
	h.SetCordoned(true)
}

// CheckUncordon returns why Uncordon is refused, or nil.
func (h *Host) CheckUncordon(isForced bool) error {
	if !isForced && (h.GetPermit().IsRebootExpected() || h.node.awaitsPermits()) {
		return apicall.NewStateError("%s may be about to reboot: %s. If it certainly will not, use --force", h.Name, cmp.Or(h.describeExpectedReboot(), h.describeWait()))
	}
	return nil
}

// CheckApproved returns why Uncordon has not returned the host to service, or nil.
func (h *Host) CheckApproved() error {
	if h.Unapproved != nil {
		return apicall.NewStateError("%s stays cordoned: %s", h.Name, h.DescribeUnapproved())
	}
	return nil
}

// HasWaveCordon reports whether the host's cordon is certainly that of a wave. An operator's can lack HasOperatorCordon if it is from release 58714f6.
func (h *Host) HasWaveCordon() bool {
	last := h.member
	isLeftByWave := last.GetHost().GetPhase() > phaseDone && (!last.StaysCordoned || last.IsCordonInherited)
	return h.IsCordoned && !h.HasOperatorCordon && (isLeftByWave || h.Maintenance.GetSuspectReason() != "")
}

// Uncordon is an operator's statement that the machine does not reboot.
func (h *Host) Uncordon() {
	h.Apply(Uncordoned{})
	h.node.endWait()
	h.Edit().HasOperatorCordon = false
	h.SetCordoned(false)
}

// Approve accepts the host's declaration, and states that no patch of another host concerns its machine.
func (h *Host) Approve() {
	h.approveDeclaration()
	h.node.endWait()
	h.publish()
}

// HasRefusedGuests reports whether the last process that AdmitHost has refused runs a VM.
func (h *Host) HasRefusedGuests() bool { return h.hasRefusedGuests }

// ConfirmDown is an operator's statement that the host is powered off. hasRefusedProcess
// is set while another process with the host's certificate tries to connect.
func (h *Host) ConfirmDown(hasRefusedProcess bool) error {
	if h.isConnected {
		return apicall.NewStateError("host %s is connected, so it is not down", h.Name)
	}
	h.registry.config.Logger.Warn("an operator has confirmed a host down", "host", h.Name, "boot_id", text.FormatID(h.BootId))
	if hasRefusedProcess && h.hasRefusedGuests && h.BootId != 0 {
		// Only the recorded boot is down. Its successor is admitted now, and must answer for its guests.
		h.Edit().BootId = 0
	} else {
		h.Edit().IsConfirmedDown, h.isConfirmedInTerm = true, true
	}
	h.publish()
	return nil
}

// WithdrawConfirmation is for a host that has a grant, for bootID, which the records lack. A confirmation covers that grant
// only if it is from this term, and for that boot or for a host without a known one. The result is true if it did not.
func (h *Host) WithdrawConfirmation(bootID uint64) bool {
	isOtherBoot := h.BootId != 0 && h.BootId != bootID && h.connectTime.IsZero()
	if !h.IsConfirmedDown || h.isConfirmedInTerm && !isOtherBoot {
		return false
	}
	h.registry.config.Logger.Warn("a host that was confirmed down has a grant that the confirmation does not cover", "host", h.Name, "boot_id", text.FormatID(bootID))
	edited := h.Edit()
	if isOtherBoot {
		edited.BootId = 0 // The recorded boot has ended, and no longer keeps its successor out.
	}
	edited.IsRemoved, edited.IsConfirmedDown, h.isConfirmedInTerm = false, false, false
	h.publish()
	return true
}

// CheckRemoval returns why Remove is refused, or nil. A permit may end with its holder
// only if no patch runs, and the machine's other nodes have stopped too.
func (h *Host) CheckRemoval() error {
	switch state := h.GetPermit(); {
	case h.isConnected:
		return apicall.NewStateError("host %s is connected; drain it, power it off and run `host confirm-down %[1]s` first", h.Name)
	case !h.IsConfirmedDown:
		return apicall.NewStateError("host %s might still run; once it is certainly powered off, run `host confirm-down %[1]s` first", h.Name)
	case h.workload.GetGuests().BoundCount > 0:
		return apicall.NewStateError("host %s is in an open migration: %s", h.Name, h.workload.DescribeBoundVMs())
	case h.WaveId != 0:
		return apicall.NewStateError("host %s is in wave or drain %s", h.Name, text.FormatID(h.WaveId))
	case state.HasOpenHook():
		return apicall.NewStateError("host %s cannot be removed: %s", h.Name, h.DescribeOpenHook())
	case state.AwaitsAcknowledgement:
		return apicall.NewStateError("host %s cannot be removed: its machine was reported safe, and its patch may still run; once it does not, run `wave acknowledge %[1]s`", h.Name)
	case !state.IsOpen() || !slices.ContainsFunc(append(h.listNodes(), h.permit.nodes...), h.mayOutlive):
		return nil
	case state.MayHaveOrderedReboot:
		return apicall.NewStateError("host %s cannot be removed: a store node or a controller may still run on its machine, and its last patch has not ended: %s", h.Name, h.describeEarlierPatch())
	}
	return apicall.NewStateError("host %s cannot be removed: a store node or a controller may still run on its machine, which was reported safe to reboot; "+
		"if it is off, run `store confirm-down` for its store node, or wait for up to %s; if it stays on, run `host uncordon %[1]s`", h.Name, h.registry.config.NodeDeadAfter)
}

// mayOutlive reports whether n may run although the host is disconnected. A disconnected
// node counts for NodeDeadAfter, unless it has disconnected with the host, as at a power-off.
func (h *Host) mayOutlive(n *node) bool {
	r := h.registry
	mayReconnect := func(disconnectTime time.Time) bool {
		return cmp.Or(disconnectTime, r.startTime).Sub(h.disconnectTime) > UnreachableDelay && r.getTimeSince(disconnectTime) < r.config.NodeDeadAfter
	}
	if n.Role == pki.RoleStore {
		s := n.getStore()
		return s.IsConnected() || s.IsInService() && !s.IsConfirmedDown && mayReconnect(s.GetAbsenceTime())
	}
	known := r.config.Controllers.Get(n.Name)
	return n.isConnected() || known.IsLinked() || mayReconnect(known.GetDisconnectTime())
}

// Remove follows CheckRemoval. The record keeps its cordon, in case the host joins again.
func (h *Host) Remove() {
	h.registry.revocations.revokeHost(h.Host, h.registry.config.Clock.Now())
	h.Apply(Uncordoned{})
	h.node.endWait()
	h.Edit().IsRemoved = true
	h.publish()
}
