package apiv1

import "cmp"

// The CPU models of new VMs.
const (
	// DefaultKVMCPUModel is the oldest with x86-64-v3, AES, PCID and speculation
	// controls, and without TSX.
	DefaultKVMCPUModel = "Haswell-v4"
	// DefaultTCGCPUModel is the newest that QEMU 7.2 emulates in full. It has AES.
	DefaultTCGCPUModel = "Westmere"
)

const (
	// MaxConsoleInputBytes is the limit of ControlGuestRequest.ConsoleInput.
	MaxConsoleInputBytes = 4096
	// MaxUEFIVariablesBytes bounds the compressed UEFI variables that the controller keeps for a VM.
	// It is more than all of the default flash memory, so that no contents exceed it.
	MaxUEFIVariablesBytes = 544 << 10
)

// SetDefaults completes the spec of a new VM. x may be nil.
func (x *QemuSpec) SetDefaults() {
	if x.GetAccelerator() == Accelerator_ACCELERATOR_TCG {
		x.CpuModel = cmp.Or(x.CpuModel, DefaultTCGCPUModel)
	} else if x != nil {
		x.CpuModel = cmp.Or(x.CpuModel, DefaultKVMCPUModel)
	}
}

// GetEffectiveCPUModel returns the CPU model of an existing VM, which may have been
// stored without one.
func (x *QemuSpec) GetEffectiveCPUModel() string { return cmp.Or(x.GetCpuModel(), "Nehalem") }

// HasUEFI reports whether the VM boots with UEFI. x may be nil.
func (x *QemuSpec) HasUEFI() bool { return x.GetFirmware() == Firmware_FIRMWARE_UEFI }
