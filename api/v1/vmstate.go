package apiv1

// IsActive reports whether a host, as far as is known, runs the VM's process, whatever the condition of its guest.
func (s VmState) IsActive() bool {
	return s == VmState_VM_STATE_RUNNING || s == VmState_VM_STATE_SUSPENDED || s == VmState_VM_STATE_CRASHED ||
		s == VmState_VM_STATE_STALLED || s == VmState_VM_STATE_DISCONNECTED || s == VmState_VM_STATE_UNREACHABLE
}
