package core

import (
	apiv1 "drainless/api/v1"
)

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
