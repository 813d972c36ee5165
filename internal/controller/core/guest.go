package core

import (
	"bytes"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// saveUEFIVariables keeps what the VM's owner, or the destination that has just taken it, reports.
func (c *Core) saveUEFIVariables(v *vm, h *host, report *nodepb.CopyReport) {
	variables := report.UefiVariables
	if len(variables) == 0 || len(variables) > apiv1.MaxUEFIVariablesBytes || bytes.Equal(variables, v.UefiVariables) {
		return
	}
	isOwner := v.Owner.GetHost() == h.Name && v.Owner.GrantNumber == report.GrantNumber
	if a := v.attempt; isOwner || a != nil && a.destination == h && a.Id == report.AttemptId {
		v.edit().UefiVariables = variables
	}
}

func (c *Core) checkConsoleInput(v *vm, request *apiv1.ControlGuestRequest) error {
	switch {
	case len(request.ConsoleInput) > apiv1.MaxConsoleInputBytes:
		return newInvalidError("console_input has %d bytes, expected at most %d", len(request.ConsoleInput), apiv1.MaxConsoleInputBytes)
	case request.Action != apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE:
	case v.Spec.GetQemu() == nil:
		return newStateError("VM %q is a stand-in VM, which has no console", v.Spec.Name)
	}
	return nil
}
