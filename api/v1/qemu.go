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
