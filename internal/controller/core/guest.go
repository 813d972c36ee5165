package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
)

func (c *Core) checkConsoleInput(v *vm, request *apiv1.ControlGuestRequest) error {
	switch {
	case len(request.ConsoleInput) > apiv1.MaxConsoleInputBytes:
		return apicall.NewInvalidError("console_input has %d bytes, expected at most %d", len(request.ConsoleInput), apiv1.MaxConsoleInputBytes)
	case request.Action != apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE:
	case v.Spec.GetLibvirt() != nil:
		return apicall.NewStateError("libvirt owns VM %q; use 'virsh console'", v.Spec.Name)
	case v.Spec.GetQemu() == nil:
		return apicall.NewStateError("VM %q is a stand-in VM, which has no console", v.Spec.Name)
	}
	return nil
}
