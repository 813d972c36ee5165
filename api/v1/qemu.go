package apiv1

import (
	"cmp"
	"strings"
)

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

// UsesTCG reports whether the VM runs under software emulation. x may be nil.
func (x *QemuSpec) UsesTCG() bool { return x.GetAccelerator() == Accelerator_ACCELERATOR_TCG }

// CPUModel is a parsed QemuSpec.CpuModel.
type CPUModel struct {
	Name                           string
	AddedFeatures, RemovedFeatures []string
}

// ParseCPUModel splits the CPU model of a valid spec.
func (x *QemuSpec) ParseCPUModel() CPUModel {
	name, changes, _ := strings.Cut(x.GetEffectiveCPUModel(), ",")
	model := CPUModel{Name: name}
	for change := range strings.SplitSeq(changes, ",") {
		if feature, isAdded := strings.CutPrefix(change, "+"); isAdded {
			model.AddedFeatures = append(model.AddedFeatures, feature)
		} else if feature, isRemoved := strings.CutPrefix(change, "-"); isRemoved {
			model.RemovedFeatures = append(model.RemovedFeatures, feature)
		}
	}
	return model
}

// IsPassthrough reports whether the model takes its properties from the host on which the guest boots.
func (m CPUModel) IsPassthrough() bool { return m.Name == "host" || m.Name == "max" }
